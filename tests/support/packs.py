"""Encodes versions as a publisher would, and stores or uploads them without one."""

import asyncio
import contextlib
import os
import random
from pathlib import Path

import numpy

from tests.support.weights import (
    create_version_data,
    encode_chunk,
    perturb_words,
    read_payload_bytes,
)
from weightcast.archive import messages
from weightcast.archive.space import ArchiveSpace
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import ClusterConfig
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE
from weightcast.format.version_data import VersionData, hash_all_chunks
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache
from weightcast.store.interface import PayloadHeader
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

Payload = tuple[PayloadHeader, bytes]


def open_store(directory: Path, limit_bytes: int | None = None) -> ArchiveStore:
    return ArchiveStore(
        directory / "archive", ArchiveSpace(limit_bytes), on_corruption=lambda: None
    )


def count_descriptors(process_id: int | str = "self") -> int:
    return len(os.listdir(f"/proc/{process_id}/fd"))


def list_open_files() -> set[tuple[str, Path]]:
    """Return each descriptor with its target. A count falls when earlier tests' sockets close."""
    files = set()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add((path.name, path.readlink()))
    return files


def create_random_version(*file_sizes: int, chunk_size: int = MIN_CHUNK_SIZE) -> VersionData:
    contents = {f"file{i}": random.Random(i).randbytes(size) for i, size in enumerate(file_sizes)}
    return create_version_data(contents, chunk_size)


def get_contents(data: VersionData) -> dict[str, bytes]:
    files = zip(data.manifest.files, data.files, strict=True)
    return {spec.name: bytes(file.view) for spec, file in files}


def perturb_bytes(content: bytes, seed: int, kept_length: int = 0) -> bytes:
    words = numpy.frombuffer(content, numpy.uint16, len(content) // 2)
    changed = perturb_words(words, 0.01, seed).tobytes() + content[words.nbytes :]
    return content[:kept_length] + changed[kept_length:]


def create_successor(
    base: VersionData, seed: int, chunk_size: int | None = None, kept_length: int = 0
) -> VersionData:
    """Change 1% of the words after the first `kept_length` bytes of each file."""
    contents = {
        name: perturb_bytes(content, seed, kept_length)
        for name, content in get_contents(base).items()
    }
    chunk_size = chunk_size or base.manifest.chunk_size
    return create_version_data(contents, chunk_size, base_update_id=base.update_id)


def encode_payloads(
    data: VersionData, base: VersionData | None = None, *, compress: bool = False
) -> list[Payload]:
    """Also fills `data.table`. If `base` is not the manifest's, the deltas do not rebuild."""
    hash_all_chunks(data)
    payloads = []
    for index in range(data.layout.chunk_count):
        encoding, payload = encode_chunk(data, index, base, compress=compress)
        row = data.table.get_row(index)._replace(payload_digest=hash_chunk(payload))
        data.table.set_row(index, row)
        payloads.append((PayloadHeader(encoding, row.payload_digest, row), bytes(payload)))
    return payloads


async def store_version(
    store: ArchiveStore, data: VersionData, base: VersionData | None = None, **options
) -> VersionData:
    await store_payloads(store, data, encode_payloads(data, base, **options))
    return data


async def store_payloads(store: ArchiveStore, data: VersionData, payloads: list[Payload]) -> None:
    async with store.open_writer(data.manifest) as writer:
        writer.table = data.table
        for index, payload in enumerate(payloads):
            await asyncio.to_thread(writer.add_payload, index, *payload)
        await store.seal_pack(writer)


def read_payload(source, index: int, base_update_id: str | None = None) -> Payload:
    """Return what a receiver would get, after the check that it would make."""
    header, payload = source.read_payload(index, base_update_id)
    content = read_payload_bytes(payload)
    assert hash_chunk(content) == header.digest
    return header, content


class ManualUpload:
    """The publisher's side of an upload, step by step."""

    def __init__(
        self,
        config: ClusterConfig,
        data: VersionData,
        base: VersionData | None = None,
        origin_count: int | None = None,
    ) -> None:
        self.data = data
        self._origin_count = origin_count
        self.origins = OriginConnections(config, Role.PUBLISH)
        self.log = LogClient(self.origins)
        self.node = BroadcastNode(config, NodeKind.PUBLISHER)
        self.node.set_upload_addresses(config.origins)
        source = ContentStore(data, cache=PayloadCache())
        source.base_update_id = data.manifest.base_update_id
        for index, (header, payload) in enumerate(encode_payloads(data, base)):
            if header.encoding is not Encoding.RAW:
                source.cache_payload(index, header, payload)
        self.transfer = self.node.serve_version(source, is_complete=False)

    async def begin(self, chunk_count: int | None = None) -> None:
        mask = self.transfer.required_mask if chunk_count is None else (1 << chunk_count) - 1
        self.transfer.add_chunks(mask, is_verified=True)
        self.epoch = await self.log.acquire_epoch(timeout_seconds=60)
        await self._call_origins(messages.BeginUpload(self.data.manifest, self.epoch))

    async def finish(self, digests: UploadDigests | None = None) -> None:
        digests = digests or self.data.table.compute_digests()
        await self._call_origins(messages.FinishUpload(self.data.update_id, digests))

    async def commit(
        self, digests: UploadDigests | None = None, timeout_seconds: float = 60
    ) -> LogEntry:
        digests = digests or self.data.table.compute_digests()
        return await self.log.append(
            epoch=self.epoch,
            expected_head=await self.log.read_head(),
            digest=digests.digest,
            table_digest=digests.table_digest,
            update_id=self.data.update_id,
            request_id=self.data.update_id,
            metadata={},
            timeout_seconds=timeout_seconds,
        )

    async def disconnect(self) -> None:
        self.origins.close()
        self.node.close()
        await self.node.withdraw_version(self.data.update_id)

    async def _call_origins(self, message) -> None:
        for origin in list(self.origins)[: self._origin_count]:
            await origin.call(message, Empty, timeout_seconds=60)


async def publish_manually(
    config: ClusterConfig, data: VersionData, base: VersionData | None = None
) -> LogEntry:
    upload = ManualUpload(config, data, base)
    try:
        await upload.begin()
        await upload.finish()
        return await upload.commit()
    finally:
        await upload.disconnect()
