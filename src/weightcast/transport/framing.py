"""Length-prefixed frames with a keyed, sequence-numbered BLAKE3 tag. No I/O."""

import hmac
import struct
from collections.abc import Iterator

from blake3 import blake3

from weightcast.config import KIB, MIB
from weightcast.errors import LimitExceededError, ProtocolError

MAX_FRAME_SIZE = 32 * MIB
MAX_HANDSHAKE_FRAME_SIZE = 4 * KIB
_HEADER = struct.Struct("<II")  # The length and its complement, so a corrupt length fails at once.
_TAG_SIZE = 16
_HANDSHAKE_KEY = bytes(32)


class _FrameDirection:
    def __init__(self) -> None:
        self._key = _HANDSHAKE_KEY
        self._max_frame_size = MAX_HANDSHAKE_FRAME_SIZE
        self._sequence_number = 0

    def set_key(self, key: bytes) -> None:
        """End the handshake: later frames carry a tag under `key` and may be full-sized."""
        self._key = key
        self._max_frame_size = MAX_FRAME_SIZE

    def _compute_tag(self, body: bytes | bytearray) -> bytes:
        self._sequence_number += 1
        hasher = blake3(self._sequence_number.to_bytes(8, "little"), key=self._key)
        return hasher.update(body).digest(_TAG_SIZE)


class FrameEncoder(_FrameDirection):
    def encode_frame(self, body: bytes) -> bytes:
        if (frame_size := len(body)) > self._max_frame_size:
            raise LimitExceededError(f"{frame_size=} exceeds the limit of {self._max_frame_size}")
        header = _HEADER.pack(frame_size, frame_size ^ 0xFFFFFFFF)
        return b"".join((header, body, self._compute_tag(body)))


class FrameDecoder(_FrameDirection):
    def __init__(self) -> None:
        super().__init__()
        self._buffer = bytearray()

    def decode_frames(self, data: bytes) -> Iterator[bytearray]:
        """Append `data` and yield each complete body. After a ProtocolError, close the peer."""
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER.size:
            frame_size, complement = _HEADER.unpack_from(buffer)
            if frame_size ^ complement != 0xFFFFFFFF:
                raise ProtocolError("the frame header is corrupt, or the peer is not weightcast")
            if frame_size > self._max_frame_size:
                raise ProtocolError(f"{frame_size=} exceeds the limit of {self._max_frame_size}")
            end = _HEADER.size + frame_size
            if len(buffer) < end + _TAG_SIZE:
                return
            body = buffer[_HEADER.size : end]
            if not hmac.compare_digest(self._compute_tag(body), buffer[end : end + _TAG_SIZE]):
                raise ProtocolError(f"a frame with {frame_size=} failed its integrity check")
            del buffer[: end + _TAG_SIZE]
            yield body
