"""The transformers engine: Hugging Face causal language models on the CPU, over mapped weights."""

import asyncio
import logging
import os
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import torch
import transformers

from weightcast.engines.fields import check_fields
from weightcast.engines.interface import (
    Engine,
    GenerationRequest,
    GenerationSink,
    Model,
    Output,
    Recomputer,
)
from weightcast.engines.registry import EngineOptions
from weightcast.engines.transformers_decoder import (
    APPLIED_FIELDS,
    SharedPrefill,
    describe_prompt,
    encode_prompt,
    generate_steps,
)
from weightcast.engines.transformers_loader import LoadedModel, ModelLoader
from weightcast.engines.transformers_text import check_tool_support
from weightcast.errors import ConfigurationError, ErrorCode, GenerationError, InvalidWeightsError
from weightcast.system.directories import select_temporary_directory
from weightcast.system.threads import ThreadPool
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

MAX_RUNNING_REQUEST_COUNT = 16  # Bounds the key-value caches; further requests wait.
MAX_THREAD_COUNT = 1024  # Of an audit record.

ResultT = TypeVar("ResultT")


def get_engine_parameters() -> dict[str, Any]:
    """Logits are bit-identical only between equal libraries, instruction sets and thread counts."""
    return {
        "engine": "transformers",
        "transformers_version": transformers.__version__,
        "torch_version": str(torch.__version__),
        "cpu_capability": torch.backends.cpu.get_cpu_capability(),
        "thread_count": torch.get_num_threads(),
    }


def _load_and_test_model(loader: ModelLoader, directory: Path, thread_count: int) -> LoadedModel:
    """A version that cannot generate must fail its load, so that the previous one keeps serving."""
    torch.set_num_threads(thread_count)  # As in an audit. It also stops MKL from choosing fewer.
    model = loader.load_model(directory)
    request = GenerationRequest([0], max_tokens=2, parameters={"ignore_eos": True})
    try:
        list(generate_steps(model, request, [0]))
    except Exception as error:
        raise InvalidWeightsError(
            f"{type(model.network).__name__} is unsupported or its weights are invalid: "
            f"generating two tokens raised {error!r}"
        ) from error
    return model


class TransformersEngine(Engine):
    """One thread runs every load and step. Requests take turns, and a load precedes them.

    A load cannot overlap a step, because `from_pretrained` changes torch's global default dtype.
    """

    has_slow_load = True

    def __init__(self, max_loaded_versions: int | None = None) -> None:
        os.environ["TMPDIR"] = select_temporary_directory()  # torch needs one to load a model.
        self.max_loaded_versions = max_loaded_versions
        self.copies_weights = max_loaded_versions == 1
        self.loader = ModelLoader(self.copies_weights)
        self.running_limit = asyncio.Semaphore(MAX_RUNNING_REQUEST_COUNT)
        self._thread = ThreadPool(1, thread_name_prefix="weightcast-transformers")
        self._request_lock = asyncio.Lock()  # Requests wait here, not in the thread's queue.

    async def run_for_request(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        async with self._request_lock:
            result = await self.run_on_thread(function, *arguments)
        self.progress_count += 1
        return result

    async def run_on_thread(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._thread, function, *arguments)

    def open_model(self, pin: VersionPin) -> Model:
        return _TransformersModel(self, pin)

    async def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)


class _TransformersModel(Model):
    def __init__(self, engine: TransformersEngine, pin: VersionPin) -> None:
        self.parameters = get_engine_parameters()
        self._engine = engine
        self._pin = pin
        self._loaded: LoadedModel | None = None
        self._prefills = weakref.WeakValueDictionary[str, SharedPrefill]()  # By group ID.

    async def load(self) -> None:
        engine = self._engine
        self._loaded = await engine.run_on_thread(
            _load_and_test_model,
            engine.loader,
            self._pin.directory,
            self.parameters["thread_count"],
        )

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        assert self._loaded is not None, f"version={self._pin.version} is not loaded"
        check_fields(request.parameters, APPLIED_FIELDS, "the transformers engine")
        task = asyncio.create_task(self._generate(self._loaded, request, sink))

        def cancel_request() -> None:
            task.cancel()

        return cancel_request

    async def close(self) -> None:
        await self._engine.run_on_thread(self._unload)  # After any step that is still running.

    def _unload(self) -> None:
        self._loaded = None

    async def _generate(
        self, model: LoadedModel, request: GenerationRequest, sink: GenerationSink
    ) -> None:
        run_on_thread = self._engine.run_for_request
        prefill = None
        if request.group_id:
            prefill = self._prefills.setdefault(request.group_id, SharedPrefill())
        try:
            prompt_ids = await run_on_thread(encode_prompt, model, request)
            if "tools" in request.parameters:
                await run_on_thread(check_tool_support, model.tokenizer, request)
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
        except GenerationError as error:
            sink.abort(error.code, str(error))
        except Exception as error:
            logger.exception("generation failed version=%d", self._pin.version)
            sink.abort(ErrorCode.INTERNAL_ERROR, f"version={self._pin.version} failed: {error}")


def create_engine(options: EngineOptions) -> Engine:
    return TransformersEngine(options.max_loaded_versions)


def open_recomputer(parameters: dict[str, Any], directory: Path) -> Recomputer:
    thread_count = parameters.get("thread_count", torch.get_num_threads())
    if type(thread_count) is not int or not 1 <= thread_count <= MAX_THREAD_COUNT:
        raise ConfigurationError(f"{thread_count=!r:.40} is not from 1 to {MAX_THREAD_COUNT}")
    local_parameters = get_engine_parameters() | {"thread_count": thread_count}
    inexactness = ""
    if parameters != local_parameters:
        inexactness = f"the record was computed with {parameters!s:.400}, not {local_parameters}"
    model = ModelLoader().load_model(directory)

    def recompute_output(request: GenerationRequest) -> Output:
        previous_thread_count = torch.get_num_threads()
        torch.set_num_threads(thread_count)
        try:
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
        )

    return recompute_output
