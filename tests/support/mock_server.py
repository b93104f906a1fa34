"""A mock of vLLM's and SGLang's HTTP routes, with the behavior that can mix versions.

As in the real servers: a reload overwrites the weights under running requests, keeps tensors that
the directory lacks and leaves the prefix cache and the label alone; the cache is keyed by salt,
adapter name and tokens; an abort is a finish reason with status 200; a restart returns to the
initial checkpoint; a loader skips names that the model lacks.

vLLM fills omitted sampling fields from generation_config.json, and refuses requests while paused.
SGLang queues them, sends headers with the first token, refuses its control routes without the admin
key, and ends on a crash. Its mock serves only for faults and for settings that need an accelerator:
tests/real_sglang has the rest.

Run as a module, it serves one directory until it is terminated.
"""

import argparse
import asyncio
import hashlib
import json
import random
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from aiohttp import web

from weightcast.engines.expected_weights import map_stored_tensors
from weightcast.engines.rank_protocol import RankReport, RankRequest, select_request, write_report
from weightcast.format.safetensors import encode_header
from weightcast.tensors.base_model import compute_base_digest
from weightcast.versions.tensors import map_tensors

NORM_NAME = "model.layers.0.input_layernorm.weight"
TENSOR_NAMES = ("model.embed.weight", NORM_NAME, "model.layers.0.mlp.up.weight", "lm_head.weight")
MERGED_TOKEN_ID = 256  # "ab"; the tokens 97, 98 are a non-canonical form of the same text.
VOCABULARY_SIZE = 1 << 20
CONFIGURATION = {"vocab_size": VOCABULARY_SIZE}
GENERATION_CONFIG = {"temperature": 0.6, "top_k": 20, "top_p": 0.95, "repetition_penalty": 1.1}
ADAPTER_TENSOR_NAMES = tuple(
    f"base_model.model.{module}.lora_{factor}.weight"
    for module in ("lm_head", "model.layers.0.mlp.up")
    for factor in "AB"
)
_BLOCK_TOKEN_COUNT = 16

Weights = Mapping[str, bytes]


def create_weights(seed: int) -> dict[str, bytes]:
    """F32 tensors. Clearing a bit of each byte keeps every value finite."""
    generator = random.Random(seed)
    return {name: bytes(b & 0xBF for b in generator.randbytes(64)) for name in TENSOR_NAMES}


def encode_tensors(weights: Weights, aliases: Mapping[str, str] | None = None) -> bytes:
    specs = ((name, "F32", (len(data) // 4,)) for name, data in weights.items())
    return encode_header(specs, aliases) + b"".join(weights.values())


def encode_files(weights: Weights) -> dict[str, bytes]:
    configuration = json.dumps(CONFIGURATION).encode()
    return {"model.safetensors": encode_tensors(weights), "config.json": configuration}


def encode_factors(factors: Weights) -> bytes:
    """They have rank 8."""
    specs = ((name, "F32", (8, 2) if "lora_A" in name else (2, 8)) for name in factors)
    return encode_header(specs) + b"".join(factors.values())


def encode_adapter_files(weights: Weights, base: Weights | None = None) -> dict[str, bytes]:
    """Return an adapter with which a server gives the outputs of `create_weights`' result."""
    factors = dict(zip(ADAPTER_TENSOR_NAMES, map(weights.get, sorted(weights)), strict=True))
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "model.safetensors").write_bytes(encode_tensors(base or create_weights(0)))
        binding = json.dumps({"tensor_digest": compute_base_digest(directory)})
    return {
        "adapter_model.safetensors": encode_factors(factors),
        "adapter_config.json": b"{}",
        "base_model.json": binding.encode(),
    }


def tokenize_text(text: str) -> list[int]:
    return [MERGED_TOKEN_ID if b == 0 else b for b in text.replace("ab", "\0").encode()]


def _hash_weights(weights: Weights) -> bytes:
    return hashlib.sha256(b"".join(weights[name] for name in sorted(weights))).digest()


def _advance_state(state: bytes, weights_digest: bytes, token_ids: Sequence[int]) -> bytes:
    for token_id in token_ids:
        state = hashlib.sha256(state + weights_digest + token_id.to_bytes(4, "little")).digest()
    return state


def _select_token(state: bytes) -> tuple[int, float]:
    return ord("a") + state[0] % 26, -int.from_bytes(state[1:4], "little") / (1 << 22)


def compute_output(
    weights: Weights, prompt_ids: Sequence[int], token_count: int
) -> tuple[list[int], list[float]]:
    """Return the token IDs and logprobs of a freshly started server."""
    digest = _hash_weights(weights)
    state = _advance_state(b"", digest, prompt_ids)
    token_ids, logprobs = [], []
    for _ in range(token_count):
        token_id, logprob = _select_token(state)
        token_ids.append(token_id)
        logprobs.append(logprob)
        state = _advance_state(state, digest, [token_id])
    return token_ids, logprobs


def list_alternatives(token_id: int, logprob: float, count: int) -> dict[int, float]:
    """Return the most probable tokens of a position, given the first."""
    return {token_id + rank: logprob - rank for rank in range(count)}


def _read_weights(directory: str) -> dict[str, bytes]:
    return {name: bytes(tensor.data) for name, tensor in map_tensors(Path(directory)).items()}


def _create_initial_weights(directory: str) -> dict[str, bytes]:
    """`parameters` in config.json lists the model's tensors. One that no file has is random."""
    weights, path = _read_weights(directory), Path(directory, "config.json")
    names = json.loads(path.read_bytes() if path.exists() else "{}").get("parameters", weights)
    return {name: weights.get(name) or random.randbytes(64) for name in names}


class MockServer:
    def __init__(self, server_type: str, initial_weights: Weights, name: str = "base") -> None:
        self.server_type = server_type
        self.name = name
        self.port = 0
        self.socket_path = ""  # If set, it listens there instead.
        self.admin_api_key = "admin-key"
        self.checkpoint = ""  # The directory that it started on. By default, CONFIGURATION.
        self.release = "0.36.0" if server_type == "vllm" else "1.0.2"
        self.settings: dict[str, Any] = {"lora_strict_loading": True}  # SGLang's options.
        self.reports_original_logprobs = True
        self.name_prefix = ""  # vLLM puts "language_model." before a multimodal model's names.
        self.has_plugin = True
        self.is_staged = True
        self.query_error = ""
        self.query_requests: list[RankRequest] = []
        self.update_requests: list[RankRequest] = []
        # One of: nothing, uninitialized, partial, partial_tensor, error, hang.
        self.reload_fault: str | None = None
        self.fatal_prompt: list[int] | None = None  # It crashes on this valid prompt.
        self.internal_error_count = 0  # So many of the next requests get status 500.
        self.can_clear_cache = True
        self.tool_instructions = "<tool_call>"  # What the chat template renders for tools.
        self.step_interval_seconds = 0.0
        self.step_gate = asyncio.Event()  # Cleared, it stops generation.
        self.step_gate.set()
        self.reload_gate = asyncio.Event()  # Ends a hanging reload.
        self.completion_bodies: list[dict[str, Any]] = []
        self.sampling_parameters: dict[str, Any] = {}  # In effect for the last request.
        self.pause_count = self.reload_count = self.abort_count = self.cache_hit_count = 0
        self.running_requests: dict[object, bool] = {}  # Whether each has been aborted.
        self._initial_weights = initial_weights
        self._is_resumed = asyncio.Event()
        self._reset_state()

    @property
    def url(self) -> str:
        return f"unix:{self.socket_path}" if self.socket_path else f"http://127.0.0.1:{self.port}"

    @property
    def is_paused(self) -> bool:
        return not self._is_resumed.is_set()

    async def start(self) -> None:
        self._temporary_directory = tempfile.TemporaryDirectory()
        if not self.checkpoint:
            self.checkpoint = self._temporary_directory.name
            for name, content in encode_files(self._initial_weights).items():
                Path(self.checkpoint, name).write_bytes(content)
        if self.server_type == "vllm" and not (self.socket_path or self.port):
            self.socket_path = f"{self._temporary_directory.name}.sock"
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self._handle_request)
        self._runner = web.AppRunner(application, shutdown_timeout=0.01, access_log=None)
        await self._runner.setup()
        if self.socket_path:
            await web.UnixSite(self._runner, self.socket_path, backlog=4096).start()
        else:
            await web.TCPSite(self._runner, "127.0.0.1", self.port, backlog=4096).start()
            self.port = self._runner.addresses[0][1]

    async def close(self) -> None:
        await self._runner.cleanup()
        if self.socket_path:
            Path(self.socket_path).unlink(missing_ok=True)
        self._temporary_directory.cleanup()
        if self.checkpoint == self._temporary_directory.name:
            self.checkpoint = ""

    def restart(self) -> None:
        """Lose all state and every connection, with no interval in which the port is closed."""
        for connection in self._runner.server.connections:
            connection.force_close()
        self._reset_state()

    def abort_requests(self) -> None:
        self.abort_count += len(self.running_requests)
        self.running_requests.update(dict.fromkeys(self.running_requests, True))

    def _reset_state(self) -> None:
        self.weights = dict(self._initial_weights)
        self.adapters: dict[str, Weights] = {}
        self.label = "default"
        self.is_crashed = False  # Until `restart`.
        self._is_resumed.set()
        self._prefix_cache: dict[tuple[object, ...], bytes] = {}

    async def _handle_request(self, request: web.Request) -> web.StreamResponse:
        body = await request.json() if request.can_read_body else {}
        route = f"{request.method} {request.path}"
        if route == "POST /v1/completions":
            self._check_token_ids(body)
        if self.internal_error_count:
            self.internal_error_count -= 1
            raise web.HTTPInternalServerError
        if self.is_crashed and self.server_type == "vllm":
            raise web.HTTPInternalServerError(text="EngineCore encountered an issue.")
        if self.is_crashed:
            self.restart()
            self.is_crashed = True
            raise web.HTTPInternalServerError  # No client receives it.
        if route == "POST /detokenize":
            text = "".join("ab" if i == MERGED_TOKEN_ID else chr(i) for i in body["tokens"])
            return web.json_response({"prompt" if self.server_type == "vllm" else "text": text})
        if route == "POST /v1/completions" and not body.get("stream"):
            return web.json_response(self._score_prompt(body))
        if route == "POST /v1/completions":
            return await self._stream_completion(request, body)
        if route == "GET /v1/models":
            names = (self.name, *self.adapters)
            return web.json_response({"data": [{"id": n, "root": self.checkpoint} for n in names]})
        if route == "GET /health":
            return web.Response()
        if route == "POST /tokenize":
            text = body.get("prompt") or self._render_chat(body)
            return web.json_response({"tokens": tokenize_text(text)})
        if self.server_type == "vllm":
            return web.json_response(await self._run_vllm_route(route, request.query, body))
        is_admin = request.headers.get("Authorization") == f"Bearer {self.admin_api_key}"
        if request.method == "POST" and not is_admin:
            raise web.HTTPUnauthorized
        return web.json_response(await self._run_sglang_route(route, body))

    def _check_token_ids(self, body: Any) -> None:
        token_ids = [*body["prompt"], *body.get("stop_token_ids", ())]
        is_invalid = not all(0 <= token_id < VOCABULARY_SIZE for token_id in token_ids)
        if is_invalid and self.server_type == "vllm":
            raise web.HTTPBadRequest(text="a token ID is out of the vocabulary")
        self.is_crashed |= is_invalid or body["prompt"] == self.fatal_prompt

    def _render_chat(self, body: Any) -> str:
        """The generation prompt is empty, and an ended assistant message has a full stop."""
        messages, is_continued = body["messages"], body.get("continue_final_message")
        arguments = body.get("chat_template_kwargs", {})
        if is_continued and body.get("add_generation_prompt") is not False:
            raise web.HTTPBadRequest(text="continue_final_message conflicts with another field")
        text = "".join(
            f"<{m['role']}>{m['content']}{'.' * (m['role'] == 'assistant')}" for m in messages
        )
        if "tools" in body:
            text = f"{self.tool_instructions}{text}"
        return arguments.get("reasoning_effort", "") + (text[:-1] if is_continued else text)

    async def _run_vllm_route(self, route: str, query: Mapping[str, str], body: Any) -> Any:
        match route, body.get("action"):
            case "GET /version", _:
                return {"version": self.release}
            case "GET /weight_info", _:
                return {"weight_version": self.label}
            case "POST /update_weight_version", _:
                self.label = body["new_version"]
            case "POST /pause", _:
                self._pause_generation(query.get("mode", "abort"))
            case "POST /resume", _:
                self._is_resumed.set()
            case "POST /reset_prefix_cache", _:
                return {"success": self._clear_cache()}
            case "GET /get_world_size", _:
                return {"world_size": 1}
            case "POST /init_weight_transfer_engine", _:
                if not self.has_plugin:
                    raise web.HTTPInternalServerError(text="Weight transfer not configured.")
                self._answer_query(body["init_info"]["hosts"])
            case "POST /start_weight_update" | "POST /finish_weight_update", _:
                pass
            case "POST /update_weights", _:
                await self._answer_update(body["update_info"]["hosts"])
            case "POST /v1/load_lora_adapter" | "POST /v1/unload_lora_adapter", _:
                self._update_adapters(body)
            case _:
                raise web.HTTPNotFound
        return {"success": True}

    def _answer_query(self, hosts: list[Any]) -> None:
        if request := select_request(hosts, 0):
            self.query_requests.append(request)
            self._write_report(request)

    async def _answer_update(self, hosts: list[Any]) -> None:
        self.update_requests.append(request := select_request(hosts, 0))
        if not await self._reload_weights(request.directory):
            raise web.HTTPInternalServerError(text="the update failed")
        self._write_report(request)

    def _write_report(self, request: RankRequest) -> None:
        """Answer as the plugin does. tests/real_vllm runs the plugin itself."""
        report = RankReport(0, parameter_names=[self.name_prefix + name for name in self.weights])
        report.is_staged, report.error = self.is_staged, self.query_error
        if request.directory is not None:
            tensors = map_stored_tensors(Path(request.directory))
            report.missing_names = sorted(self.weights.keys() - tensors)
            report.unused_names = sorted(tensors.keys() - self.weights)
            for name in self.weights.keys() & tensors:
                report.verified_bytes += len(self.weights[name])
                if self.weights[name] != tensors[name].data:
                    report.different_names.append(self.name_prefix + name)
        write_report(request, report)

    async def _run_sglang_route(self, route: str, body: Any) -> Any:
        match route, body.get("action"):
            case "GET /server_info", _:
                return {"version": self.release, "model_path": self.checkpoint} | self.settings
            case "GET /model_info", _:
                return {"weight_version": self.label}
            case "POST /update_weight_version", _:
                if body.get("abort_all_requests", True):
                    self.abort_requests()
                self.label = body["new_version"]
            case "POST /pause_generation", _:
                self._pause_generation(body["mode"])
            case "POST /abort_request", _:
                self.abort_requests()
            case "POST /continue_generation", _:
                self._is_resumed.set()
            case "POST /flush_cache", _:
                if not self._clear_cache():
                    raise web.HTTPBadRequest(text="Flush cache failed.")
            case "POST /weights_checker", "weightcast_query":
                self._answer_query(list(map(json.loads, body.get("names", ()))))
                return {"message": "1"}
            case "POST /weights_checker", "weightcast_update":
                await self._answer_update(list(map(json.loads, body["names"])))
            case "POST /load_lora_adapter" | "POST /unload_lora_adapter", _:
                self._update_adapters(body)
            case _:
                raise web.HTTPNotFound
        return {"success": True}

    def _hash_model(self, adapter: Weights | None) -> bytes:
        return _hash_weights(adapter or self.weights)

    def _pause_generation(self, mode: str) -> None:
        self._is_resumed.clear()
        self.pause_count += 1
        if mode == "abort":
            self.abort_requests()

    def _clear_cache(self) -> bool:
        if self.can_clear_cache:
            self._prefix_cache.clear()
        return self.can_clear_cache

    def _update_adapters(self, body: Any) -> None:
        if "lora_path" in body:
            self.adapters[body["lora_name"]] = _read_weights(body["lora_path"])
        elif self.adapters.pop(body["lora_name"], None) is None:
            raise web.HTTPNotFound

    async def _reload_weights(self, directory: str) -> bool:
        fault, weights = self.reload_fault, _read_weights(directory)
        weights = {name: weights[name] for name in self.weights if name in weights}
        self.reload_count += 1
        if fault == "partial_tensor":
            name = TENSOR_NAMES[2]
            self.weights |= weights | {name: weights[name][:32] + self.weights[name][32:]}
        if fault == "uninitialized":
            self.weights = {name: random.randbytes(len(data)) for name, data in weights.items()}
        elif fault in ("partial", "error", "hang"):
            self.weights |= {name: weights[name] for name in TENSOR_NAMES[:2]}
        if fault == "error":
            return False
        if fault == "hang":
            await self.reload_gate.wait()
        if fault in (None, "hang"):
            self.weights |= weights
        return True

    def _find_adapter_name(self, model_name: str | None) -> str | None:
        if self.server_type == "sglang":
            name = (model_name or "").partition(":")[2] or None
        else:
            name = None if model_name in (None, self.name) else model_name
        if name is not None and name not in self.adapters:
            raise web.HTTPNotFound(text=f"The model `{name}` does not exist.")
        return name

    def _run_prefill(self, prompt_ids: list[int], digest: bytes, *cache_key: object) -> bytes:
        state = b""
        for end in range(_BLOCK_TOKEN_COUNT, len(prompt_ids) + 1, _BLOCK_TOKEN_COUNT):
            key = (*cache_key, *prompt_ids[:end])
            self.cache_hit_count += key in self._prefix_cache
            block = prompt_ids[end - _BLOCK_TOKEN_COUNT : end]
            state = self._prefix_cache.setdefault(key, _advance_state(state, digest, block))
        tail_index = len(prompt_ids) - len(prompt_ids) % _BLOCK_TOKEN_COUNT
        return _advance_state(state, digest, prompt_ids[tail_index:])

    def _score_prompt(self, body: Any) -> Any:
        adapter = self.adapters.get(self._find_adapter_name(body.get("model")) or "")
        digest, prompt_ids = self._hash_model(adapter), body["prompt"]
        top_count = body["prompt_logprobs"]
        actual, tops = [], []
        for index, token_id in enumerate(prompt_ids[1:], 1):
            best = _select_token(_advance_state(b"", digest, prompt_ids[:index]))
            tops.append(list_alternatives(*best, top_count))
            actual.append({token_id: tops[-1].get(token_id, best[1] - 100)})
        positions = [
            {token_id: {"logprob": value} for token_id, value in (first | top).items()}
            for first, top in zip(actual, tops, strict=True)
        ]
        return {"choices": [{"prompt_logprobs": [None, *positions]}]}

    async def _stream_completion(self, request: web.Request, body: Any) -> web.StreamResponse:
        self.completion_bodies.append(body)
        is_sglang = self.server_type == "sglang"
        if self.is_paused and not is_sglang:
            raise web.HTTPServiceUnavailable
        await self._is_resumed.wait()
        self.sampling_parameters = GENERATION_CONFIG | body
        temperature = self.sampling_parameters.get("temperature", 1)
        logprob_scale = 1 if self.reports_original_logprobs else temperature or 1
        adapter_name = self._find_adapter_name(body.get("model"))
        adapter = self.adapters.get(adapter_name or "")
        digest = self._hash_model(adapter)
        state = self._run_prefill(body["prompt"], digest, body.get("cache_salt"), adapter_name)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        self.running_requests[request_key := object()] = False
        try:
            if not is_sglang:
                await response.prepare(request)
            for token_count in range(1, body["max_tokens"] + 1):
                await asyncio.sleep(self.step_interval_seconds)
                await self.step_gate.wait()
                await response.prepare(request)
                if self.running_requests[request_key]:
                    await response.write(_encode_event(body, [], [], "abort"))
                    break
                token_id, logprob = _select_token(state)
                state = _advance_state(state, self._hash_model(adapter), [token_id])
                logprob *= logprob_scale
                finish_reason = "length" if token_count == body["max_tokens"] else None
                await response.write(_encode_event(body, [token_id], [logprob], finish_reason))
            await response.write_eof(b"data: [DONE]\n\n")
        except ConnectionError:
            pass
        finally:
            del self.running_requests[request_key]
        return response


def _encode_event(
    body: Any, token_ids: list[int], logprobs: list[float], finish_reason: str | None
) -> bytes:
    choice = {
        "index": 0,
        "text": bytes(token_ids).decode(),
        "logprobs": None if body.get("logprobs") is None else {"token_logprobs": logprobs},
        "finish_reason": finish_reason,
        "token_ids": token_ids if body.get("return_token_ids") else None,
    }
    if body.get("logprobs"):
        format_token = "token_id:{}".format if body.get("return_tokens_as_token_ids") else chr
        choice["logprobs"]["top_logprobs"] = [
            {format_token(k): v for k, v in list_alternatives(*item, body["logprobs"]).items()}
            for item in zip(token_ids, logprobs, strict=True)
        ]
    event = {"id": "cmpl-0", "object": "text_completion", "model": "base", "choices": [choice]}
    return f"data: {json.dumps(event)}\n\n".encode()


async def _serve_directory() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory")
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--uds", default="")
    parser.add_argument("--served-model-name", required=True)
    parser.add_argument("--step-interval-seconds", type=float, default=0.0)
    arguments = parser.parse_args()
    weights = _create_initial_weights(arguments.directory)
    server = MockServer("vllm", weights, arguments.served_model_name)
    server.checkpoint, server.socket_path = arguments.directory, arguments.uds
    server.port, server.step_interval_seconds = arguments.port, arguments.step_interval_seconds
    await server.start()
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(_serve_directory())
