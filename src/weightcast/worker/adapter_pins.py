"""The worker's pins on adapter versions. Concurrent requests share one."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from weightcast.engines.interface import Adapter
from weightcast.errors import GenerationError
from weightcast.format.version_key import VersionReference
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import create_logged_task
from weightcast.versions.adapter_link import AdapterPin, AdapterRequest, pin_adapter

# Then a new request asks the agent again, which checks the files and learns that they are in use.
MAX_SHARING_SECONDS = 5.0

PinCallback = Callable[[Adapter | GenerationError], None]


@dataclass
class _SharedPin:
    task: asyncio.Task[AdapterPin | GenerationError]
    start_seconds: float = field(default_factory=get_boot_seconds)
    user_count: int = 0

    @property
    def is_reusable(self) -> bool:
        is_recent = get_boot_seconds() - self.start_seconds < MAX_SHARING_SECONDS
        return not self.task.done() or (is_recent and isinstance(self.task.result(), AdapterPin))


class AdapterPins:
    def __init__(self, agent_directory: Path, base_model: str) -> None:
        self._base_model = base_model
        self._agent_directory = agent_directory
        self._pins: dict[AdapterRequest, _SharedPin] = {}

    def acquire_pin(
        self, adapter: VersionReference, base_version: int, base_digest: str, on_result: PinCallback
    ) -> Callable[[], None]:
        """Call `on_result` later. Return the function that releases the pin, or cancels that."""
        base = VersionReference(self._base_model, base_version, base_digest)
        request = AdapterRequest(adapter, base)
        if (shared := self._pins.get(request)) is None or not shared.is_reusable:
            shared = self._pins[request] = _SharedPin(create_logged_task(self._pin(request)))
        shared.user_count += 1
        is_released = False

        def report_result(task: asyncio.Task[AdapterPin | GenerationError]) -> None:
            if not is_released and not task.cancelled():
                pin = task.result()
                on_result(Adapter(*adapter, pin.directory) if isinstance(pin, AdapterPin) else pin)

        def release_pin() -> None:
            nonlocal is_released
            is_released = True
            shared.user_count -= 1
            if not shared.user_count:
                if self._pins.get(request) is shared:
                    del self._pins[request]
                if not shared.task.done():
                    shared.task.cancel()
                elif not shared.task.cancelled() and isinstance(
                    pin := shared.task.result(), AdapterPin
                ):
                    pin.release()

        shared.task.add_done_callback(report_result)
        return release_pin

    async def _pin(self, request: AdapterRequest) -> AdapterPin | GenerationError:
        try:
            return await pin_adapter(self._agent_directory, request)
        except GenerationError as error:
            return error
