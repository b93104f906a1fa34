"""Compares the names and checksums that SGLang reports with a version's files. No network."""

import hashlib
import re
from collections.abc import Iterable

import numpy as np

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.expected_weights import ExpectedWeights, map_stored_tensors
from weightcast.engines.external.tensor_names import (
    derive_keys,
    find_incomplete_experts,
    find_unmatched_names,
)
from weightcast.format.model_files import format_names
from weightcast.versions.tensors import TensorView

Checksums = dict[tuple[str, str], str]  # By rank and tensor name.

# Servers fuse, shard, pad and quantize other tensors, but mostly only cast normalization weights.
_NORM_WEIGHT = re.compile(r"(norm|\bln)\w*\.weight$")
_ONLY_CAST_SUFFIXES = (
    ".input_layernorm.weight",
    ".post_attention_layernorm.weight",
    "model.norm.weight",
)
_SHARED_KEY_VALUE_SETTING = re.compile(rb'"attention_k_eq_v":\s*true')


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


def select_norm_names(checksums: Checksums) -> set[str]:
    return {name for _, name in checksums if _NORM_WEIGHT.search(name)}


def list_loadable_names(expected: ExpectedWeights) -> list[str]:
    path = expected.directory / "config.json"
    if path.is_file() and _SHARED_KEY_VALUE_SETTING.search(path.read_bytes()):
        return expected.names + [name.replace(".k_proj.", ".v_proj.") for name in expected.names]
    return expected.names


def check_names(
    expected: ExpectedWeights, checksums: Checksums, constant_names: Iterable[str]
) -> None:
    """Require a tensor on the server for each in the files, and the reverse. This blocks.

    `constant_names` are the server's tensors that no checkpoint has.
    """
    names = list_loadable_names(expected)
    server_names = {name for _, name in checksums}.difference(constant_names)
    unused_names = expected.exclude_optional(find_unmatched_names(names, server_names))
    missing_names = expected.exclude_ignored(find_unmatched_names(server_names, names))
    expected.refuse_unmatched_names(missing_names | find_incomplete_experts(names), unused_names)


def check_norm_weights(expected: ExpectedWeights, sha256_digests: Checksums) -> None:
    """Require that the server's normalization weights equal those in the files. This blocks."""
    norm_digests: dict[frozenset[str], set[str]] = {}
    for name, tensor in map_stored_tensors(expected.directory).items():
        if _NORM_WEIGHT.search(name) and tensor.dtype in ("BF16", "F16", "F32"):
            norm_digests.setdefault(derive_keys(name), set()).update(_hash_casts(tensor))
    all_digests = set().union(*norm_digests.values())
    comparisons = [
        (name, digest in norm_digests.get(derive_keys(name), all_digests))
        for (_, name), digest in sha256_digests.items()
        if _NORM_WEIGHT.search(name)
    ]
    has_match = any(is_equal for _, is_equal in comparisons)
    if different_names := {
        name
        for name, is_equal in comparisons
        if not is_equal and (name.endswith(_ONLY_CAST_SUFFIXES) or not has_match)
    }:
        raise ServerError(f"the server has other values in tensors {format_names(different_names)}")
    if not has_match:
        raise ServerError("the server reports no normalization weight to compare with the files")
