"""Answers `pin_old_version`: finds each request's number, and has the slot cache get it."""

import asyncio

from msgspec.structs import replace

from weightcast.agent.host import Host
from weightcast.agent.slot_cache import SlotCache
from weightcast.errors import VersionUnavailableError, WeightcastError
from weightcast.log.client import LogClient
from weightcast.system.runtime import wait_for_event
from weightcast.versions.link import VersionReply
from weightcast.versions.state import truncate_cause

POLL_SECONDS = 0.05  # While a request waits: the failure of a fill is no change of the host.
LOOKUP_TIMEOUT_SECONDS = 5.0
LOOKUP_RETRY_SECONDS = 0.5


class VersionRequests:
    """A request lasts as long as its process reports it, so it outlasts a restart of the agent."""

    def __init__(self, log: LogClient, host: Host, slot_cache: SlotCache) -> None:
        self._log = log
        self._host = host
        self._slot_cache = slot_cache
        self._lookups: dict[int, asyncio.Task[None]] = {}  # By request ID, like the next.
        self._results: dict[int, VersionReply] = {}  # The oldest request first.
        self._has_changed = asyncio.Event()
        host.add_change_callback(self._has_changed.set)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._has_changed.clear()
                requests = self._host.get_version_requests()
                for request_id in self._lookups.keys() - requests.keys():
                    self._lookups.pop(request_id).cancel()
                    del self._results[request_id]
                for request_id in requests.keys() - self._lookups.keys():
                    self._results[request_id] = VersionReply(cause="the origins have not answered")
                    lookup = self._look_up_version(request_id, requests[request_id])
                    self._lookups[request_id] = tasks.create_task(lookup)
                self._send_replies()
                if requests:
                    await wait_for_event(self._has_changed, POLL_SECONDS)
                else:
                    await self._has_changed.wait()

    def _send_replies(self) -> None:
        versions = list(dict.fromkeys(r.version for r in self._results.values() if r.version))
        self._slot_cache.set_local_versions(self._host.get_retained_versions(), versions)
        fills: dict[int, VersionReply] = {}
        if versions:
            state = self._host.get_state()
            fills = {v: self._slot_cache.describe_request(state, v) for v in versions}
        replies = {key: fills.get(item.version, item) for key, item in self._results.items()}
        self._host.set_version_replies(
            {key: replace(item, cause=truncate_cause(item.cause)) for key, item in replies.items()}
        )

    async def _look_up_version(self, request_id: int, version: int | str) -> None:
        while True:
            try:
                result = VersionReply(await self._read_number(version))
            except WeightcastError as error:
                result = VersionReply(0, str(error), isinstance(error, VersionUnavailableError))
            self._results[request_id] = result
            self._has_changed.set()
            if result.version or result.is_final:
                return
            await asyncio.sleep(LOOKUP_RETRY_SECONDS)

    async def _read_number(self, version: int | str) -> int:
        """A number that the host has reached needs no origin."""
        timeout_seconds = LOOKUP_TIMEOUT_SECONDS
        if isinstance(version, str):
            registry = await self._log.read_registry(version, timeout_seconds=timeout_seconds)
            return registry.get_version(version)
        if version > self._host.highest_activated_version:
            await self._log.read_entry(version, timeout_seconds=timeout_seconds)
        return version
