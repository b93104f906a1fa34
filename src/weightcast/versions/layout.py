"""The files through which an agent and its workers share a data directory.

    admission            the admission record
    agent.sock           change notices to workers, load reports from them
    changes.sock         where two versions differ, for engines that patch their memory
    fallback-ADDRESS     the version that a worker serves while a newer one fails to load
    slots/ID/            a spare or downloading slot, which no worker opens
    versions/VERSION/    a committed slot:
        files/           the version's files
        manifest.json    of the whole version
        partition        INDEX/COUNT: which of its files are here. Without it, all are
        record           a header and the log entry; a shared flock on this file is a pin

Each committed version has a new `record` inode, so its header outlives the slot's reuse.
"""

import os
import struct
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import msgspec

from weightcast.errors import ConfigurationError
from weightcast.format.manifest import Manifest
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.log.entry import LogEntry

# Of ADMISSION_FILE and the messages on SOCKET_FILE. A worker with another one admits nothing.
LAYOUT_FORMAT_VERSION = 3
_RECORD_FORMAT_VERSION = 1  # Of a slot, which an agent keeps across an upgrade.

ADMISSION_FILE = "admission"
SOCKET_FILE = "agent.sock"
CHANGES_SOCKET_FILE = "changes.sock"
SLOTS_DIRECTORY = "slots"
VERSIONS_DIRECTORY = "versions"
FILES_DIRECTORY = "files"
MANIFEST_FILE = "manifest.json"
PARTITION_FILE = "partition"
RECORD_FILE = "record"

_HEADER = struct.Struct("<BBd")


class SlotState(IntEnum):
    RESIDENT = 1
    EVICTING = 2  # New pins are refused. Requests that can move do so by the deadline.
    REVOKING = 3  # The slot is needed now. Every pin is about to be revoked.
    REMOVED = 4  # The content may be overwritten at any time.


class RecordHeader(NamedTuple):
    state: SlotState
    eviction_boot_seconds: float = 0.0  # The deadline.


def get_version_directory(directory: Path, version: int) -> Path:
    return directory / VERSIONS_DIRECTORY / str(version)


def read_manifest(slot_directory: Path) -> Manifest:
    """Return a manifest that lists only the files in the slot."""
    manifest = read_whole_manifest(slot_directory)
    files = manifest.select_files(read_partition(slot_directory))
    return msgspec.structs.replace(manifest, files=files)


def read_partition(slot_directory: Path) -> Partition:
    try:
        return Partition.parse((slot_directory / PARTITION_FILE).read_text())
    except FileNotFoundError:
        return WHOLE_VERSION


def read_whole_manifest(slot_directory: Path) -> Manifest:
    return msgspec.json.decode((slot_directory / MANIFEST_FILE).read_bytes(), type=Manifest)


def write_header(descriptor: int, header: RecordHeader) -> None:
    os.pwrite(descriptor, _HEADER.pack(_RECORD_FORMAT_VERSION, *header), 0)


def read_header(descriptor: int) -> RecordHeader:
    """Return the header of a `record` file. A damaged header or another format is REMOVED."""
    try:
        format_version, state, deadline = _HEADER.unpack(os.pread(descriptor, _HEADER.size, 0))
        header = RecordHeader(SlotState(state), deadline)
    except (struct.error, ValueError):
        return RecordHeader(SlotState.REMOVED)
    return header if format_version == _RECORD_FORMAT_VERSION else RecordHeader(SlotState.REMOVED)


def write_entry(descriptor: int, entry: LogEntry) -> None:
    content = msgspec.msgpack.encode(entry)
    os.pwrite(descriptor, content, _HEADER.size)
    os.ftruncate(descriptor, _HEADER.size + len(content))


def read_entry(descriptor: int) -> LogEntry:
    content = os.pread(descriptor, os.fstat(descriptor).st_size, _HEADER.size)
    return msgspec.msgpack.decode(content, type=LogEntry)


_INTACT_PREFIXES = frozenset(
    bytes((_RECORD_FORMAT_VERSION, state)) for state in SlotState if state != SlotState.REMOVED
)


def is_content_intact(descriptor: int) -> bool:
    """A cheaper `read_header(descriptor).state != REMOVED`, which runs before every token."""
    return os.pread(descriptor, 2, 0) in _INTACT_PREFIXES


def check_format_version(format_version: int) -> None:
    if format_version != LAYOUT_FORMAT_VERSION:
        raise ConfigurationError(
            f"the agent directory has {format_version=}, but this release uses "
            f"{LAYOUT_FORMAT_VERSION}: run the same release of the agent and its workers"
        )
