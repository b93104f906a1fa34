"""Bounds the memory of a server's requests: their bodies, unread outputs and unsent responses."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Protocol

from weightcast.config import MIB
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.system.available_memory import read_available_memory_bytes

MIN_DEFAULT_LIMIT_BYTES = 256 * MIB
ADMISSION_FRACTION = 0.75  # Of the limit. The rest is for the outputs of admitted requests.
IN_FLIGHT_FRACTION = 0.9  # For work that continues, so that new requests cannot starve it.
_ABORT_TARGET_FRACTION = 0.95  # One sort of all requests then frees more than one batch needs.
_OVERRUN_FRACTION = 1.25  # Beyond it, no process waits for another, which may be paused.
CHECK_INTERVAL_SECONDS = 0.1


def compute_default_limit_bytes() -> int:
    return max(read_available_memory_bytes() // 2, MIN_DEFAULT_LIMIT_BYTES)


class SharedUsage(Protocol):
    """Connects the processes that share a limit. Each method sets this process's value."""

    def share_memory_usage(self, byte_count: int) -> int:
        """Return the sum of all processes."""

    def share_largest_output(self, byte_count: int) -> int:
        """Return the maximum of all processes."""


class _PrivateUsage:
    def share_memory_usage(self, byte_count: int) -> int:
        return byte_count

    def share_largest_output(self, byte_count: int) -> int:
        return byte_count


class MemoryBudget:
    def __init__(self, limit_bytes: int | None = None, usage: SharedUsage | None = None) -> None:
        self.limit_bytes = limit_bytes or compute_default_limit_bytes()
        self._own_bytes = 0
        self._largest_output_bytes = 0  # An upper bound, which each sort makes exact.
        self._usage = usage or _PrivateUsage()
        self._accounts: set[MemoryAccount] = set()

    @contextmanager
    def open_account(self) -> Iterator["MemoryAccount"]:
        account = self.create_account()
        try:
            yield account
        finally:
            self.close_account(account)

    def create_account(self) -> "MemoryAccount":
        """The caller must call `close_account` once."""
        account = MemoryAccount(self)
        self._accounts.add(account)
        return account

    def close_account(self, account: "MemoryAccount") -> None:
        self._accounts.remove(account)
        account.close()

    def add_bytes(self, byte_count: int) -> int:
        """Return the new total of all processes."""
        self._own_bytes += byte_count
        return self._usage.share_memory_usage(self._own_bytes)

    def grow_output(self, byte_count: int, output_bytes: int) -> None:
        """One output has grown by `byte_count`, to `output_bytes`."""
        if output_bytes > self._largest_output_bytes:
            self._set_largest_output(output_bytes)
        if self.add_bytes(byte_count) > self.limit_bytes and self._is_abort_due():
            self._abort_largest_outputs()

    async def run(self) -> None:
        """With several processes, the largest output may be in one whose outputs do not grow."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if self.add_bytes(0) > self.limit_bytes:
                self._abort_largest_outputs()

    def _set_largest_output(self, output_bytes: int) -> None:
        self._largest_output_bytes = output_bytes
        self._usage.share_largest_output(output_bytes)

    def _is_abort_due(self) -> bool:
        """Read the total last: another process lowers it before its largest output."""
        own_bytes = self._largest_output_bytes
        is_largest = own_bytes >= self._usage.share_largest_output(own_bytes)
        fraction = _ABORT_TARGET_FRACTION if is_largest else _OVERRUN_FRACTION
        return own_bytes > 0 and self.add_bytes(0) > fraction * self.limit_bytes

    def _abort_largest_outputs(self) -> None:
        for account in sorted(self._accounts, key=lambda item: -item.output_bytes):
            self._set_largest_output(account.output_bytes)
            if not self._is_abort_due():
                return
            message = (
                f"the server's requests exceed its memory limit of {self.limit_bytes} bytes, and "
                f"this one's unsent output needs the most: {account.output_bytes} bytes"
            )
            account.discard_output(RequestAbortedError(message, "memory_limit_exceeded"))
        self._set_largest_output(0)


class MemoryAccount:
    """One request's share. Only its output can be freed before it ends."""

    def __init__(self, budget: MemoryBudget) -> None:
        self.output_bytes = 0
        self.on_discard: Callable[[GenerationError], None] | None = None
        self._budget = budget
        self._input_bytes = self._response_bytes = 0

    def add_input_bytes(self, byte_count: int, *, is_in_flight: bool = False) -> None:
        """Call it before allocating them. Raises if the request cannot be admitted."""
        self._input_bytes += byte_count
        total_bytes, limit_bytes = self._budget.add_bytes(byte_count), self._budget.limit_bytes
        if self._input_bytes > ADMISSION_FRACTION * limit_bytes:
            raise InvalidRequestError(
                f"the request needs {self._input_bytes} bytes of memory, more than "
                f"{ADMISSION_FRACTION:.0%} of the server's limit of {limit_bytes}",
                code="request_too_large",
            )
        fraction = IN_FLIGHT_FRACTION if is_in_flight else ADMISSION_FRACTION
        if total_bytes > fraction * limit_bytes:
            raise RequestRefusedError(
                f"the server's requests use {fraction:.0%} of its memory limit of "
                f"{limit_bytes} bytes",
                ErrorCode.OVERLOADED,
            )

    def add_output_bytes(self, byte_count: int) -> None:
        """A positive `byte_count` may discard the output of any request, including this one."""
        if self.on_discard is not None:
            self.output_bytes += byte_count
            if byte_count > 0:
                self._budget.grow_output(byte_count, self.output_bytes)
            else:
                self._budget.add_bytes(byte_count)

    def set_response_bytes(self, byte_count: int) -> None:
        """They replace a larger number of output bytes, so the limit is not checked again."""
        self._budget.add_bytes(byte_count - self._response_bytes)
        self._response_bytes = byte_count

    def discard_output(self, error: GenerationError) -> None:
        self.add_output_bytes(-self.output_bytes)
        on_discard, self.on_discard = self.on_discard, None
        if on_discard is not None:
            on_discard(error)

    def close(self) -> None:
        self.on_discard = None
        self._budget.add_bytes(-self._input_bytes - self.output_bytes - self._response_bytes)
