"""vLLM's routes. Those that check or reload weights need VLLM_SERVER_DEV_MODE=1."""

import contextlib
import io
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from typing import Any

import msgspec
import numpy

from weightcast.engines.chat import decode_tool_arguments
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.nested_fields import RESPONSE_FORMAT_KEYS
from weightcast.engines.external.server_api import (
    Delta,
    ReloadableServerApi,
    ServerApi,
    ServerRequest,
)
from weightcast.engines.external.servers.vllm.weights import VllmWeightControl
from weightcast.engines.interface import PromptDetails
from weightcast.engines.logprobs import select_top_logprobs
from weightcast.engines.releases import check_release
from weightcast.engines.vllm_plugin.protocol import CHAT_ARGUMENT
from weightcast.errors import InvalidRequestError

_MAX_STOP_COUNT = 4  # The default of VLLM_MAX_STOP_STRINGS.
_MAX_LOGIT_BIAS = 100  # vLLM clamps other values.
_MAX_CHARACTER_TOKEN_COUNT = 4  # A character has at most as many bytes.
_DROPPED_VARIABLE_VALUES = (None, "auto")


class _Release(msgspec.Struct):
    version: str


class _ModelCard(msgspec.Struct):
    root: str


class _ModelList(msgspec.Struct):
    data: list[_ModelCard]  # The base model is first.


class _WeightInfo(msgspec.Struct):
    weight_version: str


class _ResetReply(msgspec.Struct):
    success: bool


class _Logprob(msgspec.Struct, gc=False):
    logprob: float


class _ScoredChoice(msgspec.Struct):
    prompt_logprobs: list[dict[int, _Logprob] | None] | None = None
    routed_experts: bytes | None = None


class _ScoreReply(msgspec.Struct):
    choices: tuple[_ScoredChoice]


@contextlib.contextmanager
def _explain_missing_route() -> Iterator[None]:
    try:
        yield
    except ServerError as error:
        if error.status == 404:
            raise ServerError(f"{error}; start vLLM with VLLM_SERVER_DEV_MODE=1") from error
        raise


class VllmApi(ReloadableServerApi):
    server_name = "vLLM"
    adapter_route_prefix = "/v1"
    matches_adapter_prefixes = True
    logprobs_setting = "--logprobs-mode raw_logprobs"
    has_unprotected_routes = True
    grammar_fields = frozenset({"response_format", "structured_outputs"})
    logprob_changing_fields = grammar_fields  # It applies only their mask before the logprobs.
    stateful_fields = ServerApi.stateful_fields | {
        "bad_words",
        "repetition_detection",
        "thinking_token_budget",
    }
    passed_fields = (ServerApi.passed_fields | stateful_fields | grammar_fields) | {
        "allowed_token_ids",
        "min_tokens",
        "priority",
        "skip_special_tokens",
        "spaces_between_special_tokens",
        "stop_token_ids",
    }
    nested_keys = RESPONSE_FORMAT_KEYS | {
        "repetition_detection": ("max_pattern_size", "min_count", "min_pattern_size"),
        # vLLM declares `disable_any_whitespace` and others too, but reads only its own settings.
        "structured_outputs": (
            "choice",
            "grammar",
            "json",
            "json_object",
            "regex",
            "structural_tag",
        ),
    }

    def create_weight_control(self) -> VllmWeightControl:
        return VllmWeightControl(self.client)

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        for message in chat["messages"]:
            if "reasoning_content" in message:  # Only the chat route renames it, not /tokenize.
                message.setdefault("reasoning", message["reasoning_content"])
            for call in decode_tool_arguments(message).get("tool_calls", ()):
                if not isinstance(call["function"]["arguments"], dict):  # vLLM would render {}.
                    raise InvalidRequestError(
                        "the `arguments` of `tool_calls` must be JSON objects"
                    )
        return super().adapt_chat(chat, ends_with_reply)

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        arguments = dict(chat.get("chat_template_kwargs", {}))
        arguments.pop(CHAT_ARGUMENT, None)
        variables = {n: x for n, x in arguments.items() if x in _DROPPED_VARIABLE_VALUES}
        calls = [
            decode_tool_arguments(message)["tool_calls"]
            for message in chat["messages"]
            if message["role"] == "assistant" and message.get("tool_calls")
        ]
        arguments[CHAT_ARGUMENT] = {"variables": variables, "tool_calls": calls}
        if "tools" in chat:
            # This variable replaces the server's copy of `tools`, in which keys are reordered,
            # added and dropped.
            arguments = {"tools": chat["tools"]} | arguments
        return await super().apply_chat_template(chat | {"chat_template_kwargs": arguments})

    def adapt_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        if any(abs(bias) > _MAX_LOGIT_BIAS for bias in parameters.get("logit_bias", {}).values()):
            raise InvalidRequestError(
                f"vLLM supports only values of 'logit_bias' from -{_MAX_LOGIT_BIAS} to "
                f"{_MAX_LOGIT_BIAS}"
            )
        return parameters

    def create_stop_fields(
        self, stop_texts: list[str], parameters: dict[str, Any]
    ) -> dict[str, Any]:
        if parameters.keys() & {"skip_special_tokens", "stop_token_ids"}:
            return {}  # The server would keep the text of a stop token as well.
        if len(stop_texts) > _MAX_STOP_COUNT:
            return {}
        return {"stop": stop_texts, "include_stop_str_in_output": True}

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        allowed_ids = set(completion.parameters.get("allowed_token_ids", ()))
        token_ids = completion.prompt_ids[-_MAX_CHARACTER_TOKEN_COUNT:]
        decoded_count = len(token_ids)  # The text of at least these tokens has arrived.
        batches = super().stream_completion(completion, confirm_identity)
        async with contextlib.aclosing(batches):
            async for deltas in batches:
                for delta in deltas:
                    if allowed_ids and not allowed_ids.issuperset(delta.token_ids):
                        raise InvalidRequestError(
                            "min_tokens, bad_words or a grammar excludes each of "
                            "'allowed_token_ids'"
                        )
                    if delta.text:
                        decoded_count = len(token_ids) + 1
                    token_ids += delta.token_ids
                    if delta.finish_reason == "length" and len(token_ids) > decoded_count:
                        delta.text += await self._read_withheld_text(token_ids, decoded_count)
                yield deltas

    async def _read_withheld_text(self, token_ids: list[int], decoded_count: int) -> str:
        """vLLM omits the whole text of last tokens that each end inside a character."""
        for end in range(len(token_ids), decoded_count - 1, -1):
            start = max(0, end - _MAX_CHARACTER_TOKEN_COUNT)
            text = await self.detokenize_prompt(token_ids[start:end])
            if text.endswith("\ufffd"):
                continue
            if end < len(token_ids):
                whole_text = await self.detokenize_prompt(token_ids[start:])
                # With byte fallback, a text also seemed incomplete if it began inside a character.
                if whole_text.endswith("\ufffd"):
                    return whole_text[len(text) :].rstrip("\ufffd")
            break
        return ""

    async def _run_prefill(self, completion: ServerRequest, **fields: int) -> _ScoredChoice:
        body = {
            "model": completion.model_name,
            "prompt": completion.prompt_ids,
            "max_tokens": 1,
            "cache_salt": completion.cache_salt,
            **fields,
        }
        reply = await self.client.post("/v1/completions", body, _ScoreReply, has_timeout=False)
        return reply.choices[0]

    async def read_routed_experts(
        self, completion: ServerRequest, start: int, layer_count: int
    ) -> numpy.ndarray | None:
        choice = await self._run_prefill(completion, routed_experts_prompt_start=start)
        return numpy.load(io.BytesIO(choice.routed_experts)) if choice.routed_experts else None

    async def score_prompt(self, completion: ServerRequest) -> PromptDetails:
        top_count = completion.top_logprob_count
        choice = await self._run_prefill(completion, prompt_logprobs=top_count)
        positions = [
            {token_id: item.logprob for token_id, item in (position or {}).items()}
            for position in (choice.prompt_logprobs or [])[1:]
        ]
        pairs = zip(positions, completion.prompt_ids[1:], strict=False)
        return PromptDetails(
            completion.prompt_ids,
            [position[token_id] for position, token_id in pairs if token_id in position],
            [select_top_logprobs(item.items(), top_count) for item in positions if top_count],
        )

    async def check_settings(self, *, loads_adapters: bool = False) -> None:
        release = await self.client.get("/version", _Release)
        check_release(self.server_name, release.version, ServerError)

    async def read_initial_checkpoint(self) -> str:
        return (await self.client.get("/v1/models", _ModelList)).data[0].root

    async def read_label(self) -> str:
        with _explain_missing_route():
            return (await self.client.get("/weight_info", _WeightInfo)).weight_version

    async def write_label(self, label: str) -> None:
        await self.client.run_command("/update_weight_version", {"new_version": label})

    async def pause_generation(self) -> None:
        await self.client.run_command("/pause?mode=abort")

    async def resume_generation(self) -> None:
        await self.client.run_command("/resume")

    async def clear_prefix_cache(self) -> None:
        path = "/reset_prefix_cache?reset_external=true"
        if not (await self.client.post(path, None, _ResetReply)).success:
            raise ServerError(f"{path} returned success=false")
