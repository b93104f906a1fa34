"""CPU time of everything that grows with the tensor count or the chunk count. No payload exists."""

import asyncio
import contextlib
import tempfile
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy
from weightcast.broadcast.payload_cache import PayloadCache
from weightcast.broadcast.pipes import Arrival, Outcome
from weightcast.broadcast.supply import Supply

from weightcast.archive.messages import PackSummary
from weightcast.archive.pack import ChunkRecord, PackFile, encode_index
from weightcast.broadcast.download import Download
from weightcast.broadcast.links import Interest
from weightcast.broadcast.masks import iterate_indexes, unpack_mask
from weightcast.broadcast.messages import RequestChunks, SourceRank
from weightcast.broadcast.pacing import Pacer
from weightcast.config import MIB
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import Manifest, validate_manifest
from weightcast.format.version_data import VersionData
from weightcast.publisher.planning import Base, plan_delta_upload, plan_dense_upload
from weightcast.publisher.source import Source
from weightcast.publisher.tensor_files import build_shard_files, collect_tensors, split_into_shards

TENSOR_SIZE = 16 * MIB  # An expert's matrix in a large mixture-of-experts model.
LINK_COUNT = 12
_RAW_CHUNK = EncodedChunk(Encoding.RAW, b"")


class _Link:
    """Either end of a link. It records the chunks that are requested over it or queued on it."""

    def __init__(self, transfers: deque[tuple["_Link", int]], seed_group: str | None = None):
        self.connection = self.pipe = self
        self.seed_group = seed_group
        self.rank = SourceRank.FALLBACK if seed_group else SourceRank.RELAY
        self.is_publisher = False
        self._transfers = transfers

    def send(self, message: object) -> None:
        if isinstance(message, RequestChunks):
            self._transfers.extend((self, i) for i in iterate_indexes(unpack_mask(message.mask)))

    def enqueue_chunk(self, store: object, index: int, chunk: object, *, is_pushed: bool) -> None:
        if is_pushed:
            self._transfers.append((self, index))


def _create_supply(data: VersionData) -> Supply:
    store: Any = SimpleNamespace(data=data, base=None, is_closed=False, is_verified=lambda _: True)
    return Supply(store, PayloadCache(), None)


async def _relay_version(data: VersionData) -> None:
    """Per chunk: an offer, a request, an arrival, and one receiver's request for it."""
    requests: deque[tuple[Any, int]] = deque()
    sources, receivers = ([_Link(requests) for _ in range(LINK_COUNT)] for _ in range(2))
    supply, interest = _create_supply(data), Interest(None)
    download = Download(supply, sources, Pacer(), lambda: None)
    download.fetch_chunks(all_chunks := (1 << data.layout.chunk_count) - 1)
    for link in receivers:
        supply.add_receiver(link, interest)
    for link in sources:
        download.handle_offer(link, all_chunks, SourceRank.RELAY)
    while download.missing_count:
        await asyncio.sleep(0)
        if requests:
            link, index = requests.popleft()
            download.handle_offer(link, 1 << index, SourceRank.RELAY)
            arrival = Arrival(supply.store, index, False, 0, Outcome.VERIFIED, _RAW_CHUNK)
            download.handle_arrival(link, arrival)
            interest.pending |= 1 << index
            supply.send_pending(receivers[0], interest)


async def _seed_version(data: VersionData) -> None:
    """Per chunk: a push to a seed host, and its acknowledgement."""
    pushes: deque[tuple[Any, int]] = deque()
    supply = _create_supply(data)
    for _ in range(LINK_COUNT):
        supply.add_receiver(_Link(pushes, "zone"), Interest(None))
    for index in range(data.layout.chunk_count):
        supply.add_chunk(index, _RAW_CHUNK, is_fresh=True)
        link, pushed_index = pushes.popleft()
        supply.handle_acknowledgement(link, 1 << pushed_index)
        await asyncio.sleep(0)


def _lay_out_model(size: int) -> Source:
    """Lay out overlapping views of one buffer. The sizes are real, and the content is not read."""
    count = size // TENSOR_SIZE
    buffer = numpy.zeros(TENSOR_SIZE + count, numpy.uint8)
    weights = {f"experts.{index}.weight": buffer[index:][:TENSOR_SIZE] for index in range(count)}
    tensors, aliases = collect_tensors(weights)
    return Source(build_shard_files(split_into_shards(tensors), aliases))


def measure_metadata(size: int) -> dict[str, object]:
    milliseconds: dict[str, int] = {}

    @contextlib.contextmanager
    def measure_step(name: str) -> Iterator[None]:
        start_seconds = time.process_time()
        yield
        milliseconds[name] = round(1000 * (time.process_time() - start_seconds))

    with measure_step("layout"):
        source = _lay_out_model(size)
        manifest = plan_dense_upload(source.file_specs)
    data = VersionData(manifest, [])
    resized = _lay_out_model(size + TENSOR_SIZE)
    with measure_step("delta_plan_after_schema_change"):
        base = Base(data, source.headers)
        plan_delta_upload(plan_dense_upload(resized.file_specs), resized.headers, base)
    encoded_manifest = msgspec.msgpack.encode(manifest)
    with measure_step("manifest_validation"):
        validate_manifest(msgspec.msgpack.decode(encoded_manifest, type=Manifest))
    with measure_step("version_digest"):
        summary = PackSummary(manifest, data.compute_digest(), None, 0)
    chunk_count = data.layout.chunk_count
    records = [ChunkRecord(0, 0, Encoding.RAW, hash_chunk(memoryview(b"")))] * chunk_count
    with measure_step("pack_index_encoding"):
        index = encode_index(summary, records, bytes(data.chunk_digests), 0)
    with tempfile.NamedTemporaryFile() as file, measure_step("pack_index_reading"):
        Path(file.name).write_bytes(index)
        with PackFile(Path(file.name)) as pack:
            assert pack.read_chunk_digests() == data.chunk_digests
            assert len(list(pack._read_records(set(range(chunk_count))))) == chunk_count
    with measure_step("origin_seeding"):
        asyncio.run(_seed_version(data))
    with measure_step("agent_schedule"):
        asyncio.run(_relay_version(data))
    return {
        "file_count": len(manifest.files),
        "chunk_count": chunk_count,
        "manifest_bytes": len(encoded_manifest),
        "pack_index_bytes": len(index),
        "milliseconds": milliseconds,
    }
