"""The tensors and the configuration that a server must have once it has loaded a version."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from weightcast.engines.tensor_names import (
    is_ignored,
    is_inert,
    refuse_unused_weights,
    remove_wrappers,
)
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import INDEX_SUFFIX, decode_shard_index, format_names
from weightcast.format.safetensors import decode_header
from weightcast.versions.tensors import TensorView, map_safetensors_files

# A server reads these once, at its start.
_CONFIGURATION_PATTERNS = (
    "*config.json",
    "*token*.json",
    "*.model",
    "additional_chat_templates/*",
    "chat_template*",
    "merges.txt",
    "tekken.json",
    "vocab*",
)
_BLOCK_BYTES = 1 << 16


def _split_blocks(data: memoryview) -> Iterable[memoryview]:
    return (data[offset : offset + _BLOCK_BYTES] for offset in range(0, len(data), _BLOCK_BYTES))


def _is_equal(first: TensorView, second: TensorView) -> bool:
    return (first.dtype, first.shape) == (second.dtype, second.shape) and all(
        map(bytes.startswith, map(bytes, _split_blocks(first.data)), _split_blocks(second.data))
    )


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


def map_stored_tensors(directory: Path) -> dict[str, TensorView]:
    return list_stored_tensors(directory, map_safetensors_files(directory, is_copy_on_write=False))


def list_stored_tensors(directory: Path, files: Mapping[str, memoryview]) -> dict[str, TensorView]:
    """Omit aliases, which servers do not read. A tensor in a file that they skip is `FILE/NAME`."""
    indexed_files = _list_indexed_files(directory)
    tensors = {}
    for file_name, view in files.items():
        is_read = "/" not in file_name if indexed_files is None else file_name in indexed_files
        prefix = "" if is_read else f"{file_name}/"
        for name, dtype, shape, offset, length in decode_header(view, len(view), file_name).tensors:
            tensors[prefix + name] = TensorView(dtype, shape, view[offset : offset + length])
    return tensors


class ExpectedWeights:
    """What a version's files imply about a server that has loaded them. Creating it blocks."""

    def __init__(self, directory: Path, ignored_patterns: Sequence[str]) -> None:
        tensors = map_stored_tensors(directory)
        if not tensors:
            raise InvalidWeightsError("the version has no safetensors file with a tensor")
        self.directory = directory
        self.names = list(tensors)
        # Covers everything that a reload cannot change.
        self.schema_digest = _hash_schema(tensors)
        self.configuration_digest = self.schema_digest + _hash_configuration_files(directory)
        self._ignored_patterns = ignored_patterns
        # A server with tied embeddings skips the output head, which is right only for a copy.
        self._copied_head_names = {
            name
            for name, head in tensors.items()
            if name.endswith("lm_head.weight")
            and any(other is not head and _is_equal(head, other) for other in tensors.values())
        }

    def exclude_ignored(self, names: Iterable[str]) -> set[str]:
        return {name for name in names if not is_ignored(name, self._ignored_patterns)}

    def exclude_optional(self, names: Iterable[str]) -> set[str]:
        """Return those of the version's tensors `names` that a server must use."""
        names = self.exclude_ignored(names) - self._copied_head_names
        return {name for name in names if not is_inert(name)}

    @staticmethod
    def refuse_unmatched_names(missing_names: set[str], unused_names: set[str]) -> None:
        if missing_names:
            raise InvalidWeightsError(
                "the version lacks all or part of the server's tensors "
                + format_names(missing_names)
                + f", and has unknown tensors {format_names(unused_names)}" * bool(unused_names)
            )
        refuse_unused_weights(unused_names, ())
