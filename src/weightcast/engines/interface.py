"""The contract between the worker's executor and an inference engine.

The executor owns admission, pins, timeouts and hand-offs. An engine only turns a pinned version
into a `Model` and a request into tokens. Every method is called on the worker's event loop, and an
engine calls a sink only on that loop.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from enum import Enum, auto
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

import msgspec

from weightcast.errors import InvalidRequestError
from weightcast.format.version_key import VersionReference

if TYPE_CHECKING:
    from weightcast.versions.pin import VersionPin

TopLogprobs = dict[int, float]  # Of one position, by token ID. The most probable is first.


class GenerationRequest(msgspec.Struct, frozen=True):
    prompt: str | list[int]
    max_tokens: int  # Of the whole output, including `token_ids`. 0 only tokenizes the prompt.
    seed: int = 0
    # The other request fields, such as temperature. A chat request has "messages", which an engine
    # with a chat template uses instead of `prompt`. An external engine takes token IDs in `prompt`
    # as the chat's first rendering.
    parameters: dict[str, Any] = {}
    # Set for in-flight work (a resumed request or a session's turn), which bypasses admission.
    version: int | None = None
    digest: str | None = None
    token_ids: tuple[int, ...] = ()  # The output so far. The sink does not get these again.
    pin_age_seconds: float = 0.0
    can_hand_off: bool = False  # The caller resumes elsewhere after an abort, as a gateway does.
    # Of the first attempt. A chat template that prints the date must get it from this.
    created_unix_seconds: int = 0
    group_id: str = ""  # Shared by the samples of one prompt, which need only one prefill.
    needs_prompt_details: bool = False
    is_evaluation: bool = False  # It has named its version, which the allocator ranks last.
    needs_admission: bool = False  # It is new work, although a gateway has set its `version`.
    adapter: VersionReference | None = None  # `version` is then its base.


class Adapter(NamedTuple):
    """One verified version of a LoRA adapter. Engines identify it by `digest` alone."""

    model: str
    version: int
    digest: str
    # Has PEFT's files. They are never rewritten, and are removed only when no request uses them.
    directory: Path

    def create_load_error(self, cause: object) -> InvalidRequestError:
        return InvalidRequestError(
            f"cannot load the adapter model={self.model!r} version={self.version}: {cause}"
        )


class PromptDetails(msgspec.Struct, frozen=True, array_like=True):
    token_ids: list[int]
    # If the request has `prompt_logprobs`: of each token but the first.
    logprobs: list[float] | None = None
    top_logprobs: list[TopLogprobs] = []


class GenerationSink(Protocol):
    """Gets tokens, then exactly one `finish` or `abort`; nothing after a cancellation."""

    def set_prompt_details(self, details: PromptDetails) -> None:
        """Precedes the tokens, if the request has `needs_prompt_details`."""

    def set_tool_call_format(self, call_format: str) -> None:
        """Precedes `finish`. Calls are then parsed only in this `ToolCallFormat`."""

    def add_tokens(
        self,
        token_ids: Sequence[int],
        text: str,
        logprobs: Sequence[float] | None,
        top_logprobs: Sequence[TopLogprobs] = (),
    ) -> None: ...

    def finish(
        self, finish_reason: str, prompt_token_count: int, routed_experts: bytes = b""
    ) -> None:
        """`finish_reason` is `length` or `stop`. `routed_experts` is empty or a `.npy` file."""

    def abort(self, code: str, message: str) -> None: ...


class Output(NamedTuple):
    token_ids: list[int]
    token_texts: list[str]  # For each token, the text that a stream emits with it; may be empty.
    logprobs: list[float] | None
    finish_reason: str
    top_logprobs: list[TopLogprobs]
    prompt_details: PromptDetails
    inexactness: str = ""  # Why a correct output of the recorded engine may differ from this one.
    tool_call_format: str = ""


class Recomputer(Protocol):
    def __call__(self, request: GenerationRequest, adapter: Adapter | None = None) -> Output:
        """Compute the whole output from one version, ignoring `token_ids`. Audits use it."""


class Model(ABC):
    """One version in an engine. No state that derives from its weights may outlive it."""

    # Everything besides the weights and the request that determines an output. Includes "engine".
    parameters: dict[str, Any]
    # Increase it for tokens that a sink gets only later, so that they are not a stall.
    withheld_token_count: int = 0

    async def load(self) -> None:  # noqa: B027
        """Return once the engine verifiably serves this version. May be cancelled."""

    @abstractmethod
    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        """Begin generating and return a function that cancels; never call `sink` before that.

        Raises InvalidRequestError if the engine cannot run `request`.
        """

    def start_with_adapter(
        self, request: GenerationRequest, sink: GenerationSink, adapter: Adapter
    ) -> Callable[[], None]:
        """Like `start`, with `adapter` applied to this version. The engine loads it on demand.

        An adapter that cannot be loaded fails only its own requests, with `create_load_error`,
        which is raised or passed to `sink.abort`.
        """
        raise adapter.create_load_error("the worker's engine does not support adapters")

    def can_resume(self, request: GenerationRequest) -> bool:
        """Return False if `request`, which has started, depends on state that cannot move."""
        return True

    async def wait_for_failure(self) -> None:
        """Raise when a loaded model stops serving its version; the executor then reloads it."""
        await asyncio.Event().wait()

    async def close(self) -> None:  # noqa: B027
        """Stop reading the version's files. Also called after a failed or cancelled `load`."""


class StepLocation(Enum):
    """Where an engine computes, and so how much of its CPU load the worker can measure."""

    EVENT_LOOP = auto()
    THREAD = auto()  # Of the worker, and only for a request or a load.
    SERVER = auto()


class Engine(ABC):
    step_location: StepLocation = StepLocation.SERVER
    # False: a model is usable as soon as `open_model` returns, and `load` is never called.
    # True: new requests stay on the previous version until `load` has returned.
    has_slow_load: bool = False
    # At the limit, the oldest model's requests are handed off before a newer version is opened.
    # With 1, the fleet's allocator decides when. None: the host's slots are the only limit.
    max_loaded_versions: int | None = None
    # True: once `load` has returned, a model reads no file, so its version needs no slot.
    copies_weights: bool = False
    copies_prompts: bool = True  # It has its own token IDs for each choice, in the worker's memory.
    has_preparation: bool = False  # With one version: `prepare_version` precedes a reload.
    handoff_window_seconds: float = 5.0  # Requests that cannot move are aborted after it.
    load_timeout_seconds: float = 600.0
    characters_per_token: int = 4  # Of a text prompt, to estimate the cost of a hand-off.
    # Increase it for work that yields no token, such as a replay, so that it is not a stall.
    progress_count: int = 0
    # In a replica, what steps have read from this host's partition.
    partition_read_count: int = 0
    partition_read_bytes: int = 0

    @abstractmethod
    def open_model(self, pin: "VersionPin") -> Model:
        """Return quickly. The executor holds `pin` until `Model.close` has returned."""

    def prepare_version(self, pin: "VersionPin") -> asyncio.Future[None]:
        """Start the part of the next load that can run during requests. The engine owns `pin`.

        The worker serves until the result is done, also by a failure, or until its deadline.
        """
        raise NotImplementedError

    def release_files(self) -> None:  # noqa: B027
        """Release the engine's own pins. Called while it keeps an old version."""

    async def close(self) -> None:  # noqa: B027
        """Called once at shutdown, after every model is closed."""
