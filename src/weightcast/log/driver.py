"""Runs the log's operations over the connections to the origins."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import cast

import msgspec

from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    ConnectionFailedError,
    InsufficientSpaceError,
    ModelNotFoundError,
    NotReadyError,
    OperationTimeoutError,
    PublisherFencedError,
    WeightcastError,
)
from weightcast.log.rounds import Backoff, Operation, ResultT, Round
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.transport.persistent import OriginConnections

# The timeout of a round doubles each time that it expires, so slow disks and links still progress.
MIN_ROUND_TIMEOUT_SECONDS = 0.5
MAX_ROUND_TIMEOUT_SECONDS = 16.0
# So does the wait for a connected origin after a majority's replies, so a distant one is heard.
MIN_STRAGGLER_WAIT_SECONDS = 0.02
MAX_STRAGGLER_WAIT_SECONDS = 0.32  # A paused origin delays each retry by this much.
MAX_REQUIRED_STRAGGLER_WAIT_SECONDS = 4.0  # If a majority's replies are not enough.
MIN_BACKOFF_SECONDS = 0.002
MAX_BACKOFF_SECONDS = 0.2
CALL_RETRY_SECONDS = 0.1
MAX_CONTENTION_ROUND_COUNT = 4
_PERSISTENT_ERROR_TYPES = (
    AuthenticationError,
    ConfigurationError,
    InsufficientSpaceError,
    ModelNotFoundError,
    PublisherFencedError,
)


async def run_operation(
    origins: OriginConnections,
    operation: Operation[ResultT],
    description: str,
    timeout_seconds: float,
    on_backoff: Callable[[str], object] | None = None,
    before_round: Callable[[], Awaitable[object]] | None = None,
    round_timeout_seconds: float = MIN_ROUND_TIMEOUT_SECONDS,
) -> ResultT:
    """Return the operation's result, or raise an error that names each origin at fault.

    `description` completes "cannot ...". `on_backoff` receives the cause of each retry.
    `before_round` lets the caller store what the operation has learned so far.
    `round_timeout_seconds` raises the first timeout, for an operation that repeats no round.
    """
    execution = _Execution(origins, description, round_timeout_seconds)
    replies = None
    try:
        async with asyncio.timeout(timeout_seconds):
            while True:
                try:
                    action = operation.send(replies)
                except StopIteration as stop:
                    return cast(ResultT, stop.value)
                if isinstance(action, Round):
                    if before_round is not None:
                        await before_round()
                    replies = await execution.run_round(action)
                else:
                    replies = None
                    # A deferred entry attracts competing repairs; the deferral is the cause.
                    if not (action.is_contended and execution.backoff_reason):
                        execution.backoff_reason = action.reason
                    if on_backoff is not None:
                        on_backoff(execution.describe_causes())
                    await asyncio.sleep(execution.compute_backoff_seconds(action))
    except TimeoutError:
        raise execution.create_timeout_error(timeout_seconds) from None


class _Execution:
    """The timers and the failures of one operation."""

    def __init__(
        self, origins: OriginConnections, description: str, round_timeout_seconds: float
    ) -> None:
        self._origins = origins
        self._description = description
        self._round_timeout_seconds = max(round_timeout_seconds, MIN_ROUND_TIMEOUT_SECONDS)
        self._straggler_wait_seconds = MIN_STRAGGLER_WAIT_SECONDS
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._slowest_reply_seconds = 0.0  # Since the last backoff.
        self._errors: dict[int, WeightcastError] = {}  # Since each origin's last reply.
        self._answered_indexes: set[int] = set()  # Since the last round that each one missed.
        self._called_indexes: set[int] = set()
        self.backoff_reason = ""

    async def run_round(self, action: Round) -> dict[int, msgspec.Struct]:
        replies: dict[int, msgspec.Struct] = {}
        failed_indexes: set[int] = set()
        changed = asyncio.Event()
        start_time = time.monotonic()
        deadline = start_time + self._round_timeout_seconds
        had_majority = False

        async def call_until_answered(index: int) -> None:
            while index not in replies:
                try:
                    replies[index] = await self._origins[index].call(
                        action.request,
                        action.reply_type,
                        timeout_seconds=2 * MAX_ROUND_TIMEOUT_SECONDS,
                    )
                except WeightcastError as error:
                    self._errors[index] = error
                    failed_indexes.add(index)
                    changed.set()
                    await asyncio.sleep(CALL_RETRY_SECONDS)
            self._errors.pop(index, None)
            self._answered_indexes.add(index)
            reply_seconds = time.monotonic() - start_time
            self._slowest_reply_seconds = max(self._slowest_reply_seconds, reply_seconds)
            changed.set()

        self._called_indexes.update(action.targets)
        tasks = [asyncio.create_task(call_until_answered(index)) for index in action.targets]
        try:
            while len(replies) < len(action.targets) and not action.is_complete(replies):
                self._raise_if_majority_failed()
                now = time.monotonic()
                if not had_majority and len(replies) >= self._origins.config.majority_count:
                    had_majority = True  # The rest may be down, so wait only about as long again.
                    deadline = min(deadline, 2 * now - start_time) + self._straggler_wait_seconds
                changed.clear()
                if not await wait_for_event(changed, deadline - now):
                    silent_indexes = set(action.targets) - replies.keys()
                    self._answered_indexes -= silent_indexes
                    if had_majority:
                        self._extend_straggler_wait(action, silent_indexes - failed_indexes)
                    else:
                        self._round_timeout_seconds = min(
                            2 * self._round_timeout_seconds, MAX_ROUND_TIMEOUT_SECONDS
                        )
                    break
        finally:
            for task in tasks:
                task.cancel()
        return dict(replies)

    def _extend_straggler_wait(self, action: Round, silent_indexes: set[int]) -> None:
        if any(self._origins[index].connection for index in silent_indexes):
            max_seconds = (
                MAX_REQUIRED_STRAGGLER_WAIT_SECONDS
                if action.needs_more_than_majority
                else MAX_STRAGGLER_WAIT_SECONDS
            )
            self._straggler_wait_seconds = min(2 * self._straggler_wait_seconds, max_seconds)

    def compute_backoff_seconds(self, backoff: Backoff) -> float:
        delay_seconds = self._backoff_seconds * private_random.uniform(0.5, 1.5)
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
        if backoff.is_contended:
            round_count = private_random.uniform(0, MAX_CONTENTION_ROUND_COUNT)
            delay_seconds += round_count * self._slowest_reply_seconds
        self._slowest_reply_seconds = 0.0
        return delay_seconds

    def describe_causes(self) -> str:
        addresses_by_cause: dict[str, list[str]] = {}
        for index, error in self._get_errors().items():
            addresses_by_cause.setdefault(str(error), []).append(self._origins[index].address)
        causes = [self.backoff_reason] if self.backoff_reason else []
        for cause, addresses in addresses_by_cause.items():
            is_named = all(address in cause for address in addresses)
            causes.append(cause if is_named else f"{', '.join(addresses)}: {cause}")
        return "; ".join(causes) or "the origins answer too slowly"

    def create_timeout_error(self, timeout_seconds: float) -> WeightcastError:
        errors = self._get_errors().values()
        error_type: type[WeightcastError] = OperationTimeoutError
        if self._excludes_majority(len(errors)):
            if any(isinstance(error, NotReadyError) for error in errors):
                error_type = NotReadyError
            elif any(isinstance(error, ConnectionFailedError) for error in errors):
                error_type = ConnectionFailedError
        return error_type(
            f"cannot {self._description} within {timeout_seconds:.3g} s: {self.describe_causes()}"
        )

    def _get_errors(self) -> dict[int, WeightcastError]:
        errors: dict[int, WeightcastError] = {}
        for index in sorted((self._called_indexes - self._answered_indexes) | self._errors.keys()):
            origin = self._origins[index]
            errors[index] = (
                origin.last_error
                or self._errors.get(index)
                or OperationTimeoutError(f"{origin.address} did not answer")
            )
        return errors

    def _raise_if_majority_failed(self) -> None:
        errors = [e for e in self._errors.values() if isinstance(e, _PERSISTENT_ERROR_TYPES)]
        if self._excludes_majority(len(errors)):
            self._called_indexes.clear()  # The others have had no time to answer.
            raise type(errors[0])(f"cannot {self._description}: {self.describe_causes()}")

    def _excludes_majority(self, failed_count: int) -> bool:
        return len(self._origins) - failed_count < self._origins.config.majority_count
