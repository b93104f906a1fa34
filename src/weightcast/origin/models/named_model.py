"""Runs a model other than the default one on an origin, and restarts it alone if it fails."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.claims import check_archive_identity
from weightcast.archive.objects.models import register_model
from weightcast.archive.space import ArchiveSpace
from weightcast.catalog.messages import ModelSummary
from weightcast.catalog.operations import derive_model_settings
from weightcast.config import get_model_directory
from weightcast.errors import ConfigurationError, WeightcastError
from weightcast.fleet.messages import OriginHealth, ReadOriginHealth
from weightcast.log.entry import ClusterSettings, get_version
from weightcast.log.messages import AcceptorState
from weightcast.log.replica import UNINITIALIZED_REASON
from weightcast.log.storage import LOG_FILE_NAME, LogStorage
from weightcast.origin.log.archive_gate import ArchiveGate
from weightcast.origin.models.services import ModelServices
from weightcast.system.diagnostics import logged_model
from weightcast.system.directories import defer_directory_syncs, sync_directory
from weightcast.system.idle import IDLE_DELAY_SECONDS, IdleGate
from weightcast.system.randomness import private_random
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

RESTART_DELAY_SECONDS = 2.0
MAINTENANCE_INTERVAL_SECONDS = 3600.0  # An idle model resumes this often, for retention.


class NamedModel:
    """`is_new`: this origin has never voted in the model, so it needs no recovery.

    `is_unknown_to_disk`: a missing log is no lost one, because this disk has never had the model.
    """

    def __init__(
        self,
        name: str,
        cluster_settings: ClusterSettings,
        data_directory: Path,
        default_gate: ArchiveGate,
        *,
        is_new: bool,
        is_unknown_to_disk: bool,
    ) -> None:
        self.name = name
        self.settings = derive_model_settings(cluster_settings, name)
        self.services: ModelServices | None = None
        self.error = "the origin is opening the model"  # While it has no services.
        self.has_opened = asyncio.Event()  # Its log has been active.
        self.gate = IdleGate()
        self.gate.is_busy = self._is_busy
        self.gate.context.run(logged_model.set, name)
        self._cluster_settings = cluster_settings
        self._data_directory = data_directory
        self._default_gate = default_gate
        self._directory = get_model_directory(data_directory, name)
        self._is_new = is_new
        self._is_unknown_to_disk = is_unknown_to_disk
        self._is_prepared = False
        self._may_vote = False  # A confirmed majority has registered the model.
        self._peer_summary = ModelSummary(name, self.settings.cluster_id)
        self._was_healthy = is_new

    async def prepare(self) -> None:
        """Store the settings. A registry that names a model without them means a lost directory."""
        if not self._is_prepared:
            await asyncio.to_thread(self._prepare_storage)
            self._is_prepared = True

    def allow_voting(self) -> None:
        self._may_vote = True
        if self._is_new and self.services is not None:
            self.services.skip_recovery()

    def observe_peer(self, summary: ModelSummary) -> None:
        if summary.is_active:
            self.allow_voting()
            self._peer_summary = summary
            if self._is_behind_peer():
                self.gate.resume()

    def describe_recovery(self) -> str:
        """A new model, or one that was healthy when suspended, has time to poll its peers."""
        services = self.services
        resumed_seconds = asyncio.get_running_loop().time() - self.gate.resume_seconds
        is_unchecked = not self.gate.polling.is_set() or resumed_seconds < IDLE_DELAY_SECONDS
        if self._was_healthy and is_unchecked:
            return services.log.write_error if services else ""
        if services is None:
            return self.error
        cause = services.get_health().recovery_cause
        is_lost = cause == UNINITIALIZED_REASON and services.log.settings is None
        return (
            "the origin has lost the model's directory, and no peer has sent it"
            if is_lost
            else cause
        )

    async def run(
        self, server: Server, address: str, space: ArchiveSpace, on_change: Callable[[], object]
    ) -> None:
        """Run it in `gate.context`."""
        try:
            while True:
                try:
                    await self._serve(server, address, space, on_change)
                except Exception as error:
                    is_expected = isinstance(error, WeightcastError | OSError)
                    if str(error) != self.error:
                        logger.error(
                            "model failed: error=%r",
                            str(error),
                            exc_info=not is_expected,
                        )
                    self.error = str(error) or repr(error)
                on_change()
                await asyncio.sleep(RESTART_DELAY_SECONDS)
        finally:
            self.gate.close()

    async def _serve(
        self, server: Server, address: str, space: ArchiveSpace, on_change: Callable[[], object]
    ) -> None:
        await self.prepare()
        self.gate.resume()
        with contextlib.ExitStack() as stack:
            view = server.add_model(self.name)
            try:
                view.router.idle_gate = self.gate
                with defer_directory_syncs() as directories:  # They would block the event loop.
                    services = ModelServices(view, address, self._directory, space, stack)
                services.log.archive.default_gate = self._default_gate
                stored = services.log.settings
                if stored and stored.cluster_id != self.settings.cluster_id:
                    raise ConfigurationError(
                        f"{self._directory} belongs to cluster_id={stored.cluster_id}: move it away"
                    )
                self.services = services
                view.router.add(ReadOriginHealth, partial(self._read_health, services))
                services.log.add_change_callback(on_change)
                services.log.add_change_callback(self.has_opened.set)
                services.log.add_change_callback(self.gate.resume)
                if self._may_vote:
                    self.allow_voting()
                stack.callback(setattr, self, "_is_new", False)
                await asyncio.to_thread(lambda: list(map(sync_directory, directories)))
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._resume_periodically())
                    await services.run()
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None
            finally:
                self.services, self._was_healthy = None, False
                server.remove_model(self.name)

    def _read_health(self, services: ModelServices, *_: object) -> OriginHealth:
        return replace(services.get_health(), recovery_cause=self.describe_recovery())

    async def _resume_periodically(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS * private_random.uniform(0.5, 1.0))
            self.gate.resume()

    def _prepare_storage(self) -> None:
        self._directory.parent.mkdir(mode=0o700, exist_ok=True)
        self._directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self._data_directory)
        has_log = (self._directory / LOG_FILE_NAME).exists()
        # The storage has the log, so no loss of disks needs a declaration of its own.
        has_url = bool(self.settings.archive_url)
        if has_url and not has_log:
            archive_url = self._cluster_settings.archive_url
            check_archive_identity(Bucket(archive_url), self._cluster_settings.cluster_id)
            register_model(archive_url, self.name, self.settings.cluster_id)
        if self._is_new or (not has_log and (self._is_unknown_to_disk or has_url)):
            with contextlib.closing(LogStorage(self._directory)) as storage:
                if storage.acceptor.settings is None:
                    storage.save_state(AcceptorState(self.settings), [])

    def _is_behind_peer(self) -> bool:
        log, peer = self.services.log if self.services else None, self._peer_summary
        return (
            log is None
            or get_version(log.head) < get_version(peer.head)
            or log.registry.chosen.ballot < peer.registry_ballot
            or not set(log.revoked_versions).issuperset(peer.revoked_versions)
        )

    def _is_busy(self) -> bool:
        services = self.services
        self._was_healthy = False
        if services is None or self.describe_recovery():
            return True
        self._was_healthy = True
        return self._is_behind_peer() or services.is_busy
