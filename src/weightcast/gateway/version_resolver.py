"""Finds the digest of the version that a request names with `weight_version`."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from weightcast.api.trajectory import TrajectoryPin
from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import ReadManifest
from weightcast.errors import (
    ConnectionFailedError,
    ErrorCode,
    GenerationError,
    RequestAbortedError,
    RequestRefusedError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.fleet.view import FleetView
from weightcast.format.manifest import Manifest
from weightcast.log.client import LogClient
from weightcast.system.pause_retry import repeat_after_pause
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections

MAX_QUERY_COUNT = 256  # Of distinct versions at a time.


class _Query(NamedTuple):
    start_seconds: float
    task: asyncio.Task[str | GenerationError]


class VersionResolver:
    """Concurrent requests share a query. Nothing is cached: a restored log reuses numbers."""

    def __init__(self, origins: OriginConnections, view: FleetView) -> None:
        self._origins = origins
        self._view = view
        self._queries: dict[int, _Query] = {}

    async def create_pin(self, version: int) -> TrajectoryPin:
        """Raise a GenerationError unless `version` is published, and resident or archived."""
        start_seconds = get_boot_seconds()
        while True:
            query = self._queries.get(version) or self._start_query(version)
            result = await asyncio.shield(query.task)
            if isinstance(result, str):
                return TrajectoryPin(version, result, start_seconds)
            # An earlier query may have missed a publish that preceded this request.
            if query.start_seconds >= start_seconds or isinstance(result, RequestRefusedError):
                raise type(result)(str(result), result.code)

    async def close(self) -> None:
        await cancel_tasks([query.task for query in self._queries.values()])

    def _start_query(self, version: int) -> _Query:
        if len(self._queries) >= MAX_QUERY_COUNT:
            message = f"{MAX_QUERY_COUNT} values of weight_version are being looked up"
            raise RequestRefusedError(message, ErrorCode.OVERLOADED)
        query = _Query(get_boot_seconds(), asyncio.create_task(self._run_query(version)))
        self._queries[version] = query
        return query

    async def _run_query(self, weight_version: int) -> str | GenerationError:
        try:
            return await self._read_digest(weight_version)
        except VersionUnavailableError as error:
            message = f"{weight_version=} is unavailable: {error}"
            return RequestAbortedError(message, ErrorCode.VERSION_UNAVAILABLE)
        except WeightcastError as error:
            return RequestRefusedError(f"cannot look up {weight_version=}: {error}")
        finally:
            del self._queries[weight_version]

    async def _read_digest(self, version: int) -> str:
        log, timeout_seconds = LogClient(self._origins), 2 * ORIGIN_REPLY_TIMEOUT_SECONDS
        entry = await repeat_after_pause(
            lambda: log.read_entry(version, timeout_seconds=timeout_seconds), timeout_seconds
        )
        if not self._has_holder(version):
            message = ReadManifest(entry.update_id)
            try:
                with suppress(ConnectionFailedError):  # The reload decides.
                    await ArchiveClient(self._origins).call_any(
                        message, Manifest, ORIGIN_REPLY_TIMEOUT_SECONDS
                    )
            except VersionUnavailableError as error:
                raise VersionUnavailableError(
                    "the archive no longer has its weights, and no host holds them"
                ) from error
        return entry.digest

    def _has_holder(self, version: int) -> bool:
        return any(
            any(resident.version == version for resident in report.state.versions)
            or any(worker.loaded_version == version for worker in report.state.workers)
            for report in self._view.hosts.values()
        )
