"""A planner's end of the connection to its own origin."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.fleet.messages import RosterSummary, RosterUpdate
from weightcast.fleet.roster import Roster
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS, compute_planner_timeout
from weightcast.format.partition import Partition
from weightcast.origin.planner import messages
from weightcast.origin.planner.roster_queries import (
    compute_totals,
    find_holders,
    find_pins,
    shorten_errors,
)
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all
from weightcast.timeline.messages import ActivationTimes, ReadActivationTimes
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router

RETRY_DELAY_SECONDS = 0.1
MIN_PUSH_GAP_SECONDS = 0.01
MIN_SCAN_INTERVAL_SECONDS = 0.25
MAX_SCAN_CPU_SHARE = 0.02


class OriginLink:
    """`on_state` is called after each change of `state`."""

    def __init__(
        self,
        roster: Roster,
        get_summary: Callable[[], RosterSummary],
        list_roots: Callable[[], dict[str, Partition]],
        on_state: Callable[[], object],
        read_activation_times: Callable[[], ActivationTimes],
    ) -> None:
        self.state = messages.OriginState()
        self.is_push_due = asyncio.Event()
        self.departure_counts: Counter[str] = Counter()  # By reason.
        self._roster = roster
        self._get_summary = get_summary
        self._list_roots = list_roots
        self._on_state = on_state
        self._connection: Connection | None = None  # Once the origin has accepted this planner.
        reports, self._router = roster.reports.values(), Router()
        self._router.add(messages.ReadRosterDetails, self._read_details)
        self._router.add(ReadActivationTimes, lambda _connection, _: read_activation_times())
        self._router.add(messages.FindHolders, lambda _, m: find_holders(reports, m.version))
        self._router.add(
            messages.ReadRosterTotals,
            lambda _, message: compute_totals(reports, message.head_version, self.departure_counts),
        )

    async def run(self, config: ClusterConfig, address: str, process_token: str) -> None:
        origin = PersistentConnection(address, config, Role.PUBLISH, self._router)
        with contextlib.closing(origin):
            await run_all([self._follow_origin(origin, process_token), self._push_forever()])

    async def _follow_origin(self, origin: PersistentConnection, process_token: str) -> None:
        while True:
            try:
                connection = await origin.wait_connected(ORIGIN_REPLY_TIMEOUT_SECONDS)
                state = await connection.call(
                    messages.ReadOriginState(process_token),
                    messages.OriginState,
                    timeout_seconds=compute_planner_timeout(len(self._roster.reports)),
                )
            except WeightcastError:
                self._set_state(replace(self.state, is_active=False))
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            else:
                self._connection = connection
                self._set_state(state)
                self.is_push_due.set()

    def _set_state(self, state: messages.OriginState) -> None:
        if state != self.state:
            self.state = state
            self._on_state()

    async def _push_forever(self) -> None:
        pushed: tuple[Connection, messages.PlannerState] | None = None
        pins, scan_seconds, was_settled = find_pins(()), 0.0, False
        while True:
            await wait_for_event(self.is_push_due, ORIGIN_REPLY_TIMEOUT_SECONDS)
            self.is_push_due.clear()
            summary = self._get_summary()
            # The first settled state releases the pins of an earlier planner.
            if time.monotonic() >= scan_seconds or summary.is_settled > was_settled:
                start_seconds = time.thread_time()
                pins = find_pins(self._roster.reports.values())
                pause_seconds = (time.thread_time() - start_seconds) / MAX_SCAN_CPU_SHARE
                scan_seconds = time.monotonic() + max(pause_seconds, MIN_SCAN_INTERVAL_SECONDS)
            was_settled = summary.is_settled
            state = messages.PlannerState(summary, self._list_roots(), *pins)
            if self._connection is not None and (self._connection, state) != pushed:
                pushed = self._connection, state
                self._connection.send(state)
            await asyncio.sleep(MIN_PUSH_GAP_SECONDS)

    def _read_details(self, _: Connection, message: messages.ReadRosterDetails) -> RosterUpdate:
        return RosterUpdate(
            shorten_errors(self._roster.reports.values()),
            self._roster.list_removed_addresses(),
            self._get_summary(),
            message.log.head_version,
            message.log.settings,
            message.session_counts,
        )
