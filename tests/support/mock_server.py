"""A mock of vLLM's and SGLang's HTTP routes, with the behavior that can mix versions.

As in the real servers: a reload overwrites the weights under running requests, keeps tensors that
the directory lacks and leaves the prefix cache and the label alone; the cache is keyed by salt,
adapter name and tokens; an abort is a finish reason with status 200; a restart returns to the
initial checkpoint. Run as a module, it serves one directory until it is terminated.
"""

import argparse
import asyncio
import hashlib
import json
import random
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from aiohttp import web

from weightcast.format.safetensors import encode_header
from weightcast.versions.tensors import map_tensors

NORM_NAME = "model.layers.0.input_layernorm.weight"
TENSOR_NAMES = ("model.embed.weight", NORM_NAME, "model.layers.0.mlp.up.weight", "lm_head.weight")
MERGED_TOKEN_ID = 256  # "ab"; the tokens 97, 98 are a non-canonical form of the same text.
_BLOCK_TOKEN_COUNT = 16

Weights = Mapping[str, bytes]


def create_weights(seed: int) -> dict[str, bytes]:
    """F32 tensors. Clearing a bit of each byte keeps every value finite."""
    generator = random.Random(seed)
    return {name: bytes(b & 0xBF for b in generator.randbytes(64)) for name in TENSOR_NAMES}


def encode_files(weights: Weights, configuration_name: str = "config.json") -> dict[str, bytes]:
    header = encode_header((name, "F32", (len(data) // 4,)) for name, data in weights.items())
    return {"model.safetensors": header + b"".join(weights.values()), configuration_name: b"{}"}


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


def _read_weights(directory: str) -> dict[str, bytes]:
    return {name: bytes(tensor.data) for name, tensor in map_tensors(Path(directory)).items()}


class MockServer:
    def __init__(self, server_type: str, initial_weights: Weights, name: str = "base") -> None:
        self.server_type = server_type
        self.name = name
        self.port = 0
        # One of: nothing, uninitialized, partial, error, hang.
        self.reload_fault: str | None = None
        self.can_clear_cache = True
        self.step_interval_seconds = 0.0
        self.step_gate = asyncio.Event()  # Cleared, it stops generation.
        self.step_gate.set()
        self.reload_gate = asyncio.Event()  # Ends a hanging reload.
        self.completion_bodies: list[dict[str, Any]] = []
        self.reload_count = self.abort_count = self.cache_hit_count = 0
        self.was_previous_directory_present: list[bool] = []  # At each failed reload.
        self.running_requests: dict[object, bool] = {}  # Whether each has been aborted.
        self._initial_weights = initial_weights
        self._reset_state()

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    async def start(self) -> None:
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self._handle_request)
        self._runner = web.AppRunner(application, shutdown_timeout=0.01, access_log=None)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", self.port, backlog=4096).start()
        self.port = self._runner.addresses[0][1]

    async def close(self) -> None:
        await self._runner.cleanup()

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
        self.is_paused = False
        self._directory = ""
        self._prefix_cache: dict[tuple[object, ...], bytes] = {}

    async def _handle_request(self, request: web.Request) -> web.StreamResponse:
        body = await request.json() if request.can_read_body else {}
        route = f"{request.method} {request.path}"
        if route == "POST /v1/completions":
            return await self._stream_completion(request, body)
        if route == "GET /v1/models":
            return web.json_response({"data": [{"id": n} for n in (self.name, *self.adapters)]})
        if route == "POST /tokenize":
            messages = body.get("messages", ())
            text = body.get("prompt") or "".join(f"<{m['role']}>{m['content']}" for m in messages)
            return web.json_response({"tokens": tokenize_text(text)})
        if self.server_type == "vllm":
            return web.json_response(await self._run_vllm_route(route, request.query, body))
        return web.json_response(await self._run_sglang_route(route, body))

    async def _run_vllm_route(self, route: str, query: Mapping[str, str], body: Any) -> Any:
        match route, body.get("action"):
            case "GET /weight_info", _:
                return {"weight_version": self.label}
            case "POST /update_weight_version", _:
                self.label = body["new_version"]
            case "POST /pause", _:
                self._pause_generation(query.get("mode", "abort"))
            case "POST /resume", _:
                self.is_paused = False
            case "POST /collective_rpc", _ if body["method"] == "reload_weights":
                if not await self._reload_weights(body["kwargs"]["weights_path"]):
                    raise web.HTTPInternalServerError(text="reload_weights failed")
            case "POST /reset_prefix_cache", _:
                return {"success": self._clear_cache()}
            case "POST /weight_checker", "reset":
                self.weights = {name: bytes(len(data)) for name, data in self.weights.items()}
            case "POST /weight_checker", "checksum":
                checksums = {f"dp0:pp0:pcp0:tp0:{n}": c for n, c in self._hash_tensors().items()}
                # The CPU build repacks linear weights and leaves an empty parameter.
                empty_name = "dp0:pp0:pcp0:tp0:model.layers.0.self_attn.qkv_proj.weight"
                return {"checksums": checksums | {empty_name: hashlib.sha256().hexdigest()}}
            case "POST /v1/load_lora_adapter" | "POST /v1/unload_lora_adapter", _:
                self._update_adapters(body)
            case _:
                raise web.HTTPNotFound
        return {"success": True}

    async def _run_sglang_route(self, route: str, body: Any) -> Any:
        match route, body.get("action"):
            case "GET /model_info", _:
                return {"weight_version": self.label}
            case "POST /update_weight_version", _:
                if body.get("abort_all_requests", True):
                    self.abort_requests()
                self.label = body["new_version"]
            case "POST /pause_generation", _:
                self._pause_generation(body.get("mode", "abort"))
            case "POST /continue_generation", _:
                self.is_paused = False
            case "POST /update_weights_from_disk", _:
                if not await self._reload_weights(body["model_path"]):
                    raise web.HTTPBadRequest(text='{"success": false}')
            case "POST /flush_cache", _:
                if not self._clear_cache():
                    raise web.HTTPBadRequest(text="Flush cache failed.")
            case "POST /weights_checker", "reset_tensors":
                self.weights = {n: random.randbytes(len(data)) for n, data in self.weights.items()}
            case "POST /weights_checker", "checksum":
                checksums = {name: digest[-16:] for name, digest in self._hash_tensors().items()}
                return {"success": True, "ranks": [{"checksums": checksums}]}
            case "POST /weights_checker", "raw_checksum":
                checksums = {name: self._hash_tensors()[name] for name in body["names"]}
                return {"success": True, "ranks": [{"checksums": checksums}]}
            case "POST /load_lora_adapter" | "POST /unload_lora_adapter", _:
                self._update_adapters(body)
            case _:
                raise web.HTTPNotFound
        return {"success": True}

    def _hash_tensors(self) -> dict[str, str]:
        return {name: hashlib.sha256(data).hexdigest() for name, data in self.weights.items()}

    def _pause_generation(self, mode: str) -> None:
        self.is_paused = True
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
        self.reload_count += 1
        if fault == "uninitialized":
            self.weights = {name: random.randbytes(len(data)) for name, data in weights.items()}
        elif fault in ("partial", "error", "hang"):
            self.weights |= {name: weights[name] for name in TENSOR_NAMES[:2]}
        if fault == "error":
            self.was_previous_directory_present.append(
                Path(self._directory, "config.json").exists()
            )
            return False
        if fault == "hang":
            await self.reload_gate.wait()
        if fault in (None, "hang"):
            self.weights |= weights
            self._directory = directory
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

    async def _stream_completion(self, request: web.Request, body: Any) -> web.StreamResponse:
        self.completion_bodies.append(body)
        if self.is_paused:
            raise web.HTTPServiceUnavailable
        if body.get("temperature", 0) < 0:
            raise web.HTTPBadRequest(text="temperature must be non-negative")
        adapter_name = self._find_adapter_name(body.get("model"))
        adapter = self.adapters.get(adapter_name or "")
        digest = _hash_weights(adapter or self.weights)
        state = self._run_prefill(body["prompt"], digest, body.get("cache_salt"), adapter_name)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        self.running_requests[request_key := object()] = False
        try:
            await response.prepare(request)
            for token_count in range(1, body["max_tokens"] + 1):
                await asyncio.sleep(self.step_interval_seconds)
                await self.step_gate.wait()
                if self.running_requests[request_key]:
                    await response.write(_encode_event(body, [], [], "abort"))
                    break
                token_id, logprob = _select_token(state)
                state = _advance_state(state, _hash_weights(adapter or self.weights), [token_id])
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
    event = {"id": "cmpl-0", "object": "text_completion", "model": "base", "choices": [choice]}
    return f"data: {json.dumps(event)}\n\n".encode()


async def _serve_directory() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--served-model-name", required=True)
    parser.add_argument("--step-interval-seconds", type=float, default=0.0)
    arguments = parser.parse_args()
    server = MockServer("vllm", _read_weights(arguments.directory), arguments.served_model_name)
    server.port, server.step_interval_seconds = arguments.port, arguments.step_interval_seconds
    await server.start()
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(_serve_directory())
