"""SGLang's routes. Each reports a failure with status 400."""

import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Collection
from pathlib import Path
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.nested_fields import RESPONSE_FORMAT_KEYS
from weightcast.engines.external.server_api import (
    Delta,
    ReloadableServerApi,
    ServerApi,
    ServerRequest,
)
from weightcast.engines.external.sglang_checksums import Checksums
from weightcast.engines.external.sglang_generate import (
    GENERATE_PATH,
    DeltaExtractor,
    GenerateReply,
    create_generate_body,
    event_decoder,
)
from weightcast.engines.external.sglang_weights import SglangWeightControl
from weightcast.engines.external.tensor_names import find_buffer_names
from weightcast.engines.interface import PromptDetails


class _ServerInfo(msgspec.Struct):
    version: str
    model_path: str
    allow_auto_truncate: bool = False
    enable_deterministic_inference: bool = False
    incremental_streaming_output: bool = False
    lora_strict_loading: bool = False
    speculative_algorithm: str | None = None
    tokenizer_worker_num: int = 1


class _ModelInfo(msgspec.Struct):
    weight_version: str | None = None


class _RankChecksums(msgspec.Struct):
    checksums: dict[str, str]


class _ChecksumReply(msgspec.Struct):
    ranks: list[_RankChecksums]


class SglangApi(ReloadableServerApi):
    server_name = "SGLang"
    minimum_release = (1, 0, 1)
    splits_token_text = True
    adapter_route_prefix = ""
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
    nested_keys = RESPONSE_FORMAT_KEYS | {
        "response_format:structural_tag": ("at_least_one", "format", "structures", "triggers")
    }

    _is_output_incremental = False

    def create_weight_control(self) -> SglangWeightControl:
        return SglangWeightControl(self)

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

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        if "continue_final_message" in chat:
            chat.pop("add_generation_prompt", None)  # The server reopens the turn with it.
        elif ends_with_reply:  # Without the field, the server gives that message to the user.
            chat.setdefault("add_generation_prompt", True)
        return chat

    def adapt_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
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
        self.check_release(info.version)
        self._is_output_incremental = info.incremental_streaming_output
        faults = {
            "--tokenizer-worker-num above 1 gives each process its own weight version": (
                info.tokenizer_worker_num > 1
            ),
            "--allow-auto-truncate shortens prompts": info.allow_auto_truncate,
            "--speculative-algorithm without --enable-deterministic-inference ignores seeds": (
                info.speculative_algorithm and not info.enable_deterministic_inference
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
        await self.client.run_command("/pause_generation", {"mode": "abort"})

    async def resume_generation(self) -> None:
        await self.client.run_command("/continue_generation", {})

    async def reload_weights(self, directory: Path) -> None:
        await self.client.run_command("/update_weights_from_disk", {"model_path": str(directory)})

    async def clear_prefix_cache(self) -> None:
        await self.client.run_command("/flush_cache")

    async def reset_weights(self, constant_names: Collection[str]) -> None:
        # A reload does not restore a draft model of another checkpoint.
        body = {"action": "reset_tensors", "selector": "target"}
        await self.client.run_command(
            "/weights_checker", body | {"skip_tensor_list": sorted(constant_names)}
        )

    async def read_checksums(self) -> Checksums:
        return await self._check_weights({"action": "checksum"})

    async def read_sha256_digests(self, checksums: Checksums, names: set[str]) -> Checksums:
        # A name that one rank lacks is an error, as under pipeline parallelism. None means all.
        ranks = {rank for rank, _ in checksums}
        is_common = all((rank, name) in checksums for rank in ranks for name in names)
        return await self._check_weights(
            {"action": "raw_checksum", "names": sorted(names) if is_common else None}
        )

    def find_buffer_names(self, checksums: Checksums) -> set[str]:
        names_by_rank: dict[str, list[str]] = {}
        for rank, name in checksums:
            names_by_rank.setdefault(rank, []).append(name)
        return set().union(*map(find_buffer_names, names_by_rank.values()))

    def select_adapter(self, name: str) -> str:
        return f"default:{name}"  # The server ignores the part before the colon.

    async def _check_weights(self, body: dict[str, object]) -> Checksums:
        body = body | {"selector": "target"}
        reply = await self.client.post("/weights_checker", body, _ChecksumReply, has_timeout=False)
        return {
            (str(rank_index), name): checksum
            for rank_index, rank in enumerate(reply.ranks)
            for name, checksum in rank.checksums.items()
        }
