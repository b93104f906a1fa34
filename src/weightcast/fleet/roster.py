"""One origin's list of live hosts, with a change log that readers follow. No I/O."""

import itertools
import secrets
from collections import OrderedDict

from weightcast.fleet.messages import ChangeCursor, HostReport
from weightcast.fleet.timing import compute_silence_timeout

MAX_REMOVED_COUNT = 4096  # A reader that has missed more removals gets a snapshot.


class Roster:
    def __init__(self) -> None:
        self.reports: dict[str, HostReport] = {}
        self._log_id = secrets.token_hex(8)
        self._sequence = 0
        self._min_readable_sequence = 0
        # Each is ordered by its values, so a reader or a sweep touches only what it returns.
        self._change_sequences: OrderedDict[str, int] = OrderedDict()
        self._removal_sequences: OrderedDict[str, int] = OrderedDict()
        self._heartbeat_times: OrderedDict[str, float] = OrderedDict()
        # The last report of each removed host that may be about to return.
        self._departures: dict[str, tuple[HostReport, float]] = {}  # With its heartbeat's time.
        # Hosts keep the interval that they last computed, so after the fleet shrinks the silence
        # timeout follows only once they have all been heard again.
        self._peak_host_count = 0
        self._peak_seconds = 0.0

    @property
    def cursor(self) -> ChangeCursor:
        return ChangeCursor(self._log_id, self._sequence)

    def record_report(self, report: HostReport, now_seconds: float) -> bool:
        """Return whether `report` differs from the host's last one."""
        address = report.address
        self._heartbeat_times[address] = now_seconds
        self._heartbeat_times.move_to_end(address)
        if self.reports.get(address) == report:
            return False
        self.reports[address] = report
        self._sequence += 1
        self._removal_sequences.pop(address, None)
        self._departures.pop(address, None)
        self._change_sequences[address] = self._sequence
        self._change_sequences.move_to_end(address)
        return True

    def remove_host(self, address: str) -> None:
        self._departures[address] = self.reports.pop(address), self._heartbeat_times.pop(address)
        del self._change_sequences[address]
        self._sequence += 1
        self._removal_sequences[address] = self._sequence
        if len(self._removal_sequences) > MAX_REMOVED_COUNT:
            _, self._min_readable_sequence = self._removal_sequences.popitem(last=False)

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

    def read_changes(self, cursor: ChangeCursor) -> tuple[bool, list[HostReport], list[str]]:
        """Return whether this is a snapshot, the changed reports, and the removed addresses."""
        if cursor.log_id != self._log_id or cursor.sequence < self._min_readable_sequence:
            return True, list(self.reports.values()), list(self._removal_sequences)
        changed_addresses = _list_keys_after(self._change_sequences, cursor.sequence)
        removed_addresses = _list_keys_after(self._removal_sequences, cursor.sequence)
        return False, [self.reports[address] for address in changed_addresses], removed_addresses


def _list_keys_after(sequences: OrderedDict[str, int], sequence: int) -> list[str]:
    items = itertools.takewhile(lambda item: item[1] > sequence, reversed(sequences.items()))
    return [key for key, _ in items]
