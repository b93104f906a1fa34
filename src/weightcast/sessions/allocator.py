"""Assigns a gateway process's new sessions to blocks of its own. No I/O."""

import math
import secrets

from weightcast.sessions.messages import (
    BLOCK_SESSION_COUNT,
    BlockHeader,
    SessionKind,
)
from weightcast.sessions.record import BLOCK_ID_BYTES, SessionRecord, create_record

# Of a session's lifetime: by how much its block may outlast it, and so keep its version.
MAX_OVERHANG_SHARE = 1 / 16
MIN_WINDOW_SECONDS = 0.125
MAX_WINDOW_SECONDS = 64.0  # Also the longest time for which a block gets new sessions.
_KEY_BYTES = 16


class SessionAllocator:
    def __init__(self) -> None:
        # The header and the next index, by the kind, version, digest and deadline.
        self._blocks: dict[tuple[SessionKind, int, str, float], tuple[BlockHeader, int]] = {}
        self._reset_seconds = -math.inf

    def allocate_session(
        self,
        kind: SessionKind,
        version: int,
        digest: str,
        start_seconds: float,
        lifetime_seconds: float,
    ) -> SessionRecord:
        if start_seconds >= self._reset_seconds:
            self._blocks.clear()
            self._reset_seconds = start_seconds + MAX_WINDOW_SECONDS
        # A power of two, so that sessions with different lifetimes share deadlines.
        max_window_seconds = min(MAX_OVERHANG_SHARE * lifetime_seconds, MAX_WINDOW_SECONDS)
        window_seconds = 2.0 ** math.floor(math.log2(max(max_window_seconds, MIN_WINDOW_SECONDS)))
        end_seconds = start_seconds + lifetime_seconds
        deadline_seconds = end_seconds + -end_seconds % window_seconds
        group = kind, version, digest, deadline_seconds
        header, index = self._blocks.get(group, (None, BLOCK_SESSION_COUNT))
        if header is None or index == BLOCK_SESSION_COUNT:
            block_id, key = secrets.token_hex(BLOCK_ID_BYTES), secrets.token_bytes(_KEY_BYTES)
            times = start_seconds, deadline_seconds - start_seconds
            header, index = BlockHeader(block_id, key, kind, version, digest, *times), 0
        self._blocks[group] = header, index + 1
        return create_record(header, index, start_seconds, lifetime_seconds)
