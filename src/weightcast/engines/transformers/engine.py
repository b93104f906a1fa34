"""The transformers engine: Hugging Face causal language models, on the CPU or on a device."""

import asyncio
import contextlib
import functools
import logging
import os
import weakref
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import torch
import transformers

from weightcast.engines.adapter_cache import AdapterCache
from weightcast.engines.fields import check_fields
from weightcast.engines.interface import (
    Adapter,
    Engine,
    GenerationRequest,
    GenerationSink,
    Model,
    Output,
    Recomputer,
    StepLocation,
)
from weightcast.engines.registry import DEFAULT_MAX_LOADED_ADAPTERS, EngineOptions
from weightcast.engines.transformers.adapter import (
    LoadedAdapter,
    apply_adapter,
    cache_last_adapter,
    load_adapter,
)
from weightcast.engines.transformers.decoder import (
    APPLIED_FIELDS,
    SharedPrefill,
    describe_prompt,
    encode_prompt,
    generate_steps,
)
from weightcast.engines.transformers.loader import LoadedModel, ModelLoader
from weightcast.engines.transformers.text import check_tool_support, read_tool_call_format
from weightcast.errors import ConfigurationError, ErrorCode, GenerationError, InvalidWeightsError
from weightcast.patcher.tensor_copy import parse_device
from weightcast.system.directories import select_temporary_directory
from weightcast.system.threads import ThreadPool
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

MAX_RUNNING_REQUEST_COUNT = 16  # Bounds the key-value caches; further requests wait.
MAX_THREAD_COUNT = 1024  # Of an audit record.
_CPU = torch.device("cpu")

ResultT = TypeVar("ResultT")


def get_engine_parameters(device: torch.device = _CPU) -> dict[str, Any]:
    """Logits are bit-identical only between equal libraries, processors and thread counts."""
    parameters = {
        "engine": "transformers",
        "transformers_version": transformers.__version__,
        "torch_version": str(torch.__version__),
        "cpu_capability": torch.backends.cpu.get_cpu_capability(),
        "thread_count": torch.get_num_threads(),
    }
    if device != _CPU:
        parameters["device_name"] = torch.cuda.get_device_name(device)
    return parameters


def _test_model(model: LoadedModel, thread_count: int) -> None:
    """A version that cannot generate must fail its load, so that the previous one keeps serving."""
    torch.set_num_threads(thread_count)  # As in an audit. It also stops MKL from choosing fewer.
    request = GenerationRequest([0], max_tokens=2, parameters={"ignore_eos": True})
    try:
        list(generate_steps(model, request, [0]))
    except Exception as error:
        raise InvalidWeightsError(
            f"{type(model.network).__name__} is unsupported or its weights are invalid: "
            f"generating two tokens raised {error!r}"
        ) from error


class TransformersEngine(Engine):
    """One thread runs every step, for which requests take turns. Another runs the loads.

    The parts of a load that cannot overlap a step precede the requests that are waiting.
    """

    has_slow_load = True
    step_location = StepLocation.THREAD

    def __init__(
        self,
        max_loaded_versions: int | None = None,
        device: str = "cpu",
        max_loaded_adapters: int = DEFAULT_MAX_LOADED_ADAPTERS,
    ) -> None:
        os.environ["TMPDIR"] = select_temporary_directory()  # torch needs one to load a model.
        self.device = parse_device(device)
        if self.device.type not in ("cpu", "cuda"):
            raise ConfigurationError(f"the transformers engine needs cpu or cuda, not {device=}")
        self.max_loaded_versions = max_loaded_versions
        self.max_loaded_adapters = max_loaded_adapters  # Of each version.
        self.copies_weights = max_loaded_versions == 1
        self.loader = ModelLoader(
            self.device if self.copies_weights or self.device != _CPU else None,
            lambda function: self._thread.submit(function).result(),
        )
        self._load_thread = ThreadPool(1, thread_name_prefix="weightcast-loader")
        self.running_limit = asyncio.Semaphore(MAX_RUNNING_REQUEST_COUNT)
        self._thread = ThreadPool(1, thread_name_prefix="weightcast-transformers")
        self._request_lock = asyncio.Lock()  # Requests wait here, not in the thread's queue.

    async def run_for_request(
        self, adapter: LoadedAdapter, function: Callable[..., ResultT], *arguments: Any
    ) -> ResultT:
        async with self._request_lock:
            result = await self.run_on_thread(apply_adapter(adapter)(function), *arguments)
        self.progress_count += 1
        return result

    async def run_on_thread(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._thread, function, *arguments)

    async def run_on_load_thread(
        self, function: Callable[..., ResultT], *arguments: Any
    ) -> ResultT:
        return await asyncio.wrap_future(self._load_thread.submit(function, *arguments))

    def open_model(self, pin: VersionPin) -> Model:
        return _TransformersModel(self, pin)

    async def close(self) -> None:
        for thread in (self._load_thread, self._thread):
            thread.shutdown(wait=False, cancel_futures=True)


class _TransformersModel(Model):
    def __init__(self, engine: TransformersEngine, pin: VersionPin) -> None:
        self.parameters = get_engine_parameters(engine.device)
        self._engine = engine
        self._pin = pin
        self._loaded: LoadedModel | None = None
        # By group ID and the adapter's digest.
        self._prefills = weakref.WeakValueDictionary[tuple[str, str], SharedPrefill]()
        self._adapters = AdapterCache[LoadedAdapter](engine.max_loaded_adapters)

    async def load(self) -> None:
        engine = self._engine
        self._loaded = await engine.run_on_load_thread(
            engine.loader.load_model, self._pin.directory
        )
        await engine.run_on_thread(_test_model, self._loaded, self.parameters["thread_count"])

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        return self.start_with_adapter(request, sink, None)

    def start_with_adapter(
        self, request: GenerationRequest, sink: GenerationSink, adapter: Adapter | None
    ) -> Callable[[], None]:
        assert self._loaded is not None, f"version={self._pin.version} is not loaded"
        check_fields(request.parameters, APPLIED_FIELDS, "the transformers engine")
        task = asyncio.create_task(self._run_request(self._loaded, request, sink, adapter))

        def cancel_request() -> None:
            task.cancel()

        return cancel_request

    async def close(self) -> None:
        await self._adapters.close()
        await self._engine.run_on_thread(lambda: None)  # After any step that is still running.
        await self._engine.run_on_load_thread(self._unload)  # Likewise after a cancelled load.

    def _unload(self) -> None:
        if self._loaded is not None:
            self._engine.loader.release_model(self._loaded)
        self._loaded = None

    @contextlib.asynccontextmanager
    async def _load_adapter(
        self, model: LoadedModel, adapter: Adapter
    ) -> AsyncIterator[LoadedAdapter]:
        try:
            hooks = await self._engine.run_on_load_thread(load_adapter, model, adapter.directory)
        except InvalidWeightsError as error:
            raise adapter.create_load_error(error) from error
        yield hooks

    async def _run_request(
        self,
        model: LoadedModel,
        request: GenerationRequest,
        sink: GenerationSink,
        adapter: Adapter | None,
    ) -> None:
        prefill = None
        if request.group_id:
            key = (request.group_id, adapter.digest if adapter else "")
            prefill = self._prefills.setdefault(key, SharedPrefill())
        try:
            if adapter is None:
                return await self._generate(model, request, sink, prefill, {})
            load = functools.partial(self._load_adapter, model, adapter)
            async with self._adapters.use_adapter(adapter.digest, load) as hooks:
                await self._generate(model, request, sink, prefill, hooks)
        except GenerationError as error:
            sink.abort(error.code, str(error))
        except Exception as error:
            logger.exception("generation failed version=%d", self._pin.version)
            sink.abort(ErrorCode.INTERNAL_ERROR, f"version={self._pin.version} failed: {error}")

    async def _generate(
        self,
        model: LoadedModel,
        request: GenerationRequest,
        sink: GenerationSink,
        prefill: SharedPrefill | None,
        adapter: LoadedAdapter,
    ) -> None:
        run_on_thread = functools.partial(self._engine.run_for_request, adapter)
        prompt_ids = await run_on_thread(encode_prompt, model, request)
        if "tools" in request.parameters:
            call_format = await run_on_thread(check_tool_support, model.tokenizer, request)
            sink.set_tool_call_format(call_format)
        if request.needs_prompt_details:
            details = await run_on_thread(describe_prompt, model, request, prompt_ids)
            sink.set_prompt_details(details)
        if not request.max_tokens:
            sink.finish("length", len(prompt_ids))
            return
        async with self._engine.running_limit:
            steps = generate_steps(model, request, prompt_ids, prefill)
            for position in range(request.max_tokens):
                step = await run_on_thread(next, steps)
                if position >= len(request.token_ids):
                    logprobs = None if step.logprob is None else [step.logprob]
                    top_logprobs = [step.top_logprobs] if step.top_logprobs else []
                    sink.add_tokens([step.token_id], step.text, logprobs, top_logprobs)
                if step.finish_reason:
                    sink.finish(step.finish_reason, len(prompt_ids))
                    return


def create_engine(options: EngineOptions) -> Engine:
    return TransformersEngine(
        options.max_loaded_versions, options.device, options.max_loaded_adapters
    )


def open_recomputer(parameters: dict[str, Any], directory: Path) -> Recomputer:
    thread_count = parameters.get("thread_count", torch.get_num_threads())
    if type(thread_count) is not int or not 1 <= thread_count <= MAX_THREAD_COUNT:
        raise ConfigurationError(f"{thread_count=!r:.40} is not from 1 to {MAX_THREAD_COUNT}")
    device = (
        parse_device("cuda") if "device_name" in parameters and torch.cuda.is_available() else None
    )
    local_parameters = get_engine_parameters(device or _CPU) | {"thread_count": thread_count}
    inexactness = ""
    if parameters != local_parameters:
        inexactness = f"the record was computed with {parameters!s:.400}, not {local_parameters}"
    model = ModelLoader(device).load_model(directory)

    get_adapter = cache_last_adapter(model)

    def recompute_output(request: GenerationRequest, adapter: Adapter | None = None) -> Output:
        previous_thread_count = torch.get_num_threads()
        torch.set_num_threads(thread_count)
        try:
            with apply_adapter(get_adapter(adapter)):
                return compute_output(request)
        finally:
            torch.set_num_threads(previous_thread_count)

    def compute_output(request: GenerationRequest) -> Output:
        request = msgspec.structs.replace(request, token_ids=())
        prompt_ids = encode_prompt(model, request)
        steps = list(generate_steps(model, request, prompt_ids))
        return Output(
            token_ids=[step.token_id for step in steps],
            token_texts=[step.text for step in steps],
            logprobs=[step.logprob for step in steps if step.logprob is not None] or None,
            finish_reason=steps[-1].finish_reason or "length",
            top_logprobs=[step.top_logprobs for step in steps],
            prompt_details=describe_prompt(model, request, prompt_ids),
            inexactness=inexactness,
            tool_call_format=read_tool_call_format(model.tokenizer, request),
        )

    return recompute_output
