"""Archive requests that fail over between origins."""

import asyncio
import time
from collections.abc import Collection

import msgspec

from weightcast.archive.messages import (
    PackChain,
    PackSummary,
    ReadChain,
    ReadChunkTable,
    ReadManifest,
    ReadRange,
)
from weightcast.errors import (
    ArchiveTakenOverError,
    AuthenticationError,
    ChecksumMismatchError,
    ConnectionFailedError,
    NotReadyError,
    PublisherFencedError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.system.randomness import private_random
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.connection import ReplyT
from weightcast.transport.persistent import OriginConnections, PersistentConnection

HEDGE_DELAY_SECONDS = 0.25


def _describe_errors(errors: dict[str, WeightcastError]) -> str:
    return "; ".join(f"origin {address}: {error}" for address, error in errors.items())


async def _call_origin(
    origin: PersistentConnection,
    message: msgspec.Struct,
    reply_type: type[ReplyT],
    timeout_seconds: float,
) -> ReplyT:
    """A read of a version waits while a restarted origin loads the archive's indexes."""
    deadline = time.monotonic() + timeout_seconds
    is_read = isinstance(message, ReadManifest | ReadChunkTable | ReadRange)
    while True:
        try:
            return await origin.call(message, reply_type, timeout_seconds=timeout_seconds)
        except NotReadyError:
            if not is_read or time.monotonic() > deadline:
                raise
        await asyncio.sleep(HEDGE_DELAY_SECONDS)


class ArchiveClient:
    def __init__(self, origins: OriginConnections) -> None:
        self._config = origins.config
        self._origins = private_random.sample(list(origins), len(origins))  # Spreads readers' load.

    async def call_any(
        self,
        message: msgspec.Struct,
        reply_type: type[ReplyT],
        timeout_seconds: float,
        excluded_addresses: Collection[str] = (),
        holder_addresses: Collection[str] = (),
        running_calls: dict[asyncio.Task[ReplyT], PersistentConnection] | None = None,
    ) -> tuple[ReplyT, str]:
        """Return the first reply and its origin. The next origin is asked if one fails or is slow.

        Raises VersionUnavailableError only if a majority of the origins lack the upload. It asks
        neither `excluded_addresses`, which count as lacking it, nor `holder_addresses`.
        If a majority has a corrupt copy or none, the error's `__cause__` is ChecksumMismatchError.
        It continues `running_calls` of `message`, and leaves the unfinished ones there to cancel.
        """
        calls = {} if running_calls is None else running_calls
        skipped_addresses = {*excluded_addresses, *holder_addresses}
        skipped_addresses.update(origin.address for origin in calls.values())
        origins = [item for item in self._origins if item.address not in skipped_addresses]
        waiting = sorted(origins, key=lambda origin: origin.connection is None)
        errors: dict[str, WeightcastError] = {}
        unavailable_count, damaged_count = len(excluded_addresses), 0
        try:
            while waiting or calls:
                if waiting:
                    origin = waiting.pop(0)
                    call = _call_origin(origin, message, reply_type, timeout_seconds)
                    calls[asyncio.create_task(call)] = origin
                elif unavailable_count + damaged_count >= self._config.majority_count and all(
                    origin.last_error for origin in calls.values()
                ):
                    break  # The remaining origins are down.
                done, _ = await asyncio.wait(
                    calls, timeout=HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    origin = calls.pop(task)
                    try:
                        reply = task.result()
                    except PublisherFencedError:  # Another cluster has taken over the archive.
                        raise
                    except WeightcastError as error:
                        errors[origin.address] = error
                        unavailable_count += isinstance(error, VersionUnavailableError)
                        damaged_count += isinstance(error, ChecksumMismatchError)
                    else:
                        self._origins.remove(origin)
                        self._origins.insert(0, origin)
                        return reply, origin.address
        finally:
            if running_calls is None:
                await cancel_tasks(calls)
        takeovers = [error for error in errors.values() if isinstance(error, ArchiveTakenOverError)]
        if len(takeovers) >= self._config.majority_count:
            raise takeovers[0]
        if unavailable_count >= self._config.majority_count:
            raise VersionUnavailableError(_describe_errors(errors))
        if all(isinstance(error, AuthenticationError) for error in errors.values()):
            raise AuthenticationError(_describe_errors(errors))
        cause = _describe_errors(errors)
        is_damaged = unavailable_count + damaged_count >= self._config.majority_count
        damage = ChecksumMismatchError(cause) if is_damaged else None
        raise ConnectionFailedError(f"cannot read the archive: {cause}") from damage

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
