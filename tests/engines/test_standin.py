import hashlib
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.host import encode_safetensors
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.registry import EngineOptions, create_engine, open_recomputer
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.errors import ConfigurationError, InvalidWeightsError


def hash_window(context: bytes, weights: bytes, read_bytes: int) -> bytes:
    offset = int.from_bytes(context[:8], "little") % len(weights)
    window = bytes(weights[(offset + index) % len(weights)] for index in range(read_bytes))
    return hashlib.sha256(context + window).digest()


def compute_expected_tokens(
    weights: bytes, prompt: str, seed: int, read_bytes: int, adapter: bytes = b""
) -> list[int]:
    context = hashlib.sha256(seed.to_bytes(8, "little") + prompt.encode()).digest()
    token_ids = []
    for _ in range(6):
        key = hash_window(context, adapter, min(read_bytes, len(adapter))) if adapter else context
        token = hash_window(key, weights, read_bytes)[:4]
        token_ids.append(int.from_bytes(token, "little"))
        context = hashlib.sha256(context + token).digest()
    return token_ids


def test_published_test_vector(tmp_path):
    tensors = {"b": bytes(range(7)) * 3, "a": bytes(range(251)) * 400}
    (tmp_path / "model.safetensors").write_bytes(encode_safetensors(tensors))
    (tmp_path / "config.json").write_text("{}")
    recompute = open_recomputer({"engine": "standin", "step_read_bytes": 65536}, tmp_path)
    output = recompute(GenerationRequest("hello", max_tokens=4, seed=7))
    assert output.token_ids == [836767, 41853280, 134056156, 188751382]


@settings(max_examples=60, deadline=None, derandomize=True, database=None)
@given(
    tensors=st.dictionaries(st.text("abé.1", min_size=1), st.binary(max_size=40), min_size=1),
    seed=st.integers(0, 2**64 - 1),
    read_bytes=st.integers(1, 300),
    adapter=st.binary(max_size=400),
)
def test_tokens_do_not_depend_on_sharding_or_storage_order(tensors, seed, read_bytes, adapter):
    tensors = {**tensors, "z": b"1"}
    names = list(tensors)
    random.Random(seed).shuffle(names)
    files = {
        f"{index}.safetensors": memoryview(
            encode_safetensors({name: tensors[name] for name in names[index::2]})
        )
        for index in range(2)
    }
    content = b"".join(tensors[name] for name in sorted(tensors))
    adapter_files = {"adapter_model.safetensors": memoryview(encode_safetensors({"a": adapter}))}
    adapter_weights = StandinWeights(adapter_files) if adapter else None
    assert compute_tokens(
        StandinWeights(files), "pré", seed, 6, read_bytes, adapter_weights
    ) == compute_expected_tokens(content, "pré", seed, read_bytes, adapter)


def test_version_without_tensors_is_rejected():
    with pytest.raises(InvalidWeightsError, match="no tensor bytes"):
        StandinWeights({"config.json": memoryview(b"{}")})


@pytest.mark.parametrize(
    "parameters", [{}, {"engine": ["x"]}, {"engine": "standin", "step_read_bytes": "1"}]
)
def test_invalid_engine_parameters_are_rejected(parameters, tmp_path):
    with pytest.raises(ConfigurationError):
        open_recomputer(parameters, tmp_path)


def test_invalid_step_interval_is_rejected():
    with pytest.raises(ConfigurationError, match="step_interval_seconds=nan"):
        create_engine("standin", EngineOptions(step_interval_seconds=float("nan")))
