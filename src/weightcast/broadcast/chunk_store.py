"""The part of a transfer that threads share: who may write a chunk, and whether it is verified."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Protocol

from weightcast.broadcast import decoders
from weightcast.errors import ChecksumMismatchError
from weightcast.format.codec import decode_and_hash_chunk
from weightcast.format.digest import DIGEST_SIZE, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.version_data import VersionData

INTERRUPT_GRACE_SECONDS = 0.05


class StoreUser(Protocol):
    def interrupt(self) -> None:
        """Make the user's thread leave any socket call that it is blocked in."""


class ChunkStore:
    """A chunk has one writer at a time, and none once it is verified or the store is closed."""

    def __init__(
        self,
        data: VersionData,
        base: VersionData | None,
        on_chunk: Callable[[int, EncodedChunk], None] | None,
        *,
        is_complete: bool,
    ) -> None:
        self.data = data
        self.base = base  # Cleared once the download no longer needs it.
        self.trusted_digests: bytes | None = None
        self.is_closed = False
        self._on_chunk = on_chunk
        self._is_verified = bytearray([is_complete]) * data.layout.chunk_count
        self._writers: dict[int, StoreUser] = {}
        self._reserved_indexes: set[int] = set()
        self._was_reserved = bytearray(data.layout.chunk_count)
        self._users: dict[object, StoreUser | None] = {}  # None for one that never blocks.
        self._condition = threading.Condition()
        self._processes = None if is_complete else decoders.start_processes(data.manifest)
        self._has_same_files = base is not None and base.manifest.files == data.manifest.files

    @contextlib.contextmanager
    def use_files(self, user: StoreUser | None) -> Iterator[bool]:
        """Yield whether the files may be used; if so they stay valid inside the block."""
        token = object()
        with self._condition:
            is_open = not self.is_closed
            if is_open:
                self._users[token] = user
        try:
            yield is_open
        finally:
            with self._condition:
                self._users.pop(token, None)
                self._condition.notify_all()

    @contextlib.contextmanager
    def claim_chunk(self, index: int, user: StoreUser, *, may_preempt: bool) -> Iterator[bool]:
        """Yield whether `user` is now the chunk's writer. Call it inside `use_files`.

        With `may_preempt`, the caller holds the whole payload, so a writer that is still waiting
        for its own source is interrupted.
        """
        with self._condition:
            while may_preempt and (writer := self._writers.get(index)) is not None:
                if not self._condition.wait_for(
                    lambda: self._writers.get(index) is not writer, INTERRUPT_GRACE_SECONDS
                ):
                    writer.interrupt()
            is_claimed = self._is_free(index)
            if is_claimed:
                self._writers[index] = user
        try:
            yield is_claimed
        finally:
            if is_claimed:
                with self._condition:
                    del self._writers[index]
                    self._condition.notify_all()

    def write_chunk(self, index: int, chunk: EncodedChunk, digest: bytes) -> None:
        """Decode a claimed chunk into the files, then verify it."""
        base = self.base
        if chunk.encoding is Encoding.DELTA and base is None:
            raise ChecksumMismatchError(f"chunk {index=} is a delta, but there is no base")
        actual_digest = decode_and_hash_chunk(chunk, self.data, index, base)
        self._accept_chunk(index, chunk, digest, actual_digest)

    def reserve_chunk(self, index: int, digest: bytes) -> bool:
        """Set a missing chunk aside for `write_reserved_chunk`; return whether it was free.

        A chunk is reserved once. Otherwise the event loop could handle the first decoding's failure
        after the second's start, and request a verified chunk forever.
        """
        with self._condition:
            if is_free := self._is_free(index) and not self._was_reserved[index]:
                self._was_reserved[index] = True
                self._reserved_indexes.add(index)
                self.data.set_chunk_digest(index, digest)  # Relayed with the payload.
            return is_free

    def write_reserved_chunk(self, index: int, chunk: EncodedChunk) -> None:
        try:
            with self.use_files(None) as is_open:
                if is_open:
                    self._rebuild_chunk(index, chunk, self.data.get_chunk_digest(index))
        finally:
            with self._condition:
                self._reserved_indexes.remove(index)

    def verify_chunk(self, index: int, chunk: EncodedChunk, digest: bytes) -> None:
        """Check the content that the writer of a claimed chunk has put in the files."""
        self._accept_chunk(index, chunk, digest, self._hash_chunk(index))

    def is_verified(self, index: int) -> bool:
        return bool(self._is_verified[index])

    def require_digests(self, table: bytes) -> list[int]:
        """Accept only these digests from now on; unverify and return the chunks that differ."""
        with self._condition:
            self.trusted_digests = table
            indexes = [
                index
                for index, is_verified in enumerate(self._is_verified)
                if is_verified and not self._is_trusted(index, self.data.get_chunk_digest(index))
            ]
            for index in indexes:
                self._is_verified[index] = False
        return indexes

    def recheck_chunk(self, index: int) -> bool:
        """Hash a verified chunk again, and return False if it has changed."""
        with self.use_files(None) as is_open:
            if not is_open or not self._is_verified[index]:
                return True
            return hash_chunk(self.data.get_chunk(index)) == self.data.get_chunk_digest(index)

    def unverify_chunk(self, index: int) -> None:
        """Permit writes to a chunk. A complete version then accepts only the same content."""
        with self._condition:
            if all(self._is_verified):
                self.trusted_digests = self.trusted_digests or bytes(self.data.chunk_digests)
            self._is_verified[index] = False

    def has_users(self) -> bool:
        with self._condition:
            return bool(self._users)

    def wait_for_users(self) -> None:
        """Block until every current user has left the files, interrupting those that linger."""
        with self._condition:
            tokens = set(self._users)
            while not self._condition.wait_for(
                lambda: tokens.isdisjoint(self._users), INTERRUPT_GRACE_SECONDS
            ):
                for token in tokens.intersection(self._users):
                    if (user := self._users[token]) is not None:
                        user.interrupt()

    def _hash_chunk(self, index: int) -> bytes:
        digest = None if self._processes is None else self._processes.hash_chunk(self.data, index)
        return digest or hash_chunk(self.data.get_chunk(index))

    def _rebuild_chunk(self, index: int, chunk: EncodedChunk, digest: bytes) -> None:
        base, actual_digest = self.base, None
        if self._processes is not None and base is not None and self._has_same_files:
            actual_digest = self._processes.rebuild_chunk(chunk.payload, self.data, index, base)
        if actual_digest is None:
            self.write_chunk(index, chunk, digest)
        else:
            self._accept_chunk(index, chunk, digest, actual_digest)

    def _accept_chunk(
        self, index: int, chunk: EncodedChunk, digest: bytes, actual_digest: bytes
    ) -> None:
        if actual_digest != digest:
            raise ChecksumMismatchError(f"chunk {index=} does not match digest={digest.hex()}")
        if not self._is_trusted(index, digest):
            raise ChecksumMismatchError(f"chunk {index=} is not the committed content")
        self.data.set_chunk_digest(index, digest)
        if self._on_chunk is not None:
            self._on_chunk(index, chunk)
        with self._condition:
            if not self._is_trusted(index, digest):
                raise ChecksumMismatchError(f"the trusted digest of chunk {index=} has changed")
            self._is_verified[index] = True

    def _is_free(self, index: int) -> bool:
        is_busy = index in self._writers or index in self._reserved_indexes
        return not is_busy and not self._is_verified[index]

    def _is_trusted(self, index: int, digest: bytes) -> bool:
        table = self.trusted_digests
        return table is None or table[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE] == digest
