"""The origins' boot clocks, through which gateways on different machines agree on a pin's age."""

import asyncio
import contextlib

from msgspec.structs import replace

from weightcast.api.token_format import compute_clock_id
from weightcast.api.trajectory import Trajectory
from weightcast.errors import WeightcastError
from weightcast.sessions.messages import ReadSessionClock, SessionClock
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.persistent import OriginConnections, PersistentConnection

READ_INTERVAL_SECONDS = 10.0
RETRY_DELAY_SECONDS = 0.5
READ_TIMEOUT_SECONDS = 2.0


class OriginClocks:
    def __init__(self, origins: OriginConnections) -> None:
        self._origins = origins
        self._readings: dict[PersistentConnection, tuple[bytes, float]] = {}
        # A majority's clocks minus this machine's, by clock ID. Any other majority shares one.
        self._token_offsets: dict[bytes, float] = {}
        self._has_read_majority = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for origin in self._origins:
                tasks.create_task(self._read_forever(origin))

    async def date_trajectory(self, trajectory: Trajectory) -> None:
        """Add the time since another machine signed its resume token to the age of its pin."""
        trajectory.clock_offsets = self._token_offsets
        if (pin := trajectory.pin) is None or not pin.origin_creation_seconds:
            return
        await wait_for_event(self._has_read_majority, READ_TIMEOUT_SECONDS)
        creation_seconds = [
            pin.origin_creation_seconds[clock_id] - offset_seconds
            for clock_id, offset_seconds in self._readings.values()
            if clock_id in pin.origin_creation_seconds
        ]
        if creation_seconds:
            created_seconds = min(pin.created_boot_seconds, max(creation_seconds))
            trajectory.pin = replace(pin, created_boot_seconds=created_seconds)

    async def _read_forever(self, origin: PersistentConnection) -> None:
        majority_count = self._origins.config.majority_count
        while True:
            reading = await _read_clock_offset(origin)
            self._readings.pop(origin, None)
            if reading is not None:
                self._readings[origin] = reading
            self._token_offsets.clear()
            self._token_offsets.update(list(self._readings.values())[-majority_count:])
            if len(self._readings) >= majority_count:
                self._has_read_majority.set()
            await asyncio.sleep(READ_INTERVAL_SECONDS if reading else RETRY_DELAY_SECONDS)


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
