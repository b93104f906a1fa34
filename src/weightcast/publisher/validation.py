"""Checks that stop a version which an engine would load wrongly, or only in part."""

import json
import re
from collections.abc import Container, Iterable
from itertools import islice

import msgspec

from weightcast.errors import InvalidWeightsError, SchemaChangeError
from weightcast.format.safetensors import MAX_HEADER_SIZE, Schema, build_schema, get_name_prefix
from weightcast.publisher.source import Source, SourceFile, read_segment

INDEX_SUFFIX = ".safetensors.index.json"
_SHARD_NAME = re.compile(r"(.*)-(\d{5})-of-(\d{5})\.safetensors")
_MAX_LISTED_COUNT = 8


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


def _format_list(items: Iterable[str], total_count: int) -> str:
    listed = ", ".join(islice(items, _MAX_LISTED_COUNT))
    hidden_count = total_count - _MAX_LISTED_COUNT
    return f"{listed} and {hidden_count} more" if hidden_count > 0 else listed


def _format_type(dtype: str, shape: tuple[int, ...]) -> str:
    return f"{dtype}{list(shape)}"


def check_schema(
    schema: Schema, head_schema: Schema, head_version: int, alias_names: Container[str] = ()
) -> None:
    """Raise SchemaChangeError, naming the tensors, unless the schemas are equal.

    A new name of a tied tensor is allowed: `state_dict` lists it, but `save_pretrained` omits it.
    """
    if schema is head_schema or schema == head_schema:
        return
    differences = {
        "missing": [name for name in head_schema if name not in schema],
        "unexpected": [
            name for name in schema if name not in head_schema and name not in alias_names
        ],
        "changed": [
            f"{name} from {_format_type(*head_schema[name])} to {_format_type(*tensor_type)}"
            for name, tensor_type in schema.items()
            if head_schema.get(name, tensor_type) != tensor_type
        ],
    }
    summary = "; ".join(
        f"{kind}: {_format_list(sorted(names), len(names))}"
        for kind, names in differences.items()
        if names
    )
    if not summary:
        return
    raise SchemaChangeError(
        f"the tensors differ from those of version {head_version} ({summary}). "
        "If that is intended, pass allow_schema_change=True or --allow-schema-change"
    )


def check_model_layout(source: Source) -> None:
    """Raise if Hugging Face shards, their index or the configuration are incomplete."""
    if len(source.headers) > 1:
        build_schema(source.headers)  # Refuses a tensor that is in two shards.
    for file in source.files:
        if file.name.endswith(INDEX_SUFFIX):
            _check_index(file, source)
        elif file.name == "config.json" and source.headers:
            _check_configuration(file)
    shard_numbers: dict[tuple[str, int], set[int]] = {}
    for name in source.headers:
        if match := _SHARD_NAME.fullmatch(name):
            shard_numbers.setdefault((match[1], int(match[3])), set()).add(int(match[2]))
    for (stem, shard_count), numbers in shard_numbers.items():
        if len(numbers) < shard_count:
            missing_number = min(set(range(1, shard_count + 1)) - numbers)
            raise InvalidWeightsError(
                f"shard {stem}-{missing_number:05}-of-{shard_count:05}.safetensors is missing"
            )


def _check_configuration(file: SourceFile) -> None:
    try:
        json.loads(read_segment(file, MAX_HEADER_SIZE))  # Unlike msgspec, it accepts Infinity.
    except (ValueError, RecursionError) as error:
        raise InvalidWeightsError(f"{file.name} is not valid JSON: {error}") from error


def _check_index(file: SourceFile, source: Source) -> None:
    try:
        index = msgspec.json.decode(read_segment(file, MAX_HEADER_SIZE), type=_ShardIndex)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidWeightsError(f"{file.name} is not a valid shard index: {error}") from error
    names_by_shard: dict[str, set[str]] = {}
    for tensor_name, shard_name in index.weight_map.items():
        names_by_shard.setdefault(get_name_prefix(file.name) + shard_name, set()).add(tensor_name)
    for shard_name, expected_names in names_by_shard.items():
        header = source.headers.get(shard_name)
        if header is None:
            raise InvalidWeightsError(f"{file.name} refers to {shard_name!r}, which is missing")
        missing_names = expected_names - {tensor.name for tensor in header.tensors}
        if missing_names := missing_names - header.aliases.keys():
            raise InvalidWeightsError(
                f"{shard_name} lacks tensors that {file.name} assigns to it: "
                f"{_format_list(sorted(missing_names), len(missing_names))}"
            )
