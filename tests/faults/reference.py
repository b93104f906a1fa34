"""The checker's own weights and stand-in engine. Nothing here imports weightcast."""

import json
import struct
from functools import partial
from hashlib import sha256
from pathlib import Path

import msgspec
import numpy as np

TENSOR_SHARES = (1, 23, 2, 40, 7, 27)  # Percent of the elements, in ascending order of name.
SPARSE_FRACTION = 0.01
DRAW_LENGTH = 1 << 16


class Content(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Names one set of weights: a dense draw followed by `sparse_count` sparse updates."""

    dense_seed: int
    sparse_count: int = 0
    is_unloadable: bool = False  # Lacks a tensor that the engine needs.
    is_uniform: bool = False  # Each sparse update changes 1% of the elements, and no shape.
    base_version: int = 0  # Of an adapter. It is no part of the weights.


class WeightsBuilder:
    """Builds any `Content`. Successive sparse contents cost one update each."""

    def __init__(self, model_bytes: int, *, may_reshape: bool = True) -> None:
        self._may_reshape = may_reshape
        self._element_count = model_bytes // 2
        self._content: Content | None = None
        self._elements = np.empty(self._element_count, np.uint16)

    def build_elements(self, content: Content) -> np.ndarray:
        """Return W as 16-bit elements. The array is valid until the next call."""
        previous = self._content
        if previous is None or previous.dense_seed != content.dense_seed or previous > content:
            generator = np.random.default_rng([content.dense_seed, 0])
            # In place: the soak benchmark would count freed arrays as the publisher's memory.
            for start in range(0, self._element_count, DRAW_LENGTH):
                block = self._elements[start : start + DRAW_LENGTH]
                block[:] = generator.integers(0, 1 << 16, len(block), np.uint16)
            if content.dense_seed % 2:  # Odd seeds are compressible, as real weights are.
                self._elements &= 0x87FF
            previous = Content(content.dense_seed)
        for step in range(previous.sparse_count + 1, content.sparse_count + 1):
            generator = np.random.default_rng([content.dense_seed, step])
            changed_count = int(self._element_count * SPARSE_FRACTION)
            indexes = generator.integers(0, self._element_count, changed_count)
            self._elements[indexes] ^= generator.integers(1, 4, changed_count, np.uint16)
        self._content = content
        return self._elements[self._count_omitted_elements(content) :]

    def _count_omitted_elements(self, content: Content) -> int:
        """Some contents have a shorter first tensor, which resizes files and shifts offsets."""
        is_reshaped = content.dense_seed % 8 == 7
        is_reshaped |= content.sparse_count % 4 == 3 and not content.is_uniform
        is_reshaped &= self._may_reshape
        return self._element_count * TENSOR_SHARES[0] // 200 if is_reshaped else 0

    def build_tensors(self, content: Content) -> dict[str, np.ndarray]:
        """Return uneven float16 tensors, in descending order of name."""
        bounds = np.cumsum(TENSOR_SHARES[:-1]) * self._element_count // 100
        bounds -= self._count_omitted_elements(content)
        parts = np.split(self.build_elements(content).view(np.float16), bounds)
        return {f"layer_{index}.weight": parts[index] for index in reversed(range(len(parts)))}


def select_partition(partition_count: int, tensor_name: str) -> int:
    """Adjacent tensors are in different partitions, so many windows span hosts."""
    return int(tensor_name.removeprefix("layer_").removesuffix(".weight")) % partition_count


def create_partition_options(partition_count: int) -> dict[str, object]:
    """Return the keyword arguments of a publisher."""
    if partition_count == 1:
        return {}
    partition_of = partial(select_partition, partition_count)
    return {"partition_count": partition_count, "partition_of": partition_of}


def _hash_window(key: bytes, weights: memoryview, window_bytes: int) -> bytes:
    offset, hasher = struct.unpack_from("<Q", key)[0] % len(weights), sha256(key)
    while window_bytes:
        part = weights[offset : offset + window_bytes]
        hasher.update(part)
        window_bytes -= len(part)
        offset = 0
    return hasher.digest()


def compute_tokens(
    weights: memoryview,
    prompt: str,
    seed: int,
    token_count: int,
    step_read_bytes: int,
    adapter: memoryview | None = None,
) -> list[int]:
    """Run the stand-in engine as the public interface and docs/engines.md define it."""
    context = sha256(struct.pack("<Q", seed) + prompt.encode()).digest()
    token_ids = []
    for _ in range(token_count):
        key = context
        if adapter is not None:
            key = _hash_window(context, adapter, min(step_read_bytes, len(adapter)))
        token = _hash_window(key, weights, step_read_bytes)[:4]
        token_ids.append(struct.unpack("<I", token)[0])
        context = sha256(context + token).digest()
    return token_ids


def read_directory_tensors(directory: Path) -> dict[str, memoryview]:
    tensors = {}
    for path in directory.rglob("*.safetensors"):
        content = memoryview(path.read_bytes())
        data_offset = 8 + struct.unpack_from("<Q", content)[0]
        for name, fields in json.loads(bytes(content[8:data_offset])).items():
            if name != "__metadata__":
                start, end = fields["data_offsets"]
                tensors[name] = content[data_offset + start : data_offset + end]
    return tensors


def hash_directory_weights(directory: Path) -> str:
    """Return the SHA-256 of W as read from the safetensors files under `directory`."""
    tensors, hasher = read_directory_tensors(directory), sha256()
    for name in sorted(tensors):
        hasher.update(tensors[name])
    return hasher.hexdigest()
