"""Finds the checkpoints in a directory that are complete and newer than the last published one."""

import contextlib
import logging
import os
import re
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3

from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import RequestConflictError, WeightcastError
from weightcast.log.entry import MAX_METADATA_BYTES, LogEntry
from weightcast.tensors.file_selection import FilePatterns
from weightcast.watcher.checkpoint_directory import (
    TIMESTAMP_RESOLUTION_NS,
    Checkpoint,
    CheckpointDirectory,
    Position,
    find_possibly_newer,
    parse_step_numbers,
)
from weightcast.watcher.checkpoint_weights import (
    HASH_LENGTH,
    Weights,
    compare_files,
    read_weights,
    verify_modification_times,
)

logger = logging.getLogger(__name__)

# Keys of a version's metadata.
_SKIPPED_KEY = "skipped_checkpoint_fingerprints"  # By name.
_COMPLETION_TIME_KEY = "checkpoint_listed_unix_ns"  # Only if it precedes the marker's time.
_SKIPPED_TIME_KEY = "skipped_checkpoint_marker_unix_ns"  # Only if it follows the marker's time.
_UNKNOWN_FINGERPRINT = ""  # Of an incomplete checkpoint that was skipped.
_MAX_SKIPPED_BYTES = MAX_METADATA_BYTES // 2  # Later entries get the rest.
# The prefix identifies the watched directory.
_REQUEST_ID = re.compile(r"(watch-[0-9a-f]{16}-)([0-9a-f]+)-(-?[0-9]+)")


class _Published(NamedTuple):
    name: str
    checksum: str  # Empty in the request IDs of earlier releases.
    request_id: str
    position: Position


class CheckpointQueue:
    """The subdirectories of `directory` that have a marker file, in order of completion.

    The request ID of a checkpoint has its fingerprint, its checksum and its marker's time, so the
    log tells a restarted watcher what was published. The metadata tells it what was skipped.
    """

    def __init__(
        self,
        directory: Path,
        marker_name: str,
        patterns: FilePatterns,
        read_head_request_id: Callable[[], str],
        read_revoked_versions: Callable[[], Collection[int]],
    ) -> None:
        self._directory = CheckpointDirectory(directory, marker_name)
        self._read_weights = partial(read_weights, marker_name=marker_name, patterns=patterns)
        self._read_head_request_id = read_head_request_id
        self._read_revoked_versions = read_revoked_versions
        self._request_prefix = f"watch-{blake3(os.fsencode(self._directory.path)).hexdigest(8)}-"
        self._weights: dict[Checkpoint, Weights | None] = {}  # Of those in the directory.
        self._published: dict[str, list[_Published]] = {}  # By fingerprint.
        # Of the published and the skipped checkpoints, by fingerprint.
        self._names: defaultdict[str, set[str]] = defaultdict(set)
        self._unrecorded_fingerprints: dict[str, str] = {}  # Of skipped ones, by name.
        self._copy_checksums: dict[str, str] = {}  # Of the first presumed copy, by fingerprint.
        self._last_published = _Published("", "", "", Position(0, -(1 << 63), 0, ()))
        self._superseded: set[Checkpoint] = set()
        self._max_restored_marker_time_ns = 0  # Of the checkpoints that the log records.
        self._is_starting = True
        self._entries: list[LogEntry] = []  # Of all watchers, until this one has published.
        self._history_prefixes = {self._request_prefix}  # Also of the directory's earlier paths.
        self._compared_checkpoints: set[Checkpoint] = set()  # With the entries of other paths.
        self._versions: dict[str, int] = {}  # Of all watchers, by fingerprint and checksum.
        self._published_markers: set[tuple[str, int]] = set()  # Names and times.
        # By name. None if the directory was published, or had a marker at this watcher's start.
        self._first_marker_times: dict[str, int | None] = {}
        self._has_listed = False
        self._selected_times: dict[Path, int] = {}

    def restore_history(self, entries: Iterable[LogEntry]) -> bool:
        """Return whether a watcher of this path has published before."""
        for entry in entries:
            if match := _REQUEST_ID.fullmatch(entry.request_id):
                self._entries.append(entry)
                self._versions[match[2]] = entry.version
        self._replay_entries()
        return bool(self._published)

    def _replay_entries(self) -> None:
        self._published.clear()
        for entry in self._entries:
            if _split_request_id(entry.request_id)[0] not in self._history_prefixes:
                continue
            name = str(entry.metadata.get("checkpoint"))
            _, checksum, marker_time_ns = self._parse_request_id(entry.request_id)
            published_time_ns = int(entry.published_unix_seconds * 1e9)
            time_ns = min(marker_time_ns, time.time_ns())
            # Earlier releases did not record the skipped ones, which would then count as newer.
            if checksum:
                time_ns = min(time_ns, entry.metadata.get(_COMPLETION_TIME_KEY, published_time_ns))
                self._max_restored_marker_time_ns = max(
                    self._max_restored_marker_time_ns,
                    entry.metadata.get(_SKIPPED_TIME_KEY, marker_time_ns),
                )
            position = Position(0, time_ns, time_ns, parse_step_numbers(name))
            self._record_publish(name, position, entry.request_id, entry.metadata)

    def _adopt_histories(self, checkpoints: list[Checkpoint]) -> None:
        """Continue the history of each other path that has had one of `checkpoints`."""
        checkpoints = [item for item in checkpoints if item not in self._compared_checkpoints]
        if not checkpoints:
            return
        self._compared_checkpoints.update(checkpoints)
        prefixes = set()
        for entry in self._entries:
            prefix, hashes, marker_time_ns = _split_request_id(entry.request_id)
            if prefix in self._history_prefixes or prefix in prefixes:
                continue
            skipped = entry.metadata.get(_SKIPPED_KEY, {})
            for checkpoint in checkpoints:
                delay_ns = checkpoint.marker_time_ns - marker_time_ns
                # A copy to another file system may round the time.
                is_same_time = abs(delay_ns) < TIMESTAMP_RESOLUTION_NS
                if not is_same_time and (delay_ns > 0 or checkpoint.name not in skipped):
                    continue
                if (weights := self._get_weights(checkpoint)) is None:
                    self._compared_checkpoints.discard(checkpoint)
                elif weights.fingerprint == skipped.get(checkpoint.name) or (
                    is_same_time and hashes.startswith(weights.fingerprint)
                ):
                    prefixes.add(prefix)
        if prefixes:
            logger.warning(
                "continuing a history: directory=%s has checkpoints that were watched under "
                "another path, so only newer ones than those are published",
                self._directory.path,
            )
            self._history_prefixes |= prefixes
            self._replay_entries()

    def list_pending(self) -> list[Checkpoint]:
        """Return the checkpoints to try, in order. Publishing one supersedes the older ones.

        The newest comes first at the start, and if the trainer has outpaced the watcher.
        """
        checkpoints = self._directory.list_checkpoints()
        new_checkpoints = {*checkpoints} - self._weights.keys()
        if checkpoints:
            self._weights = {item: self._weights.get(item) for item in checkpoints}
        for checkpoint in new_checkpoints:
            time_ns = checkpoint.marker_time_ns if self._has_listed else None
            self._first_marker_times.setdefault(checkpoint.name, time_ns)
        self._has_listed = True
        if self._entries:
            self._adopt_histories(checkpoints)
        pending = []
        for checkpoint in checkpoints:
            if checkpoint in self._superseded:
                continue
            if checkpoint.position < self._last_published.position:
                if checkpoint in new_checkpoints and not self._is_starting:
                    logger.warning(
                        "ignored: directory=%s has an older marker than checkpoint=%r",
                        checkpoint.directory,
                        self._last_published.name,
                    )
            elif self._is_starting and self._was_superseded_before_restart(checkpoint):
                self._superseded.add(checkpoint)
            else:
                pending.append(checkpoint)
        last_position = self._last_published.position
        arrivals = [i for i in pending if i in new_checkpoints and i.position > last_position]
        if rival := find_possibly_newer(arrivals):
            logger.error(
                "cannot order checkpoint=%r, whose marker's time is in the future, and "
                "checkpoint=%r: touch the newest one's marker, or wait for the next checkpoint",
                arrivals[-1].name,
                rival.name,
            )
            self._superseded.update(pending)
            return []
        is_behind = self._is_starting or len(pending) > 1 + MAX_VERSION_LAG
        return pending[::-1] if is_behind else pending

    def create_request_id(self, checkpoint: Checkpoint) -> str:
        """Select `checkpoint` for a publish. A rename does not change the result.

        Raises InvalidWeightsError if it is incomplete, and RequestConflictError if its marker has
        confirmed other weights.
        """
        marker_time_ns, previous = checkpoint.marker_time_ns, self._weights[checkpoint]
        may_be_rewritten = self._first_marker_times[checkpoint.name] != marker_time_ns
        weights = self._read_weights(
            checkpoint, is_candidate=True, may_be_rewritten=may_be_rewritten
        )
        self._weights[checkpoint], self._selected_times = weights, weights.modification_times
        for item in self._published.get(weights.fingerprint, []):
            has_marker = self._parse_request_id(item.request_id)[2] == marker_time_ns
            if has_marker and item.checksum in ("", weights.checksum):
                return item.request_id
        if (checkpoint.name, marker_time_ns) in self._published_markers or (
            previous is not None and _is_overwritten(checkpoint, previous, weights)
        ):
            raise RequestConflictError(
                "its weights have changed, but its marker has not: touch the marker if the "
                "checkpoint is complete"
            )
        return f"{self._request_prefix}{weights.fingerprint}{weights.checksum}-{marker_time_ns}"

    def verify_selected_files(self) -> None:
        """Raise InvalidWeightsError if a file has changed since `create_request_id` read it."""
        verify_modification_times(self._selected_times)

    def find_revoked_version(self, request_id: str) -> int | None:
        """Return the last version that a watcher has made of these weights, if it is revoked."""
        version = self._versions.get(_split_request_id(request_id)[1])
        return version if version and version in self._read_revoked_versions() else None

    def find_original(self, checkpoint: Checkpoint) -> str | None:
        """Return the name of an older checkpoint to which this one would roll the fleet back."""
        weights = self._weights[checkpoint]
        assert weights is not None, f"{checkpoint=} has no request ID"
        published = self._published.get(weights.fingerprint, [])
        original_names = [item.name for item in published if item.checksum == weights.checksum][:1]
        if checkpoint.name in (original_names or [item.name for item in published]):
            return None  # It was written again.
        last_name = self._last_published.name
        if weights.checksum == self._last_published.checksum:
            return last_name if self._supersedes_other_weights(checkpoint, weights) else None
        similar = [
            other
            for other in self._list_older(checkpoint)
            if (other_weights := self._get_weights(other))
            and other_weights.fingerprint == weights.fingerprint
        ]
        has_different_weights = False
        for other in reversed(similar):
            is_equal = compare_files(checkpoint, other, weights.file_names)
            has_different_weights |= is_equal is False
            if is_equal:
                if other.name != last_name or self._supersedes_other_weights(checkpoint, weights):
                    return other.name
                return None
        if original_names:
            return original_names[0]
        # Only samples remain of the others. They prove nothing if different weights share them.
        has_different_weights |= any(item.checksum for item in published)
        if has_different_weights or self._last_published in published:
            return None
        checksum = self._copy_checksums.setdefault(weights.fingerprint, weights.checksum)
        names = self._names[weights.fingerprint] | {other.name for other in similar}
        is_new = checksum != weights.checksum or checkpoint.name in names
        return None if is_new else min(names, default=None)

    def create_metadata(self, checkpoint: Checkpoint) -> dict[str, Any]:
        completion_time_ns = checkpoint.position.completion_time_ns
        older_checkpoints = self._list_older(checkpoint)
        for other in older_checkpoints:
            weights = self._get_weights(other)
            fingerprint = weights.fingerprint if weights else _UNKNOWN_FINGERPRINT
            is_relevant = weights is not None or other.marker_time_ns > completion_time_ns
            if is_relevant and other.name not in self._names[fingerprint]:
                self._names[fingerprint].add(other.name)
                self._unrecorded_fingerprints[other.name] = fingerprint
        skipped, byte_count = {}, 0
        for name, fingerprint in reversed(self._unrecorded_fingerprints.items()):
            byte_count += len(msgspec.json.encode({name: fingerprint}))
            if byte_count > _MAX_SKIPPED_BYTES:
                break
            skipped[name] = fingerprint
        metadata: dict[str, Any] = {"checkpoint": checkpoint.name}
        if completion_time_ns < checkpoint.marker_time_ns:
            metadata[_COMPLETION_TIME_KEY] = completion_time_ns
        skipped_time_ns = max(item.marker_time_ns for item in (checkpoint, *older_checkpoints))
        if skipped_time_ns > checkpoint.marker_time_ns:
            metadata[_SKIPPED_TIME_KEY] = skipped_time_ns
        return metadata | ({_SKIPPED_KEY: skipped} if skipped else {})

    def mark_published(
        self, checkpoint: Checkpoint, request_id: str, version: int, metadata: Mapping[str, Any]
    ) -> None:
        """`metadata` is that of the log's entry, which a repeated request does not change."""
        self._superseded &= self._weights.keys()
        self._superseded.update(self._list_older(checkpoint))
        self._is_starting = False
        self._entries = []
        self._versions[_split_request_id(request_id)[1]] = version
        self._record_publish(checkpoint.name, checkpoint.position, request_id, metadata)

    def _was_superseded_before_restart(self, checkpoint: Checkpoint) -> bool:
        """Return whether it was published or skipped while its marker was in the future."""
        last_time_ns = self._last_published.position.completion_time_ns
        if not last_time_ns < checkpoint.marker_time_ns <= self._max_restored_marker_time_ns:
            return False
        if checkpoint.name in self._names[_UNKNOWN_FINGERPRINT]:
            return True
        weights = self._get_weights(checkpoint)
        return weights is not None and checkpoint.name in self._names[weights.fingerprint]

    def _list_older(self, checkpoint: Checkpoint) -> list[Checkpoint]:
        return [other for other in self._weights if other.position < checkpoint.position]

    def _supersedes_other_weights(self, checkpoint: Checkpoint, weights: Weights) -> bool:
        """Return whether another checkpoint or version has followed the last published one."""
        return bool(self._published) and (
            any(
                self._last_published.position < other.position < checkpoint.position
                and not compare_files(checkpoint, other, weights.file_names)
                for other in self._weights.keys() - self._superseded
            )
            or self._read_head_request_id() != self._last_published.request_id
        )

    def _parse_request_id(self, request_id: str) -> tuple[str, str, int]:
        """Return the fingerprint, the checksum and the marker's time."""
        _, hashes, marker_time_ns = _split_request_id(request_id)
        return hashes[:HASH_LENGTH], hashes[HASH_LENGTH:], marker_time_ns

    def _record_publish(
        self, name: str, position: Position, request_id: str, metadata: Mapping[str, Any]
    ) -> None:
        fingerprint, checksum, marker_time_ns = self._parse_request_id(request_id)
        self._published_markers.add((name, marker_time_ns))
        self._first_marker_times[name] = None
        self._last_published = _Published(name, checksum, request_id, position)
        self._published.setdefault(fingerprint, []).append(self._last_published)
        self._names[fingerprint].add(name)
        for skipped_name, skipped_fingerprint in metadata.get(_SKIPPED_KEY, {}).items():
            self._names[skipped_fingerprint].add(skipped_name)
            self._unrecorded_fingerprints.pop(skipped_name, None)

    def _get_weights(self, checkpoint: Checkpoint) -> Weights | None:
        if self._weights[checkpoint] is None:
            with contextlib.suppress(WeightcastError):
                self._weights[checkpoint] = self._read_weights(checkpoint, is_candidate=False)
        return self._weights[checkpoint]


def _split_request_id(request_id: str) -> tuple[str, str, int]:
    """Return the directory's prefix, the fingerprint with the checksum, and the marker's time."""
    match = _REQUEST_ID.fullmatch(request_id)
    assert match is not None, f"{request_id=} is not a watcher's"
    return match[1], match[2], int(match[3])


def _is_overwritten(checkpoint: Checkpoint, previous: Weights, weights: Weights) -> bool:
    """Return whether weights that were ready to publish have changed, other than by new files."""
    paths = [checkpoint.directory / name for name in previous.file_names]
    return previous.checksum not in ("", weights.checksum) and any(
        weights.modification_times.get(path) != previous.modification_times.get(path)
        for path in paths
    )
