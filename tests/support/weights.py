"""Builds in-memory versions for tests of the format."""

import os
import secrets
from collections.abc import Mapping

import numpy

from weightcast.codec.base_ranges import copy_base_range, create_range_reader
from weightcast.codec.chunk_encoder import encode_content
from weightcast.format.encoding import EncodedChunk
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.format.version_data import VersionData
from weightcast.store.interface import FileRange
from weightcast.system.mapped_file import MappedFile


def create_version_data(
    contents: Mapping[str, bytes], chunk_size: int = MIN_CHUNK_SIZE, **manifest_fields
) -> VersionData:
    specs = tuple(FileSpec(name, len(content)) for name, content in sorted(contents.items()))
    files = [MappedFile.create_in_memory(spec.size) for spec in specs]
    for spec, file in zip(specs, files, strict=True):
        file.view[:] = contents[spec.name]
    return VersionData(Manifest(secrets.token_hex(16), specs, chunk_size, **manifest_fields), files)


def generate_bf16_words(element_count: int, seed: int = 0) -> numpy.ndarray:
    """Return the bit patterns of normally distributed bf16 weights."""
    values = numpy.random.default_rng(seed).standard_normal(element_count, numpy.float32) * 0.02
    return (values.view(numpy.uint32) >> 16).astype(numpy.uint16)


def perturb_words(words: numpy.ndarray, fraction: float, seed: int = 1) -> numpy.ndarray:
    """Return a copy in which `fraction` of the words moved to a neighboring bit pattern."""
    generator = numpy.random.default_rng(seed)
    result = words.copy()
    indexes = numpy.flatnonzero(generator.random(words.size, numpy.float32) < fraction)
    result.reshape(-1)[indexes] += generator.choice(numpy.array([1, 65535], "u2"), len(indexes))
    return result


def encode_chunk(
    target: VersionData, index: int, base: VersionData | None, *, compress: bool
) -> EncodedChunk:
    byte_range = target.layout.locate_chunk(index)
    base_content = None if base is None else memoryview(bytearray(byte_range.length))
    if base is not None:
        copy_base_range(target.manifest, byte_range, create_range_reader(base), base_content)
    return encode_content(target.get_range(byte_range), base_content, compress=compress)


def read_payload_bytes(payload: bytes | memoryview | FileRange) -> bytes:
    """Closes the descriptor of a FileRange."""
    if not isinstance(payload, FileRange):
        return bytes(payload)
    try:
        return os.pread(payload.descriptor, payload.length, payload.offset)
    finally:
        os.close(payload.descriptor)
