"""Resolves and checks the base version that a publish of an adapter names."""

from weightcast.archive.access import resolve_version
from weightcast.archive.reader import ArchiveReader
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import (
    ConfigurationError,
    InvalidWeightsError,
    ModelNotFoundError,
    VersionUnavailableError,
)
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, ADAPTER_STEM
from weightcast.format.safetensors import SAFETENSORS_SUFFIX, Schema
from weightcast.format.version_key import VersionReference
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.publisher.base_tags import confirm_base, hold_base
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.adapter_fit import check_adapter_fit, check_plain_lora
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def _check_adapter_files(snapshot: Snapshot) -> None:
    names = {file.name for file in snapshot.data.manifest.files}
    if ADAPTER_CONFIGURATION_NAME not in names:
        raise InvalidWeightsError(
            f"an adapter needs its {ADAPTER_CONFIGURATION_NAME}, which has its scale. Publish the "
            "directory that PEFT's save_pretrained writes. For a state dict, call "
            "model.peft_config['default'].save_pretrained(DIRECTORY) once, and pass "
            "extra_files=DIRECTORY"
        )
    if (weights_name := ADAPTER_STEM + SAFETENSORS_SUFFIX) not in names:
        raise InvalidWeightsError(
            f"an adapter needs its tensors in {weights_name}, but the files are {sorted(names)[:8]}"
        )


class AdapterBases:
    """Keeps its connections, and the schema of the last base."""

    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._origins: OriginConnections | None = None
        self._log: LogClient | None = None
        self._base: VersionReference | None = None
        self._base_schema: Schema = {}
        self._checked_schema: Schema | None = None  # Of the last adapter that fits `_base`.

    async def resolve_base(self, snapshot: Snapshot, request: PublishRequest) -> None:
        """Set `request.resolved_base`, if `snapshot` is an adapter that fits the request's base."""
        if request.base is None or request.resolved_base is not None:
            return
        model, version = request.base
        if self._config.model in (model, DEFAULT_MODEL):
            raise ConfigurationError(
                f"an adapter needs a name of its own, not {self._config.model!r}: pass "
                "Publisher(model=NAME) or --model NAME"
            )
        _check_adapter_files(snapshot)
        try:
            base = await self._read_base(model, version, request)
        except (ModelNotFoundError, VersionUnavailableError) as error:
            raise type(error)(f"cannot use base={request.base!r}: {error}") from error
        if snapshot.schema != self._checked_schema:
            description = f"version {base.version} of {model=}"
            check_adapter_fit(snapshot.schema, self._base_schema, description)
            self._checked_schema = snapshot.schema
        check_plain_lora(snapshot.schema, snapshot.adapter_configuration)
        request.resolved_base = base

    async def hold_base(self, origins: OriginConnections, request: PublishRequest) -> None:
        """Keep the resolved base, if any, in the archive. `origins` are the adapter's."""
        if self._log is not None and request.resolved_base is not None:
            await hold_base(origins, self._log, request.resolved_base, request)

    async def confirm_base(self, entry: LogEntry, request: PublishRequest) -> None:
        """Keep the base of the committed `entry` in the archive."""
        assert self._log is not None, f"the base of {entry=} was not resolved"
        await confirm_base(self._config, self._log, entry, request)

    def close(self) -> None:
        if self._origins is not None:
            self._origins.close()

    async def _read_base(
        self, model: str, version: int | str, request: PublishRequest
    ) -> VersionReference:
        if self._log is None or self._origins is None or self._origins.config.model != model:
            self.close()
            self._origins = OriginConnections(self._config.select_model(model), Role.PUBLISH)
            self._log = LogClient(self._origins)
        log, timeout_seconds = self._log, request.read_timeout_seconds
        entry = await resolve_version(log, version, timeout_seconds)
        version = entry.version
        if entry.base is not None:
            raise ConfigurationError(
                f"cannot use base={request.base!r}: that is an adapter of {entry.base.model!r}"
            )
        if version in await log.read_revoked_versions(timeout_seconds=timeout_seconds):
            raise VersionUnavailableError(f"version {version} has been revoked")
        if (base := VersionReference(model, version, entry.digest)) != self._base:
            archive = ArchiveReader(self._origins)
            schema = await archive.read_schema(entry.update_id, request.remaining_seconds)
            self._base, self._base_schema, self._checked_schema = base, schema, None
        return base
