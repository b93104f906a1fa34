"""Identifies a checkpoint by the content of its weight files."""

import contextlib
import filecmp
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3
from xxhash import xxh3_128_digest

from weightcast.config import KIB, MIB
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, CONFIGURATION_NAME
from weightcast.system.heap import allocate_buffer
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.model_directory import is_weight_file
from weightcast.tensors.source import Source, SourceFile
from weightcast.tensors.validation import check_model_layout
from weightcast.watcher.checkpoint_directory import TIMESTAMP_RESOLUTION_NS, Checkpoint

QUIET_SECONDS = 1.0  # For how long files that are newer than their marker must stay unchanged.
_SAMPLE_COUNT = 64
_MIN_SAMPLES_PER_FILE = 4
_SAMPLE_LENGTH = 16 * KIB
HASH_LENGTH = 32  # In hexadecimal digits.
_BLOCK_SIZE = 4 * MIB  # It is part of the checksum's definition.


class Weights(NamedTuple):
    file_names: list[str]
    fingerprint: str  # Of the files' names and sizes, and samples of their content.
    checksum: str  # Of all their content. Empty unless the checkpoint is to be published.
    modification_times: dict[Path, int]  # Of all selected files, in nanoseconds.


def read_weights(
    checkpoint: Checkpoint,
    marker_name: str,
    patterns: FilePatterns,
    *,
    is_candidate: bool,
    may_be_rewritten: bool = False,
) -> Weights:
    """Raise InvalidWeightsError if the checkpoint is incomplete.

    `may_be_rewritten` means that its directory may also hold files of another step.
    """
    with contextlib.closing(InputFiles(patterns)) as input_files:
        source = Source(input_files.open_files(checkpoint.directory))
        check_model_layout(source)
        files = [file for file in source.files if is_weight_file(file.name)]
        for name in (CONFIGURATION_NAME, ADAPTER_CONFIGURATION_NAME):
            if not files and any(file.name == name for file in source.files):
                raise InvalidWeightsError(f"it has {name}, but no weights")
        files = files or [file for file in source.files if file.name != marker_name]
        if not files:
            raise InvalidWeightsError(f"it has no file other than {marker_name}")
        times = input_files.get_modification_times()
        if may_be_rewritten:
            _check_partial_rewrite(checkpoint, [file.name for file in files], times)
        hasher = blake3()
        sample_count = max(_MIN_SAMPLES_PER_FILE, _SAMPLE_COUNT // len(files))
        for file in files:
            hasher.update(f"{file.name}\0{file.length}\0".encode())
            sample = memoryview(bytearray(min(_SAMPLE_LENGTH, file.length)))
            for index in range(sample_count):
                file.copy_to((file.length - len(sample)) * index // (sample_count - 1), sample)
                hasher.update(sample)
        if is_candidate and max(times.values()) > checkpoint.marker_time_ns:
            time.sleep(QUIET_SECONDS)
            files_now = input_files.open_files(checkpoint.directory)
            if Source(files_now).file_specs != source.file_specs:
                raise InvalidWeightsError("its files are still being written")
        input_files.verify_unchanged()
        checksum = ""
        if is_candidate:
            marker_path = checkpoint.directory / marker_name
            verify_modification_times({marker_path: checkpoint.marker_time_ns})
            checksum = _compute_checksum(files)
    fingerprint = hasher.hexdigest(HASH_LENGTH // 2)
    return Weights([file.name for file in files], fingerprint, checksum, times)


def verify_modification_times(times: Mapping[Path, int]) -> None:
    """Raise InvalidWeightsError unless each path still has its mtime, in nanoseconds."""
    for path, time_ns in times.items():
        try:
            is_unchanged = path.stat().st_mtime_ns == time_ns
        except OSError as error:
            raise InvalidWeightsError(f"cannot read {path}: {error.strerror}") from error
        if not is_unchanged:
            raise InvalidWeightsError(f"{path} was modified while the checkpoint was being read")


def _check_partial_rewrite(
    checkpoint: Checkpoint, names: list[str], times: Mapping[Path, int]
) -> None:
    """Raise if the marker was written between two of the files `names`."""
    delays_ns = {
        name: times[path] - checkpoint.marker_time_ns
        for name in names
        if (path := checkpoint.directory / name) in times
    }
    older_names = [name for name, delay_ns in delays_ns.items() if delay_ns <= 0]
    newer_names = [name for name, delay in delays_ns.items() if delay > TIMESTAMP_RESOLUTION_NS]
    if older_names and newer_names:
        raise InvalidWeightsError(
            f"{older_names[0]} is older than the marker and {newer_names[0]} is newer, so they "
            "may be of different steps: touch the marker if the checkpoint is complete"
        )


def compare_files(first: Checkpoint, second: Checkpoint, names: list[str]) -> bool | None:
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
    return blake3(b"".join(checksums)).hexdigest(HASH_LENGTH // 2)
