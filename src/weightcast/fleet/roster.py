"""One origin's list of live hosts, and the routing table that follows from it. No I/O."""

import itertools
from collections import OrderedDict

from weightcast.fleet.messages import HostReport
from weightcast.fleet.routing_table import RoutingTable
from weightcast.fleet.timing import compute_silence_timeout

MAX_REMOVED_COUNT = 4096


class Roster:
    def __init__(self) -> None:
        self.reports: dict[str, HostReport] = {}
        self.routes = RoutingTable()
        self._removed_addresses: OrderedDict[str, None] = OrderedDict()
        # Ordered by its values, so a sweep touches only what it returns.
        self._heartbeat_times: OrderedDict[str, float] = OrderedDict()
        # The last report of each removed host that may be about to return.
        self._departures: dict[str, tuple[HostReport, float]] = {}  # With its heartbeat's time.
        # Hosts keep the interval that they last computed, so after the fleet shrinks the silence
        # timeout follows only once they have all been heard again.
        self._peak_host_count = 0
        self._peak_seconds = 0.0

    def record_report(self, report: HostReport, now_seconds: float) -> bool:
        """Return whether `report` differs from the host's last one."""
        address = report.address
        self._heartbeat_times[address] = now_seconds
        self._heartbeat_times.move_to_end(address)
        if self.reports.get(address) == report:
            return False
        self.reports[address] = report
        self.routes.set_host(report)
        self._removed_addresses.pop(address, None)
        self._departures.pop(address, None)
        return True

    def remove_host(self, address: str) -> None:
        self._departures[address] = self.reports.pop(address), self._heartbeat_times.pop(address)
        self.routes.remove_host(address)
        self._removed_addresses[address] = None
        if len(self._removed_addresses) > MAX_REMOVED_COUNT:
            self.routes.forget_host(self._removed_addresses.popitem(last=False)[0])

    def list_removed_addresses(self) -> list[str]:
        return list(self._removed_addresses)

    def list_departed_reports(self) -> list[HostReport]:
        return [report for report, _ in self._departures.values()]

    def find_silent_hosts(self, now_seconds: float) -> list[str]:
        """Also forgets the departed hosts that have been silent for as long."""
        timeout_seconds = compute_silence_timeout(max(self._peak_host_count, len(self.reports)))
        peak_age_seconds = now_seconds - self._peak_seconds
        if len(self.reports) >= self._peak_host_count or peak_age_seconds > timeout_seconds:
            self._peak_host_count, self._peak_seconds = len(self.reports), now_seconds
        self._departures = {
            address: item
            for address, item in self._departures.items()
            if now_seconds - item[1] <= timeout_seconds
        }
        silent_items = itertools.takewhile(
            lambda item: now_seconds - item[1] > timeout_seconds, self._heartbeat_times.items()
        )
        return [address for address, _ in silent_items]
