"""The transformers engine: Hugging Face causal language models on the CPU, over mapped weights."""

import asyncio
import hashlib
import logging
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import torch
import transformers

from weightcast.engines.interface import (
    Engine,
    GenerationRequest,
    GenerationSink,
    Model,
    Output,
    Recomputer,
)
from weightcast.engines.registry import EngineOptions
from weightcast.engines.transformers_decoder import LoadedModel, encode_prompt, generate_steps
from weightcast.errors import GenerationError, InvalidWeightsError
from weightcast.format.safetensors import SAFETENSORS_SUFFIX
from weightcast.versions.pin import VersionPin
from weightcast.versions.tensors import map_tensors

logger = logging.getLogger(__name__)

MAX_RUNNING_REQUEST_COUNT = 16  # Bounds the key-value caches; further requests wait.
_COMPUTE_DTYPES = {"BF16": torch.bfloat16, "F16": torch.float16, "F32": torch.float32}

ResultT = TypeVar("ResultT")


def get_engine_parameters() -> dict[str, Any]:
    """Logits are bit-identical only between equal libraries and instruction sets."""
    return {
        "engine": "transformers",
        "transformers_version": transformers.__version__,
        "torch_version": str(torch.__version__),
        "cpu_capability": torch.backends.cpu.get_cpu_capability(),
    }


def _select_dtype(directory: Path) -> torch.dtype:
    """Return the stored dtype. Any other, such as the one in config.json, makes a private copy."""
    byte_counts: Counter[str] = Counter()
    for tensor in map_tensors(directory).values():
        if tensor.dtype in _COMPUTE_DTYPES:
            byte_counts[tensor.dtype] += len(tensor.data)
    if not byte_counts:
        raise InvalidWeightsError(f"the version has no tensor of {', '.join(_COMPUTE_DTYPES)}")
    return _COMPUTE_DTYPES[byte_counts.most_common(1)[0][0]]


class ModelLoader:
    """Loads version directories. It never runs their code or unpickles their files."""

    def __init__(self) -> None:
        self._tokenizer_key = b""
        self._tokenizer: Any = None
        transformers.utils.logging.disable_progress_bar()  # type: ignore[no-untyped-call]

    def load_model(self, directory: Path) -> LoadedModel:
        for pattern in ("config.json", "tokenizer*"):
            if not any(directory.glob(pattern)):
                raise InvalidWeightsError(
                    f"the version has no {pattern}: publish a Hugging Face model directory"
                )
        options: dict[str, Any] = {"local_files_only": True, "trust_remote_code": False}
        dtype = _select_dtype(directory)
        model_class: Any = transformers.AutoModelForCausalLM
        try:
            network, report = model_class.from_pretrained(
                directory, dtype=dtype, use_safetensors=True, output_loading_info=True, **options
            )
            if (key := self._hash_other_files(directory)) != self._tokenizer_key:
                self._tokenizer = transformers.AutoTokenizer.from_pretrained(directory, **options)
                self._tokenizer_key = key
        except Exception as error:  # transformers has no base class for its exceptions.
            raise InvalidWeightsError(f"transformers cannot load the version: {error}") from error
        # transformers only warns, and initializes a missing tensor randomly.
        if names := sorted(map(str, [*report["missing_keys"], *report["mismatched_keys"]])):
            raise InvalidWeightsError(f"the version lacks {len(names)} tensors: {names[:8]}")
        return LoadedModel(network, self._tokenizer)

    @staticmethod
    def _hash_other_files(directory: Path) -> bytes:
        hasher = hashlib.sha256()
        for path in sorted(directory.rglob("*")):
            if path.is_file() and path.suffix != SAFETENSORS_SUFFIX:
                with path.open("rb") as file:
                    digest = hashlib.file_digest(file, "sha256").digest()
                hasher.update(bytes(path.relative_to(directory)) + b"\0" + digest)
        return hasher.digest()


class TransformersEngine(Engine):
    """One thread runs every load and step in FIFO order, so requests take turns.

    A load cannot overlap a step, because `from_pretrained` changes torch's global default dtype.
    """

    has_slow_load = True

    def __init__(self) -> None:
        self.loader = ModelLoader()
        self.running_limit = asyncio.Semaphore(MAX_RUNNING_REQUEST_COUNT)
        self._thread = ThreadPoolExecutor(1, thread_name_prefix="weightcast-transformers")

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

    async def load(self) -> None:
        engine = self._engine
        self._loaded = await engine.run_on_thread(engine.loader.load_model, self._pin.directory)

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        assert self._loaded is not None, f"version={self._pin.version} is not loaded"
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
        run_on_thread = self._engine.run_on_thread
        try:
            async with self._engine.running_limit:
                prompt_ids = await run_on_thread(encode_prompt, model, request)
                steps = generate_steps(model, request, prompt_ids)
                for position in range(request.max_tokens):
                    step = await run_on_thread(next, steps)
                    if position >= len(request.token_ids):
                        logprobs = None if step.logprob is None else [step.logprob]
                        sink.add_tokens([step.token_id], step.text, logprobs)
                    if step.finish_reason:
                        sink.finish(step.finish_reason, len(prompt_ids))
                        return
        except GenerationError as error:
            sink.abort(error.code, str(error))
        except Exception as error:
            logger.exception("generation failed version=%d", self._pin.version)
            sink.abort("internal_error", f"version={self._pin.version} failed: {error}")


def create_engine(options: EngineOptions) -> Engine:
    return TransformersEngine()


def open_recomputer(parameters: dict[str, Any], directory: Path) -> Recomputer:
    if parameters != (local_parameters := get_engine_parameters()):
        logger.warning(
            "outputs may differ although they are correct: they were computed with %s, not %s",
            parameters,
            local_parameters,
        )
    model = ModelLoader().load_model(directory)

    def recompute_output(request: GenerationRequest) -> Output:
        request = msgspec.structs.replace(request, token_ids=())
        steps = list(generate_steps(model, request, encode_prompt(model, request)))
        return Output(
            token_ids=[step.token_id for step in steps],
            token_texts=[step.text for step in steps],
            logprobs=[step.logprob for step in steps if step.logprob is not None] or None,
            finish_reason=steps[-1].finish_reason or "length",
        )

    return recompute_output
