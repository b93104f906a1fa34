"""llama.cpp's routes. Its OpenAI route reports token IDs only with logprobs, so this uses its own.

A stream has no event for a token that ends inside a UTF-8 character. `tokens_predicted` reveals
the omission.
"""

import contextlib
import re
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.generation.request import derive_seed
from weightcast.engines.external.server_api import (
    NEUTRAL_SAMPLING,
    Delta,
    ServerApi,
    ServerRequest,
    TokenizeReply,
    create_stream_error,
)
from weightcast.engines.external.servers.llama_cpp.context import OVERFLOW_MESSAGE, ContextBudget
from weightcast.engines.external.servers.llama_cpp.omissions import (
    MIN_TEMPERATURE,
    Omission,
    OmissionResolver,
)
from weightcast.engines.external.servers.llama_cpp.probes import EMPTY_CHAT_PARSER, ServerProbes
from weightcast.engines.interface import TopLogprobs
from weightcast.engines.tensor_names import refuse_unused_weights
from weightcast.errors import GenerationFailedError, InvalidRequestError

# The command line and the model file can enable more samplers, and temperature is last by default.
_SAMPLER_SETTINGS = {
    "dynatemp_range": 0,
    "mirostat": 0,
    "repeat_last_n": -1,  # The whole context.
    "samplers": ["penalties", "temperature", "min_p", "top_k", "top_p"],
}
_WEIGHT_SUFFIXES = (".gguf", ".safetensors")
_SHARD_INDEX = re.compile(r"-\d{5}(?=-of-\d{5}\.gguf$)")
_FULL_CONTEXT_MESSAGE = "exceeds the available context size"
_MAX_COMPARED_EVENT_COUNT = 4  # Their logprobs tell which of several sequences was omitted.
_MAX_ENDING_SAMPLE_COUNT = 256
_MAX_OVERFLOW_COUNT = 3  # Of one request. Only the first precedes the limit on the context.


class _Candidate(msgspec.Struct, gc=False):
    id: int
    logprob: float


class _Position(_Candidate, gc=False):
    top_logprobs: list[_Candidate] = []
    bytes: list[int] = []  # Of the event's `content`, in which invalid UTF-8 has been replaced.

    def get_candidates(self) -> TopLogprobs:
        return {candidate.id: candidate.logprob for candidate in self.top_logprobs}


class _Event(msgspec.Struct, gc=False):
    content: str = ""
    tokens: list[int] = []
    tokens_predicted: int = 0
    completion_probabilities: list[_Position] = []
    stop: bool = False
    stop_type: str = ""
    error: Any = None

    @property
    def finish_reason(self) -> str:
        return "length" if self.stop_type == "limit" else "stop"

    def get_bytes(self) -> bytes:
        """A server may report no position, as for a token of speculative decoding."""
        positions = self.completion_probabilities
        return bytes(positions[0].bytes) if positions else self.content.encode()

    def remove_eos_text(self, eos_texts: dict[int, str]) -> None:
        if self.tokens and (text := eos_texts.get(self.tokens[-1])):
            self.content = self.content.removesuffix(text)
            for position in self.completion_probabilities:
                position.bytes = list(bytes(position.bytes).removesuffix(text.encode()))

    def count_omitted_tokens(self, streamed: Delta) -> int:
        return self.tokens_predicted - len(streamed.token_ids) - len(self.tokens)


class _SlotSettings(msgspec.Struct):
    n_ctx: int


class _Properties(msgspec.Struct):
    model_path: str
    default_generation_settings: _SlotSettings


class _ModelMetadata(msgspec.Struct):
    n_vocab: int


class _ModelCard(msgspec.Struct):
    meta: _ModelMetadata


class _ModelList(msgspec.Struct):
    data: tuple[_ModelCard]


class _Adapter(msgspec.Struct):
    path: str
    scale: float


class _TemplateReply(msgspec.Struct):
    prompt: str


_event_decoder = msgspec.json.Decoder(_Event)


def _create_body(completion: ServerRequest) -> dict[str, Any]:
    parameters = NEUTRAL_SAMPLING | completion.parameters
    if parameters["temperature"] < MIN_TEMPERATURE:  # The scaled logits could overflow.
        parameters["temperature"] = 0.0
    return {
        **_SAMPLER_SETTINGS,
        **parameters,
        "ignore_eos": False,  # The server would forbid the token, which the others generate.
        "repeat_penalty": parameters["repetition_penalty"],
        "prompt": completion.prompt_ids,
        "n_predict": completion.max_tokens,
        "seed": completion.seed,
        "n_probs": completion.top_logprob_count or 1,  # Also for `_Position.bytes`.
        "chat_parser": EMPTY_CHAT_PARSER,
        "return_tokens": True,
    }


def _list_recovery_bodies(
    completion: ServerRequest, streamed: Delta, event: _Event, is_stateful: bool
) -> Iterator[dict[str, Any]]:
    """Yield requests that sample the tokens from `streamed` to `event` again.

    State needs a repetition. So does invalid UTF-8, which is rarely sampled twice otherwise.
    """
    body = _create_body(completion)
    if is_stateful or event.finish_reason != "length":
        yield body | {"n_predict": event.tokens_predicted}
    if is_stateful:
        return
    context_ids = completion.prompt_ids + streamed.token_ids
    token_count = event.tokens_predicted - len(streamed.token_ids)
    for index in range(_MAX_ENDING_SAMPLE_COUNT if body["temperature"] else 1):
        seed = derive_seed(completion.seed, len(context_ids) + index)
        yield body | {"prompt": context_ids, "n_predict": token_count, "seed": seed}


class LlamaCppApi(ServerApi):
    server_name = "llama.cpp"
    grammar_fields = frozenset({"grammar", "json_schema"})
    passed_fields = ServerApi.passed_fields | grammar_fields
    stateful_fields = frozenset[str]()  # Its penalties count the prompt's tokens too.

    def __init__(self, client: ServerClient) -> None:
        super().__init__(client)
        self._context = ContextBudget()
        self._omissions = OmissionResolver(client)
        self.probes = ServerProbes(client)

    async def check_files(self, directory: Path, ignored_patterns: Sequence[str]) -> None:
        """Require that the server has loaded every weight file. It fails on an unused tensor."""
        adapters = await self.client.get("/lora-adapters", list[_Adapter])
        paths = [adapter.path for adapter in adapters if adapter.scale]
        paths.append((await self.client.get("/props", _Properties)).model_path)
        loaded_paths = {Path(_SHARD_INDEX.sub("", path)).resolve() for path in paths}
        unused_names = [
            str(path.relative_to(directory))
            for path in directory.rglob("*")
            if path.suffix in _WEIGHT_SUFFIXES
            and Path(_SHARD_INDEX.sub("", str(path))).resolve() not in loaded_paths
        ]
        refuse_unused_weights(unused_names, ignored_patterns)
        if not any(path.is_relative_to(directory.resolve()) for path in loaded_paths):
            raise ServerError(f"the server has loaded {paths}, and no file of the version")

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        if ends_with_reply and "continue_final_message" not in chat:
            raise InvalidRequestError(
                "llama.cpp continues a last message with role=assistant: set "
                "continue_final_message, or end `messages` with another role"
            )
        for message in chat["messages"]:
            if "reasoning" in message:
                message.setdefault("reasoning_content", message["reasoning"])
        return super().adapt_chat(chat, ends_with_reply)

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"content": text, "add_special": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        try:
            reply = await self.client.post("/apply-template", chat, _TemplateReply)
        except ServerError as error:
            if error.status == 500:  # The route runs no model, and reports invalid input so.
                error.status = 400
            raise
        return await self.tokenize_text(reply.prompt, add_special_tokens=True)

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        parameters = completion.parameters
        # A grammar's state would not survive a new request.
        is_stateful = bool(parameters.keys() & self.grammar_fields)
        ignores_eos = "ignore_eos" in parameters
        overflow_count, max_tokens = 0, completion.max_tokens
        while True:
            streamed = Delta([], "")
            try:
                batches = self._run_attempt(completion, streamed, is_stateful, confirm_identity)
                token_count = len(completion.prompt_ids) + completion.max_tokens
                async with self._context.reserve_tokens(token_count), contextlib.aclosing(batches):
                    async for deltas in batches:
                        yield deltas
            except ServerError as error:
                if _FULL_CONTEXT_MESSAGE in str(error) and completion.max_tokens < max_tokens:
                    yield [Delta([], "", None, "length")]  # The output has filled the context.
                    return
                if OVERFLOW_MESSAGE not in str(error):
                    raise
                properties = await self.client.get("/props", _Properties)
                self._context.max_token_count = properties.default_generation_settings.n_ctx
                overflow_count += 1
                if overflow_count > _MAX_OVERFLOW_COUNT or (is_stateful and streamed.token_ids):
                    raise
            token_ids, finish_reason = streamed.token_ids, streamed.finish_reason
            if finish_reason == "stop" and ignores_eos and token_ids:
                finish_reason = None
            if len(token_ids) == completion.max_tokens:
                finish_reason = finish_reason or "length"
            if finish_reason:
                yield [Delta([], "", None, finish_reason)]
                return
            completion = msgspec.structs.replace(
                completion,
                prompt_ids=completion.prompt_ids + token_ids,
                max_tokens=completion.max_tokens - len(token_ids),
                seed=derive_seed(completion.seed, len(token_ids)),
            )

    async def read_vocabulary_size(self) -> int:
        (card,) = (await self.client.get("/v1/models", _ModelList)).data
        return card.meta.n_vocab

    async def _run_attempt(
        self,
        completion: ServerRequest,
        streamed: Delta,
        is_stateful: bool,
        confirm_identity: Callable[[], Awaitable[None]],
    ) -> AsyncGenerator[list[Delta], None]:
        """Yield the tokens of one request to the server, and append them to `streamed`.

        Recovering an omission needs a free slot. So a stateless request ends at the first one,
        and a stateful one is read to its end before that.
        """
        pending_events: list[_Event] = []
        for name in self.grammar_fields.intersection(completion.parameters):
            await self.probes.check_grammar(
                completion.prompt_ids, name, completion.parameters[name]
            )
        eos_texts = await self.probes.read_eos_texts(completion.prompt_ids)
        # With its text, an EOS token inside a character gets an event, with the omitted bytes.
        body = _create_body(completion) | {
            "stream": True,
            "preserved_tokens": [*eos_texts.values()],
        }
        stream = self.client.stream_events("/completion", body, _event_decoder, confirm_identity)
        async with contextlib.aclosing(stream):
            async for events in stream:
                deltas = []
                for event in events:
                    event.remove_eos_text(eos_texts)
                    if pending_events or event.error or event.count_omitted_tokens(streamed):
                        pending_events.append(event)
                    else:
                        deltas.append(_append_event(streamed, event))
                yield deltas
                if pending_events and not (
                    is_stateful or eos_texts.keys() & pending_events[0].tokens
                ):
                    del pending_events[1:]
                    break
        for index, event in enumerate(pending_events):
            if event.error is not None:
                raise create_stream_error(event.error)
            deltas = []
            if token_count := event.count_omitted_tokens(streamed):
                if token_count < 0:
                    raise ServerError(f"the server sent more than {event.tokens_predicted=} tokens")
                context_ids = completion.prompt_ids + streamed.token_ids
                bodies = _list_recovery_bodies(completion, streamed, event, is_stateful)
                if event.stop:
                    deltas = await self._omissions.recover_ending(
                        completion, context_ids, token_count, event.stop_type, bodies
                    )
                    if not deltas and event.finish_reason != "length":
                        raise GenerationFailedError(
                            f"cannot identify the last {token_count=} omitted tokens"
                        )
                else:
                    later_events = pending_events[index : index + _MAX_COMPARED_EVENT_COUNT]
                    omission = Omission(
                        token_count,
                        event.tokens[0],
                        event.get_bytes(),
                        _list_consecutive_logprobs(later_events),
                    )
                    deltas = await self._omissions.recover_tokens(
                        completion, context_ids, omission, bodies
                    )
                await confirm_identity()
                streamed.token_ids += (token_id for delta in deltas for token_id in delta.token_ids)
            yield [*deltas, _append_event(streamed, event)]
        if streamed.finish_reason is None and (is_stateful or not pending_events):
            raise ServerError("the stream ended without a finish_reason")


def _list_consecutive_logprobs(events: list[_Event]) -> list[tuple[int, float]]:
    """Return the token IDs and logprobs of `events`, up to the next omission."""
    return [
        (position.id, position.logprob)
        for token_count, event in enumerate(events, events[0].tokens_predicted)
        if event.tokens_predicted == token_count
        for position in event.completion_probabilities
    ]


def _append_event(streamed: Delta, event: _Event) -> Delta:
    streamed.token_ids += event.tokens
    streamed.finish_reason = event.finish_reason if event.stop else None
    logprobs = [candidate.logprob for candidate in event.completion_probabilities] or None
    top_logprobs = [position.get_candidates() for position in event.completion_probabilities]
    return Delta(event.tokens, event.content, logprobs, None, top_logprobs)
