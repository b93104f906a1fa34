"""llama.cpp's routes. Its OpenAI route reports token IDs only with logprobs, so this uses its own.

A stream has no event for a token that ends inside a UTF-8 character. `tokens_predicted` reveals
the omission, and the tokens are then recovered from the same request without streaming.
"""

import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.request import derive_seed
from weightcast.engines.external.server_api import (
    Completion,
    Delta,
    ServerApi,
    TokenizeReply,
    create_stream_error,
)

# The server's defaults truncate the distribution, which biases a policy gradient.
_OPENAI_SAMPLING_DEFAULTS = {"temperature": 1.0, "top_k": 0, "top_p": 1.0, "min_p": 0.0}
_CANDIDATE_COUNTS = (256, 1 << 20)  # The server clamps the second to its vocabulary.


class _Candidate(msgspec.Struct, gc=False):
    id: int
    logprob: float


class _Candidates(msgspec.Struct, gc=False):
    top_logprobs: list[_Candidate]


class _Event(msgspec.Struct, gc=False):
    """Also the reply to a request that is not streamed."""

    content: str = ""
    tokens: list[int] = []
    tokens_predicted: int = 0
    completion_probabilities: list[_Candidate] = []
    stop: bool = False
    stop_type: str = ""
    error: Any = None

    @property
    def finish_reason(self) -> str:
        return "length" if self.stop_type == "limit" else "stop"


class _CandidatesReply(msgspec.Struct):
    completion_probabilities: list[_Candidates]


class _TemplateReply(msgspec.Struct):
    prompt: str


_event_decoder = msgspec.json.Decoder(_Event)


def _create_body(completion: Completion) -> dict[str, Any]:
    return {
        **_OPENAI_SAMPLING_DEFAULTS,
        **completion.parameters,
        "prompt": completion.prompt_ids,
        "n_predict": completion.max_tokens,
        "seed": completion.seed,
        "n_probs": int(completion.has_logprobs),
        "return_tokens": True,
    }


class LlamaCppApi(ServerApi):
    reserved_fields = ServerApi.reserved_fields | {
        "id_slot",
        "lora",
        "n_cmpl",
        "n_predict",
        "n_probs",
        "post_sampling_probs",
        "response_fields",
        "return_progress",
    }
    stateful_fields = ServerApi.stateful_fields | {"grammar", "json_schema", "mirostat"}

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"content": text, "add_special": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def tokenize_chat(self, chat: dict[str, Any]) -> list[int]:
        reply = await self.client.post("/apply-template", chat, _TemplateReply)
        return await self.tokenize_text(reply.prompt, add_special_tokens=True)

    async def stream_completion(
        self, completion: Completion, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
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
            if omission is None:
                return
            # A grammar's state would not survive a new request, so the rest is not streamed.
            is_stateful = any(map(completion.parameters.get, self.stateful_fields))
            token_count = completion.max_tokens if is_stateful else omission.tokens_predicted
            delta = await self._recover_tokens(completion, streamed, token_count)
            await confirm_identity()
            token_ids = streamed.token_ids + delta.token_ids
            is_cut_short = len(token_ids) == token_count < completion.max_tokens
            if is_cut_short and delta.finish_reason == "length":
                delta.finish_reason = None
            yield [delta]
            if delta.finish_reason:
                return
            completion = msgspec.structs.replace(
                completion,
                prompt_ids=completion.prompt_ids + token_ids,
                max_tokens=completion.max_tokens - len(token_ids),
                seed=derive_seed(completion.seed, len(token_ids)),
            )

    async def _recover_tokens(
        self, completion: Completion, streamed: Delta, token_count: int
    ) -> Delta:
        """Repeat the first `token_count` tokens with the same seed; return those not streamed."""
        body = _create_body(completion) | {"n_predict": token_count}
        reply = await self.client.post("/completion", body, _Event, has_timeout=False)
        start_index = len(streamed.token_ids)
        if reply.tokens[:start_index] != streamed.token_ids:
            raise ServerError("the server omitted a token and did not reproduce its output")
        text = reply.content[len(streamed.text) :]
        delta = Delta(reply.tokens[start_index:], text, None, reply.finish_reason)
        if completion.has_logprobs:
            delta.logprobs = [
                await self._read_logprob(completion.prompt_ids + reply.tokens[:index], token_id)
                for index, token_id in enumerate(delta.token_ids, start_index)
            ]
        return delta

    async def _read_logprob(self, prompt_ids: list[int], token_id: int) -> float:
        """The grammar forces a token that the server reports, along with the alternatives."""
        for candidate_count in _CANDIDATE_COUNTS:
            body = {
                "prompt": prompt_ids,
                "n_predict": 1,
                "n_probs": candidate_count,
                "grammar": 'root ::= "a"',
            }
            reply = await self.client.post("/completion", body, _CandidatesReply, has_timeout=False)
            for position in reply.completion_probabilities:
                for candidate in position.top_logprobs:
                    if candidate.id == token_id:
                        return candidate.logprob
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
        finish_reason = event.finish_reason if event.stop else None
        deltas.append(Delta(event.tokens, event.content, logprobs, finish_reason))
    return deltas, None
