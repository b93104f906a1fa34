"""Asks the origins about the versions that requests wait for: whether a holder can still come."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Hashable
from weakref import WeakValueDictionary

from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.errors import ModelNotFoundError, VersionUnavailableError, WeightcastError
from weightcast.fleet.messages import VersionPlacement
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.fleet.view import FleetView
from weightcast.gateway.limits import MAX_RETRY_DELAY_SECONDS
from weightcast.gateway.worker_table import WorkerTable
from weightcast.log.client import LogClient
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

QUERY_INTERVAL_SECONDS = 1.0
CAUSE_LIFETIME_SECONDS = MAX_RETRY_DELAY_SECONDS  # So every waiting request reads the cause.


class PlacementQueries:
    """One query per interval serves every request that waits for a version.

    Each method returns at once with the answer to its last query, if that is recent.
    """

    def __init__(self, origins: OriginConnections, view: FleetView, table: WorkerTable) -> None:
        self._origins = origins
        self._view = view
        self._table = table
        self._answers: dict[Hashable, VersionPlacement] = {}  # Within CAUSE_LIFETIME_SECONDS.
        self._recent_keys: set[Hashable] = set()  # Queried within QUERY_INTERVAL_SECONDS.
        self._tasks: set[asyncio.Task[None]] = set()
        self._holder_events: WeakValueDictionary[int, asyncio.Event] = WeakValueDictionary()
        table.on_holder = self._announce_holder

    async def wait_for_holder(self, version: int, timeout_seconds: float) -> None:
        """Return early if `version` gets its first holder, whose turn may be short."""
        event = self._holder_events.setdefault(version, asyncio.Event())
        await wait_for_event(event, timeout_seconds)

    def request_holder(
        self, version: int, is_evaluation: bool = False, engine_fingerprint: bytes = b""
    ) -> VersionPlacement:
        """Ask the allocator for a holder of `version`."""
        key = version, is_evaluation, engine_fingerprint

        def send_request() -> Awaitable[VersionPlacement]:
            addresses = self._table.list_unreachable_addresses(version)
            return self._view.request_version(*key, addresses)

        return self._poll_query(key, send_request)

    async def renew_requests(self, trajectories: Collection[Trajectory]) -> None:
        """The allocator would otherwise release a holder that replaces an unreachable one."""
        while True:
            await asyncio.sleep(QUERY_INTERVAL_SECONDS / 2)
            if not (versions := self._table.find_unreachable_versions()):
                continue
            for trajectory in trajectories:
                if (pin := trajectory.pin) is None or pin.version == self._view.head_version:
                    continue
                if pin.version in versions:
                    self.request_holder(
                        pin.version, trajectory.is_evaluation, pin.engine_fingerprint
                    )

    def check_log(self, pin: TrajectoryPin) -> str:
        """Return why the log lacks the pinned weights, as after a restore of the origins."""

        async def compare_entry() -> VersionPlacement:
            return VersionPlacement(await self._compare_entry(pin))

        return self._poll_query((pin.version, pin.digest), compare_entry).refusal

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    def _announce_holder(self, version: int) -> None:
        if event := self._holder_events.pop(version, None):
            event.set()

    def _poll_query(
        self, key: Hashable, query: Callable[[], Awaitable[VersionPlacement]]
    ) -> VersionPlacement:
        """The interval does not wait for an answer: an origin that hangs delays no renewal."""

        async def run_query() -> None:
            self._answers[key] = await query()
            await asyncio.sleep(CAUSE_LIFETIME_SECONDS)
            self._answers.pop(key, None)

        if key not in self._recent_keys:
            self._recent_keys.add(key)
            loop = asyncio.get_running_loop()
            loop.call_later(QUERY_INTERVAL_SECONDS, self._recent_keys.remove, key)
            start_task(self._tasks, run_query())
        return self._answers.get(key, VersionPlacement())

    async def _compare_entry(self, pin: TrajectoryPin) -> str:
        cause = f"the log no longer has its digest={pin.digest}"
        try:
            entry = await LogClient(self._origins).read_entry(
                pin.version, timeout_seconds=2 * ORIGIN_REPLY_TIMEOUT_SECONDS
            )
        except (ModelNotFoundError, VersionUnavailableError) as error:
            return f"{cause}: {error}"
        except WeightcastError as error:
            logger.info("cannot read the log: version=%d error=%r", pin.version, str(error))
            return ""
        if entry.digest == pin.digest:
            return ""
        return f"{cause}: version {pin.version} now has digest={entry.digest}"
