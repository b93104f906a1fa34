"""The origins' boot clocks, through which different machines agree on a pin's age."""

import asyncio
import contextlib
import hashlib
from collections import deque
from collections.abc import Callable

from weightcast.errors import WeightcastError
from weightcast.sessions.messages import ReadSessionClock, SessionClock
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.persistent import OriginConnections, PersistentConnection

READ_TIMEOUT_SECONDS = 2.0
_RETRY_INTERVAL_SHARE = 0.05
_MAX_STOPPED_CLOCK_COUNT = 64


def compute_clock_id(boot_id: str) -> bytes:
    return hashlib.sha256(boot_id.encode()).digest()[:8]


class OriginClocks:
    """Calls `on_change` with a copy of `token_offsets` after each read."""

    def __init__(
        self,
        origins: OriginConnections,
        interval_seconds: float,
        on_change: Callable[[dict[bytes, float]], None] = lambda _: None,
    ) -> None:
        self._interval_seconds = interval_seconds
        self._on_change = on_change
        self._origins = origins
        self._readings: dict[PersistentConnection, tuple[bytes, float]] = {}
        # A token from before an origin's reboot has only the clock of that earlier boot.
        self._stopped_clocks: deque[tuple[bytes, float]] = deque(maxlen=_MAX_STOPPED_CLOCK_COUNT)
        # A majority's clocks minus this machine's, by clock ID. Any other majority shares one.
        self.token_offsets: dict[bytes, float] = {}
        self._has_read_majority = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for origin in self._origins:
                tasks.create_task(self._read_forever(origin))

    async def wait_for_offsets(self) -> dict[bytes, float]:
        """Return every known offset, once a majority's are known or after READ_TIMEOUT_SECONDS."""
        await wait_for_event(self._has_read_majority, READ_TIMEOUT_SECONDS)
        return dict([*self._stopped_clocks, *self._readings.values()])

    async def _read_forever(self, origin: PersistentConnection) -> None:
        majority_count = self._origins.config.majority_count
        while True:
            reading = await _read_clock_offset(origin)
            if reading is not None:  # The previous offset stays valid during an outage.
                if (previous := self._readings.pop(origin, reading))[0] != reading[0]:
                    self._stopped_clocks.append(previous)
                self._readings[origin] = reading
            self.token_offsets.clear()
            self.token_offsets.update(list(self._readings.values())[-majority_count:])
            self._on_change(dict(self.token_offsets))
            if len(self._readings) >= majority_count:
                self._has_read_majority.set()
            await asyncio.sleep(self._interval_seconds * (1 if reading else _RETRY_INTERVAL_SHARE))


async def _read_clock_offset(origin: PersistentConnection) -> tuple[bytes, float] | None:
    """Return the clock's ID and offset, whose error is at most half of READ_TIMEOUT_SECONDS."""
    with contextlib.suppress(WeightcastError):
        connection = await origin.wait_connected(READ_TIMEOUT_SECONDS)
        start_seconds = get_boot_seconds()
        clock = await connection.call(
            ReadSessionClock(), SessionClock, timeout_seconds=READ_TIMEOUT_SECONDS
        )
        round_trip_seconds = get_boot_seconds() - start_seconds
        if round_trip_seconds <= READ_TIMEOUT_SECONDS:  # Otherwise this process was paused.
            offset_seconds = clock.boot_seconds - start_seconds - round_trip_seconds / 2
            return compute_clock_id(clock.boot_id), offset_seconds
    return None
