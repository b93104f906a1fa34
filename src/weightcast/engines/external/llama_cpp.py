"""llama.cpp's routes. Its OpenAI route reports token IDs only with logprobs, so this uses its own.

A stream has no event for a token that ends inside a UTF-8 character. `tokens_predicted` reveals
the omission, and the tokens are then recovered from the same request without streaming.
"""

import contextlib
import re
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.request import derive_seed
from weightcast.engines.external.server_api import (
    NEUTRAL_SAMPLING,
    Delta,
    ServerApi,
    ServerRequest,
    TokenizeReply,
    create_stream_error,
)
from weightcast.engines.external.tensor_names import refuse_unused_weights
from weightcast.engines.interface import TopLogprobs
from weightcast.engines.logprobs import select_top_logprobs
from weightcast.errors import InvalidRequestError

# The command line and the model file can enable more samplers, and temperature is last by default.
_SAMPLER_SETTINGS = {
    "dynatemp_range": 0,
    "mirostat": 0,
    "repeat_last_n": -1,  # The whole context.
    "samplers": ["penalties", "temperature", "min_p", "top_k", "top_p"],
}
_WEIGHT_SUFFIXES = (".gguf", ".safetensors")
_SHARD_INDEX = re.compile(r"-\d{5}(?=-of-\d{5}\.gguf$)")
_CANDIDATE_COUNTS = (256, 1 << 20)  # The server clamps the second to its vocabulary.


class _Candidate(msgspec.Struct, gc=False):
    id: int
    logprob: float


class _Position(_Candidate, gc=False):
    top_logprobs: list[_Candidate] = []

    def get_candidates(self) -> TopLogprobs:
        return {candidate.id: candidate.logprob for candidate in self.top_logprobs}


class _Event(msgspec.Struct, gc=False):
    """Also the reply to a request that is not streamed."""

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


class _Properties(msgspec.Struct):
    model_path: str


class _Adapter(msgspec.Struct):
    path: str
    scale: float


class _TemplateReply(msgspec.Struct):
    prompt: str


_event_decoder = msgspec.json.Decoder(_Event)


def _create_body(completion: ServerRequest) -> dict[str, Any]:
    parameters = NEUTRAL_SAMPLING | completion.parameters
    return {
        **_SAMPLER_SETTINGS,
        **parameters,
        "ignore_eos": False,  # The server would forbid the token, which the others generate.
        "repeat_penalty": parameters["repetition_penalty"],
        "prompt": completion.prompt_ids,
        "n_predict": completion.max_tokens,
        "seed": completion.seed,
        "n_probs": completion.top_logprob_count or int(completion.has_logprobs),
        "return_tokens": True,
    }


class LlamaCppApi(ServerApi):
    server_name = "llama.cpp"
    grammar_fields = frozenset({"grammar", "json_schema"})
    passed_fields = ServerApi.passed_fields | grammar_fields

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
        return super().adapt_chat(chat, ends_with_reply)

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"content": text, "add_special": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        reply = await self.client.post("/apply-template", chat, _TemplateReply)
        return await self.tokenize_text(reply.prompt, add_special_tokens=True)

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        parameters = completion.parameters
        # A grammar's state would not survive a new request.
        is_stateful = bool(parameters.keys() & (self.stateful_fields | self.grammar_fields))
        ignores_eos = "ignore_eos" in parameters and not parameters.keys() & self.grammar_fields
        while True:
            streamed = Delta([], "")
            omission = None
            body = _create_body(completion) | {"stream": True}
            stream = self.client.stream_events(
                "/completion", body, _event_decoder, confirm_identity
            )
            async with contextlib.aclosing(stream):
                async for events in stream:
                    deltas, omission = _convert_events(events, streamed)
                    yield deltas
                    if omission is not None:
                        break
            token_ids, finish_reason = streamed.token_ids, streamed.finish_reason
            last_delta = Delta([], "")
            if omission is not None:
                token_count = completion.max_tokens if is_stateful else omission.tokens_predicted
                last_delta = await self._recover_tokens(completion, streamed, token_count)
                await confirm_identity()
                token_ids, finish_reason = (
                    token_ids + last_delta.token_ids,
                    last_delta.finish_reason,
                )
                is_cut_short = len(token_ids) == token_count < completion.max_tokens
                if is_cut_short and finish_reason == "length":
                    finish_reason = None
            elif finish_reason is None:
                return  # The stream was truncated.
            if finish_reason == "stop" and ignores_eos and token_ids:
                finish_reason = "length" if len(token_ids) == completion.max_tokens else None
            last_delta.finish_reason = finish_reason
            yield [last_delta]
            if finish_reason:
                return
            completion = msgspec.structs.replace(
                completion,
                prompt_ids=completion.prompt_ids + token_ids,
                max_tokens=completion.max_tokens - len(token_ids),
                seed=derive_seed(completion.seed, len(token_ids)),
            )

    async def _recover_tokens(
        self, completion: ServerRequest, streamed: Delta, token_count: int
    ) -> Delta:
        """Repeat the first `token_count` tokens with the same seed; return those not streamed."""
        body = _create_body(completion) | {"n_predict": token_count}
        reply = await self.client.post("/completion", body, _Event, has_timeout=False)
        start_index = len(streamed.token_ids)
        if reply.tokens[:start_index] != streamed.token_ids:
            raise ServerError("the server omitted a token and did not reproduce its output")
        text = reply.content[len(streamed.text) :]
        token_ids, logprobs, top_logprobs = reply.tokens[start_index:], [], []
        for index, token_id in enumerate(token_ids if completion.has_logprobs else (), start_index):
            context_ids = completion.prompt_ids + reply.tokens[:index]
            candidates = await self._read_candidates(context_ids, token_id)
            logprobs.append(candidates[token_id])
            top_logprobs.append(
                select_top_logprobs(candidates.items(), completion.top_logprob_count)
            )
        return Delta(token_ids, text, logprobs, reply.finish_reason, top_logprobs)

    async def _read_candidates(self, prompt_ids: list[int], token_id: int) -> TopLogprobs:
        """The grammar forces a token that the server reports, along with the alternatives."""
        for candidate_count in _CANDIDATE_COUNTS:
            body = {
                "prompt": prompt_ids,
                "n_predict": 1,
                "n_probs": candidate_count,
                "grammar": 'root ::= "a"',
            }
            reply = await self.client.post("/completion", body, _Event, has_timeout=False)
            for position in reply.completion_probabilities:
                if token_id in (candidates := position.get_candidates()):
                    return candidates
        raise ServerError(f"the server reports no logprob for {token_id=}")


def _convert_events(events: list[_Event], streamed: Delta) -> tuple[list[Delta], _Event | None]:
    """Convert `events` up to the first that follows an omission, and append them to `streamed`."""
    deltas: list[Delta] = []
    for event in events:
        if event.error is not None:
            raise create_stream_error(event.error)
        if event.tokens_predicted != len(streamed.token_ids) + len(event.tokens):
            return deltas, event
        streamed.token_ids += event.tokens
        streamed.text += event.content
        logprobs = [candidate.logprob for candidate in event.completion_probabilities] or None
        streamed.finish_reason = event.finish_reason if event.stop else None
        top_logprobs = [position.get_candidates() for position in event.completion_probabilities]
        deltas.append(Delta(event.tokens, event.content, logprobs, None, top_logprobs))
    return deltas, None
