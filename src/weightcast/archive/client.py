"""Archive requests that fail over between origins."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Collection, Sequence

import msgspec

from weightcast.archive.messages import ArchivedChunk, ChunkBatch, PackSummary, ReadChunks
from weightcast.archive.threads import run_all
from weightcast.config import MIB
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    ConnectionFailedError,
    OperationTimeoutError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout
from weightcast.transport.connection import ReplyT
from weightcast.transport.persistent import OriginConnections, PersistentConnection

HEDGE_DELAY_SECONDS = 0.25
CHUNK_TIMEOUT_SECONDS = 20.0
BATCH_PAYLOAD_BYTES = 2 * MIB
BATCH_CONTENT_BYTES = 32 * MIB
CONCURRENT_BATCH_COUNT = 8


def _describe_errors(errors: dict[str, WeightcastError]) -> str:
    return "; ".join(f"origin {address}: {error}" for address, error in errors.items())


class ArchiveClient:
    def __init__(self, origins: OriginConnections, preferred_address: str | None = None) -> None:
        self._majority_count = origins.config.majority_count
        self._origins = random.sample(list(origins), len(origins))  # Spreads readers' load.
        self._origins.sort(key=lambda origin: origin.address != preferred_address)

    async def call_any(
        self,
        message: msgspec.Struct,
        reply_type: type[ReplyT],
        timeout_seconds: float,
        excluded_addresses: Collection[str] = (),
    ) -> tuple[ReplyT, str]:
        """Return the first reply and its origin. The next origin is asked if one fails or is slow.

        Raises VersionUnavailableError only if a majority of the origins lack the upload.
        """
        origins = [item for item in self._origins if item.address not in excluded_addresses]
        waiting = sorted(origins, key=lambda origin: origin.connection is None)
        calls: dict[asyncio.Task[ReplyT], PersistentConnection] = {}
        errors: dict[str, WeightcastError] = {}
        unavailable_count = len(excluded_addresses)
        try:
            while waiting or calls:
                if waiting:
                    origin = waiting.pop(0)
                    call = origin.call(message, reply_type, timeout_seconds=timeout_seconds)
                    calls[asyncio.create_task(call)] = origin
                elif unavailable_count >= self._majority_count and all(
                    origin.last_error for origin in calls.values()
                ):
                    break
                done, _ = await asyncio.wait(
                    calls, timeout=HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    origin = calls.pop(task)
                    try:
                        reply = task.result()
                    except WeightcastError as error:
                        errors[origin.address] = error
                        unavailable_count += isinstance(error, VersionUnavailableError)
                    else:
                        self._origins.remove(origin)
                        self._origins.insert(0, origin)
                        return reply, origin.address
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if unavailable_count >= self._majority_count:
            raise VersionUnavailableError(_describe_errors(errors))
        if all(isinstance(error, AuthenticationError) for error in errors.values()):
            raise AuthenticationError(_describe_errors(errors))
        raise ConnectionFailedError(f"cannot read the archive: {_describe_errors(errors)}")

    async def stream_pack(
        self, pack: PackSummary, consume: Callable[[Sequence[ArchivedChunk]], Awaitable[None]]
    ) -> None:
        """Pass each chunk of `pack` to `consume` once, in concurrent batches of bounded size."""
        chunk_count = ChunkLayout(pack.manifest).chunk_count
        payload_limit = BATCH_PAYLOAD_BYTES * chunk_count // max(pack.payload_bytes, 1)
        batch_size = max(1, min(payload_limit, BATCH_CONTENT_BYTES // pack.manifest.chunk_size))
        first_indexes = iter(range(0, chunk_count, batch_size))

        async def stream_batches() -> None:
            for first_index in first_indexes:
                missing = set(range(first_index, min(first_index + batch_size, chunk_count)))
                while missing:
                    chunks = await self._read_some_chunks(pack, missing)
                    missing.difference_update(chunk.index for chunk in chunks)
                    await consume(chunks)

        await run_all(stream_batches() for _ in range(CONCURRENT_BATCH_COUNT))

    async def _read_some_chunks(self, pack: PackSummary, indexes: set[int]) -> list[ArchivedChunk]:
        """Return at least one of the chunks, from the first origin that has a usable one."""
        request = ReadChunks(pack.update_id, tuple(sorted(indexes)))
        errors: dict[str, WeightcastError] = {}
        for origin in sorted(self._origins, key=lambda origin: origin.connection is None):
            try:
                connection = origin.connection or await origin.wait_connected(HEDGE_DELAY_SECONDS)
                batch = await connection.call(
                    request, ChunkBatch, timeout_seconds=CHUNK_TIMEOUT_SECONDS
                )
            except WeightcastError as error:
                errors[origin.address] = error
                self._origins.remove(origin)
                self._origins.append(origin)
                continue
            # Another origin may hold a delta where the one that described `pack` holds content.
            chunks = {
                chunk.index: chunk
                for chunk in batch.chunks
                if chunk.index in indexes
                and (pack.base_update_id is not None or chunk.encoding is not Encoding.DELTA)
            }
            if chunks:
                return list(chunks.values())
            errors[origin.address] = ChecksumMismatchError("corrupt, or stored as a delta")
        is_transient = any(
            isinstance(error, ConnectionFailedError | OperationTimeoutError)
            for error in errors.values()
        )
        raise (ConnectionFailedError if is_transient else ChecksumMismatchError)(
            f"cannot read chunk_index={request.indexes[0]} of update_id={pack.update_id}: "
            f"{_describe_errors(errors)}"
        )
