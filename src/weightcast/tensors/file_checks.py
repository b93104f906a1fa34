"""Refuses a selected file that is provably truncated, or that holds an access token."""

import math
import os
import re
import struct
import tokenize
import zipfile
from typing import BinaryIO

from numpy.lib import format as numpy_format

from weightcast.config import MIB
from weightcast.errors import InvalidWeightsError
from weightcast.tensors.model_directory import compile_patterns, is_weight_file

_MAX_SETTINGS_SIZE = 16 * MIB
_HUGGING_FACE_TOKEN = re.compile(rb'"(?:hf|api_org)_[A-Za-z]{34}"')
_ZIP_START = b"PK\3\4"
_TORCH_FILE_NAME = compile_patterns("*pytorch_model*.bin adapter_model.bin *.pt *.pth")
_TENSORFLOW_SUFFIX = re.compile(r"\.(index|meta|data-.*)")
_GGUF_STARTS = (b"GGUF\2\0\0\0", b"GGUF\3\0\0\0")  # Little-endian, versions 2 and 3.
_GGUF_STRING, _GGUF_ARRAY = 8, 9
_GGUF_VALUE_SIZES = {0: 1, 1: 1, 2: 2, 3: 2, 4: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}
# The bytes of 256 elements by `ggml_type`, from GGML_QUANT_SIZES of the gguf package, 0.19.
_GGML_SIZES = {
    0: 1024, 1: 512, 2: 144, 3: 160, 6: 176, 7: 192, 8: 272, 9: 320, 10: 84, 11: 110, 12: 144,
    13: 176, 14: 210, 15: 292, 16: 66, 17: 74, 18: 98, 19: 50, 20: 144, 21: 110, 22: 82, 23: 136,
    24: 256, 25: 512, 26: 1024, 27: 2048, 28: 2048, 29: 56, 30: 512, 34: 54, 35: 66, 39: 136,
    40: 144, 41: 36,
}  # fmt: skip


def check_file_content(file: BinaryIO, name: str) -> None:
    """`name` is the file's name in the version. Safetensors files are validated elsewhere."""
    # Some releases of transformers save the arguments of `from_pretrained`, with the token.
    if name.endswith("config.json") and _HUGGING_FACE_TOKEN.search(file.read(_MAX_SETTINGS_SIZE)):
        raise InvalidWeightsError(
            f"{name} contains a Hugging Face access token, which every host could read: remove it"
        )
    if is_weight_file(base_name := os.path.basename(name)):
        start = file.read(8)
        if _lacks_header(base_name, start):
            raise InvalidWeightsError(f"{name} is truncated, or its header is not written yet")
        if start.startswith(numpy_format.MAGIC_PREFIX) and not _is_npy_complete(file):
            raise InvalidWeightsError(f"{name} is truncated, or its NumPy header is invalid")
        if start.startswith(_ZIP_START) and not zipfile.is_zipfile(file):  # As `torch.save` writes.
            raise InvalidWeightsError(f"{name} is truncated: its ZIP archive has no directory")
        if start in _GGUF_STARTS and not _is_gguf_complete(file):
            raise InvalidWeightsError(f"{name} is truncated, or its GGUF header is invalid")


def _lacks_header(name: str, start: bytes) -> bool:
    """`start` has the first 8 bytes. A writer may reserve a header with zeros, and fill it last."""
    suffix = os.path.splitext(name)[1].lower()
    if magic := {".gguf": b"GGUF", ".npy": numpy_format.MAGIC_PREFIX}.get(suffix):
        return len(start) < 8 or not start.startswith(magic)
    if _TORCH_FILE_NAME.match(name):
        return _ZIP_START.startswith(start) or not any(start)
    if ".ckpt." in name.lower() and not is_weight_file(suffix):  # Or a marker, or a lock file.
        return not start and _TENSORFLOW_SUFFIX.fullmatch(suffix) is not None
    return not start and suffix != ".distcp"  # A rank without tensors writes an empty one.


def _is_npy_complete(file: BinaryIO) -> bool:
    file.seek(0)
    try:
        version = numpy_format.read_magic(file)
        if version not in ((1, 0), (2, 0)):
            return True
        shape, _, dtype = (
            numpy_format.read_array_header_1_0(file)
            if version == (1, 0)
            else numpy_format.read_array_header_2_0(file)
        )
    except (ValueError, TypeError, SyntaxError, tokenize.TokenError):
        return False
    data_size = 0 if dtype.hasobject else math.prod(shape) * dtype.itemsize
    return bool(file.tell() + data_size <= os.fstat(file.fileno()).st_size)


def _is_gguf_complete(file: BinaryIO) -> bool:
    """`file` is positioned after the version. A tensor of an unknown type counts as empty."""

    def read_integer(size: int) -> int:
        return int(struct.unpack("<I" if size == 4 else "<Q", file.read(size))[0])

    def skip_values(value_type: int, count: int) -> None:
        if value_type not in (_GGUF_STRING, _GGUF_ARRAY):
            file.seek(count * _GGUF_VALUE_SIZES[value_type], os.SEEK_CUR)
            return
        for _ in range(count):
            skip_values(read_integer(4) if value_type == _GGUF_ARRAY else 0, read_integer(8))

    alignment, data_size = 32, 0
    try:
        tensor_count, key_count = read_integer(8), read_integer(8)
        for _ in range(key_count):
            if file.read(min(read_integer(8), 1 << 16)) == b"general.alignment":
                _, alignment = read_integer(4), read_integer(4)
            else:
                skip_values(read_integer(4), 1)
        for _ in range(tensor_count):
            skip_values(_GGUF_STRING, 1)
            element_count = math.prod(read_integer(8) for _ in range(min(read_integer(4), 8)))
            length = element_count * _GGML_SIZES.get(read_integer(4), 0) // 256
            data_size = max(data_size, read_integer(8) + length)
        data_offset = file.tell() + (-file.tell() % alignment if data_size else 0)
    except (struct.error, KeyError, ValueError, ArithmeticError, RecursionError):
        return False
    return data_offset + data_size <= os.fstat(file.fileno()).st_size
