"""The gateway's end of its connections to workers, and the detection of dead and hung workers."""

import asyncio
import itertools
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import aiohttp

from weightcast.api.responses import create_outdated_name_error
from weightcast.api.trajectory import Trajectory
from weightcast.config import ClusterConfig
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    ProtocolError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.gateway.host_probe import HostProbe
from weightcast.gateway.limits import MAX_SPARE_LINK_COUNT, MIN_WORKER_TIMEOUT_SECONDS
from weightcast.gateway.worker_table import WorkerRecord, WorkerTable
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks, create_logged_task
from weightcast.transport.http_connector import create_connector
from weightcast.transport.websocket import CONNECTION_ERRORS, LinkChannel, dial_link
from weightcast.worker import gateway_protocol as link

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.25
PING_DELAY_SECONDS = 1.0  # Of silence on a link with requests.
PING_TIMEOUT_SECONDS = PING_DELAY_SECONDS + CHECK_INTERVAL_SECONDS  # The earliest, in silence.
HOST_PROBE_SECONDS = MIN_WORKER_TIMEOUT_SECONDS - PING_TIMEOUT_SECONDS
MIN_LOOP_ITERATIONS_PER_CHECK = 4
# Keeps the worker from closing the link, and finds a hung worker before a request does.
KEEPALIVE_SECONDS = 15.0
MAX_IDLE_SECONDS = 60.0  # Then a link beyond MAX_SPARE_LINK_COUNT is closed.
MAX_REDIAL_DELAY_SECONDS = 1.0
MAX_STREAM_INTERVAL_RATIO = 1.25  # Between the interval that a worker has and the current one.
# Dialing ahead of use takes about half of a core at this rate.
DIAL_BATCH_COUNT = 16
DIAL_INTERVAL_SECONDS = 0.02
NEW_WORKER_INTERVAL_SECONDS = 0.5
MAX_LOSS_COUNT = 64  # Of links to one worker since its last answer.


class LinkLostError(RequestAbortedError):
    """The link closed or carried corrupt bytes, by a crash of the worker or a network fault."""

    is_worker_alive = False  # Set once the same process answers on a new link.


@dataclass(slots=True)
class _Attempt:
    trajectory: Trajectory
    outcome: asyncio.Future[GenerationError | None]  # None on success.
    is_probe: bool
    start_seconds: float
    on_admission: Callable[[], object]
    is_admitted: bool = False
    can_resume: bool = True


class WorkerLink:
    """Connects on creation, and redials for as long as the worker is in the fleet."""

    def __init__(self, pool: "LinkPool", worker: WorkerRecord) -> None:
        self._pool = pool
        self._worker = worker
        self._attempts: dict[int, _Attempt] = {}
        self._attempt_ids = itertools.count()
        self._outbox: list[link.GatewayMessage] = []
        self._send_event = asyncio.Event()
        self.is_connected = False
        self._connection_task: asyncio.Task[None] | None = None
        # Counted per check instead of read from a clock, so a pause of this process does not count
        # on the worker.
        self._silent_seconds = 0.0
        self._idle_seconds = 0.0
        # A ping follows the clock instead: an early one is harmless, and the worker has a timeout.
        self._send_seconds = self._silence_start_seconds = get_boot_seconds()
        self._is_answer_due = True
        self._host_probe: HostProbe | None = None  # One per silence with requests.
        self._host_probe_end_seconds = math.inf  # In `_silent_seconds`.
        self._interval_seconds = 0.0  # The last one sent.
        self._losses: deque[tuple[float, LinkLostError]] = deque(maxlen=MAX_LOSS_COUNT)
        self.task = create_logged_task(self._run())

    @property
    def is_dispensable(self) -> bool:
        """The link to an unreachable worker is not: only it can find that the worker is back."""
        return self._idle_seconds >= MAX_IDLE_SECONDS and self._worker.is_reachable

    async def run_attempt(
        self,
        trajectory: Trajectory,
        is_probe: bool,
        wait_seconds: float,
        on_admission: Callable[[], object] = lambda: None,
    ) -> GenerationError | None:
        """Pin `trajectory` and add the worker's tokens to it; return why that ended early.

        A probe only pins.
        """
        attempt_id = next(self._attempt_ids)
        outcome = asyncio.get_running_loop().create_future()
        attempt = _Attempt(trajectory, outcome, is_probe, get_boot_seconds(), on_admission)
        if is_probe:
            self._send(link.Probe(attempt_id))
        else:
            request = trajectory.create_generation_request(can_hand_off=True)
            interval_seconds = self._interval_seconds = self._pool.stream_interval_seconds
            is_streamed = trajectory.request.is_streamed
            self._send(link.Start(attempt_id, request, is_streamed, interval_seconds, wait_seconds))
        if not self._attempts:
            self._silence_start_seconds = attempt.start_seconds
        self._attempts[attempt_id] = attempt
        self._idle_seconds = 0.0
        self._pool.table.set_own_count(self._worker, len(self._attempts))
        try:
            return await attempt.outcome
        except asyncio.CancelledError:
            if self._end_attempt(attempt_id, None):
                self._send(link.Cancel(attempt_id))
            raise

    def check_liveness(self) -> None:
        """Called every CHECK_INTERVAL_SECONDS."""
        if self._connection_task is None:
            return
        if self._attempts:
            self._update_interval()
        else:
            self._idle_seconds += CHECK_INTERVAL_SECONDS
        timeout_seconds, now_seconds = self._pool.worker_timeout_seconds, get_boot_seconds()
        if self._attempts or self._is_answer_due:
            self._silent_seconds += CHECK_INTERVAL_SECONDS
        if self._attempts and not self._is_answer_due:
            clock_seconds = min(now_seconds - self._silence_start_seconds, PING_DELAY_SECONDS)
            self._silent_seconds = max(self._silent_seconds, clock_seconds)
        unsent_seconds = now_seconds - self._send_seconds
        is_unused = not (self._worker.is_registered or self._attempts)
        if is_unused or self._silent_seconds > timeout_seconds:
            self._connection_task.cancel()
        elif self._attempts and self._check_host_silence():
            self._leave_silent_host()
        elif self._silent_seconds > max(timeout_seconds / 2, PING_TIMEOUT_SECONDS):
            self._pool.table.set_reachable(self._worker, False)  # Until it answers.
        elif self._silent_seconds >= PING_DELAY_SECONDS or unsent_seconds > KEEPALIVE_SECONDS:
            self.request_answer()

    def request_answer(self) -> None:
        if not self._is_answer_due:
            self._is_answer_due = True
            self._send_event.set()

    def _check_host_silence(self) -> bool:
        """Return True at most once per silence, and no sooner than after half of the timeout."""
        pool, worker = self._pool, self._worker
        if self._host_probe is None:
            start_seconds = pool.worker_timeout_seconds / 2 - HOST_PROBE_SECONDS
            if self._silent_seconds >= max(start_seconds, PING_TIMEOUT_SECONDS):
                self._host_probe = HostProbe(pool.config, worker.address, worker.host_address)
                self._host_probe_end_seconds = self._silent_seconds + HOST_PROBE_SECONDS
        elif self._silent_seconds >= self._host_probe_end_seconds:
            self._host_probe_end_seconds = math.inf
            return self._host_probe.is_host_silent
        return False

    def _leave_silent_host(self) -> None:
        """An attempt that would fail if it left stays for the whole timeout, with the link."""
        cause = f"no answer for {int(self._silent_seconds)} s"
        logger.warning("host is silent: worker=%s cause=%r", self._worker.address, cause)
        self._pool.suspect_host(self._worker.host_address)
        error = self._record_loss(cause, is_silent=True)
        for attempt_id, attempt in list(self._attempts.items()):
            if attempt.can_resume and (attempt.trajectory.pin or self._pool.table.admitting_count):
                self._end_attempt(attempt_id, error)
                self._send(link.Cancel(attempt_id))

    def _reset_silence(self, is_answer_due: bool) -> None:
        self._silent_seconds, self._is_answer_due = 0.0, is_answer_due
        self._silence_start_seconds = get_boot_seconds()
        if self._host_probe is not None:
            self._host_probe.cancel()
            self._host_probe = None

    def _update_interval(self) -> None:
        """Otherwise the first streams of a burst would keep the interval of an idle gateway."""
        intervals = self._interval_seconds, self._pool.stream_interval_seconds
        if max(intervals) > MAX_STREAM_INTERVAL_RATIO * min(intervals):
            self._interval_seconds = self._pool.stream_interval_seconds
            self._send(link.SetInterval(self._interval_seconds))

    def _send(self, message: link.GatewayMessage) -> None:
        self._outbox.append(message)
        self._send_event.set()

    async def _run(self) -> None:
        delay_seconds, previous_cause = 0.05, ""
        while self._worker.is_registered or self._attempts:
            task = self._connection_task = asyncio.create_task(self._use_connection())
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
                self._connection_task = None
                silent_seconds = self._silent_seconds
                self._reset_silence(is_answer_due=True)
                self._pool.table.set_linked(self._worker, False)
            error = None if task.cancelled() else task.exception()
            cause = str(error or f"no answer for {int(silent_seconds)} s")
            if self.is_connected:
                delay_seconds, previous_cause = 0.05, ""
            if cause != previous_cause and (self._worker.is_registered or self._attempts):
                logger.warning(
                    "worker lost: worker=%s request_count=%d cause=%r",
                    self._worker.address,
                    len(self._attempts),
                    cause,
                    exc_info=None if isinstance(error, CONNECTION_ERRORS) else error,
                )
            self._fail_attempts(cause, error is None)
            await asyncio.sleep(delay_seconds * private_random.uniform(0.5, 1.0))
            delay_seconds, previous_cause = min(2 * delay_seconds, MAX_REDIAL_DELAY_SECONDS), cause

    def _record_loss(self, cause: str, is_silent: bool) -> GenerationError:
        """Return the error for the attempts that leave."""
        message = self._pool.last_connection_error = (
            f"worker {self._worker.address} was lost: {cause}"
        )
        error_type: type[GenerationError] = RequestRefusedError
        if self.is_connected:  # A request may have blocked a silent worker, even one that recovers.
            error_type = RequestAbortedError if is_silent else LinkLostError
        return error_type(message, code=ErrorCode.WORKER_LOST)

    def _fail_attempts(self, cause: str, is_silent: bool) -> None:
        self._pool.table.set_reachable(self._worker, False)
        error = self._record_loss(cause, is_silent)
        if isinstance(error, LinkLostError) and self._attempts:
            self._losses.append((get_boot_seconds(), error))
        for attempt_id in list(self._attempts):
            self._end_attempt(attempt_id, error)
        self._outbox.clear()
        self.is_connected = False

    async def _use_connection(self) -> None:
        pool, address = self._pool, self._worker.address
        async with dial_link(pool.session, pool.config, address, link.LINK_PATH) as channel:
            self.is_connected = True
            pool.table.set_linked(self._worker, True)
            self._record_answer()
            if self._losses:
                self._send_event.set()  # The answer has the worker's uptime.
            sender = create_logged_task(self._send_frames(channel))
            try:
                await self._receive_frames(channel)
            finally:
                sender.cancel()

    def _record_answer(self) -> None:
        self._reset_silence(is_answer_due=False)
        self._pool.table.set_reachable(self._worker, True)

    async def _receive_frames(self, channel: LinkChannel) -> None:
        acknowledged_count = 0
        while True:
            for message in await channel.receive_messages(link.worker_frame_decoder):
                if not isinstance(message, link.Load):
                    self._handle_message(message)
                    continue
                self._worker.set_active_count(message.active_count)
                while self._losses:
                    loss_seconds, error = self._losses.pop()
                    error.is_worker_alive = (
                        message.uptime_seconds > get_boot_seconds() - loss_seconds
                    )
                # A worker that sends tokens but no longer receives is silent too.
                frame_count = message.received_frame_count
                if frame_count > acknowledged_count or frame_count == channel.sent_frame_count:
                    acknowledged_count = frame_count
                    self._record_answer()

    async def _send_frames(self, channel: LinkChannel) -> None:
        try:
            while True:
                await self._send_event.wait()
                self._send_event.clear()
                self._send_seconds = get_boot_seconds()
                messages, self._outbox = self._outbox, []
                await channel.send_messages(messages)
        except CONNECTION_ERRORS:
            return  # The receiver reports the closed connection.

    def _handle_message(
        self, message: link.Admitted | link.PromptDescribed | link.Tokens | link.Failed
    ) -> None:
        if (attempt := self._attempts.get(message.attempt_id)) is None:
            return
        if isinstance(message, link.Tokens):
            self._handle_tokens(attempt, message)
        elif isinstance(message, link.Admitted):
            self._handle_admission(attempt, message)
        elif isinstance(message, link.PromptDescribed):
            attempt.trajectory.set_prompt_details(message.details)
        else:
            error: type[GenerationError] = RequestRefusedError
            if message.is_invalid:
                error = InvalidRequestError
            elif attempt.is_admitted:
                error = RequestAbortedError
            self._end_attempt(message.attempt_id, error(message.message, code=message.code))

    def _handle_admission(self, attempt: _Attempt, message: link.Admitted) -> None:
        request = attempt.trajectory.request
        is_first_admission = not attempt.trajectory.worker_id
        if is_first_admission and message.has_named_models and request.has_substitute_model:
            attempt.trajectory.fail(create_outdated_name_error(request.requested_model))
            self._end_attempt(message.attempt_id, None)
            self._send(link.Cancel(message.attempt_id))
            return
        try:
            self._check_cluster(message.cluster_id)
            attempt.trajectory.set_source(
                message.version,
                message.digest,
                message.engine_parameters,
                self._worker.address,
                attempt.start_seconds,
            )
        except RequestRefusedError as error:
            self._end_attempt(message.attempt_id, error)
            self._send(link.Cancel(message.attempt_id))
            return
        attempt.is_admitted = True
        attempt.on_admission()
        if attempt.is_probe:
            self._end_attempt(message.attempt_id, None)

    def _check_cluster(self, cluster_id: str) -> None:
        """The roster may be outdated, and another cluster's worker may have the address now."""
        if cluster_id != (expected_id := self._pool.get_cluster_id()):
            raise RequestRefusedError(
                f"worker {self._worker.address} belongs to {cluster_id=}, not {expected_id!r}"
            )

    def _handle_tokens(self, attempt: _Attempt, message: link.Tokens) -> None:
        trajectory = attempt.trajectory
        if not attempt.is_admitted:
            raise ProtocolError(f"tokens of attempt_id={message.attempt_id} precede its admission")
        if len(trajectory.token_ids) + len(message.token_ids) > trajectory.request.max_tokens:
            raise ProtocolError(f"attempt_id={message.attempt_id} exceeds its max_tokens")
        trajectory.add_tokens(
            message.token_ids, message.text, message.logprobs, message.top_logprobs
        )
        attempt.can_resume = message.can_resume
        self._pool.token_count += len(message.token_ids)
        if message.finish_reason is not None:
            self._end_attempt(message.attempt_id, None)
            trajectory.set_tool_call_format(message.tool_call_format)
            trajectory.finish(
                message.finish_reason, message.prompt_token_count, message.routed_experts
            )

    def _end_attempt(self, attempt_id: int, error: GenerationError | None) -> bool:
        attempt = self._attempts.pop(attempt_id, None)
        if attempt is None:
            return False
        self._pool.table.set_own_count(self._worker, len(self._attempts))
        if not attempt.outcome.done():
            attempt.outcome.set_result(error)
        return True


class LinkPool:
    """At most one link per worker, opened by `dial_workers` or by a request that goes there."""

    def __init__(
        self,
        config: ClusterConfig,
        table: WorkerTable,
        worker_timeout_seconds: float,
        get_cluster_id: Callable[[], str],
    ) -> None:
        self.table = table
        self.get_cluster_id = get_cluster_id
        self.worker_timeout_seconds = worker_timeout_seconds
        self.config = config
        self.stream_interval_seconds = 0.0
        self.token_count = 0
        self.last_connection_error = ""
        self._links: dict[WorkerRecord, WorkerLink] = {}
        self._is_ping_due = False  # On every link.
        self.session = aiohttp.ClientSession(
            connector=create_connector(limit=0), timeout=aiohttp.ClientTimeout()
        )

    @property
    def has_connection(self) -> bool:
        return any(worker_link.is_connected for worker_link in self._links.values())

    @property
    def connected_count(self) -> int:
        return sum(worker_link.is_connected for worker_link in self._links.values())

    def get_link(self, worker: WorkerRecord) -> WorkerLink:
        worker_link = self._links.get(worker)
        if worker_link is None:
            worker_link = self._links[worker] = WorkerLink(self, worker)
            worker_link.task.add_done_callback(lambda _: self._remove_link(worker, worker_link))
        return worker_link

    def suspect_host(self, host_address: str) -> None:
        """Send its workers no request until they answer: one that moved there would stall again.

        Other hosts may be cut off with it, so every link gets a ping.
        """
        self._is_ping_due = True
        for worker in self.table.list_host_workers(host_address):
            self.table.record_silent_host(worker)
            self.get_link(worker)

    async def run(self) -> None:
        check_seconds = get_boot_seconds()
        while True:
            # A busy loop does not slow the checks, and a paused one does not make up for them.
            delay_seconds = check_seconds + CHECK_INTERVAL_SECONDS - get_boot_seconds()
            delay_seconds = max(delay_seconds, CHECK_INTERVAL_SECONDS / 2)
            check_seconds = get_boot_seconds() + delay_seconds
            await asyncio.sleep(delay_seconds)
            # A dial takes about ten loop iterations; an overloaded loop must not time it out.
            for _ in range(MIN_LOOP_ITERATIONS_PER_CHECK):
                await asyncio.sleep(0)
            for worker, worker_link in list(self._links.items()):
                if len(self._links) > MAX_SPARE_LINK_COUNT and worker_link.is_dispensable:
                    self._links.pop(worker).task.cancel()
                else:
                    worker_link.check_liveness()
            if self._is_ping_due:
                self._is_ping_due = False
                for worker_link in self._links.values():
                    worker_link.request_answer()

    async def dial_workers(self) -> None:
        """Keep spare links to the zone's workers, so that a burst of requests waits for none."""
        while True:
            for dial_count, worker in enumerate(self._select_workers_to_dial(), 1):
                self.get_link(worker)
                if dial_count % DIAL_BATCH_COUNT == 0:
                    await asyncio.sleep(DIAL_INTERVAL_SECONDS)
            await asyncio.sleep(NEW_WORKER_INTERVAL_SECONDS)

    async def close(self) -> None:
        await cancel_tasks(worker_link.task for worker_link in self._links.values())
        await self.session.close()

    def _select_workers_to_dial(self) -> list[WorkerRecord]:
        """Each process selects its own at random, so that together they cover a large fleet."""
        if (max_count := MAX_SPARE_LINK_COUNT - len(self._links)) <= 0:
            return []
        workers = self.table.workers_by_position.values()
        local_workers = [worker for worker in workers if worker.is_local]
        unlinked = [worker for worker in local_workers or workers if worker not in self._links]
        return (
            unlinked if len(unlinked) <= max_count else private_random.sample(unlinked, max_count)
        )

    def _remove_link(self, worker: WorkerRecord, worker_link: WorkerLink | None) -> None:
        if self._links.get(worker) is worker_link:
            del self._links[worker]
