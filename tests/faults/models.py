"""The model of each engine: its tensors and files, and the checker's own computation of outputs."""

import json
import math
from hashlib import sha256
from pathlib import Path
from typing import Any

import numpy as np

from tests.faults import reference_llama
from tests.faults.history import Completion, Setup
from tests.faults.reference import Content, WeightsBuilder, compute_tokens

# An unloadable version lacks this tensor.
REQUIRED_TENSOR_NAME = "model.layers.0.input_layernorm.weight"
# float32 against float64 differs by about 1e-5, and a sparse update by about 0.1.
LOGPROB_TOLERANCE = 1e-3
ADAPTER_RANK = 8


class Model:
    """`select_content` sets the weights to which the other methods refer."""

    byte_count: int
    tensors: dict[str, np.ndarray]

    def select_content(self, content: Content) -> None:
        raise NotImplementedError

    def find_output_defect(self, completion: Completion) -> str | None:
        raise NotImplementedError

    def get_request_fields(self, completion: Completion) -> dict[str, Any]:
        return {}

    def write_extra_files(self, directory: Path) -> Path | None:
        """Write the files that are published beside the tensors, if there are any."""
        return None

    def hash_weights(self) -> str:
        hasher = sha256()
        for name in sorted(self.tensors):
            hasher.update(self.tensors[name])
        return hasher.hexdigest()


def _compare_tokens(completion: Completion, expected: list[int]) -> str | None:
    for index, token_id in enumerate(completion.output_token_ids):
        if token_id != expected[index]:
            return f"token {index=} is {token_id}, expected {expected[index]}"
    return None


def _compare_logprobs(completion: Completion, expected: list[float]) -> str | None:
    if len(completion.logprobs) != len(completion.token_ids):
        return f"{len(completion.token_ids)} tokens have {len(completion.logprobs)} logprobs"
    for index, logprob in enumerate(completion.logprobs, len(completion.resumed_token_ids)):
        if not abs(logprob - expected[index]) <= LOGPROB_TOLERANCE:
            return f"token {index=} has {logprob=}, expected {expected[index]}"
    return None


class StandinModel(Model):
    def __init__(self, byte_count: int, step_read_bytes: int) -> None:
        self.byte_count = byte_count
        self._step_read_bytes = step_read_bytes
        self._builder: WeightsBuilder | None = None
        self._adapter_weights: memoryview | None = None

    def select_content(self, content: Content) -> None:
        self._builder = self._builder or WeightsBuilder(self.byte_count)
        self.tensors = self._builder.build_tensors(content)
        self._weights = memoryview(self._builder.build_elements(content)).cast("B")

    def find_output_defect(self, completion: Completion) -> str | None:
        seed = completion.reported_seeds[0] if completion.seed is None else completion.seed
        token_count = len(completion.output_token_ids)
        arguments = completion.prompt, seed, token_count, self._step_read_bytes
        expected = compute_tokens(self._weights, *arguments, self._adapter_weights)
        return _compare_tokens(completion, expected)


class StandinAdapter(StandinModel):
    """The factors of a tied output head, which needs no tensor in the base."""

    def __init__(self, byte_count: int, step_read_bytes: int) -> None:
        super().__init__(byte_count - byte_count % (4 * ADAPTER_RANK), step_read_bytes)

    def select_content(self, content: Content) -> None:
        self._builder = self._builder or WeightsBuilder(self.byte_count, may_reshape=False)
        elements = self._builder.build_elements(content)
        down, up = np.split(elements.view(np.float16), 2)
        self.tensors = {
            "base_model.model.lm_head.lora_B.weight": up.reshape(-1, ADAPTER_RANK),
            "base_model.model.lm_head.lora_A.weight": down.reshape(ADAPTER_RANK, -1),
        }
        self._adapter_weights = memoryview(elements).cast("B")

    def select_base(self, base: StandinModel) -> None:
        self._weights = base._weights

    def write_extra_files(self, directory: Path) -> Path:
        fields = {"peft_type": "LORA", "r": ADAPTER_RANK, "target_modules": ["lm_head"]}
        (directory / "adapter_config.json").write_text(json.dumps(fields | {"lora_alpha": 16}))
        return directory


class _Float32Model(Model):
    """Fixed shapes. A sparse update redraws 1% of the values, so that every output shows it."""

    def __init__(self, shapes: dict[str, tuple[int, ...]]) -> None:
        self._shapes = shapes
        self._sizes = [math.prod(shape) for shape in shapes.values()]
        self.byte_count = 4 * sum(self._sizes)

    def select_content(self, content: Content) -> None:
        builder = WeightsBuilder(2 * sum(self._sizes), may_reshape=False)
        elements = builder.build_elements(content) * np.uint16(40503)  # Spreads the low bits.
        values = elements.view(np.int16).astype(np.float32) / (1 << 17)
        parts = np.split(values, np.cumsum(self._sizes[:-1]))
        self.tensors = {
            name: part.reshape(shape) + np.float32("norm" in name)
            for (name, shape), part in zip(self._shapes.items(), parts, strict=True)
            if not (content.is_unloadable and name == REQUIRED_TENSOR_NAME)
        }


class LlamaModel(_Float32Model):
    def __init__(self) -> None:
        super().__init__(reference_llama.list_tensor_shapes())

    def get_request_fields(self, completion: Completion) -> dict[str, Any]:
        """An odd `max_tokens` is decoded greedily, and an even one is sampled."""
        return {"temperature": 1 - completion.max_tokens % 2, "logprobs": 0, "ignore_eos": True}

    def write_extra_files(self, directory: Path) -> Path:
        reference_llama.write_configuration_files(directory)
        return directory

    def find_output_defect(self, completion: Completion) -> str | None:
        prompt_ids, token_ids = list(completion.prompt.encode()), completion.output_token_ids
        logprobs = reference_llama.compute_logprobs(self.tensors, prompt_ids + token_ids)
        logprobs = logprobs[len(prompt_ids) - 1 : -1]
        expected = logprobs[np.arange(len(token_ids)), token_ids]
        if self.get_request_fields(completion)["temperature"] == 0:
            is_most_likely = expected >= logprobs.max(axis=1) - LOGPROB_TOLERANCE
            greedy_ids = np.where(is_most_likely, token_ids, logprobs.argmax(axis=1))
            if message := _compare_tokens(completion, greedy_ids.tolist()):
                return message
        return _compare_logprobs(completion, expected.tolist())


class MockServerModel(_Float32Model):
    """The mock server's function of weights and prompt is the definition of this model."""

    def __init__(self) -> None:
        from tests.support import mock_server  # It imports weightcast, unlike the other models.

        self._mock_server = mock_server
        super().__init__(dict.fromkeys(mock_server.TENSOR_NAMES, (4096,)))

    def get_request_fields(self, completion: Completion) -> dict[str, Any]:
        return {"temperature": 0, "logprobs": 0}

    def write_extra_files(self, directory: Path) -> Path:
        (directory / "config.json").write_text(json.dumps(self._mock_server.CONFIGURATION))
        return directory

    def find_output_defect(self, completion: Completion) -> str | None:
        token_ids, logprobs = self._mock_server.compute_output(
            {name: tensor.tobytes() for name, tensor in self.tensors.items()},
            self._mock_server.tokenize_text(completion.prompt),
            len(completion.output_token_ids),
        )
        return _compare_tokens(completion, token_ids) or _compare_logprobs(completion, logprobs)


def create_model(setup: Setup) -> Model:
    if setup.engine == "standin":
        model_type = StandinAdapter if setup.base_model else StandinModel
        return model_type(setup.model_bytes, setup.step_read_bytes)
    return LlamaModel() if setup.engine == "transformers" else MockServerModel()
