"""Finds the number of a request's tag, and the digest of its `weight_version`."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import NamedTuple, TypeVar

from weightcast.api.requests import VersionConstraint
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

TIMEOUT_SECONDS = 2 * ORIGIN_REPLY_TIMEOUT_SECONDS
MAX_QUERY_COUNT = 256  # Of distinct versions and tags at a time.

ConstraintT = TypeVar("ConstraintT", bound=VersionConstraint)


class _Query(NamedTuple):
    start_seconds: float
    task: asyncio.Task[int | str | GenerationError]  # A tag's number, or a number's digest.


class VersionResolver:
    """Concurrent requests share a query. Nothing is cached: a restored log reuses numbers."""

    def __init__(self, origins: OriginConnections, view: FleetView | None) -> None:
        """An adapter has no `view`, because hosts do not report its versions."""
        self._origins = origins
        self._view = view
        self._queries: dict[int | str, _Query] = {}

    async def resolve_tags(self, constraint: ConstraintT) -> ConstraintT:
        """Raise a GenerationError for an unknown tag."""
        if not (names := constraint.tag_names):
            return constraint
        versions = {field: int(await self._await_query(name)) for field, name in names.items()}
        return constraint.replace_tags(versions)

    async def create_pin(self, version: int) -> TrajectoryPin:
        """Raise a GenerationError unless `version` is published, and resident or archived."""
        start_seconds = get_boot_seconds()
        return TrajectoryPin(version, str(await self._await_query(version)), start_seconds)

    async def close(self) -> None:
        await cancel_tasks([query.task for query in self._queries.values()])

    async def _await_query(self, version: int | str) -> int | str:
        """A query that began earlier may have missed a publish, or the move of a tag."""
        start_seconds = get_boot_seconds()
        while True:
            query = self._queries.get(version) or self._start_query(version)
            result, is_current = (
                await asyncio.shield(query.task),
                query.start_seconds >= start_seconds,
            )
            if isinstance(result, GenerationError):
                if is_current or isinstance(result, RequestRefusedError):
                    raise type(result)(str(result), result.code)
            elif is_current or isinstance(version, int):
                return result

    def _start_query(self, version: int | str) -> _Query:
        if len(self._queries) >= MAX_QUERY_COUNT:
            message = f"{MAX_QUERY_COUNT} values of weight_version are being looked up"
            raise RequestRefusedError(message, ErrorCode.OVERLOADED)
        query = _Query(get_boot_seconds(), asyncio.create_task(self._run_query(version)))
        self._queries[version] = query
        return query

    async def _run_query(self, weight_version: int | str) -> int | str | GenerationError:
        try:
            if isinstance(weight_version, str):
                return await self._read_tag(weight_version)
            return await self._read_digest(weight_version)
        except VersionUnavailableError as error:
            message = f"{weight_version=} is unavailable: {error}"
            return RequestAbortedError(message, ErrorCode.VERSION_UNAVAILABLE)
        except WeightcastError as error:
            return RequestRefusedError(f"cannot look up {weight_version=}: {error}")
        finally:
            del self._queries[weight_version]

    async def _read_tag(self, name: str) -> int:
        read = partial(
            LogClient(self._origins).read_registry, name, timeout_seconds=TIMEOUT_SECONDS
        )
        return (await repeat_after_pause(read, TIMEOUT_SECONDS)).get_version(name)

    async def _read_digest(self, version: int) -> str:
        read = partial(
            LogClient(self._origins).read_entry, version, timeout_seconds=TIMEOUT_SECONDS
        )
        entry = await repeat_after_pause(read, TIMEOUT_SECONDS)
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
        return self._view is not None and any(
            any(resident.version == version for resident in report.state.versions)
            or any(worker.loaded_version == version for worker in report.state.workers)
            for report in self._view.hosts.values()
        )
