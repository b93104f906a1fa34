"""The newest log entry that a host has seen. The host follows no log that would go back on it."""

import contextlib
import os
from functools import cached_property
from pathlib import Path

import msgspec

from weightcast.log.client import LogClient
from weightcast.log.disk_loss import describe_lost_entry
from weightcast.log.entry import ClusterSettings, LogEntry, compute_entry_digest

WITNESS_FILE = "log_witness"
_RECORD_BYTES = 512  # Of JSON with trailing spaces. An overwrite then needs no space.


class KnownEntry(msgspec.Struct, frozen=True):
    lineage_id: str
    cluster_id: str
    version: int
    entry_digest: str


class LogWitness:
    """With `directory`, the entry outlasts the process. Lock the directory before the first use."""

    def __init__(self, directory: Path | None = None) -> None:
        self._path = directory / WITNESS_FILE if directory else None

    @cached_property
    def known(self) -> KnownEntry | None:
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            if self._path is not None:
                return msgspec.json.decode(self._path.read_bytes(), type=KnownEntry)
        return None

    def record_head(self, settings: ClusterSettings, head: LogEntry) -> KnownEntry:
        """Call it before any worker can run `head`."""
        self.known = KnownEntry(
            settings.lineage_id, settings.cluster_id, head.version, compute_entry_digest(head)
        )
        if self._path is not None:
            # A file system without space for the first record has none for a version either.
            with contextlib.suppress(OSError):
                descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
                with open(descriptor, "wb", buffering=0) as file:
                    file.write(msgspec.json.encode(self.known).ljust(_RECORD_BYTES))
        return self.known


async def describe_contradiction(
    known: KnownEntry | None, log: LogClient, head: LogEntry | None
) -> str:
    """Return why a host that has seen `known` must not follow `log`, or an empty string.

    `head` must have been read after `known`. A new cluster has its own version numbers.
    """
    settings = await log.read_settings()
    if known is None or known.lineage_id != settings.lineage_id:
        return ""
    is_new_cluster = known.cluster_id != settings.cluster_id
    is_declared = is_new_cluster and known.version < settings.min_next_version
    if is_declared and (head is None or head.version >= settings.min_next_version):
        return ""
    if await log.read_entry_digest(known.version, head) == known.entry_digest:
        return ""
    return describe_lost_entry(known.version, head, settings)
