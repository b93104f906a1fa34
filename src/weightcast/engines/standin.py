"""The stand-in engine: each token is a hash of the context and of a window of the weights."""

import asyncio
import math
import struct
import time
import weakref
from bisect import insort
from collections import deque
from collections.abc import Callable, Sequence
from hashlib import sha256
from operator import attrgetter
from pathlib import Path
from typing import Annotated, Any, Self

import msgspec

from weightcast.config import GIB, KIB, MIB
from weightcast.engines.fields import check_fields, parse_options
from weightcast.engines.interface import (
    Adapter,
    Engine,
    GenerationRequest,
    GenerationSink,
    Model,
    Output,
    PromptDetails,
    Recomputer,
    StepLocation,
    TopLogprobs,
)
from weightcast.engines.logprobs import LogprobOptions, parse_logprob_options
from weightcast.engines.registry import EngineOptions
from weightcast.engines.replica import ReplicaEngine
from weightcast.engines.standin_replica import ReplicaWeights, answer_call
from weightcast.engines.standin_weights import StandinWeights, append_token, apply_adapter
from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.link import PinPhase
from weightcast.replica.member import PartitionModel
from weightcast.system.tasks import run_all
from weightcast.versions.pin import VersionPin

DEFAULT_STEP_READ_BYTES = 64 * KIB
MAX_STEP_READ_BYTES = GIB
_TIME_SLICE_SECONDS = 0.002  # Of stepping, between two iterations of the event loop.
_UNPACED_BATCH_BYTES = 512 * KIB  # Read by one unpaced request before the next takes its turn.
_MAX_BATCH_STEP_COUNT = 64
_TIMER_RESOLUTION_SECONDS = 0.001
_MAX_PREFILLED_GROUP_COUNT = 256
_MAX_DURATION_SECONDS = 3600
_MAX_REPLICA_BATCH_BYTES = 16 * MIB  # Of windows, which may all have to cross the network.


class _SamplingOptions(msgspec.Struct, frozen=True):
    """Each step gives one token a probability of 1, and no token ends the output.

    These fields reshape the distribution or delay the end, so applying them changes nothing.
    """

    temperature: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    top_p: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    top_k: Annotated[int, msgspec.Meta(ge=0)] = 0
    min_p: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    frequency_penalty: float = 0.0
    presence_penalty: float = 0.0
    repetition_penalty: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    min_tokens: Annotated[int, msgspec.Meta(ge=0)] = 0
    ignore_eos: bool = False


def _compute_logprobs(
    options: LogprobOptions, token_ids: list[int]
) -> tuple[list[float] | None, list[TopLogprobs]]:
    logprobs = [0.0] * len(token_ids) if options.has_logprobs else None
    return logprobs, [{token_id: 0.0} for token_id in token_ids] if options.top_count else []


def _describe_prompt(prompt: str | Sequence[int]) -> PromptDetails:
    return PromptDetails(list(prompt.encode() if isinstance(prompt, str) else prompt))


def _encode_prompt(prompt: str | Sequence[int]) -> bytes:
    """Token IDs are encoded as tokens are: 4 bytes each, little-endian."""
    return prompt.encode() if isinstance(prompt, str) else struct.pack(f"<{len(prompt)}I", *prompt)


def compute_context(prompt: str | Sequence[int], seed: int, token_ids: Sequence[int] = ()) -> bytes:
    context = sha256((seed % (1 << 64)).to_bytes(8, "little") + _encode_prompt(prompt)).digest()
    for token_id in token_ids:
        context = sha256(context + token_id.to_bytes(4, "little")).digest()
    return context


def compute_tokens(
    weights: StandinWeights,
    prompt: str | Sequence[int],
    seed: int,
    token_count: int,
    step_read_bytes: int = DEFAULT_STEP_READ_BYTES,
    adapter: StandinWeights | None = None,
) -> list[int]:
    context = compute_context(prompt, seed)
    token_ids = []
    for _ in range(token_count):
        token_id, context = weights.compute_step(context, step_read_bytes, adapter)
        token_ids.append(token_id)
    return token_ids


def format_tokens(token_ids: Sequence[int]) -> str:
    return "".join([f" {token_id:08x}" for token_id in token_ids])


def _check_step_read_bytes(step_read_bytes: object) -> int:
    if type(step_read_bytes) is not int or not 0 < step_read_bytes <= MAX_STEP_READ_BYTES:
        raise ConfigurationError(
            f"{step_read_bytes=} is not an integer from 1 to {MAX_STEP_READ_BYTES}"
        )
    return step_read_bytes


def _check_duration(name: str, seconds: float) -> float:
    if not 0 <= seconds <= _MAX_DURATION_SECONDS:
        raise ConfigurationError(f"{name}={seconds} is not from 0 to {_MAX_DURATION_SECONDS}")
    return seconds


def open_recomputer(parameters: dict[str, Any], directory: Path) -> Recomputer:
    step_read_bytes = _check_step_read_bytes(parameters.get("step_read_bytes"))
    weights = StandinWeights.from_directory(directory)

    def recompute_output(request: GenerationRequest, adapter: Adapter | None = None) -> Output:
        factors = StandinWeights.from_directory(adapter.directory) if adapter else None
        token_ids = compute_tokens(
            weights, request.prompt, request.seed, request.max_tokens, step_read_bytes, factors
        )
        options = parse_logprob_options(request.parameters)
        logprobs, top_logprobs = _compute_logprobs(options, token_ids)
        token_texts = [format_tokens([token_id]) for token_id in token_ids]
        return Output(
            token_ids,
            token_texts,
            logprobs,
            "length",
            top_logprobs,
            _describe_prompt(request.prompt),
        )

    return recompute_output


class _Sequence:
    __slots__ = (
        "adapter",
        "context",
        "due_seconds",
        "logprob_options",
        "needs_prompt_details",
        "prompt_token_count",
        "remaining_count",
        "request",
        "sink",
        "weights",
    )

    def __init__(
        self,
        weights: "StandinWeights | _ReplicaModel",
        request: GenerationRequest,
        sink: GenerationSink,
        adapter: StandinWeights | None,
    ) -> None:
        self.weights: StandinWeights | _ReplicaModel | None = weights  # None once cancelled.
        self.adapter = adapter
        self.request = request
        self.sink = sink
        self.logprob_options = parse_logprob_options(request.parameters)
        self.needs_prompt_details = request.needs_prompt_details
        self.context = compute_context(request.prompt, request.seed, request.token_ids)
        self.remaining_count = request.max_tokens - len(request.token_ids)
        prompt = request.prompt
        self.prompt_token_count = len(prompt.encode() if isinstance(prompt, str) else prompt)
        self.due_seconds = 0.0

    def cancel(self) -> None:
        self.weights = self.adapter = None

    def compute_step_key(self, step_read_bytes: int) -> bytes:
        return apply_adapter(self.adapter, self.context, step_read_bytes)


class StandinEngine(ReplicaEngine):
    """Steps every request of every version from one timer.

    All requests have the same interval, so a FIFO queue is also ordered by due time.
    """

    step_location = StepLocation.EVENT_LOOP
    copies_prompts = False

    def __init__(
        self,
        step_interval_seconds: float = 0.0,
        step_read_bytes: int = DEFAULT_STEP_READ_BYTES,
        load_seconds: float = 0.0,
        prefill_seconds_per_token: float = 0.0,
        max_loaded_versions: int | None = None,
    ) -> None:
        self._step_interval_seconds = _check_duration(
            "step_interval_seconds", step_interval_seconds
        )
        self.step_read_bytes = _check_step_read_bytes(step_read_bytes)
        self.load_seconds = _check_duration("load_seconds", load_seconds)
        self.load_timeout_seconds += load_seconds
        self.max_loaded_versions = max_loaded_versions
        self.characters_per_token = 1
        self.copies_weights = max_loaded_versions == 1
        self.has_slow_load = self.copies_weights or load_seconds > 0
        self._prefill_seconds_per_token = _check_duration(
            "prefill_seconds_per_token", prefill_seconds_per_token
        )
        self._total_prefill_seconds = 0.0
        unpaced_step_count = min(_UNPACED_BATCH_BYTES // step_read_bytes, _MAX_BATCH_STEP_COUNT)
        self._batch_step_count = 1 if step_interval_seconds else max(1, unpaced_step_count)
        self._new_sequences: deque[_Sequence] = deque()  # Their first step has no delay.
        self._sequences: deque[_Sequence] = deque()
        self._scheduled_call: asyncio.Handle | None = None
        self._is_waiting_for_timer = False
        self._prefilled_group_ids: deque[str] = deque(maxlen=_MAX_PREFILLED_GROUP_COUNT)
        # A replica steps all its sequences together, which costs one call per host and interval.
        self._next_batch_seconds = -math.inf

    def open_model(self, pin: VersionPin) -> Model:
        return _StandinModel(self, StandinWeights.from_directory(pin.directory))

    def open_replica_model(self, pin: GroupPin) -> Model:
        if (step_read_bytes := self.step_read_bytes) > _MAX_REPLICA_BATCH_BYTES:
            raise ConfigurationError(
                f"{step_read_bytes=} exceeds a replica's limit of {_MAX_REPLICA_BATCH_BYTES}"
            )
        return _ReplicaModel(self, pin)

    def open_partition(self, pin: VersionPin) -> PartitionModel:
        return _StandinModel(self, StandinWeights.from_directory(pin.directory, is_partition=True))

    async def close(self) -> None:
        if self._scheduled_call is not None:
            self._scheduled_call.cancel()

    def add_sequence(self, sequence: _Sequence, is_resumed: bool) -> None:
        prefill_seconds = self._count_prefill_tokens(sequence) * self._prefill_seconds_per_token
        # The previous step of a resumed sequence may have been just now.
        if prefill_seconds or (is_resumed and self._step_interval_seconds):
            sequence.due_seconds = self._read_step_clock() + self._step_interval_seconds
            self._total_prefill_seconds += prefill_seconds
            self._sequences.append(sequence)
        else:
            self._new_sequences.append(sequence)
        if self._scheduled_call is None or (self._is_waiting_for_timer and self._new_sequences):
            self._schedule_steps()

    async def step_on_replica(self, weights: ReplicaWeights, sequences: list[_Sequence]) -> None:
        keys = [sequence.compute_step_key(self.step_read_bytes) for sequence in sequences]
        tokens = await weights.compute_tokens(keys, self.step_read_bytes)
        for sequence, token in zip(sequences, tokens, strict=True):
            token_id, sequence.context = append_token(sequence.context, token)
            if sequence.weights is not None and _emit_tokens(sequence, [token_id]):
                insort(self._sequences, sequence, key=attrgetter("due_seconds"))
        self._schedule_steps()

    def _count_prefill_tokens(self, sequence: _Sequence) -> int:
        request = sequence.request
        if not request.max_tokens or request.group_id in self._prefilled_group_ids:
            return len(request.token_ids)
        if request.group_id and self._prefill_seconds_per_token:
            self._prefilled_group_ids.append(request.group_id)
        return sequence.prompt_token_count + len(request.token_ids)

    def _read_step_clock(self) -> float:
        """Due times are on a clock that omits prefills, so a prefill delays every sequence."""
        return time.monotonic() - self._total_prefill_seconds

    def _get_due_seconds(self) -> float:
        if not self._sequences:
            return math.inf
        return max(self._sequences[0].due_seconds, self._next_batch_seconds)

    def _schedule_steps(self) -> None:
        if self._scheduled_call is not None:
            self._scheduled_call.cancel()
            self._scheduled_call = None
        if not (self._new_sequences or self._sequences):
            return
        loop, now = asyncio.get_running_loop(), self._read_step_clock()
        delay = 0.0 if self._new_sequences else self._get_due_seconds() - now
        self._is_waiting_for_timer = delay > 0
        if self._is_waiting_for_timer:
            delay = max(delay, _TIMER_RESOLUTION_SECONDS)  # uvloop rounds less than this to 0.
            self._scheduled_call = loop.call_later(delay, self._run_steps)
        else:
            self._scheduled_call = loop.call_soon(self._run_steps)

    def _run_steps(self) -> None:
        now = self._read_step_clock()
        end_seconds = now + _TIME_SLICE_SECONDS
        try:
            while now < end_seconds:
                has_due_step = self._get_due_seconds() <= now
                if not (has_due_step or self._new_sequences):
                    break
                # The two queues alternate, so that neither starves the other.
                if self._new_sequences:
                    self._step_sequence(self._new_sequences.popleft(), 1)
                if has_due_step and isinstance(self._sequences[0].weights, _ReplicaModel):
                    self._start_batch(now)
                elif has_due_step:
                    self._step_sequence(self._sequences.popleft(), self._batch_step_count)
                now = self._read_step_clock()
        finally:
            self._schedule_steps()

    def _start_batch(self, now: float) -> None:
        while self._get_due_seconds() <= now:
            self._step_sequence(self._sequences.popleft(), 1)
        self._next_batch_seconds = self._read_step_clock() + self._step_interval_seconds

    def _step_sequence(self, sequence: _Sequence, max_step_count: int) -> None:
        if (weights := sequence.weights) is None:
            return
        sequence.due_seconds = self._read_step_clock() + self._step_interval_seconds
        token_ids = []
        for _ in range(min(max_step_count, sequence.remaining_count)):
            if isinstance(weights, _ReplicaModel):
                weights.queue_step(sequence)
                return
            token_id, sequence.context = weights.compute_step(
                sequence.context, self.step_read_bytes, sequence.adapter
            )
            token_ids.append(token_id)
        if _emit_tokens(sequence, token_ids):
            self._sequences.append(sequence)


def _emit_tokens(sequence: _Sequence, token_ids: list[int]) -> bool:
    """Return whether `sequence` needs more steps."""
    if sequence.needs_prompt_details:
        sequence.needs_prompt_details = False
        sequence.sink.set_prompt_details(_describe_prompt(sequence.request.prompt))
    if token_ids:
        sequence.remaining_count -= len(token_ids)
        logprobs, top_logprobs = _compute_logprobs(sequence.logprob_options, token_ids)
        sequence.sink.add_tokens(token_ids, format_tokens(token_ids), logprobs, top_logprobs)
    if sequence.remaining_count <= 0 and sequence.weights is not None:
        sequence.sink.finish("length", sequence.prompt_token_count)
    return sequence.remaining_count > 0


class _StandinModel(Model, PartitionModel):
    def __init__(self, engine: StandinEngine, weights: StandinWeights) -> None:
        self.parameters = {"engine": "standin", "step_read_bytes": engine.step_read_bytes}
        self._engine = engine
        self._weights = [weights]  # Emptied by `close`.
        self._adapters = weakref.WeakValueDictionary[str, StandinWeights]()  # By digest.

    async def load(self) -> None:
        end_seconds = time.monotonic() + self._engine.load_seconds
        if self._engine.copies_weights:
            await asyncio.to_thread(self._weights[0].copy_segments)
        await asyncio.sleep(end_seconds - time.monotonic())

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        return self._start_sequence(request, sink, None)

    def start_with_adapter(
        self, request: GenerationRequest, sink: GenerationSink, adapter: Adapter
    ) -> Callable[[], None]:
        if (weights := self._adapters.get(adapter.digest)) is None:
            try:
                weights = StandinWeights.from_directory(adapter.directory)
            except InvalidWeightsError as error:
                raise adapter.create_load_error(error) from error
            self._adapters[adapter.digest] = weights
        return self._start_sequence(request, sink, weights)

    def _start_sequence(
        self, request: GenerationRequest, sink: GenerationSink, adapter: StandinWeights | None
    ) -> Callable[[], None]:
        if request.parameters:
            applied_fields = _SamplingOptions.__struct_fields__
            check_fields(
                request.parameters, applied_fields, "the stand-in engine", ("role", "content")
            )
            parse_options(request.parameters, _SamplingOptions)
        sequence = _Sequence(self._get_step_weights(), request, sink, adapter)
        self._engine.add_sequence(sequence, is_resumed=bool(request.token_ids))
        return sequence.cancel

    def handle_call(self, payload: bytes) -> bytes:
        return answer_call(self._engine, self._weights[0], payload)

    async def close(self) -> None:
        await asyncio.to_thread(self._weights.clear)  # Unmapping takes about 50 ms per GiB.

    def _get_step_weights(self) -> "StandinWeights | _ReplicaModel":
        return self._weights[0]


class _ReplicaModel(_StandinModel):
    def __init__(self, engine: StandinEngine, pin: GroupPin) -> None:
        super().__init__(engine, StandinWeights.from_directory(pin.directory, is_partition=True))
        # By partition index, so that a slow host delays only the steps that read from it. The key
        # None is for windows in several partitions. A sequence is queued at most once.
        self._queues: dict[int | None, asyncio.Queue[_Sequence]] = {
            index: asyncio.Queue() for index in (*range(pin.host_count), None)
        }
        self._pin = pin
        self._replica_weights = ReplicaWeights(pin, self.handle_call)

    async def load(self) -> None:
        await super().load()
        await self._pin.wait_for_phase(PinPhase.LOADED)
        await self._replica_weights.load_index()
        await self._pin.prepare_admission()

    async def wait_for_failure(self) -> None:
        runners = map(self._run_batches, self._queues.values())
        await run_all([self._pin.wait_for_phase(None), *runners])

    def queue_step(self, sequence: _Sequence) -> None:
        read_bytes = self._engine.step_read_bytes
        index = self._replica_weights.find_partition(
            sequence.compute_step_key(read_bytes), read_bytes
        )
        self._queues[index].put_nowait(sequence)

    def _get_step_weights(self) -> Self:
        return self

    async def _run_batches(self, queue: asyncio.Queue[_Sequence]) -> None:
        max_count = _MAX_REPLICA_BATCH_BYTES // self._engine.step_read_bytes
        while True:
            sequences = [await queue.get()]
            sequences += [queue.get_nowait() for _ in range(min(queue.qsize(), max_count - 1))]
            await self._engine.step_on_replica(self._replica_weights, sequences)


def create_engine(options: EngineOptions) -> Engine:
    return StandinEngine(
        options.step_interval_seconds,
        options.step_read_bytes,
        options.load_seconds,
        options.prefill_seconds_per_token,
        options.max_loaded_versions,
    )
