"""The safetensors layout: a strict header parser, a header writer, and tensor schemas.

A file is an 8-byte little-endian header length, a JSON header, then the tensors without gaps.
A tied tensor is stored once; `__metadata__` maps each of its other names to the stored name.
"""

import json
import math
import posixpath
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Annotated, NamedTuple

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.manifest import ChunkRange, Manifest, RangeReader

SAFETENSORS_SUFFIX = ".safetensors"
LENGTH_PREFIX_SIZE = 8
MAX_HEADER_SIZE = 100_000_000  # The reference implementation's limit.
MAX_DIMENSION_COUNT = 64
METADATA_KEY = "__metadata__"
_HEADER_ALIGNMENT = 64

DTYPE_BITS = {
    "F4": 4,
    **dict.fromkeys(("F6_E2M3", "F6_E3M2"), 6),
    **dict.fromkeys(("BOOL", "U8", "I8", "F8_E4M3", "F8_E5M2", "F8_E8M0"), 8),
    **dict.fromkeys(("F8_E4M3FNUZ", "F8_E5M2FNUZ"), 8),
    **dict.fromkeys(("U16", "I16", "F16", "BF16"), 16),
    **dict.fromkeys(("U32", "I32", "F32"), 32),
    **dict.fromkeys(("U64", "I64", "F64", "C64"), 64),
}
# The name that torch uses for each dtype, as do numpy and ml_dtypes where they have the type.
DTYPE_NAMES = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    "C64": "complex64",
    "F4": "float4_e2m1fn_x2",  # An element holds two values, which halves the last dimension.
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    **{f"F{bit_count}": f"float{bit_count}" for bit_count in (16, 32, 64)},
    **{f"I{bit_count}": f"int{bit_count}" for bit_count in (8, 16, 32, 64)},
    **{f"U{bit_count}": f"uint{bit_count}" for bit_count in (8, 16, 32, 64)},
}

# Tensor name -> (dtype, shape). A tensor in a subdirectory is named "SUBDIRECTORY/NAME".
Schema = dict[str, tuple[str, tuple[int, ...]]]


class TensorSpec(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    offset: int  # From the start of the file.
    length: int


class Header(NamedTuple):
    tensors: list[TensorSpec]  # Ascending by offset.
    aliases: dict[str, str]  # Other name of a tied tensor -> its stored name.


_Size = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class _HeaderEntry(msgspec.Struct, gc=False):
    dtype: str
    shape: Annotated[tuple[_Size, ...], msgspec.Meta(max_length=MAX_DIMENSION_COUNT)]
    data_offsets: tuple[_Size, _Size]


_object_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
_entry_decoder = msgspec.json.Decoder(_HeaderEntry)
_metadata_decoder = msgspec.json.Decoder(dict[str, str] | None)


def compute_tensor_length(dtype: str, shape: tuple[int, ...]) -> int:
    """Return the size in bytes. Raises ValueError for an unknown dtype or a partial byte."""
    bit_count = DTYPE_BITS.get(dtype)
    if bit_count is None:
        raise ValueError(f"dtype={dtype[:32]!r} is not one of {', '.join(DTYPE_BITS)}")
    for dimension in shape:
        bit_count *= dimension
    if bit_count % 8:
        raise ValueError(f"{dtype=} with {shape=} is not a whole number of bytes")
    return bit_count // 8


def _make_error(file_name: str, cause: str) -> InvalidWeightsError:
    return InvalidWeightsError(f"{file_name!r} is not a valid safetensors file: {cause}")


def parse_data_offset(prefix: bytes | memoryview, file_size: int, file_name: str) -> int:
    """Return the offset of the first tensor, given at least the first 8 bytes of the file."""
    if len(prefix) < LENGTH_PREFIX_SIZE:
        raise _make_error(file_name, f"{file_size=} is too small for a header")
    header_size = int.from_bytes(prefix[:LENGTH_PREFIX_SIZE], "little")
    if header_size > min(MAX_HEADER_SIZE, file_size - LENGTH_PREFIX_SIZE):
        raise _make_error(
            file_name, f"{header_size=} exceeds {file_size=} or the limit of {MAX_HEADER_SIZE}"
        )
    return LENGTH_PREFIX_SIZE + header_size


def decode_header(prefix: bytes | memoryview, file_size: int, file_name: str) -> Header:
    """Parse and validate a header. `prefix` is the start of the file, through the header's end."""
    data_offset = parse_data_offset(prefix, file_size, file_name)
    tensors = []
    location = "header"
    try:
        entries = _object_decoder.decode(bytes(prefix[LENGTH_PREFIX_SIZE:data_offset]))
        location = METADATA_KEY
        metadata = _metadata_decoder.decode(entries.pop(METADATA_KEY, b"null")) or {}
        for location, raw_entry in entries.items():
            entry = _entry_decoder.decode(raw_entry)
            start, end = entry.data_offsets
            length = compute_tensor_length(entry.dtype, entry.shape)
            if end - start != length:
                raise ValueError(
                    f"data_offsets={entry.data_offsets} do not span the {length} bytes of "
                    f"dtype={entry.dtype} shape={entry.shape}"
                )
            offset = data_offset + start
            tensors.append(TensorSpec(location, entry.dtype, entry.shape, offset, length))
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise _make_error(file_name, f"in {location[:200]!r}: {str(error)[:400]}") from error
    header_order = tensors.copy()
    tensors.sort(key=lambda tensor: (tensor.offset, tensor.length))
    expected_offset = data_offset
    for tensor in tensors:
        if tensor.offset != expected_offset:
            raise _make_error(
                file_name,
                f"tensor {tensor.name[:200]!r} has offset={tensor.offset}, {expected_offset=}",
            )
        expected_offset += tensor.length
    if expected_offset != file_size:
        raise _make_error(
            file_name, f"its header describes {expected_offset} bytes, but {file_size=}"
        )
    aliases = {
        alias: stored_name
        for alias, stored_name in metadata.items()
        if stored_name in entries and alias not in entries and alias != "format"
    }
    # The format does not mark aliases. Unless `encode_header` wrote the header, an entry such as
    # {"monitor": "loss"} is the writer's own metadata, although a tensor has that name.
    certain_aliases = {
        alias: name for alias, name in aliases.items() if _is_parameter_name(alias, name)
    }
    if certain_aliases != aliases and prefix[:data_offset] != encode_header(
        (tensor[:3] for tensor in header_order), aliases
    ):
        aliases = certain_aliases
    return Header(tensors, aliases)


def check_shape_size(dtype: str, shape: tuple[int, ...]) -> None:
    """Raise ValueError if a loader's size or strides overflow, which an empty tensor's can."""
    if DTYPE_BITS[dtype] * math.prod(filter(None, shape)) >= 1 << 63:
        raise ValueError(f"the dimensions of {shape=} overflow 64 bits")


def check_new_header(prefix: bytes, header: Header, file_name: str) -> None:
    """Refuse what loaders reject. `decode_header` accepts it, as stored versions may have it."""

    def check_keys(pairs: list[tuple[str, object]]) -> None:
        if len(dict(pairs)) < len(pairs):
            [(key, _)] = Counter(key for key, _ in pairs).most_common(1)
            raise ValueError(f"its header has the key {key[:200]!r} twice in one object")

    try:
        json.loads(prefix[LENGTH_PREFIX_SIZE:], object_pairs_hook=check_keys)
        for tensor in header.tensors:
            if not tensor.length:
                check_shape_size(tensor.dtype, tensor.shape)
    except (ValueError, RecursionError) as error:
        raise _make_error(file_name, str(error)[:400]) from error


def _is_parameter_name(alias: str, stored_name: str) -> bool:
    """Return whether `alias` has the form of a `state_dict` key."""
    module, _, parameter = alias.rpartition(".")
    return bool(module) and parameter in ("weight", "bias", stored_name.rpartition(".")[2])


def encode_header(
    tensors: Iterable[tuple[str, str, tuple[int, ...]]], aliases: Mapping[str, str] | None = None
) -> bytes:
    """Return the bytes that precede the tensors (name, dtype, shape), stored in the given order."""
    entries: dict[str, object] = {METADATA_KEY: {**(aliases or {}), "format": "pt"}}
    offset = 0
    for name, dtype, shape in tensors:
        end = offset + compute_tensor_length(dtype, shape)
        entries[name] = _HeaderEntry(dtype, shape, (offset, end))
        offset = end
    header = msgspec.json.encode(entries)
    header += b" " * (-(LENGTH_PREFIX_SIZE + len(header)) % _HEADER_ALIGNMENT)
    return len(header).to_bytes(LENGTH_PREFIX_SIZE, "little") + header


def get_name_prefix(file_name: str) -> str:
    """Return what a schema puts before the names of the tensors in `file_name`."""
    directory = posixpath.dirname(file_name)
    return f"{directory}/" if directory else ""


def build_schema(headers: Mapping[str, Header]) -> Schema:
    """Merge headers, by file name, into one schema. It does not depend on sharding or tying."""
    schema: Schema = {}
    for file_name, header in headers.items():
        prefix = get_name_prefix(file_name)
        for tensor in header.tensors:
            if prefix + tensor.name in schema:
                raise InvalidWeightsError(
                    f"tensor {tensor.name!r} is in {file_name!r} and in another file beside it"
                )
            schema[prefix + tensor.name] = (tensor.dtype, tensor.shape)
    for file_name, header in headers.items():
        prefix = get_name_prefix(file_name)
        for alias, stored_name in header.aliases.items():
            schema.setdefault(prefix + alias, schema[prefix + stored_name])
    return schema


def read_headers(
    manifest: Manifest, read_range: RangeReader, file_indexes: list[int] | None = None
) -> dict[str, Header]:
    """Return the header of each safetensors file of a version, by file name."""

    def read_prefix(file_index: int, length: int) -> memoryview:
        prefix = memoryview(bytearray(length))
        read_range(ChunkRange(file_index, 0, length), prefix)
        return prefix

    headers = {}
    for index in range(len(manifest.files)) if file_indexes is None else file_indexes:
        if (file := manifest.files[index]).name.endswith(SAFETENSORS_SUFFIX):
            prefix = read_prefix(index, min(LENGTH_PREFIX_SIZE, file.size))
            prefix = read_prefix(index, parse_data_offset(prefix, file.size, file.name))
            headers[file.name] = decode_header(prefix, file.size, file.name)
    return headers
