"""Open bugs of the control plane in fleets of thousands of hosts."""

from unittest.mock import MagicMock

import msgspec
import pytest

from weightcast.fleet.messages import HostReport, LogState, RosterSummary
from weightcast.fleet.roster import Roster
from weightcast.origin.planner.messages import ReadRosterDetails
from weightcast.origin.planner.origin_link import OriginLink
from weightcast.transport.framing import MAX_FRAME_SIZE
from weightcast.versions.state import MAX_CAUSE_LENGTH, HostState, WorkerState


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one reply has every worker's engine_error"
)
def test_roster_fits_in_a_frame_while_64000_workers_report_an_error():
    roster, error = Roster(), "e" * MAX_CAUSE_LENGTH
    for index in range(8000):
        workers = (WorkerState(f"host{index}:{7100 + i}", engine_error=error) for i in range(8))
        report = HostReport(f"host{index}:7001", "", HostState(workers=tuple(workers)))
        roster.reports[report.address] = report
    link = OriginLink(roster, lambda: RosterSummary(8000, True), dict, MagicMock(), MagicMock())
    reply = link._read_details(MagicMock(), ReadRosterDetails(LogState(), {}))
    reply_size = len(msgspec.msgpack.encode(reply))
    assert reply_size <= MAX_FRAME_SIZE
