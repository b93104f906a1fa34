"""Evidence that a server which reports a successful load has a version's weights. No network."""

import hashlib
import logging
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import numpy as np

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.server_api import Checksums
from weightcast.engines.external.tensor_names import (
    derive_keys,
    exclude_renamed,
    find_incomplete_experts,
    find_unmatched_names,
    is_ignored,
    is_inert,
    refuse_unused_weights,
    remove_wrappers,
    split_name,
)
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import INDEX_SUFFIX, decode_shard_index, format_names
from weightcast.format.safetensors import decode_header
from weightcast.versions.tensors import TensorView, map_safetensors_files

logger = logging.getLogger(__name__)

EMPTY_DIGEST = hashlib.sha256().hexdigest()  # Of a placeholder, or a weight that a kernel hides.
# A server reads these once, at its start.
_CONFIGURATION_PATTERNS = (
    "*config.json",
    "*token*.json",
    "*.model",
    "chat_template*",
    "merges.txt",
    "vocab*",
)
# Servers fuse, shard, pad and quantize other tensors, but mostly only cast normalization weights.
_NORM_WEIGHT = re.compile(r"(norm|\bln)\w*\.weight$")
_ONLY_CAST_SUFFIXES = (
    ".input_layernorm.weight",
    ".post_attention_layernorm.weight",
    "model.norm.weight",
)
_SHARED_KEY_VALUE_SETTING = re.compile(rb'"attention_k_eq_v":\s*true')
_BLOCK_BYTES = 1 << 16
_ZERO_BLOCK = bytes(_BLOCK_BYTES)


def _split_blocks(data: memoryview) -> Iterable[memoryview]:
    return (data[offset : offset + _BLOCK_BYTES] for offset in range(0, len(data), _BLOCK_BYTES))


def _is_zero(data: memoryview) -> bool:
    return all(map(_ZERO_BLOCK.startswith, _split_blocks(data)))


def _is_equal(first: TensorView, second: TensorView) -> bool:
    return (first.dtype, first.shape) == (second.dtype, second.shape) and all(
        map(bytes.startswith, map(bytes, _split_blocks(first.data)), _split_blocks(second.data))
    )


def _list_parts(name: str) -> set[tuple[str, str]]:
    paths, parameter = split_name(name)
    return {(path, parameter) for path in paths}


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


def _hash_schema(tensors: Mapping[str, TensorView]) -> str:
    """A checkpoint and the `state_dict` of its model, cast or not, have the same digest."""
    specs = [
        (remove_wrappers(name), tensor.dtype, tensor.shape)
        for name, tensor in tensors.items()
        if not is_inert(name) and not name.endswith("lm_head.weight")
    ]
    return hashlib.sha256(repr(sorted(specs)).encode()).hexdigest()[:16]


def _hash_configuration_files(directory: Path) -> str:
    hasher = hashlib.sha256()
    for path in sorted({p for pattern in _CONFIGURATION_PATTERNS for p in directory.glob(pattern)}):
        if path.is_file():
            hasher.update(path.name.encode() + hashlib.sha256(path.read_bytes()).digest())
    return hasher.hexdigest()[:16]


def _list_indexed_files(directory: Path) -> set[str] | None:
    if not (path := directory / f"model{INDEX_SUFFIX}").exists():
        return None
    return set(decode_shard_index(path.read_bytes(), path.name).values())


def _map_stored_tensors(directory: Path) -> dict[str, TensorView]:
    """Omit aliases, which servers do not read. A tensor in a file that they skip is `FILE/NAME`."""
    indexed_files = _list_indexed_files(directory)
    tensors = {}
    for file_name, view in map_safetensors_files(directory, is_copy_on_write=False).items():
        is_read = "/" not in file_name if indexed_files is None else file_name in indexed_files
        prefix = "" if is_read else f"{file_name}/"
        for name, dtype, shape, offset, length in decode_header(view, len(view), file_name).tensors:
            tensors[prefix + name] = TensorView(dtype, shape, view[offset : offset + length])
    return tensors


def select_norm_names(checksums: Checksums) -> set[str]:
    return {name for _, name in checksums if _NORM_WEIGHT.search(name)}


def check_output_head(checksums: Checksums) -> None:
    """vLLM's CPU build repacks a tied output head once, and keeps that copy across reloads."""
    hides_weights = any(
        name.endswith(".weight") and checksum == EMPTY_DIGEST
        for (_, name), checksum in checksums.items()
    )
    if hides_weights and not any("lm_head" in name for _, name in checksums):
        raise ServerError(
            "the server repacks weights and reports no lm_head, so a reload would keep its initial "
            "output head: publish lm_head.weight with tie_word_embeddings=false and restart the "
            "server on such a checkpoint, or use --server-command"
        )


class ExpectedWeights:
    """What a version's files imply about a server that has loaded them. Creating it blocks."""

    def __init__(self, directory: Path, ignored_patterns: Sequence[str]) -> None:
        tensors = _map_stored_tensors(directory)
        if not tensors:
            raise InvalidWeightsError("the version has no safetensors file with a tensor")
        self.directory = directory
        self.names = list(tensors)
        # Covers everything that a reload cannot change.
        self.schema_digest = _hash_schema(tensors)
        self.configuration_digest = self.schema_digest + _hash_configuration_files(directory)
        # Determines which tensors a loader skips.
        self.loader_input = (self.configuration_digest, frozenset(tensors))
        self._ignored_patterns = ignored_patterns
        self._norm_digests: dict[frozenset[str], set[str]] = {}
        for name, tensor in tensors.items():
            if _NORM_WEIGHT.search(name) and tensor.dtype in ("BF16", "F16", "F32"):
                self._norm_digests.setdefault(derive_keys(name), set()).update(_hash_casts(tensor))
        zero_names = (name for name, tensor in tensors.items() if _is_zero(tensor.data))
        self._zero_parts = set().union(*map(_list_parts, zero_names))
        # A server with tied embeddings skips the output head, which is right only for a copy.
        self._copied_head_names = {
            name
            for name, head in tensors.items()
            if name.endswith("lm_head.weight")
            and any(other is not head and _is_equal(head, other) for other in tensors.values())
        }
        path = directory / "config.json"
        if path.is_file() and _SHARED_KEY_VALUE_SETTING.search(path.read_bytes()):
            self.names += [name.replace(".k_proj.", ".v_proj.") for name in self.names]

    def check_names(self, checksums: Checksums, constant_names: Iterable[str]) -> None:
        """Require a tensor on the server for each in the files, and the reverse. This blocks.

        `constant_names` are the server's tensors that no checkpoint has.
        """
        patterns = self._ignored_patterns
        server_names = {name for _, name in checksums}.difference(constant_names)
        unused_names = find_unmatched_names(self.names, server_names) - self._copied_head_names
        unused_names = {name for name in unused_names if not is_ignored(name, patterns)}
        missing_names = find_unmatched_names(server_names, self.names)
        missing_names = {name for name in missing_names if not is_ignored(name, patterns)}
        # Only the other checks can show that a tensor was loaded under another name, and they see
        # no hidden tensor. No architecture renames an output head or an adapter's tensor.
        visible_names = {name for (_, name), value in checksums.items() if value != EMPTY_DIGEST}
        sources = {name for name in unused_names if not re.search("lm_head|lora_|/", name)}
        targets = {name for name in missing_names & visible_names if "lm_head" not in name}
        renamed_sources = sources - exclude_renamed(sources, targets)
        missing_names -= targets - exclude_renamed(targets, sources)
        if missing_names := missing_names | find_incomplete_experts(self.names):
            raise InvalidWeightsError(
                "the version lacks all or part of the server's tensors "
                + format_names(missing_names)
                + (
                    f", and has unknown tensors {format_names(unused_names)}"
                    if unused_names
                    else ""
                )
            )
        refuse_unused_weights(unused_names - renamed_sources, ())
        if renamed_sources:
            logger.warning("assuming that the server renames %s", format_names(renamed_sources))

    def find_unchanged_names(self, reset_checksums: Checksums, checksums: Checksums) -> set[str]:
        """Return the tensors that a reload left as the reset did, unless the files agree."""
        if checksums.keys() != reset_checksums.keys() or checksums == reset_checksums:
            raise ServerError("the server reported a successful reload but loaded nothing")
        return {
            name
            for (rank, name), checksum in checksums.items()
            if checksum == reset_checksums[rank, name] and not _list_parts(name) & self._zero_parts
        }

    def check_content(self, sha256_digests: Checksums) -> None:
        """Require that the normalization weights on the server equal those in the files."""
        all_digests = set().union(*self._norm_digests.values())
        comparisons = [
            (name, digest in self._norm_digests.get(derive_keys(name), all_digests))
            for (_, name), digest in sha256_digests.items()
            if _NORM_WEIGHT.search(name)
        ]
        has_match = any(is_equal for _, is_equal in comparisons)
        if different_names := {
            name
            for name, is_equal in comparisons
            if not is_equal and (name.endswith(_ONLY_CAST_SUFFIXES) or not has_match)
        }:
            raise ServerError(
                f"the server has other values in tensors {format_names(different_names)}"
            )
        if not has_match:
            raise ServerError(
                "the server reports no normalization weight to compare with the files"
            )
