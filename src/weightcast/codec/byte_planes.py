"""Entropy coding of integer arrays, one byte position (plane) at a time.

Each plane has its own distribution: the exponent byte of a weight is predictable and its mantissa
byte is not. A plane is stored as a 4-byte length, then a zstd frame or, if no larger, itself.
"""

import contextlib
import struct
import threading
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import numpy
import zstandard
from numpy.typing import NDArray

from weightcast.errors import ChecksumMismatchError
from weightcast.kernels.loader import get_kernels

VALUE_TYPES = {2: numpy.uint16, 4: numpy.uint32}  # Of a compressed chunk, by width.
_LENGTH = struct.Struct("<I")
# numpy keeps the GIL for up to 500 elements, and handing it over would cost more than a sample.
SAMPLE_COUNT = 240
# Entry i is the expected number of distinct values in a sample of bytes with i/16 bits of entropy.
_DISTINCT_COUNTS = [
    2 ** (index / 16) * (1 - (1 - 2 ** (-index / 16)) ** SAMPLE_COUNT) for index in range(128)
]
_ALL_BYTES = bytes(range(256))
_MAX_USEFUL_RATIO = 0.92
_MIN_SAMPLED_PLANE_LENGTH = 1 << 16
BATCH_LENGTH = 1 << 18  # Values decoded at a time, so that memory does not grow with the chunk.
_WINDOW_LOG = 17
# Weights have almost no repeated strings, so the match search is minimal and Huffman coding does
# the work. Runs of one byte are still found.
_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=_WINDOW_LOG
)


class _ThreadContexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _ThreadContexts()


class PayloadReader:
    """Reads a payload from start to end. Raises ChecksumMismatchError past the end."""

    def __init__(self, payload: bytes | memoryview) -> None:
        self._remaining = memoryview(payload)

    @property
    def is_at_end(self) -> bool:
        return not self._remaining

    @property
    def remaining_length(self) -> int:
        return len(self._remaining)

    def read_bytes(self, length: int) -> memoryview:
        if length > len(self._remaining):
            raise ChecksumMismatchError(
                f"the payload has {len(self._remaining)} bytes left, expected {length}"
            )
        content, self._remaining = self._remaining[:length], self._remaining[length:]
        return content

    def read_stored_planes(self, plane_count: int) -> list[memoryview]:
        planes, remaining, end = [], self._remaining, 0
        for _ in range(plane_count):
            start = end + _LENGTH.size
            end = start + int.from_bytes(remaining[end:start], "little")
            planes.append(remaining[start:end])
        self.read_bytes(end)
        return planes


def encode_planes(values: NDArray[Any], plane_count: int) -> list[bytes | memoryview]:
    """Encode the `plane_count` low bytes of each value; returns the parts of the payload."""
    return compress_planes(split_planes(values, plane_count))


def split_planes(values: NDArray[Any], plane_count: int) -> list[memoryview]:
    return [_extract_plane(values, index) for index in range(plane_count)]


def compress_planes(planes: list[memoryview]) -> list[bytes | memoryview]:
    stored_planes = planes.copy()
    indexes = [index for index, plane in enumerate(planes) if plane and _is_compressible(plane)]
    frames = _process_buffers(_contexts.compressor, "compress", [planes[i] for i in indexes])
    for index, frame in zip(indexes, frames, strict=True):
        stored_planes[index] = min(planes[index], frame, key=len)
    return [part for stored in stored_planes for part in (_LENGTH.pack(len(stored)), stored)]


def decompress_planes(planes: list[tuple[memoryview, int]]) -> list[memoryview]:
    """Decode whole planes, each given as stored and with its length.

    It refuses every frame that `PlaneDecoder` does, because publishers prove payloads with it.
    """
    frames = [(plane, length) for plane, length in planes if len(plane) != length]
    with _convert_zstd_errors():
        for frame, length in frames:
            _check_frame_length(frame, length)
            window_size = zstandard.get_frame_parameters(frame).window_size
            if length > BATCH_LENGTH and window_size != 1 << _WINDOW_LOG:  # Only streams use it.
                raise ChecksumMismatchError(f"a plane's frame has the invalid {window_size=}")
        outputs = _process_buffers(
            _contexts.decompressor, "decompress", [item for item, _ in frames]
        )
    return [plane if len(plane) == length else outputs.pop(0) for plane, length in planes]


def _process_buffers(context: Any, method_name: str, buffers: list[memoryview]) -> list[memoryview]:
    """Release the GIL only once. A zstandard that links the system's libzstd cannot do that."""
    batch_method_name = f"multi_{method_name}_to_buffer"
    if not buffers or batch_method_name not in zstandard.backend_features:
        return [memoryview(getattr(context, method_name)(buffer)) for buffer in buffers]
    outputs = getattr(context, batch_method_name)(buffers)
    return [memoryview(outputs[index]) for index in range(len(buffers))]


class PlaneDecoder:
    """Decodes the `value_count` values that `encode_planes` encoded, in consecutive batches."""

    def __init__(self, reader: PayloadReader, plane_count: int, value_count: int) -> None:
        stored_planes = reader.read_stored_planes(plane_count)
        self._planes = [_open_plane(stored, value_count) for stored in stored_planes]

    def read_values(self, output: NDArray[Any]) -> None:
        for start in range(0, len(output), BATCH_LENGTH):
            batch = output[start : start + BATCH_LENGTH]
            join_planes([read(len(batch)) for read in self._planes], batch)


def join_planes(contents: Sequence[bytes | memoryview], output: NDArray[Any]) -> None:
    """The inverse of `split_planes`."""
    if len(contents) == output.itemsize == 2 and (kernels := get_kernels(output.nbytes)):
        kernels.join_two_planes(memoryview(contents[0]), memoryview(contents[1]), output.data)
        return
    planes = [numpy.frombuffer(content, numpy.uint8) for content in contents]
    # Widening and shifting are vectorized; strided byte stores are not.
    high_part = planes.pop()
    if not planes:
        numpy.copyto(output, high_part)
    for plane in reversed(planes):
        numpy.left_shift(high_part, 8, out=output, dtype=output.dtype)
        high_part = numpy.bitwise_or(output, plane, out=output)


def sample_values(values: NDArray[Any]) -> NDArray[Any]:
    """Return at most SAMPLE_COUNT evenly spaced values. An odd stride visits every alignment."""
    return values[:: max(0, len(values) // SAMPLE_COUNT - 1) | 1][:SAMPLE_COUNT].copy()


def estimate_plane_ratio(sample: NDArray[Any]) -> float:
    """Return roughly the encoded size of values like `sample`, as a fraction of their size."""
    content, width = sample.tobytes(), sample.itemsize
    absent_values = (_ALL_BYTES.translate(None, content[index::width]) for index in range(width))
    distinct_counts = (len(_ALL_BYTES) - len(values) for values in absent_values)
    return sum(bisect_left(_DISTINCT_COUNTS, count) for count in distinct_counts) / (128 * width)


def _extract_plane(values: NDArray[Any], plane_index: int) -> memoryview:
    shifted = values >> (8 * plane_index) if plane_index else values
    return shifted.astype(numpy.uint8).data


def _is_compressible(plane: memoryview) -> bool:
    return (
        len(plane) < _MIN_SAMPLED_PLANE_LENGTH
        or estimate_plane_ratio(sample_values(numpy.frombuffer(plane, numpy.uint8)))
        < _MAX_USEFUL_RATIO
    )


def _open_plane(stored: memoryview, length: int) -> Callable[[int], bytes | memoryview]:
    """Return a function that returns the given number of the plane's next bytes."""
    if len(stored) == length:
        return PayloadReader(stored).read_bytes
    with _convert_zstd_errors():
        _check_frame_length(stored, length)
        if length <= BATCH_LENGTH:
            return PayloadReader(_contexts.decompressor.decompress(stored, length)).read_bytes
    decompressor = zstandard.ZstdDecompressor(max_window_size=1 << _WINDOW_LOG)
    return partial(_read_stream, decompressor.stream_reader(stored))


def _read_stream(stream: zstandard.ZstdDecompressionReader, length: int) -> memoryview:
    with _convert_zstd_errors():
        return PayloadReader(stream.read(length)).read_bytes(length)


def _check_frame_length(frame: memoryview, length: int) -> None:
    """The declared size determines the allocation, so it is checked first."""
    if length == 0 or zstandard.frame_content_size(frame) != length:
        raise ChecksumMismatchError(f"a plane does not have the expected {length=}")


@contextlib.contextmanager
def _convert_zstd_errors() -> Iterator[None]:
    try:
        yield
    except zstandard.ZstdError as error:
        raise ChecksumMismatchError(f"a plane does not decompress: {error}") from error
