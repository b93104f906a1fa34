"""How a chunk's content is represented on the wire and in the archive."""

from enum import IntEnum
from typing import NamedTuple


class Encoding(IntEnum):
    RAW = 0  # The payload is the content.
    COMPRESSED = 1  # The payload decodes by itself.
    DELTA = 2  # The payload decodes against a base. Concatenated payloads form a chain.


class EncodedChunk(NamedTuple):
    encoding: Encoding
    payload: bytes | memoryview  # Never longer than the content.
