"""The host's newest versions as verified torch tensors on a device."""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

import torch

from weightcast.config import DEFAULT_MODEL
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    OperationTimeoutError,
    PinRevokedError,
    RequestRefusedError,
)
from weightcast.log.lease_table import exceeds_lag
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.patcher import UpdateResult
from weightcast.patcher.tensor_copy import TensorCopy, parse_device
from weightcast.system.threads import start_daemon_thread
from weightcast.versions.local import LocalVersions, wait_for_admission
from weightcast.versions.pin import CheckedPin, VersionPin

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS = 0.5
MAX_RETRY_SECONDS = 30.0
CLOSE_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 1.0  # A pin can end without a notice from the agent.


@dataclass(eq=False)
class _Buffer:
    copy: TensorCopy
    host_pin: VersionPin | None = None  # Of the version that `copy` verifiably holds.
    pin_count: int = 0
    loading_version: int = 0
    update_result: UpdateResult | None = None
    write_seconds: float = 0.0

    @property
    def version(self) -> int:
        """0 unless new requests may get it."""
        pin = self.host_pin
        return pin.version if pin and pin.is_valid() and not pin.get_eviction() else 0


class DevicePin(CheckedPin):
    """One verified version on the device. `tensors` never change while it is held.

    The version can still be revoked, so call `check()` after computing a result and before using
    it.
    """

    def __init__(self, buffer: _Buffer, on_release: Callable[["DevicePin"], None]) -> None:
        assert buffer.host_pin is not None, "the buffer holds no version"
        self._host_pin = buffer.host_pin
        self._on_release = on_release
        self._is_released = False
        self.version, self.digest = self._host_pin.version, self._host_pin.digest
        self.metadata: dict[str, Any] = self._host_pin.metadata
        self.tensors = dict(buffer.copy.tensors)
        # Of the load that brought the version to the device.
        self.update_result, self.write_seconds = buffer.update_result, buffer.write_seconds

    def is_valid(self) -> bool:
        return self._host_pin.is_valid() and not self._is_released

    def check(self) -> None:
        if self._is_released:
            raise PinRevokedError(f"the pin on version={self.version} was released")
        self._host_pin.check()

    def release(self) -> None:
        """Afterward the tensors may hold another version. Queued kernels still finish first."""
        self._is_released, self.tensors = True, {}
        self._on_release(self)

    def _is_held(self) -> bool:
        return not self._is_released


class DeviceVersions:
    """Keeps up to `max_resident_versions` copies of the weights on `device`. Thread-safe.

        with weightcast.DeviceVersions("/dev/shm/weightcast", device="cuda:0") as versions:
            versions.wait_for_version()
            with versions.pin_current_version() as pin:
                output = generate(pin.tensors, prompt)

    A background thread patches each new version into a copy that has no pin. Until then new pins
    get the previous version, unless that is more than three behind. With `reports_loads`, the
    process counts in `wait_for_fleet` and `status` with the version that new pins get.
    """

    def __init__(
        self,
        agent_directory: str | os.PathLike[str],
        device: str | torch.device = "cuda:0",
        max_resident_versions: int = 2,
        *,
        model: str = DEFAULT_MODEL,
        name: str = "",
        reports_loads: bool = False,
    ) -> None:
        if max_resident_versions < 1:
            raise ConfigurationError(f"{max_resident_versions=} is below the minimum of 1")
        self.device = parse_device(device)
        self._buffers = [_Buffer(TensorCopy(self.device)) for _ in range(max_resident_versions)]
        self._current = self._buffers[0]
        self._pins: dict[DevicePin, _Buffer] = {}
        self._condition = threading.Condition()
        self._is_paused = False  # The current buffer is about to be written, and takes no pin.
        self._is_closed = False
        self._load_error = ""
        self._versions = LocalVersions(agent_directory, model=model, name=name)
        self._reports_loads = reports_loads
        if reports_loads:
            self._versions.report_loaded_version(0)
        self._versions.add_change_callback(self._announce_change)
        self._thread = start_daemon_thread(self._load_forever, "weightcast-device")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """End every pin. The memory is freed once the caller has dropped its tensors."""
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
            self._condition.wait_for(
                lambda: not any(b.loading_version for b in self._buffers), CLOSE_TIMEOUT_SECONDS
            )
        self._thread.join(_POLL_SECONDS)
        self._versions.close()
        for buffer in self._buffers:
            buffer.copy.close()

    def wait_for_version(self, min_version: int = 1, timeout_seconds: float = 60.0) -> int:
        """Return the version that new pins get, once it is at least `min_version`."""
        try:
            return wait_for_admission(
                self._condition, self._admit_request, min_version, timeout_seconds
            )
        except OperationTimeoutError as error:
            raise OperationTimeoutError(f"{error}{self._describe_copies()}") from None

    def pin_current_version(self, timeout_seconds: float = 10.0) -> DevicePin:
        """Admit a new request, or raise RequestRefusedError.

        It waits only while the one copy that new pins could get is being updated.
        """
        with self._condition:
            self._condition.wait_for(lambda: not self._is_paused, timeout_seconds)
            try:
                self._admit_request()
            except RequestRefusedError as error:
                raise RequestRefusedError(f"{error}{self._describe_copies()}", error.code) from None
            return self._create_pin(self._current)

    def pin_old_version(
        self, version: int | str, digest: str | None = None, timeout_seconds: float = 60.0
    ) -> DevicePin:
        """Like `LocalVersions.pin_old_version`. It loads into a copy that new pins do not get."""
        if len(self._buffers) == 1:
            raise ConfigurationError("an old version needs max_resident_versions of at least 2")
        deadline_seconds = time.monotonic() + timeout_seconds
        with contextlib.ExitStack() as stack:
            pin = self._versions.pin_old_version(version, digest, timeout_seconds)
            stack.callback(pin.release)
            with self._condition:
                buffer = self._condition.wait_for(
                    lambda: self._select_old_buffer(pin.version),
                    deadline_seconds - time.monotonic(),
                )
                if buffer is None:
                    raise OperationTimeoutError(
                        f"cannot pin {version=} within {timeout_seconds=}: no copy is free"
                        f"{self._describe_copies()}; raise max_resident_versions"
                    )
                if buffer.version == pin.version:
                    return self._create_pin(buffer)
                buffer.loading_version = pin.version
            stack.pop_all()
        try:
            self._load_buffer(pin, buffer)
            return self._create_pin(buffer)
        finally:
            self._end_load(buffer)

    def _create_pin(self, buffer: _Buffer) -> DevicePin:
        with self._condition:
            pin = DevicePin(buffer, self._remove_pin)
            self._pins[pin] = buffer
            buffer.pin_count += 1
            return pin

    def _check_open(self) -> None:
        if self._is_closed:
            raise RequestRefusedError("this DeviceVersions is closed", ErrorCode.NOT_READY)

    def _select_old_buffer(self, version: int) -> _Buffer | None:
        self._check_open()
        buffers = [buffer for buffer in self._buffers if not buffer.loading_version]
        matches = [buffer for buffer in buffers if buffer.version == version]
        free_buffers = [b for b in buffers if not b.pin_count and b is not self._current]
        return next(iter(matches or free_buffers), None)

    def _admit_request(self) -> int:
        self._check_open()
        host_version, version = self._versions.get_current_version(), self._current.version
        code = ErrorCode.NOT_READY
        if version and not self._is_paused:
            if not exceeds_lag(version, host_version):
                self._versions.check_admission(version)
                return version
            code = ErrorCode.VERSION_LAG_EXCEEDED
        raise RequestRefusedError(f"version={host_version} is not loaded yet", code)

    def _describe_copies(self) -> str:
        pin_counts = [buffer.pin_count for buffer in self._buffers]
        return f"; the copies on device={self.device} have {pin_counts=}{self._load_error}"

    def _remove_pin(self, pin: DevicePin) -> None:
        with self._condition:
            if buffer := self._pins.pop(pin, None):
                buffer.pin_count -= 1
                self._condition.notify_all()

    def _announce_change(self) -> None:
        with self._condition:
            self._condition.notify_all()

    def _load_forever(self) -> None:
        """A version that has failed is retried with a growing delay, but a newer one at once."""
        failed_version, retry_seconds, delay_seconds = 0, 0.0, MIN_RETRY_SECONDS
        while True:
            with self._condition:
                if self._is_closed:
                    return
                version = 0
                with contextlib.suppress(RequestRefusedError):
                    version = self._versions.get_current_version()
                is_delayed = version == failed_version and time.monotonic() < retry_seconds
                is_due = version not in (0, self._current.version) and not is_delayed
                if not is_due or (buffer := self._select_buffer()) is None:
                    self._condition.wait(MIN_RETRY_SECONDS if is_delayed else _POLL_SECONDS)
                    continue
                buffer.loading_version = version
            try:
                self._load_buffer(self._versions.pin_version(version), buffer, is_current=True)
                self._load_error, delay_seconds = "", MIN_RETRY_SECONDS
            except Exception as error:  # torch reports a lack of memory as a RuntimeError.
                if not self._is_closed:
                    logger.warning("cannot load version=%d: error=%r", version, error)
                # Those two are no failure of the engine: the host has replaced the version.
                if not isinstance(error, RequestRefusedError | PinRevokedError):
                    self._report_load(partial(self._versions.report_load_failure, version, error))
                self._load_error = f"; loading {version=} has failed: {error}"
                failed_version, retry_seconds = version, time.monotonic() + delay_seconds
                delay_seconds = min(2 * delay_seconds, MAX_RETRY_SECONDS)
            with self._condition:
                self._is_paused = False
                self._end_load(buffer)
            self._report_load(partial(self._versions.report_loaded_version, self._current.version))

    def _report_load(self, report: Callable[[], None]) -> None:
        if self._reports_loads:
            with contextlib.suppress(ConfigurationError):  # A new cluster has lower numbers.
                report()

    def _end_load(self, buffer: _Buffer) -> None:
        with self._condition:
            buffer.loading_version = 0
            self._report_copies()
            self._condition.notify_all()

    def _report_copies(self) -> None:
        with self._condition:
            versions = {v for b in self._buffers for v in (b.version, b.loading_version)} - {0}
            lease_version = self._current.version or max(b.loading_version for b in self._buffers)
            self._versions.report_copies(lease_version, (*sorted(versions),))

    def _select_buffer(self) -> _Buffer | None:
        """Prefer one that new pins do not need, and of those the one with the fewest changes."""
        if len(self._buffers) == 1:
            return self._current  # It is paused only after the staging.
        free_buffers = [
            item for item in self._buffers if not (item.pin_count or item.loading_version)
        ]
        buffer = max(
            free_buffers,
            key=lambda item: (
                item is not self._current or not item.version,
                item.host_pin.version if item.host_pin else 0,
            ),
            default=None,
        )
        self._is_paused = buffer is self._current and bool(self._current.version)
        return buffer

    def _load_buffer(self, pin: VersionPin, buffer: _Buffer, *, is_current: bool = False) -> None:
        """`buffer` takes over `pin`. A failure releases it."""
        start_seconds = 0.0

        def wait_for_readers() -> None:
            nonlocal start_seconds
            with self._condition:
                if is_current:
                    self._is_paused = buffer is self._current and bool(buffer.version)
                while not self._is_closed and buffer.pin_count:
                    pin.check()
                    self._condition.wait(_POLL_SECONDS)
                self._check_open()
                pin.check()
                old_pin, buffer.host_pin = buffer.host_pin, None
            if old_pin is not None:
                old_pin.release()
            start_seconds = time.monotonic()

        try:
            self._report_copies()
            checkpoint = Checkpoint(pin.directory)
            result = buffer.copy.load_tensors(checkpoint, checkpoint.tensors, wait_for_readers)
            pin.check_files()
        except BaseException:
            pin.release()
            raise
        pin.mark_copied()
        with self._condition:
            buffer.update_result, buffer.write_seconds = result, time.monotonic() - start_seconds
            buffer.host_pin = pin
            if is_current:
                self._current, self._is_paused = buffer, False
            self._condition.notify_all()
