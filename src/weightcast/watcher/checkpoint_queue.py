"""Finds the checkpoints in a directory that are complete and newer than the last published one."""

import contextlib
import filecmp
import logging
import os
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3
from xxhash import xxh3_128_digest

from weightcast.config import KIB, MAX_VERSION_LAG, MIB
from weightcast.errors import ConfigurationError, InvalidWeightsError, WeightcastError
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, CONFIGURATION_NAME
from weightcast.log.entry import MAX_METADATA_BYTES, LogEntry
from weightcast.system.heap import allocate_buffer
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.model_directory import is_weight_file
from weightcast.tensors.source import Source, SourceFile
from weightcast.tensors.validation import check_model_layout

logger = logging.getLogger(__name__)

QUIET_SECONDS = 1.0  # For how long files that are newer than their marker must stay unchanged.
_SAMPLE_COUNT = 64
_MIN_SAMPLES_PER_FILE = 4
_SAMPLE_LENGTH = 16 * KIB
_HASH_LENGTH = 32  # In hexadecimal digits.
_BLOCK_SIZE = 4 * MIB  # It is part of the checksum's definition.
_SKIPPED_KEY = "skipped_checkpoint_fingerprints"  # In a version's metadata, by name.
# In a version's metadata if its marker was in the future: when the watcher listed the directory.
_LISTED_TIME_KEY = "checkpoint_listed_unix_ns"
_UNKNOWN_FINGERPRINT = ""  # Of an incomplete checkpoint that was skipped.
_MAX_SKIPPED_BYTES = MAX_METADATA_BYTES // 2  # Later entries get the rest.


class Checkpoint(NamedTuple):
    directory: Path
    marker_time_ns: int

    @property
    def name(self) -> str:
        return os.fsencode(self.directory.name).decode(errors="replace")


class _Weights(NamedTuple):
    file_names: list[str]
    fingerprint: str  # Of the files' names and sizes, and samples of their content.
    checksum: str = ""  # Of all their content. Only a checkpoint to be published has one.


class _Published(NamedTuple):
    name: str
    checksum: str  # Empty in the request IDs of earlier releases.
    request_id: str


class CheckpointQueue:
    """The subdirectories of `directory` that have a marker file, in order of its time.

    The request ID of a checkpoint has its fingerprint, its checksum and its marker's time, so the
    log tells a restarted watcher what was published. The metadata tells it what was skipped.
    """

    def __init__(
        self,
        directory: Path,
        marker_name: str,
        patterns: FilePatterns,
        read_head_request_id: Callable[[], str],
    ) -> None:
        if not os.path.isdir(directory):
            raise ConfigurationError(f"cannot watch {directory}: it is not a directory")
        if not marker_name or os.path.isabs(marker_name):
            raise ConfigurationError(f"marker={marker_name!r} is not a relative file name")
        self._directory = directory.resolve()
        self._marker_name = marker_name
        self._patterns = patterns
        self._read_head_request_id = read_head_request_id
        self._request_prefix = f"watch-{blake3(os.fsencode(self._directory)).hexdigest(8)}-"
        self._weights: dict[Checkpoint, _Weights | None] = {}  # Of those in the directory.
        self._published: dict[str, list[_Published]] = {}  # By fingerprint.
        # Of the published and the skipped checkpoints, by fingerprint.
        self._names: defaultdict[str, set[str]] = defaultdict(set)
        self._unrecorded_fingerprints: dict[str, str] = {}  # Of skipped ones, by name.
        self._copy_checksums: dict[str, str] = {}  # Of the first presumed copy, by fingerprint.
        self._last_published = _Published("", "", "")
        self._min_sort_key: tuple[int, list[int]] | None = None
        self._superseded: set[Checkpoint] = set()
        # In nanoseconds, from the last publish's listing or marker up to the newest published one.
        self._future_marker_times = range(0)
        self._listed_time_ns = 0
        self._is_starting = True
        self._unreadable_paths: set[str] = set()

    def restore_history(self, entries: Iterable[LogEntry]) -> bool:
        """Return whether a watcher of this directory has published before."""
        for entry in entries:
            if entry.request_id.startswith(self._request_prefix):
                name = str(entry.metadata.get("checkpoint"))
                published_time_ns = int(entry.published_unix_seconds * 1e9)
                listed_time_ns = entry.metadata.get(_LISTED_TIME_KEY, published_time_ns)
                self._record_request(entry.request_id, name, listed_time_ns)
                self._record_skipped(entry.metadata)
        return self._min_sort_key is not None

    def list_pending(self) -> list[Checkpoint]:
        """Return the checkpoints to try, in order. Publishing one supersedes the older ones.

        The newest comes first at the start, and if the trainer has outpaced the watcher.
        """
        checkpoints = self._list_checkpoints()
        self._listed_time_ns = time.time_ns()
        pending = []
        for checkpoint in checkpoints:
            if checkpoint in self._superseded:
                continue
            if self._min_sort_key is None or _get_sort_key(checkpoint) >= self._min_sort_key:
                pending.append(checkpoint)
            elif checkpoint not in self._weights and not self._is_starting:
                logger.warning(
                    "ignored: directory=%s has an older marker than checkpoint=%r",
                    checkpoint.directory,
                    self._last_published.name,
                )
        if checkpoints:
            self._weights = {item: self._weights.get(item) for item in checkpoints}
        if self._is_starting:
            self._superseded.update(filter(self._was_superseded_before_restart, pending))
            pending = [item for item in pending if item not in self._superseded]
        is_behind = self._is_starting or len(pending) > 1 + MAX_VERSION_LAG
        return pending[::-1] if is_behind else pending

    def create_request_id(self, checkpoint: Checkpoint) -> str:
        """Raise InvalidWeightsError if it is incomplete. A rename does not change the result."""
        weights = self._weights[checkpoint] = self._read_weights(checkpoint, is_candidate=True)
        start, end = self._request_prefix + weights.fingerprint, f"-{checkpoint.marker_time_ns}"
        published = self._published.get(weights.fingerprint, [])
        is_from_earlier_release = any(item.request_id == start + end for item in published)
        return start + end if is_from_earlier_release else start + weights.checksum + end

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
            is_equal = _compare_files(checkpoint, other, weights.file_names)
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
        for other in self._list_older(checkpoint):
            weights = self._get_weights(other)
            fingerprint = weights.fingerprint if weights else _UNKNOWN_FINGERPRINT
            is_relevant = weights is not None or other.marker_time_ns > self._listed_time_ns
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
        if checkpoint.marker_time_ns > self._listed_time_ns:
            metadata[_LISTED_TIME_KEY] = self._listed_time_ns
        return metadata | ({_SKIPPED_KEY: skipped} if skipped else {})

    def mark_published(
        self, checkpoint: Checkpoint, request_id: str, metadata: Mapping[str, Any]
    ) -> None:
        """`metadata` is that of the log's entry, which a repeated request does not change."""
        self._superseded &= self._weights.keys()
        self._superseded.update(self._list_older(checkpoint))
        self._is_starting = False
        self._record_request(request_id, checkpoint.name, self._listed_time_ns)
        self._record_skipped(metadata)

    def _was_superseded_before_restart(self, checkpoint: Checkpoint) -> bool:
        """Return whether it was published or skipped while its marker was in the future."""
        if checkpoint.marker_time_ns not in self._future_marker_times:
            return False
        if checkpoint.name in self._names[_UNKNOWN_FINGERPRINT]:
            return True
        weights = self._get_weights(checkpoint)
        return weights is not None and checkpoint.name in self._names[weights.fingerprint]

    def _list_older(self, checkpoint: Checkpoint) -> list[Checkpoint]:
        sort_key = _get_sort_key(checkpoint)
        return [other for other in self._weights if _get_sort_key(other) < sort_key]

    def _record_skipped(self, metadata: Mapping[str, Any]) -> None:
        for name, fingerprint in metadata.get(_SKIPPED_KEY, {}).items():
            self._names[fingerprint].add(name)
            self._unrecorded_fingerprints.pop(name, None)

    def _supersedes_other_weights(self, checkpoint: Checkpoint, weights: _Weights) -> bool:
        """Return whether another checkpoint or version has followed the last published one."""
        return self._min_sort_key is not None and (
            any(
                self._min_sort_key < _get_sort_key(other) < _get_sort_key(checkpoint)
                and not _compare_files(checkpoint, other, weights.file_names)
                for other in self._weights.keys() - self._superseded
            )
            or self._read_head_request_id() != self._last_published.request_id
        )

    def _record_request(self, request_id: str, name: str, listed_time_ns: int) -> None:
        hashes, _, marker_time = request_id.removeprefix(self._request_prefix).partition("-")
        self._last_published = _Published(name, hashes[_HASH_LENGTH:], request_id)
        self._published.setdefault(hashes[:_HASH_LENGTH], []).append(self._last_published)
        self._names[hashes[:_HASH_LENGTH]].add(name)
        # A marker from the future must not block those that follow it.
        marker_time_ns = min(int(marker_time), time.time_ns())
        start_ns = int(marker_time) + 1
        # Earlier releases did not record the skipped ones, which would then count as newer.
        if self._last_published.checksum:
            marker_time_ns = min(marker_time_ns, listed_time_ns)
            start_ns = marker_time_ns + 1
        stop_ns = max(int(marker_time) + 1, self._future_marker_times.stop)
        self._future_marker_times = range(start_ns, stop_ns)
        self._min_sort_key = _get_sort_key(Checkpoint(Path(name), marker_time_ns))

    def _get_weights(self, checkpoint: Checkpoint) -> _Weights | None:
        if self._weights[checkpoint] is None:
            with contextlib.suppress(WeightcastError):
                self._weights[checkpoint] = self._read_weights(checkpoint, is_candidate=False)
        return self._weights[checkpoint]

    def _read_weights(self, checkpoint: Checkpoint, *, is_candidate: bool) -> _Weights:
        with contextlib.closing(InputFiles(self._patterns)) as input_files:
            source = Source(input_files.open_files(checkpoint.directory))
            check_model_layout(source)
            files = [file for file in source.files if is_weight_file(file.name)]
            for name in (CONFIGURATION_NAME, ADAPTER_CONFIGURATION_NAME):
                if not files and any(file.name == name for file in source.files):
                    raise InvalidWeightsError(f"it has {name}, but no weights")
            files = files or [file for file in source.files if file.name != self._marker_name]
            if not files:
                raise InvalidWeightsError(f"it has no file other than {self._marker_name}")
            hasher = blake3()
            sample_count = max(_MIN_SAMPLES_PER_FILE, _SAMPLE_COUNT // len(files))
            for file in files:
                hasher.update(f"{file.name}\0{file.length}\0".encode())
                sample = memoryview(bytearray(min(_SAMPLE_LENGTH, file.length)))
                for index in range(sample_count):
                    file.copy_to((file.length - len(sample)) * index // (sample_count - 1), sample)
                    hasher.update(sample)
            if is_candidate and input_files.get_newest_time_ns() > checkpoint.marker_time_ns:
                time.sleep(QUIET_SECONDS)
                files_now = input_files.open_files(checkpoint.directory)
                if Source(files_now).file_specs != source.file_specs:
                    raise InvalidWeightsError("its files are still being written")
            input_files.verify_unchanged()
            checksum = _compute_checksum(files) if is_candidate else ""
        return _Weights(
            [file.name for file in files], hasher.hexdigest(_HASH_LENGTH // 2), checksum
        )

    def _list_checkpoints(self) -> list[Checkpoint]:
        """Ordered by the marker's time, because step numbers go backward after a restart."""
        checkpoints = []
        try:
            with os.scandir(self._directory) as entries:
                # A link such as `latest`, or a hidden directory that is about to be renamed, would
                # repeat a checkpoint.
                paths = [
                    entry.path
                    for entry in entries
                    if entry.is_dir(follow_symlinks=False) and not entry.name.startswith(".")
                ]
        except OSError as error:
            self._log_unreadable_path(str(self._directory), error)
            return []
        for path in paths:
            try:
                status = os.stat(os.path.join(path, self._marker_name))
                checkpoints.append(Checkpoint(Path(path), status.st_mtime_ns))
            except FileNotFoundError:
                pass
            except OSError as error:
                self._log_unreadable_path(path, error)
        return sorted(checkpoints, key=lambda item: (_get_sort_key(item), item.directory))

    def _log_unreadable_path(self, path: str, error: OSError) -> None:
        if path not in self._unreadable_paths:
            self._unreadable_paths.add(path)
            logger.warning("cannot read directory=%s error=%r", path, error.strerror)


def _compare_files(first: Checkpoint, second: Checkpoint, names: list[str]) -> bool | None:
    """Return whether the files are equal, or None if none differs and one is missing."""
    _, different, missing = filecmp.cmpfiles(
        first.directory, second.directory, names, shallow=False
    )
    return None if missing and not different else not different


def _compute_checksum(files: list[SourceFile]) -> str:
    def hash_block(index: int) -> None:
        file, offset = blocks[index]
        file.copy_to(offset, content := allocate_buffer(min(_BLOCK_SIZE, file.length - offset)))
        checksums[index] = xxh3_128_digest(content)

    blocks = [(file, offset) for file in files for offset in range(0, file.length, _BLOCK_SIZE)]
    checksums = [b""] * len(blocks)
    run_in_parallel(hash_block, range(len(blocks)), MAX_THREAD_COUNT)
    return blake3(b"".join(checksums)).hexdigest(_HASH_LENGTH // 2)


def _get_sort_key(checkpoint: Checkpoint) -> tuple[int, list[int]]:
    numbers = [int(digits) for digits in re.findall("[0-9]+", checkpoint.directory.name)]
    return checkpoint.marker_time_ns, numbers
