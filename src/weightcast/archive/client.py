"""Archive requests that fail over between origins."""

import asyncio
import random
from collections.abc import Callable, Collection
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import pairwise

import msgspec

from weightcast.archive.chunk_stream import receive_stream
from weightcast.archive.messages import PackChain, PackSummary, ReadChain, StreamChunks
from weightcast.archive.pack import ArchivedChunk
from weightcast.config import MIB
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    ConnectionFailedError,
    NotReadyError,
    OperationTimeoutError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout
from weightcast.tasks import cancel_tasks, run_all
from weightcast.transport.bulk import BulkTicket
from weightcast.transport.connection import ReplyT
from weightcast.transport.persistent import OriginConnections, PersistentConnection

HEDGE_DELAY_SECONDS = 0.25
STREAM_OPEN_TIMEOUT_SECONDS = 5.0
MIN_STREAM_BYTES = 32 * MIB
MAX_STREAMS_PER_PACK = 4  # Eight were slower: page faults and the GIL; see journal/archive.md.
MIN_SPARSE_RATIO = 8
MAX_FAILED_ROUND_COUNT = 4
_TRANSIENT_ERRORS = (ConnectionFailedError, NotReadyError, OperationTimeoutError)


def _choose_stream_count(pack: PackSummary) -> int:
    manifest = pack.manifest
    stream_count = min(MAX_STREAMS_PER_PACK, 1 + manifest.total_size // MIN_STREAM_BYTES)
    if pack.payload_bytes * MIN_SPARSE_RATIO < manifest.total_size:
        # A sparse delta applies in short numpy calls, so threads mostly wait for the GIL.
        return min(stream_count, 1 + manifest.chunk_size // (4 * MIB))
    return stream_count


def _describe_errors(errors: dict[str, WeightcastError]) -> str:
    return "; ".join(f"origin {address}: {error}" for address, error in errors.items())


class ArchiveClient:
    def __init__(self, origins: OriginConnections, preferred_address: str | None = None) -> None:
        self._config = origins.config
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
                elif unavailable_count >= self._config.majority_count and all(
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
            await cancel_tasks(calls)
        if unavailable_count >= self._config.majority_count:
            raise VersionUnavailableError(_describe_errors(errors))
        if all(isinstance(error, AuthenticationError) for error in errors.values()):
            raise AuthenticationError(_describe_errors(errors))
        raise ConnectionFailedError(f"cannot read the archive: {_describe_errors(errors)}")

    async def read_chain(
        self, update_id: str, timeout_seconds: float, excluded_addresses: Collection[str]
    ) -> tuple[list[PackSummary], str]:
        """Return a self-contained pack and the deltas up to `update_id`, and the last's origin."""
        packs: list[PackSummary] = []
        addresses = []
        next_update_id: str | None = update_id
        while next_update_id is not None:
            page, address = await self.call_any(
                ReadChain(next_update_id), PackChain, timeout_seconds, excluded_addresses
            )
            packs[:0] = page.packs
            addresses.append(address)
            next_update_id = packs[0].base_update_id
        return packs, addresses[0]

    async def stream_pack(
        self, pack: PackSummary, consume: Callable[[ArchivedChunk], None]
    ) -> None:
        """Call `consume` once with each verified chunk of `pack`, on several threads."""
        chunk_count = ChunkLayout(pack.manifest).chunk_count
        stream_count = _choose_stream_count(pack)
        bounds = [chunk_count * index // stream_count for index in range(stream_count + 1)]
        with ThreadPoolExecutor(stream_count, thread_name_prefix="archive-read") as executor:
            await run_all(
                self._stream_chunks(pack, set(range(start, end)), consume, executor)
                for start, end in pairwise(bounds)
            )

    async def _stream_chunks(
        self,
        pack: PackSummary,
        missing: set[int],
        consume: Callable[[ArchivedChunk], None],
        executor: Executor,
    ) -> None:
        """Ask each origin in turn for the chunks that are still missing."""

        def consume_if_usable(chunk: ArchivedChunk) -> None:
            # Another origin may hold a delta where the one that described `pack` holds content.
            has_base = pack.base_update_id is not None
            if chunk.index in missing and (has_base or chunk.encoding is not Encoding.DELTA):
                consume(chunk)
                missing.remove(chunk.index)

        failed_round_count = 0
        while missing:
            missing_count = len(missing)
            errors: dict[str, WeightcastError] = {}
            for origin in sorted(self._origins, key=lambda origin: origin.connection is None):
                request = StreamChunks(pack.update_id, tuple(missing))
                try:
                    connection = await origin.wait_connected(HEDGE_DELAY_SECONDS)
                    ticket = await connection.call(
                        request, BulkTicket, timeout_seconds=STREAM_OPEN_TIMEOUT_SECONDS
                    )
                    await receive_stream(
                        origin.address, self._config, ticket, consume_if_usable, executor
                    )
                    errors[origin.address] = ChecksumMismatchError("corrupt, or stored as a delta")
                except (*_TRANSIENT_ERRORS, VersionUnavailableError) as error:
                    errors[origin.address] = error
                    self._origins.remove(origin)
                    self._origins.append(origin)
                if not missing:
                    return
            failed_round_count = failed_round_count + 1 if len(missing) == missing_count else 0
            is_transient = any(isinstance(error, _TRANSIENT_ERRORS) for error in errors.values())
            if failed_round_count >= (MAX_FAILED_ROUND_COUNT if is_transient else 1):
                raise (ConnectionFailedError if is_transient else ChecksumMismatchError)(
                    f"cannot read chunk_index={min(missing)} of update_id={pack.update_id}: "
                    f"{_describe_errors(errors)}"
                )
            await asyncio.sleep(failed_round_count * HEDGE_DELAY_SECONDS)
