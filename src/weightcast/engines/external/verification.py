"""Evidence that a server which reports a successful reload has a version's weights. No network."""

import hashlib
from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np

from weightcast.engines.external.client import ServerError
from weightcast.errors import InvalidWeightsError
from weightcast.versions.tensors import TensorView, map_tensors

# A server reads these once, at its start.
_CONFIGURATION_PATTERNS = (
    "*config.json",
    "*token*.json",
    "*.model",
    "chat_template*",
    "merges.txt",
    "vocab*",
)
# Servers fuse, shard, pad and quantize other tensors, but only cast these.
_REFERENCE_SUFFIXES = (
    ".input_layernorm.weight",
    ".post_attention_layernorm.weight",
    "model.norm.weight",
)
_EMPTY_DIGEST = hashlib.sha256().hexdigest()  # Of a weight that a kernel has repacked and hidden.
_ZERO_BLOCK = bytes(1 << 16)
_LISTED_NAME_COUNT = 5


def _is_zero(data: memoryview) -> bool:
    offsets = range(0, len(data), len(_ZERO_BLOCK))
    return all(
        _ZERO_BLOCK.startswith(data[offset : offset + len(_ZERO_BLOCK)]) for offset in offsets
    )


def _get_fusion_key(name: str) -> tuple[str, str]:
    """`a.q_proj.bias` and the server's fused `a.qkv_proj.bias` have the same key."""
    module, _, parameter = name.rpartition(".")
    return module.rpartition(".")[0], parameter


def _get_tensor_name(key: str) -> str:
    return key.rpartition(":")[2]


def _hash_casts(tensor: TensorView) -> set[str]:
    """Return the SHA-256 digests of a BF16, F16 or F32 tensor in each of these types."""
    if tensor.dtype == "BF16":
        values = (np.frombuffer(tensor.data, np.uint16).astype(np.uint32) << 16).view(np.float32)
    else:
        values = tensor.to_numpy().astype(np.float32)
    bits = values.view(np.uint32)
    rounded_bits = (bits + 0x7FFF + ((bits >> 16) & 1)) >> 16  # To the nearest, ties to even.
    with np.errstate(over="ignore"):
        casts = (values, values.astype(np.float16), rounded_bits.astype(np.uint16))
    return {hashlib.sha256(cast.tobytes()).hexdigest() for cast in casts}


def _format_keys(keys: Iterable[str]) -> str:
    names = sorted(keys)
    return f"{len(names)} tensors, such as {names[:_LISTED_NAME_COUNT]}"


def check_output_head(checksums: Mapping[str, str]) -> None:
    """vLLM's CPU build repacks a tied output head once, and keeps that copy across reloads."""
    if _EMPTY_DIGEST in checksums.values() and not any("lm_head" in key for key in checksums):
        raise ServerError(
            "the server repacks weights and reports no lm_head, so a reload would keep its initial "
            "output head: publish lm_head.weight with tie_word_embeddings=false and restart the "
            "server on such a checkpoint, or use --server-command"
        )


class ExpectedWeights:
    """What a version's files imply about a server that has loaded them. Creating it blocks."""

    def __init__(self, directory: Path) -> None:
        tensors = map_tensors(directory)
        if not tensors:
            raise InvalidWeightsError("the version has no safetensors file with a tensor")
        hasher = hashlib.sha256()
        for name, tensor in sorted(tensors.items()):
            hasher.update(repr((name, tensor.dtype, tensor.shape)).encode())
        for path in sorted(
            {p for pattern in _CONFIGURATION_PATTERNS for p in directory.glob(pattern)}
        ):
            if path.is_file():
                hasher.update(path.name.encode() + hashlib.sha256(path.read_bytes()).digest())
        # Covers everything that a reload cannot change.
        self.configuration_digest = hasher.hexdigest()[:16]
        self.reference_digests = {
            name: _hash_casts(tensor)
            for name, tensor in tensors.items()
            if name.endswith(_REFERENCE_SUFFIXES) and tensor.dtype in ("BF16", "F16", "F32")
        }
        self._zero_keys = {_get_fusion_key(n) for n, t in tensors.items() if _is_zero(t.data)}

    def check_overwritten(
        self, reset_checksums: Mapping[str, str], checksums: Mapping[str, str]
    ) -> None:
        """Require that the reload changed every parameter since its reset."""
        if checksums.keys() != reset_checksums.keys() or checksums == reset_checksums:
            raise ServerError("the server reported a successful reload but loaded nothing")
        if unchanged_keys := [
            key
            for key, checksum in checksums.items()
            if checksum == reset_checksums[key] != _EMPTY_DIGEST
            and _get_fusion_key(_get_tensor_name(key)) not in self._zero_keys
        ]:
            raise ServerError(f"the server did not load {_format_keys(unchanged_keys)}")

    def check_content(self, sha256_digests: Mapping[str, str]) -> None:
        """Require that the normalization weights on the server equal those in the files."""
        if different_keys := [
            key
            for key, digest in sha256_digests.items()
            if digest not in self.reference_digests.get(_get_tensor_name(key), (digest,))
        ]:
            raise ServerError(f"the server has other values in {_format_keys(different_keys)}")
