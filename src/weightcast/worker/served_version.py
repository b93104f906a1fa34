"""One version in a worker: its pin, its model and its requests, from loading to retirement."""

import asyncio
import logging
import math
from collections.abc import Callable

from weightcast.engines.interface import Engine, GenerationRequest, GenerationSink
from weightcast.engines.replica import open_model
from weightcast.errors import (
    ConnectionFailedError,
    ErrorCode,
    OperationTimeoutError,
    WeightcastError,
)
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds, run_until_stopped
from weightcast.system.tasks import create_logged_task
from weightcast.versions.pin import VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.versions.state import VersionLoad, VersionPhase, truncate_cause
from weightcast.worker.engine_state import OpenVersion
from weightcast.worker.generation import Generation, GenerationCounters
from weightcast.worker.load_failures import MAX_RETRY_DELAY_SECONDS, LoadFailures

logger = logging.getLogger(__name__)

# A version that was loaded for resumed requests stays for this multiple of its load and of the
# prefills of those that arrived within `REPLAY_ARRIVAL_SECONDS` after it.
REPLAY_AMORTIZATION_RATIO = 6
REPLAY_ARRIVAL_SECONDS = 1.5


class ServedVersion:
    """Owns `pin`. Calls `on_change` when it has loaded, failed or closed."""

    def __init__(
        self,
        engine: Engine,
        pin: VersionPin,
        failures: LoadFailures,
        on_change: Callable[[], None],
        on_generation_end: Callable[[Generation], None],
    ) -> None:
        self.pin = pin
        self.version = pin.version
        self.generations: set[Generation] = set()
        self.late_generations: set[Generation] = set()  # See `VersionLoad.request_count`.
        self.was_current = False  # Only such a version admits new requests.
        self.open_boot_seconds = self.last_use_boot_seconds = get_boot_seconds()
        self.load_seconds = 0.0  # Set when the load ends, also by a failure.
        # The executor sets these three, which `OpenVersion` describes.
        self.last_kept_boot_seconds, self.superseded_boot_seconds = -math.inf, math.inf
        self.handoff_head_version = 0
        self._last_demand_boot_seconds = -math.inf  # Of the requests that have ended.
        self._last_token_boot_seconds = -math.inf  # Of the requests that have ended.
        self._wait_start_boot_seconds = math.inf  # Finite until the last request has completed.
        self._failures = failures
        self._engine = engine
        pin.check_files()
        self._model = open_model(engine, pin)
        self.engine_parameters = self._model.parameters
        self.is_loaded = not engine.has_slow_load
        self._on_change = on_change
        self._on_generation_end = on_generation_end
        self._handoff_deadline = self._abort_deadline = math.inf
        self._can_cancel_retirement = False  # Its only cause is an eviction that is not urgent.
        self._abort_timer: asyncio.TimerHandle | None = None
        self._load_timeout: asyncio.Timeout | None = None  # While the model loads.
        self._load_timeout_cause = ""
        self._is_drained = asyncio.Event()
        pin.request_count = 0
        self.task = create_logged_task(self._run())
        self.task.add_done_callback(lambda _: on_change())

    @property
    def is_retiring(self) -> bool:
        return self._handoff_deadline < math.inf

    @property
    def phase(self) -> VersionPhase:
        if self.is_retiring:
            return VersionPhase.UNLOADING
        return VersionPhase.LOADED if self.is_loaded else VersionPhase.LOADING

    @property
    def last_demand_boot_seconds(self) -> float:
        """When it last had a request that keeps it. An old version's load counts as one."""
        if len(self.generations) > len(self.late_generations):
            return get_boot_seconds()
        loaded_seconds = self.open_boot_seconds + self.load_seconds
        return max(
            self._last_demand_boot_seconds, -math.inf if self.was_current else loaded_seconds
        )

    def get_load(self) -> VersionLoad:
        generations = self.generations - self.late_generations
        return VersionLoad(
            self.version,
            len(generations),
            sum(generation.token_count for generation in self.generations),
            sum(generation.request.is_evaluation for generation in self.generations),
            self.phase,
            is_pinned_only=not self.was_current,
            has_direct_training=not all(
                item.request.can_hand_off or item.request.is_evaluation for item in self.generations
            ),
        )

    def get_state(self) -> OpenVersion:
        training = [item for item in self.generations if not item.request.is_evaluation]
        is_limited = self._engine.max_loaded_versions not in (None, 1)  # Only it chooses victims.
        return OpenVersion(
            self.version,
            self.phase,
            is_pinned_only=not self.was_current,
            request_count=len(self.generations),
            demand_count=len(self.generations) - len(self.late_generations),
            training_count=len(training),
            has_immovable_training=is_limited and not all(map(self.can_move_generation, training)),
            has_gateway_training=any(item.request.can_hand_off for item in training),
            open_seconds=self.open_boot_seconds,
            loaded_seconds=self.open_boot_seconds + self.load_seconds,
            last_use_seconds=self.last_use_boot_seconds,
            last_kept_seconds=self.last_kept_boot_seconds,
            superseded_seconds=self.superseded_boot_seconds,
            replay_end_seconds=self._compute_replay_end(training) if is_limited else -math.inf,
            handoff_head_version=self.handoff_head_version,
            handoff_end_seconds=self._handoff_deadline,
            abort_seconds=self._abort_deadline,
        )

    def _compute_replay_end(self, training: list[Generation]) -> float:
        has_replay = any(generation.request.token_ids for generation in training)
        if self.was_current or self.is_retiring or not has_replay:
            return -math.inf
        loaded_seconds = self.open_boot_seconds + self.load_seconds
        first_token_times = (
            generation.first_token_boot_seconds  # Infinite during the load and the prefill.
            for generation in self.generations
            if generation.start_boot_seconds <= loaded_seconds + REPLAY_ARRIVAL_SECONDS
            and not generation.is_queued
        )
        end_seconds = max(first_token_times, default=loaded_seconds if self.is_loaded else math.inf)
        startup_seconds = end_seconds - self.open_boot_seconds
        return self.open_boot_seconds + REPLAY_AMORTIZATION_RATIO * startup_seconds

    @property
    def withheld_token_count(self) -> int:
        return self._model.withheld_token_count

    def can_move_generation(self, generation: Generation) -> bool:
        request = generation.request
        # The model has not validated a request that waits.
        is_waiting = generation.is_queued or generation.awaits_adapter or not self.is_loaded
        return request.can_hand_off and (is_waiting or self._model.can_resume(request))

    def start_generation(
        self,
        request: GenerationRequest,
        sink: GenerationSink,
        counters: GenerationCounters,
        revocations: RevocationCheck,
        is_queued: bool,
    ) -> Generation:
        """If the model is still loading, the request waits for it."""
        generation = Generation(
            request, sink, self.pin, self._model, counters, revocations, self._remove
        )
        generation.is_queued = is_queued
        characters_per_token = (
            self._engine.characters_per_token if isinstance(request.prompt, str) else 1
        )
        generation.prompt_token_count = len(request.prompt) // characters_per_token
        if self.is_loaded:
            generation.start_engine()
        self.generations.add(generation)
        self._wait_start_boot_seconds = min(self._wait_start_boot_seconds, get_boot_seconds())
        self.pin.request_count = len(self.generations)
        return generation

    def abandon_load(self) -> None:
        if self._load_timeout is not None and not self._load_timeout.expired():
            seconds = get_boot_seconds() - self.open_boot_seconds
            self._load_timeout_cause = f"not loaded in {seconds:.0f} s; trying a newer version"
            self._load_timeout.reschedule(0)

    def apply_eviction(self) -> None:
        """Retire if the host evicts the version, and continue if it cancels that in time."""
        if (eviction := self.pin.get_eviction()) is not None:
            is_only_cause = self._can_cancel_retirement or not self.is_retiring
            self.retire(
                *self.pin.describe_eviction(),
                eviction.deadline_boot_seconds,
                0.0 if eviction.is_urgent else math.inf,
            )
            self._can_cancel_retirement = is_only_cause and not eviction.is_urgent
        elif self._can_cancel_retirement and not self._is_drained.is_set():
            self._can_cancel_retirement, self._handoff_deadline = False, math.inf
            self.cancel_handoffs()

    def schedule_handoffs(
        self, code: str, message: str, start_boot_seconds: float, end_boot_seconds: float
    ) -> None:
        """Spread the requests that can move evenly by tokens, which their receivers prefill."""
        movable = list(filter(self.can_move_generation, self.generations))
        # The longest go first: they have to move anyway, and the others may finish here.
        movable.sort(key=lambda item: item.remaining_token_count, reverse=True)
        token_counts = [generation.token_count + 1 for generation in movable]
        seconds_per_token = (end_boot_seconds - start_boot_seconds) / max(sum(token_counts), 1)
        for generation, token_count in zip(movable, token_counts, strict=True):
            share_seconds = token_count * seconds_per_token
            start = start_boot_seconds + private_random.random() * share_seconds
            generation.schedule_handoff(start, end_boot_seconds, code, message)
            start_boot_seconds += share_seconds

    def cancel_handoffs(self) -> None:
        self.handoff_head_version = 0
        for generation in self.generations:
            generation.cancel_handoff()

    def retire(
        self,
        code: str,
        message: str,
        handoff_boot_seconds: float,
        abort_boot_seconds: float,
        start_boot_seconds: float = 0.0,
    ) -> None:
        """Take no more requests, and close after the last. A later call can only be sooner.

        Requests that can move are handed off from `start_boot_seconds` until the first deadline;
        the others are aborted at the second.
        """
        now, self._can_cancel_retirement = get_boot_seconds(), False
        if handoff_boot_seconds < self._handoff_deadline:
            self._handoff_deadline = handoff_boot_seconds
            start_boot_seconds = min(max(now, start_boot_seconds), handoff_boot_seconds)
            self.schedule_handoffs(code, message, start_boot_seconds, handoff_boot_seconds)
        if abort_boot_seconds < self._abort_deadline:
            self._abort_deadline = abort_boot_seconds
            if self._abort_timer is not None:
                self._abort_timer.cancel()
            self._abort_timer = asyncio.get_running_loop().call_later(
                max(0.0, abort_boot_seconds - now), self._abort_generations, code, message
            )
        if not self.generations:
            self._is_drained.set()

    def _remove(self, generation: Generation) -> None:
        self.generations.discard(generation)
        self.pin.request_count = len(self.generations)
        self.last_use_boot_seconds = get_boot_seconds()
        if generation not in self.late_generations:
            self._last_demand_boot_seconds = self.last_use_boot_seconds
        self.late_generations.discard(generation)
        self._last_token_boot_seconds = max(
            self._last_token_boot_seconds, generation.last_token_boot_seconds
        )
        if generation.is_completed and not self.generations:
            self._wait_start_boot_seconds = math.inf
        self._on_generation_end(generation)
        if self.is_retiring and not self.generations:
            self._is_drained.set()

    def _abort_generations(self, code: str, message: str) -> None:
        for generation in list(self.generations):
            generation.hand_off(code, message)

    def _compute_service_seconds(self) -> float:
        """Exclude the final time in which requests got no token, as during a hang."""
        token_times = [generation.last_token_boot_seconds for generation in self.generations]
        stall_boot_seconds = max(
            self._wait_start_boot_seconds, self._last_token_boot_seconds, *token_times
        )
        end_boot_seconds = min(stall_boot_seconds, get_boot_seconds())
        return end_boot_seconds - self.open_boot_seconds - self.load_seconds

    async def _run(self) -> None:
        message = "the worker is stopping"
        try:
            await run_until_stopped(self._is_drained, self._load_and_monitor())
        except Exception as error:
            cause = f"the engine failed on version={self.version}: {str(error) or repr(error)}"
            message = truncate_cause(cause)
            if self.is_loaded and self._compute_service_seconds() >= MAX_RETRY_DELAY_SECONDS:
                self._failures.by_version.pop(self.version, None)  # It is not in a crash loop.
            if self.pin.is_valid():  # Otherwise the number can return with other files.
                is_unreachable = isinstance(error, ConnectionFailedError)
                self._failures.record_failure(
                    self.version, message, self.load_seconds, is_unreachable=is_unreachable
                )
            self._on_change()
            for generation in [] if self.is_loaded else list(self.generations):
                if generation.request.can_hand_off:  # Its gateway must not take it for the cause.
                    generation.hand_off(ErrorCode.VERSION_UNAVAILABLE, message)
            is_expected = isinstance(error, WeightcastError) or not self.pin.is_valid()
            logger.error(
                "engine failed: version=%d error=%r", self.version, cause, exc_info=not is_expected
            )
        finally:
            self.is_loaded = self._can_cancel_retirement = False
            self._handoff_deadline = 0.0
            if self._abort_timer is not None:
                self._abort_timer.cancel()
            self._abort_generations(ErrorCode.WORKER_LOST, message)
            try:
                await self._model.close()
            except Exception:
                logger.exception("the engine failed to close version=%d", self.version)
            finally:
                self.pin.release()

    async def _load_and_monitor(self) -> None:
        if not self.is_loaded:
            await self._load_model()
        await self._model.wait_for_failure()
        raise WeightcastError(f"the model of version={self.version} stopped")

    async def _load_model(self) -> None:
        load_timeout_seconds = self._engine.load_timeout_seconds
        self._load_timeout_cause = f"not loaded within {load_timeout_seconds=}"
        try:
            async with asyncio.timeout(load_timeout_seconds) as self._load_timeout:
                await self._model.load()
        except TimeoutError as error:
            raise OperationTimeoutError(self._load_timeout_cause) from error
        finally:
            self._load_timeout = None
            self.load_seconds = get_boot_seconds() - self.open_boot_seconds
        self.pin.check_files()
        if self._engine.copies_weights:
            self.pin.mark_copied()
        self.is_loaded = True
        logger.info("loaded version=%d seconds=%.3f", self.version, self.load_seconds)
        for generation in list(self.generations):
            generation.start_engine_or_abort()
        self._on_change()
