"""The packs of an archive, their chains and their known damage, wherever they are stored."""

import asyncio
import contextlib
import errno
import logging
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from weakref import WeakKeyDictionary

from weightcast.archive.messages import PackSummary
from weightcast.archive.rebuilt_chunk import RebuiltChunk
from weightcast.archive.retention import find_required_packs
from weightcast.errors import (
    ChecksumMismatchError,
    NotReadyError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import ChunkLayout
from weightcast.store.interface import FileRange, PayloadHeader
from weightcast.system.idle import create_executor
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import call_on_loop

logger = logging.getLogger(__name__)

_RESOURCE_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # The pack is not at fault.

UnreadPayload = FileRange | Callable[[], memoryview]


@dataclass
class StoredPack:
    summary: PackSummary
    size: int
    stored_boot_seconds: float = field(default_factory=get_boot_seconds)
    is_corrupt: bool = False  # Its intact chunks stay readable until a repair replaces it.
    # Set if its deltas are as published, and wrong. Then it is no base for further deltas.
    rebuild_error: str = ""
    is_compared_with_log: bool = False
    lacks_deltas: bool = False  # The publisher sent some. Only a hint, which a restart loses.
    has_deltas_file: bool = False  # `size` includes it.

    @cached_property
    def chunk_count(self) -> int:
        return ChunkLayout(self.summary.manifest).chunk_count


class PackCatalog(ABC):
    """Create and change it on the event loop. Its reads block, and run on any thread."""

    def __init__(
        self, thread_count: int, max_rebuild_count: int, on_corruption: Callable[[], object]
    ) -> None:
        self.packs: dict[str, StoredPack] = {}
        self.storage_error = ""  # Why storing a version failed, until the next one is stored.
        self.is_space_error = True  # Whether lack of space caused `storage_error`.
        self.executor = create_executor(thread_count, "archive")
        # For a storage with a long latency: its threads read the next payloads of a chain.
        self.prefetch_pool: Executor | None = None
        self.rebuild_permits = threading.Semaphore(max_rebuild_count)  # Never held while sending.
        # Each reader's last rebuilt chunk, with its index. The owner clears it periodically,
        # because an idle or uncollected reader would keep the chunk's temporary file.
        self.last_chunks: WeakKeyDictionary[object, tuple[int, RebuiltChunk]] = WeakKeyDictionary()
        self._on_corruption = on_corruption
        self._loop = asyncio.get_running_loop()

    @abstractmethod
    def read_table(self, update_id: str, *, verify: bool = True) -> ChunkTable: ...

    @abstractmethod
    def open_payload(
        self, update_id: str, index: int, *, reads_replaced_pack: bool = False
    ) -> tuple[PayloadHeader, UnreadPayload]:
        """`reads_replaced_pack` requires `has_deltas_file`. The reader verifies the payload."""

    def get_scratch_directory(self) -> Path | None:
        """Return the directory for rebuilt chunks, or None to keep them in memory."""
        return None

    def get_chain(self, update_id: str) -> list[StoredPack] | None:
        """Return the packs that rebuild `update_id`, oldest first, or None if one is missing."""
        chain: list[StoredPack] = []
        next_update_id: str | None = update_id
        while next_update_id is not None:
            pack = self.packs.get(next_update_id)
            if pack is None or len(chain) >= len(self.packs):
                return None
            chain.append(pack)
            next_update_id = pack.summary.base_update_id
        return chain[::-1]

    def is_rebuildable(self, update_id: str) -> bool:
        chain = self.get_chain(update_id)
        return chain is not None and not any(pack.is_corrupt for pack in chain)

    def is_corrupt(self, update_id: str) -> bool:
        return (pack := self.packs.get(update_id)) is not None and pack.is_corrupt

    def is_usable_base(self, update_id: str) -> bool:
        return self.is_rebuildable(update_id) and self.find_invalid_pack(update_id) is None

    def require_intact_chain(self, update_id: str) -> list[StoredPack]:
        self.get_pack(update_id)
        if not self.is_usable_base(update_id):
            raise VersionUnavailableError(f"a pack that {update_id=} needs is missing or damaged")
        return self.get_chain(update_id) or []

    def has_damaged_chain(self, update_id: str) -> bool:
        """Return whether a stored pack that `update_id` needs is corrupt or invalid."""
        bases = {key: pack.summary.base_update_id for key, pack in self.packs.items()}
        packs = map(self.packs.get, find_required_packs(bases, [update_id]))
        return any(pack and (pack.is_corrupt or pack.rebuild_error) for pack in packs)

    def find_invalid_pack(self, update_id: str) -> StoredPack | None:
        """Return the oldest pack in the chain of `update_id` that is known not to rebuild."""
        return next((pack for pack in self.get_chain(update_id) or () if pack.rebuild_error), None)

    def get_pack(self, update_id: str) -> StoredPack:
        if (pack := self.packs.get(update_id)) is None:
            raise VersionUnavailableError(f"update_id={update_id[:32]} is not in the archive")
        return pack

    @contextlib.contextmanager
    def detect_corruption(self, update_id: str) -> Iterator[None]:
        """If the block fails to read the pack, mark it, so that it is refilled."""
        pack = self.packs.get(update_id)
        try:
            yield
        except (OSError, ChecksumMismatchError) as error:
            self.get_pack(update_id)  # Raises if the pack was dropped meanwhile.
            if isinstance(error, OSError) and error.errno in _RESOURCE_ERROR_NUMBERS:
                raise NotReadyError(f"cannot read the pack of {update_id=}: {error}") from error
            if pack is not None:
                self.mark_corrupt(pack, str(error))
            raise ChecksumMismatchError(f"the pack of {update_id=} is corrupt: {error}") from error

    def mark_invalid(self, update_id: str, index: int) -> ChecksumMismatchError:
        """Record that intact payloads do not rebuild a chunk, and return the error to raise."""
        cause = f"the publisher's payload of chunk {index=} of {update_id=} does not rebuild"
        if (pack := self.packs.get(update_id)) is not None and not pack.rebuild_error:
            self.read_table(update_id)  # Raises if the stored row is at fault.
            logger.error("invalid pack: cause=%r", cause)
            pack.rebuild_error = cause
        return ChecksumMismatchError(cause)

    def mark_corrupt(self, pack: StoredPack, cause: str) -> None:
        if not pack.is_corrupt:
            logger.error("corrupt pack: update_id=%s cause=%r", pack.summary.update_id, cause)
            pack.is_corrupt = True
            call_on_loop(self._loop, self._on_corruption)
