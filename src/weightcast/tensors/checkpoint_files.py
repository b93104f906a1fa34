"""Rewrites the safetensors files of a saved checkpoint for a cast, a quantization or partitions.

Only the shards of one model are combined. Any other file, such as a value head's or an adapter's,
keeps its name and its tensors.
"""

import json
import operator
import re
import sys
from collections.abc import Sequence

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    INDEX_SUFFIX,
    decode_configuration,
    decode_shard_index,
    format_names,
)
from weightcast.format.safetensors import MAX_HEADER_SIZE, SAFETENSORS_SUFFIX
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.flat_tensor import FlatTensor, iterate_shapes
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.partitioning import Partitioning
from weightcast.tensors.source import MemorySegment, SegmentSlice, Source, SourceFile, read_segment
from weightcast.tensors.tensor_files import build_shard_files, split_into_shards

_MODEL_FILE_NAME = re.compile(r"model(-\d+-of-\d+)?\.safetensors")
_MODEL_INDEX_NAME = f"model{INDEX_SUFFIX}"


def rewrite_checkpoint(
    source: Source, cast: TensorCast, partitioning: Partitioning, max_shard_size: int
) -> list[SourceFile]:
    """Return every file of the new version. No tensor is read."""
    if not source.headers:
        raise InvalidWeightsError(
            "only safetensors files can be partitioned or cast, and there is none"
        )
    if nested_names := [name for name in source.headers if "/" in name]:
        raise InvalidWeightsError(
            f"cannot partition or cast the tensors of a subdirectory: {format_names(nested_names)}"
        )
    stored_tensors, aliases = _unpack_files(source.files)
    cast.check_names([tensor.name for tensor in stored_tensors], aliases)
    model_names, model_format = _find_model_names(source), ModelFormat()
    if not model_names and partitioning.is_enabled:
        model_names, model_format = set(source.headers), ModelFormat.from_files(source.files)
    model_files = [file for file in source.files if file.name in model_names]
    stored_tensors, aliases = _unpack_files(model_files)
    tensors = [part for tensor in stored_tensors for part in cast.convert_tensor(tensor)]
    shapes = dict(iterate_shapes(stored_tensors))
    for alias, name in aliases.items():
        shape = shapes.get(name, ())
        if cast.is_quantized(name, shape) or cast.is_quantized(alias, shape):
            raise InvalidWeightsError(
                f"cannot quantize the tied tensors {alias!r} and {name!r}: save both, or exclude "
                "them with keep_dtype"
            )
    other_files = [_cast_file(file, cast) for file in source.files if file.name not in model_names]
    if partitioning.is_enabled or not all(map(operator.is_, tensors, stored_tensors)):
        _, model_files = model_format.lay_out_tensors(
            tensors, aliases, max_shard_size, partitioning
        )
        other_files = [file for file in other_files if model_names.isdisjoint(_list_shards(file))]
    files = cast.update_configuration(model_files + other_files, iterate_shapes(tensors))
    return [_update_index(file, files) if file in other_files else file for file in files]


def _find_model_names(source: Source) -> set[str]:
    """Return the names of the safetensors files that `from_pretrained` reads as the model."""
    shard_names = (_list_shards(file) for file in source.files if file.name == _MODEL_INDEX_NAME)
    return set(filter(_MODEL_FILE_NAME.fullmatch, source.headers)).union(*shard_names)


def _list_shards(file: SourceFile) -> set[str]:
    """The result is empty unless `file` is a shard index."""
    if not file.name.endswith(INDEX_SUFFIX):
        return set()
    return set(decode_shard_index(read_segment(file, MAX_HEADER_SIZE), file.name).values())


def _unpack_files(files: Sequence[SourceFile]) -> tuple[list[FlatTensor], dict[str, str]]:
    """Return the tensors of the safetensors files among `files`, and their aliases."""
    headers = [(file, file.header) for file in files if file.header is not None]
    tensors = [
        FlatTensor(spec.name, spec.dtype, spec.shape, SegmentSlice(file, spec.offset, spec.length))
        for file, header in headers
        for spec in header.tensors
    ]
    return tensors, dict(item for _, header in headers for item in header.aliases.items())


def _cast_file(file: SourceFile, cast: TensorCast) -> SourceFile:
    stored_tensors, aliases = _unpack_files([file])
    tensors = list(map(cast.cast_tensor, stored_tensors))
    if all(map(operator.is_, tensors, stored_tensors)):
        return file
    stem = file.name.removesuffix(SAFETENSORS_SUFFIX)
    [cast_file] = build_shard_files(split_into_shards(tensors, sys.maxsize), aliases, stem)
    return cast_file


def _update_index(file: SourceFile, files: Sequence[SourceFile]) -> SourceFile:
    """If `file` is a shard index, give it the `total_size` of its shards among `files`."""
    if not (shard_names := _list_shards(file)):
        return file
    tensors, _ = _unpack_files([other for other in files if other.name in shard_names])
    total_size = sum(tensor.content.length for tensor in tensors)
    fields = decode_configuration(read_segment(file, MAX_HEADER_SIZE), file.name)
    metadata = fields.get("metadata")
    if not isinstance(metadata, dict) or metadata.get("total_size", total_size) == total_size:
        return file
    metadata["total_size"] = total_size
    return file.replace_segments([MemorySegment.from_buffer(json.dumps(fields).encode())])
