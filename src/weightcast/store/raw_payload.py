"""Answers a request for a chunk without encoding, from any source."""

import contextlib
import os

import numpy

from weightcast.codec.chunk_decoder import decode_payload
from weightcast.errors import ChecksumMismatchError
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.store.interface import ChunkSource, FileRange, PayloadHeader


def read_raw_payload(
    source: ChunkSource, index: int, content_length: int
) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
    """Decode the publisher's payload here: if it is invalid, every source would resend it."""
    header, payload = source.read_payload(index, None)
    if header.encoding is Encoding.RAW or header.digest != header.row.payload_digest:
        return header, payload
    if isinstance(payload, FileRange):
        descriptor, offset, length = payload
        try:
            payload = os.pread(descriptor, length, offset)
        finally:
            os.close(descriptor)
    content = numpy.empty(content_length, numpy.uint8).data
    with contextlib.suppress(ChecksumMismatchError):
        decode_payload(EncodedChunk(header.encoding, payload), content)
        if header.row.matches_content(content):
            return PayloadHeader(Encoding.RAW, header.row.digest, header.row), content
    source.check_chunk(index)
    raise ChecksumMismatchError(
        f"the payload of chunk {index=} of update_id={source.manifest.update_id} does not rebuild"
    )
