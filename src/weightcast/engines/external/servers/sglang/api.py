"""SGLang's routes. Each reports a failure with status 400."""

import contextlib
import re
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Annotated, Any

import msgspec
import numpy
from msgspec import Meta

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.nested_fields import RESPONSE_FORMAT_KEYS, TOOL_KEYS
from weightcast.engines.external.server_api import (
    Delta,
    ReloadableServerApi,
    ServerApi,
    ServerRequest,
)
from weightcast.engines.external.servers.sglang.generate import (
    GENERATE_PATH,
    DeltaExtractor,
    GenerateReply,
    create_generate_body,
    event_decoder,
)
from weightcast.engines.external.servers.sglang.weights import SglangWeightControl
from weightcast.engines.interface import PromptDetails
from weightcast.engines.releases import check_release
from weightcast.engines.sglang_plugin.protocol import CHAT_ARGUMENT, TOOLS_ARGUMENT
from weightcast.errors import InvalidRequestError

# It has status 500, although the request is the cause, as with a reserved template argument.
_TEMPLATE_ERROR_TEXT = "Internal server error during tokenization"
_Patterns = Annotated[list[Annotated[str, Meta(max_length=256)]], Meta(max_length=32)]


class _ServerInfo(msgspec.Struct):
    version: str
    model_path: str
    allow_auto_truncate: bool = False
    enable_deterministic_inference: bool = False
    incremental_streaming_output: bool = False
    elastic_ep_backend: str | None = None
    lora_strict_loading: bool = False
    speculative_algorithm: str | None = None
    tokenizer_worker_num: int = 1


class _ModelInfo(msgspec.Struct):
    weight_version: str | None = None


def _check_stop_patterns(patterns: object) -> None:
    """SGLang answers an invalid pattern with status 500, which a gateway would retry elsewhere."""
    try:
        for pattern in msgspec.convert(
            [patterns] if type(patterns) is str else patterns, _Patterns
        ):
            re.compile(pattern)
    except (msgspec.ValidationError, re.error, OverflowError, RecursionError) as error:
        raise InvalidRequestError(f"'stop_regex' is invalid: {error}") from error


class SglangApi(ReloadableServerApi):
    server_name = "SGLang"
    splits_token_text = True
    reports_token_ids_early = True
    adapter_route_prefix = ""
    matches_stops_in_special_tokens = True
    logprobs_setting = "SGLANG_RETURN_ORIGINAL_LOGPROB=1"
    grammar_fields = frozenset({"ebnf", "json_schema", "regex", "response_format"})
    stateful_fields = ServerApi.stateful_fields | {"repetition_penalty", "stop_regex"}
    logprob_changing_fields = (
        (stateful_fields - {"stop_regex"}) | grammar_fields | {"logit_bias", "min_tokens"}
    )
    passed_fields = (ServerApi.passed_fields | stateful_fields | grammar_fields) | {
        "min_tokens",
        "priority",
        "skip_special_tokens",
        "stop_token_ids",
    }
    nested_keys = (RESPONSE_FORMAT_KEYS | TOOL_KEYS) | {
        "response_format:structural_tag": ("at_least_one", "format", "structures", "triggers")
    }

    _is_output_incremental = False

    def create_weight_control(self) -> SglangWeightControl:
        return SglangWeightControl(self.client)

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        if not completion.top_logprob_count:
            batches = super().stream_completion(completion, confirm_identity)
            async with contextlib.aclosing(batches):
                async for deltas in batches:
                    yield deltas
            return
        body = create_generate_body(completion) | {"stream": True}
        extractor = DeltaExtractor(self._is_output_incremental)
        stream = self.client.stream_events(GENERATE_PATH, body, event_decoder, confirm_identity)
        async with contextlib.aclosing(stream):
            async for events in stream:
                yield list(map(extractor.extract_delta, events))

    async def score_prompt(self, completion: ServerRequest) -> PromptDetails:
        body = create_generate_body(completion) | {"logprob_start_len": 0}
        reply = await self.client.post(GENERATE_PATH, body, GenerateReply, has_timeout=False)
        return reply.describe_prompt(completion.prompt_ids)

    async def read_routed_experts(
        self, completion: ServerRequest, start: int, layer_count: int
    ) -> numpy.ndarray | None:
        body = create_generate_body(completion)
        body |= {"return_routed_experts": True, "routed_experts_start_len": start}
        reply = await self.client.post(GENERATE_PATH, body, GenerateReply, has_timeout=False)
        if not (content := reply.meta_info.routed_experts):
            return None
        token_count = len(completion.prompt_ids) - start
        return numpy.frombuffer(content, numpy.int32).reshape(token_count, layer_count, -1)

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        if "continue_final_message" in chat:
            chat.pop("add_generation_prompt", None)  # The server reopens the turn with it.
        elif ends_with_reply:  # Without the field, the server gives that message to the user.
            chat.setdefault("add_generation_prompt", True)
        return chat

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        if "tools" in chat:
            arguments = chat.get("chat_template_kwargs", {}) | {TOOLS_ARGUMENT: chat["tools"]}
            chat = chat | {"chat_template_kwargs": arguments}
        user_names = [x.get("name") if x["role"] == "user" else None for x in chat["messages"]]
        calls = [
            x.get("tool_calls") if x["role"] == "assistant" else None for x in chat["messages"]
        ]
        if (
            any(user_names + calls)
            or chat.get("continue_final_message")
            or "reasoning_effort" in chat
        ):
            arguments = chat.get("chat_template_kwargs", {})
            details = {
                "user_names": user_names,
                "tool_calls": calls,
                "variable_names": list(arguments),
            }
            chat = chat | {"chat_template_kwargs": arguments | {CHAT_ARGUMENT: details}}
        try:
            return await super().apply_chat_template(chat)
        except ServerError as error:
            if _TEMPLATE_ERROR_TEXT not in str(error):
                raise
            raise ServerError(str(error), 400) from error

    def adapt_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        _check_stop_patterns(parameters.get("stop_regex", []))
        if parameters.keys() >= {"ignore_eos", "stop_token_ids"}:
            raise InvalidRequestError(
                "with ignore_eos, SGLang applies neither 'stop_token_ids' nor a special token "
                "in 'stop'"
            )
        other_penalties = sorted(parameters.keys() & {"frequency_penalty", "presence_penalty"})
        if other_penalties and "repetition_penalty" in parameters:
            raise InvalidRequestError(
                f"with {other_penalties}, SGLang does not apply 'repetition_penalty' to the "
                "prompt's tokens"
            )
        match parameters.get("response_format"):
            case {"type": "json_schema", "schema": dict(schema), **other_keys} if (
                not other_keys.get("json_schema")
            ):
                json_schema = {"name": "Schema", "schema": schema}
                response_format = other_keys | {"type": "json_schema", "json_schema": json_schema}
                return parameters | {"response_format": response_format}
        return parameters

    def create_stop_fields(
        self, stop_texts: list[str], parameters: dict[str, Any]
    ) -> dict[str, Any]:
        # It would stop before min_tokens, or keep the text of the other kinds of stop as well.
        if parameters.keys() & {
            "min_tokens",
            "skip_special_tokens",
            "stop_regex",
            "stop_token_ids",
        }:
            return {}
        return {"stop": stop_texts, "no_stop_trim": True}

    async def check_settings(self, *, loads_adapters: bool = False) -> None:
        info = await self.client.get("/server_info", _ServerInfo)
        check_release(self.server_name, info.version, ServerError)
        self._is_output_incremental = info.incremental_streaming_output
        faults = {
            "--tokenizer-worker-num above 1 gives each process its own weight version": (
                info.tokenizer_worker_num > 1
            ),
            "--allow-auto-truncate shortens prompts": info.allow_auto_truncate,
            "--speculative-algorithm without --enable-deterministic-inference ignores seeds": (
                info.speculative_algorithm and not info.enable_deterministic_inference
            ),
            "--elastic-ep-backend reads experts again, from a directory that may be reused": (
                info.elastic_ep_backend
            ),
            "an adapter can be applied in part without --lora-strict-loading": (
                loads_adapters and not info.lora_strict_loading
            ),
        }
        if causes := [cause for cause, is_present in faults.items() if is_present]:
            raise ServerError(f"restart SGLang with other options: {'; '.join(causes)}")

    async def read_initial_checkpoint(self) -> str:
        return (await self.client.get("/server_info", _ServerInfo)).model_path

    async def read_label(self) -> str:
        return (await self.client.get("/model_info", _ModelInfo)).weight_version or ""

    async def write_label(self, label: str) -> None:
        body = {"new_version": label, "abort_all_requests": False}  # The default is true.
        await self.client.run_command("/update_weight_version", body)

    async def pause_generation(self) -> None:
        # The mode "abort" sleeps for a second if the server still has a request.
        await self.client.run_command("/pause_generation", {"mode": "retract"})
        await self.client.run_command("/abort_request", {"abort_all": True})

    async def resume_generation(self) -> None:
        await self.client.run_command("/continue_generation", {"torch_empty_cache": False})

    async def clear_prefix_cache(self) -> None:
        await self.client.run_command("/flush_cache")

    def select_adapter(self, name: str) -> str:
        return f"default:{name}"  # The server ignores the part before the colon.
