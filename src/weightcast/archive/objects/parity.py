"""The parity at the end of a segment, which corrects damage within one stripe of each payload.

A payload is divided into up to STRIPE_COUNT stripes of equal length, and its parity is their XOR.
The payloads' parities follow the last payload, in the same order. Earlier releases wrote none.
"""

from collections.abc import Sequence

import numpy

from weightcast.archive.objects.packs import SEGMENT_STRIDE
from weightcast.archive.pack import ChunkRecord
from weightcast.format.digest import hash_chunk

STRIPE_COUNT = 128  # A correction hashes the payload up to this many times.


def get_parity_length(payload_length: int) -> int:
    return -(-payload_length // STRIPE_COUNT)


def compute_parity(payload: bytes | memoryview) -> numpy.ndarray:
    content = numpy.frombuffer(payload, numpy.uint8)
    length = get_parity_length(content.size)
    stripe_count, rest_length = divmod(content.size, length or 1)
    stripes = content[: stripe_count * length].reshape(stripe_count, length)
    parity: numpy.ndarray = numpy.bitwise_xor.reduce(stripes)
    parity[:rest_length] ^= content[stripe_count * length :]
    return parity


def append_parity(payloads: Sequence[bytes | memoryview]) -> list[bytes | memoryview]:
    """Return the parts of the segment that holds `payloads`."""
    return [*payloads, b"".join(compute_parity(payload).data for payload in payloads)]


def locate_parity(record: ChunkRecord, records: Sequence[ChunkRecord]) -> int:
    """Return the offset of the parity of `record` in its segment. `records` are the pack's."""
    number = record.offset // SEGMENT_STRIDE
    return sum(
        item.length + (get_parity_length(item.length) if item.offset < record.offset else 0)
        for item in records
        if item.offset // SEGMENT_STRIDE == number
    )


def correct_payload(payload: memoryview, parity: memoryview, digest: bytes) -> memoryview | None:
    """Return the payload that has `digest`, or None unless the damage is within one stripe."""
    if not parity or len(parity) != get_parity_length(len(payload)):
        return None
    difference = compute_parity(payload) ^ numpy.frombuffer(parity, numpy.uint8)
    content = numpy.frombuffer(payload, numpy.uint8).copy()
    for start in range(0, content.size, difference.size):
        stripe = content[start : start + difference.size]
        stripe ^= difference[: stripe.size]
        if hash_chunk(content.data) == digest:
            return content.data
        stripe ^= difference[: stripe.size]
    return None


def correct_segment(
    content: bytes, used_records: Sequence[ChunkRecord], records: Sequence[ChunkRecord]
) -> bytes | None:
    """Return `content` in which the payloads and parities of `used_records` are intact.

    Return None if the segment is truncated, or a payload cannot be corrected.
    """
    segment = memoryview(bytearray(content))
    for record in used_records:
        payload = segment[record.offset % SEGMENT_STRIDE :][: record.length]
        parity = segment[locate_parity(record, records) :][: get_parity_length(record.length)]
        if len(parity) != get_parity_length(record.length):
            return None
        if hash_chunk(payload) != record.payload_digest:
            if (corrected := correct_payload(payload, parity, record.payload_digest)) is None:
                return None
            payload[:] = corrected
        parity[:] = compute_parity(payload).data
    return segment.tobytes()
