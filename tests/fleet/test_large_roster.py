"""The roster of thousands of failing hosts must fit in one control frame."""

from unittest.mock import MagicMock

import msgspec
import pytest

from weightcast.fleet.messages import HostReport, LogState, RosterSummary
from weightcast.fleet.roster import Roster
from weightcast.fleet.status import summarize_failures
from weightcast.origin.planner.messages import ReadRosterDetails
from weightcast.origin.planner.origin_link import OriginLink
from weightcast.origin.planner.roster_queries import shorten_errors
from weightcast.transport.framing import MAX_FRAME_SIZE
from weightcast.versions.state import MAX_CAUSE_LENGTH, HostState, WorkerState


@pytest.mark.parametrize("character", ["e", "\N{EURO SIGN}"])
def test_roster_fits_in_a_frame_while_64000_workers_report_an_error(character):
    roster, error = Roster(), "version 3: " + character * (MAX_CAUSE_LENGTH - 22) + ": no memory"
    for index in range(8000):
        workers = (WorkerState(f"host{index}:{7100 + i}", engine_error=error) for i in range(8))
        report = HostReport(f"host{index}:7001", "", HostState(workers=tuple(workers)))
        roster.reports[report.address] = report
    link = OriginLink(roster, lambda: RosterSummary(8000, True), dict, MagicMock(), MagicMock())
    reply = link._read_details(MagicMock(), ReadRosterDetails(LogState(), {}))
    reply_size = len(msgspec.msgpack.encode(reply))
    assert reply_size <= MAX_FRAME_SIZE
    (failure,) = summarize_failures(reply.reports)
    assert len(failure.reporters) == 64_000
    assert failure.error.startswith("version 3: ") and failure.error.endswith(": no memory")
    assert shorten_errors([report]) == [report]
