"""The boot clocks of other origins and of earlier boots, which date stored blocks. No I/O."""

from collections.abc import Iterable, Mapping

from weightcast.sessions.messages import ClockOffset

MAX_CLOCK_COUNT = 32  # Every origin's current boot, and the latest earlier ones.


def resolve_offset(estimates: Iterable[ClockOffset]) -> float:
    """Return the least offset that some wall clock supports, but no less than was measured.

    So a session does not end early if any one of the wall clocks has measured the outage correctly.
    """
    items = list(estimates)
    wall_offsets = (item.wall_seconds for item in items if item.wall_seconds is not None)
    min_seconds = max(item.min_seconds for item in items)
    return max(min_seconds, min(wall_offsets, default=min_seconds))


class BootClocks:
    """The offsets of boot clocks from this origin's, by boot ID, from the oldest to the newest."""

    def __init__(self, offsets: Mapping[str, ClockOffset]) -> None:
        self.offsets = dict(list(offsets.items())[-MAX_CLOCK_COUNT:])

    def get_min_offsets(self) -> dict[str, float]:
        return {boot_id: offset.min_seconds for boot_id, offset in self.offsets.items()}

    def record_offset(self, boot_id: str, offset_seconds: float) -> bool:
        """Record a running clock. Return whether it was unknown."""
        is_unknown = self.offsets.pop(boot_id, None) is None
        self.offsets[boot_id] = ClockOffset(offset_seconds, offset_seconds)
        while len(self.offsets) > MAX_CLOCK_COUNT:
            del self.offsets[next(iter(self.offsets))]
        return is_unknown

    def resolve_offsets(self, peer_offsets: Iterable[Mapping[str, ClockOffset]]) -> None:
        """Replace each estimate with one value. `peer_offsets` are from this origin's clock."""
        tables = [self.offsets, *peer_offsets]
        for boot_id in self.offsets:
            seconds = resolve_offset(table[boot_id] for table in tables if boot_id in table)
            self.offsets[boot_id] = ClockOffset(seconds, seconds)
