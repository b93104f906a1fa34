"""Reports the files that a process had open for writing, through inotify."""

import ctypes
import logging
import os
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import Generic, TypeVar

logger = logging.getLogger(__name__)

KeyT = TypeVar("KeyT")

_IN_CLOSE_WRITE = 0x8  # For a mapped file, it is sent when the mapping ends.
_IN_EXCL_UNLINK = 0x04000000
_EVENT = struct.Struct("iIII")  # Watch ID, mask, cookie, and length of the name that follows.
_READ_BYTES = 65536
_library = ctypes.CDLL(None, use_errno=True)


class WriteWatcher(Generic[KeyT]):
    """Logs a warning, and reports nothing, where the user's inotify limits are exhausted."""

    def __init__(self) -> None:
        self._descriptor = -1
        self._watches: dict[int, tuple[KeyT, Path]] = {}

    def add_files(self, key: KeyT, directory: Path, names: Iterable[str]) -> None:
        if self._descriptor < 0:
            self._descriptor = _library.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        for parent in {Path(name).parent for name in names}:
            path, mask = bytes(directory / parent), _IN_CLOSE_WRITE | _IN_EXCL_UNLINK
            if (
                self._descriptor < 0
                or (watch_id := _library.inotify_add_watch(self._descriptor, path, mask)) < 0
            ):
                cause = os.strerror(ctypes.get_errno())
                logger.warning("cannot watch for writes: directory=%s cause=%r", directory, cause)
                return
            self._watches[watch_id] = key, parent

    def remove_files(self, key: KeyT) -> None:
        for watch_id in [i for i, (other, _) in self._watches.items() if other is key]:
            del self._watches[watch_id]
            _library.inotify_rm_watch(self._descriptor, watch_id)

    def read_written_files(self) -> dict[KeyT, str]:
        """Return, by key, the name of one file that was closed since the last call."""
        try:
            events = os.read(self._descriptor, _READ_BYTES) if self._descriptor >= 0 else b""
        except BlockingIOError:
            return {}
        names, offset = {}, 0
        while offset < len(events):
            watch_id, mask, _, length = _EVENT.unpack_from(events, offset)
            offset += _EVENT.size + length
            if mask & _IN_CLOSE_WRITE and watch_id in self._watches:
                key, parent = self._watches[watch_id]
                name = os.fsdecode(events[offset - length : offset].rstrip(b"\0"))
                names[key] = str(parent / name)
        return names

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
        self._descriptor, self._watches = -1, {}
