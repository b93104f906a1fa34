"""Lists the subdirectories that have a marker file, in the order in which they were completed."""

import logging
import os
import re
import time
from pathlib import Path
from typing import NamedTuple

from weightcast.errors import ConfigurationError

logger = logging.getLogger(__name__)

TIMESTAMP_RESOLUTION_NS = 10**9  # Of the coarsest file systems.
_MAX_CLOCK_OFFSET_NS = 60 * 10**9  # Between machines whose clocks are not synchronized.


class Position(NamedTuple):
    """Orders checkpoints by time first, because step numbers go backward after a restart."""

    clock_step_count: int  # Of the wall clock's backward steps before the first listing.
    completion_time_ns: int  # `file_time_ns`, or the first listing if that was earlier.
    file_time_ns: int  # The marker's mtime, or its ctime if the mtime was set to the future.
    step_numbers: tuple[int, ...]


class Checkpoint(NamedTuple):
    position: Position
    directory: Path
    marker_time_ns: int

    @property
    def name(self) -> str:
        return os.fsencode(self.directory.name).decode(errors="replace")

    @property
    def has_future_marker(self) -> bool:
        """If so, its position is only an upper bound."""
        return self.marker_time_ns > self.position.completion_time_ns + TIMESTAMP_RESOLUTION_NS


def find_possibly_newer(checkpoints: list[Checkpoint]) -> Checkpoint | None:
    """Return one that may be newer than the last of `checkpoints`, which appeared in one listing.

    A marker from the future is comparable only with others from the future, and only if their
    mtimes agree with their positions. If a small clock offset explains it, it also follows the
    markers that precede its position by more than that offset.
    """
    if not checkpoints or not (last := checkpoints[-1]).has_future_marker:
        return None
    completion_time_ns = last.position.completion_time_ns
    if (offset_ns := last.marker_time_ns - completion_time_ns) <= _MAX_CLOCK_OFFSET_NS:
        min_time_ns = completion_time_ns - offset_ns
        checkpoints = [item for item in checkpoints if item.marker_time_ns >= min_time_ns]
    for other in reversed(checkpoints):
        if not other.has_future_marker or other.marker_time_ns > last.marker_time_ns:
            return other
    return None


def parse_step_numbers(name: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall("[0-9]+", name)))


class CheckpointDirectory:
    def __init__(self, path: Path, marker_name: str) -> None:
        if not os.path.isdir(path):
            raise ConfigurationError(f"cannot watch {path}: it is not a directory")
        if not marker_name or os.path.isabs(marker_name):
            raise ConfigurationError(f"marker={marker_name!r} is not a relative file name")
        self.path = path.resolve()
        self.marker_name = marker_name
        # By the marker's mtime, which neither a rename nor a chmod changes.
        self._first_positions: dict[int, Position] = {}
        self._clock_step_count = 0
        self._max_position_time_ns: int | None = None  # Since the last backward step.
        self._unreadable_paths: set[str] = set()

    def list_checkpoints(self) -> list[Checkpoint]:
        """Return them from the oldest to the newest."""
        markers = self._read_markers()
        now_ns = time.time_ns()
        if self._max_position_time_ns is None:  # It bounds the positions that the log records.
            self._max_position_time_ns = now_ns
        elif now_ns < self._max_position_time_ns:
            self._clock_step_count += 1
            self._max_position_time_ns = now_ns
        checkpoints = []
        for path, status in markers.items():
            marker_time_ns = status.st_mtime_ns
            # The kernel sets the ctime when a program sets the mtime, and no program can set it.
            is_plausible = marker_time_ns <= status.st_ctime_ns + TIMESTAMP_RESOLUTION_NS
            file_time_ns = marker_time_ns if is_plausible else status.st_ctime_ns
            position = Position(self._clock_step_count, min(file_time_ns, now_ns), file_time_ns, ())
            if marker_time_ns not in self._first_positions:
                self._first_positions[marker_time_ns] = position
                self._max_position_time_ns = max(
                    self._max_position_time_ns, position.completion_time_ns
                )
            position = self._first_positions[marker_time_ns]._replace(
                step_numbers=parse_step_numbers(path.name)
            )
            checkpoints.append(Checkpoint(position, path, marker_time_ns))
        return sorted(checkpoints)

    def _read_markers(self) -> dict[Path, os.stat_result]:
        try:
            with os.scandir(self.path) as entries:
                # A link such as `latest`, or a hidden directory that is about to be renamed, would
                # repeat a checkpoint.
                paths = [
                    entry.path
                    for entry in entries
                    if entry.is_dir(follow_symlinks=False) and not entry.name.startswith(".")
                ]
        except OSError as error:
            self._log_unreadable_path(str(self.path), error)
            return {}
        markers = {}
        for path in paths:
            try:
                markers[Path(path)] = os.stat(os.path.join(path, self.marker_name))
            except FileNotFoundError:
                pass
            except OSError as error:
                self._log_unreadable_path(path, error)
        return markers

    def _log_unreadable_path(self, path: str, error: OSError) -> None:
        if path not in self._unreadable_paths:
            self._unreadable_paths.add(path)
            logger.warning("cannot read directory=%s error=%r", path, error.strerror)
