"""Refuses a version that lacks or changes the tensors or the model files of the log's head."""

import asyncio
import contextlib
import json
import re
import time
from collections.abc import Container
from typing import NamedTuple

from weightcast.archive.interface import VersionReader
from weightcast.archive.messages import MAX_PAGE_BYTES
from weightcast.errors import (
    ChecksumMismatchError,
    InvalidWeightsError,
    SchemaChangeError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.format.model_files import (
    GENERATION_CONFIGURATION_NAME,
    decode_configuration,
    format_names,
)
from weightcast.format.model_settings import list_eos_token_ids
from weightcast.format.safetensors import Schema
from weightcast.log.entry import LogEntry
from weightcast.publisher.snapshot import Snapshot, has_chat_template
from weightcast.tensors.model_format import ModelFormat

# What an engine needs beside the weights. The files of one entry are alternatives, because
# releases of transformers save a tokenizer in different forms.
_MODEL_FILE_PATTERNS = [
    re.compile(pattern)
    for pattern in (
        r"config\.json",
        r"adapter_config\.json",
        r"tokenizer\.json|tekken\.json|vocab\.(json|txt)|[^/]*\.(model|tiktoken)",
        r"tokenizer_config\.json",
        r"(pre)?processor_config\.json",
    )
]
_CHAT_TEMPLATE_PATTERN = re.compile(r"chat_template\.(jinja|json)")
_NAMED_TEMPLATE_PATTERN = re.compile(r"additional_chat_templates/.*\.jinja")
_TOKENIZER_CONFIGURATION_NAME = "tokenizer_config.json"
_GENERATION_PATTERN = re.compile(re.escape(GENERATION_CONFIGURATION_NAME))
_REMEDY = "If that is intended, pass allow_schema_change=True or --allow-schema-change"
_DAMAGE_REMEDY = "To replace it, pass allow_schema_change=True or --allow-schema-change"


class _Head(NamedTuple):
    digest: str
    schema: Schema
    manifest: Manifest
    # If False, the file need not be read.
    may_embed_chat_template: bool = True
    may_have_generation_eos: bool = True
    digests: UploadDigests | None = None  # None if this publisher has committed it.


class SchemaCheck:
    """Remembers the head's schema, so that only a new publisher reads it from the archive."""

    def __init__(self, archive: VersionReader) -> None:
        self._archive = archive
        self._head: _Head | None = None
        self._has_committed = False

    def record_commit(self, digest: str, snapshot: Snapshot) -> None:
        self._has_committed = True
        self._head = _Head(
            digest,
            snapshot.schema,
            snapshot.data.manifest,
            snapshot.may_embed_chat_template,
            snapshot.may_have_generation_eos,
        )

    async def check_snapshot(
        self, snapshot: Snapshot, head: LogEntry, timeout_seconds: float
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        partition_count = snapshot.data.manifest.partition_count
        if head.partition_count not in (1, partition_count):
            raise SchemaChangeError(
                f"version {head.version} has partition_count={head.partition_count}, so its "
                f"replicas cannot serve a version with {partition_count=}. {_REMEDY}"
            )
        # A rollback must not make the learner's own schema an error.
        keeps_schema = self._has_committed and head.rollback_version
        if self._head is None or not (keeps_schema or self._head.digest == head.digest):
            try:
                schema = await self._archive.read_schema(head.update_id, timeout_seconds)
            except VersionUnavailableError as error:
                raise VersionUnavailableError(
                    f"cannot compare the tensors with those of version {head.version}: {error}. "
                    f"{_DAMAGE_REMEDY}"
                ) from error
            manifest = await self._archive.read_manifest(head.update_id)
            self._head = _Head(head.digest, schema, manifest, digests=head.digests)
        patterns = list(_MODEL_FILE_PATTERNS)
        if not snapshot.may_embed_chat_template:
            patterns += [_CHAT_TEMPLATE_PATTERN, _NAMED_TEMPLATE_PATTERN]
        lost_settings = []
        if await self._loses_eos_tokens(snapshot, self._head, deadline):
            patterns.append(_GENERATION_PATTERN)
            lost_settings.append(f"eos_token_id in {GENERATION_CONFIGURATION_NAME}")
        check_model_files(
            patterns,
            [file.name for file in snapshot.data.manifest.files],
            [file.name for file in self._head.manifest.files],
            head.version,
        )
        if await self._loses_embedded_template(snapshot, self._head, deadline):
            lost_settings.append(f"chat_template in {_TOKENIZER_CONFIGURATION_NAME}")
        if lost_settings:
            raise SchemaChangeError(
                f"version {head.version} has {' and '.join(lost_settings)}, which this version "
                f"lacks. {_REMEDY}"
            )
        if snapshot.schema is self._head.schema or snapshot.schema == self._head.schema:
            return
        await asyncio.to_thread(  # It may import transformers, which takes seconds.
            check_schema,
            snapshot.schema,
            self._head.schema,
            head.version,
            snapshot.list_alias_names(),
            snapshot.model_format,
        )

    async def _loses_eos_tokens(self, snapshot: Snapshot, head: _Head, deadline: float) -> bool:
        """Without those of a generation configuration, engines take those of config.json."""
        name, configuration = GENERATION_CONFIGURATION_NAME, snapshot.model_format.configuration
        is_kept = snapshot.may_have_generation_eos
        if is_kept or not head.may_have_generation_eos or configuration is None:
            return False
        content = await self._read_file(head, name, snapshot, deadline)
        with contextlib.suppress(InvalidWeightsError):  # A malformed file is no loss.
            token_ids = list_eos_token_ids(decode_configuration(content, name))
            remaining_ids = list_eos_token_ids(json.loads(configuration))
            return any(token_id not in remaining_ids for token_id in token_ids)
        return False

    async def _loses_embedded_template(
        self, snapshot: Snapshot, head: _Head, deadline: float
    ) -> bool:
        names = (file.name for file in snapshot.data.manifest.files)
        has_file = any(map(_CHAT_TEMPLATE_PATTERN.fullmatch, names))
        if has_file or snapshot.may_embed_chat_template or not head.may_embed_chat_template:
            return False
        name = _TOKENIZER_CONFIGURATION_NAME
        return has_chat_template(await self._read_file(head, name, snapshot, deadline))

    async def _read_file(
        self, head: _Head, name: str, snapshot: Snapshot, deadline: float
    ) -> bytes:
        """Return no bytes if `head` lacks the file. A damaged one can equal that of `snapshot`."""
        files = enumerate(head.manifest.files)
        ranges = [ChunkRange(index, 0, file.size) for index, file in files if file.name == name]
        content = b""
        try:
            for page in ranges[0].split_range(MAX_PAGE_BYTES) if ranges else ():
                content += await self._archive.read_range_with_retries(
                    head.manifest.update_id, page, max(0.0, deadline - time.monotonic())
                )
        except (VersionUnavailableError, ChecksumMismatchError) as error:
            content = snapshot.setting_files.get(name, b"")
            if not await self._has_content(head, ranges[0], content):
                raise VersionUnavailableError(
                    f"cannot compare {name} with that of the head: {error}. {_DAMAGE_REMEDY}"
                ) from error
        return content

    async def _has_content(self, head: _Head, file_range: ChunkRange, content: bytes) -> bool:
        """Return whether the head's chunk table proves that a file of it has `content`."""
        if head.digests is None or len(content) != file_range.length:
            return False
        table = await self._archive.read_table(head.manifest, head.digests)
        layout = ChunkLayout(head.manifest)
        chunks = {index: layout.locate_chunk(index) for index in layout.find_chunks(file_range)}
        return all(
            table.get_row(index).matches_digest(memoryview(content)[offset : offset + length])
            for index, (_, offset, length) in chunks.items()
        )


def check_model_files(
    patterns: list[re.Pattern[str]], names: list[str], head_names: list[str], head_version: int
) -> None:
    """Raise SchemaChangeError if only the head has a file for one of `patterns`."""
    if missing_names := [
        name
        for pattern in patterns
        if not any(map(pattern.fullmatch, names))
        for name in filter(pattern.fullmatch, head_names)
    ]:
        raise SchemaChangeError(
            f"version {head_version} has {format_names(missing_names)}, which this version lacks. "
            f"A version inherits no files: pass extra_files=DIRECTORY with each publish. {_REMEDY}"
        )


def _format_type(dtype: str, shape: tuple[int, ...]) -> str:
    return f"{dtype}{list(shape)}"


def check_schema(
    schema: Schema,
    head_schema: Schema,
    head_version: int,
    alias_names: Container[str] = (),
    model_format: ModelFormat | None = None,
) -> None:
    """Raise SchemaChangeError, naming the tensors, unless the schemas are equal.

    A new name of a tied tensor is allowed: `state_dict` lists it, but `save_pretrained` omits it.
    """
    if model_format is not None:
        schema, head_schema = model_format.align_schemas(schema, head_schema)
    differences = {
        "missing": [name for name in head_schema if name not in schema],
        "unexpected": [
            name for name in schema if name not in head_schema and name not in alias_names
        ],
        "changed": [
            f"{name} from {_format_type(*head_schema[name])} to {_format_type(*tensor_type)}"
            for name, tensor_type in schema.items()
            if head_schema.get(name, tensor_type) != tensor_type
        ],
    }
    summary = "; ".join(
        f"{kind}: {format_names(names)}" for kind, names in differences.items() if names
    )
    if not summary:
        return
    raise SchemaChangeError(
        f"the tensors differ from those of version {head_version} ({summary}). {_REMEDY}"
    )
