"""Opens a file or a directory for publishing, and detects writes to it meanwhile."""

import logging
import os
import stat
from functools import lru_cache
from pathlib import Path

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, BASE_MODEL_NAME, format_names
from weightcast.format.safetensors import SAFETENSORS_SUFFIX, check_new_header
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.tensors.base_model import resolve_base_model_file
from weightcast.tensors.file_checks import check_file_content
from weightcast.tensors.file_selection import (
    FilePatterns,
    FileSelection,
    OmissionReason,
    select_files,
)
from weightcast.tensors.model_directory import is_weight_file
from weightcast.tensors.source import FileSegment, MemorySegment, SourceFile, read_header

logger = logging.getLogger(__name__)

MANY_FILES_COUNT = 64  # Each file takes five descriptors: its own, and two for each snapshot.

PathLike = str | os.PathLike[str]


class InputFiles:
    """Holds the files open, so that deleting or renaming them does not affect the publish."""

    def __init__(self, patterns: FilePatterns | None = None) -> None:
        self._patterns = patterns or FilePatterns()
        self.omissions: dict[str, OmissionReason] = {}
        self._opened: dict[int, tuple[Path, os.stat_result]] = {}
        self._contents: list[FileSegment] = []

    def open_files(
        self, weights_path: PathLike | None, extra_files: PathLike | None = None
    ) -> list[SourceFile]:
        """Return the selected files. One of `weights_path` replaces an extra file of its name."""
        files = {
            file.name: file
            for path, skips_weights in [(extra_files, True), (weights_path, False)]
            if path is not None
            for file in self._open_path(path, skips_weights=skips_weights)
        }
        self._patterns.check_literal_includes(files)
        if (
            BASE_MODEL_NAME not in self._patterns.exclude
            and (configuration := files.get(ADAPTER_CONFIGURATION_NAME)) is not None
            and (base := resolve_base_model_file(configuration, files.get(BASE_MODEL_NAME)))
        ):
            files[base.name] = base
        return list(files.values())

    def _open_path(self, path: PathLike, *, skips_weights: bool) -> list[SourceFile]:
        if path == "":  # Path("") is the working directory.
            raise InvalidWeightsError("the path to publish is empty")
        try:
            selection = select_files(Path(path), self._patterns, skips_weights=skips_weights)
            first_index = len(self._opened)
            files = [self._open_file(*item) for item in selection.paths.items()]
            # A directory that was replaced meanwhile gave files of two checkpoints.
            for file_path, status in list(self._opened.values())[first_index:]:
                if not os.path.samestat(file_path.stat(), status):
                    raise InvalidWeightsError(f"{file_path} was replaced while it was being read")
        except OSError as error:
            failed_path = error.filename or path
            cause = error.strerror
            if isinstance(error, FileNotFoundError) and os.path.islink(failed_path):
                cause = f"its symbolic link target {os.readlink(failed_path)} does not exist"
            raise InvalidWeightsError(f"cannot read {failed_path}: {cause}") from error
        except (ValueError, TypeError) as error:
            raise InvalidWeightsError(f"cannot read {str(path)!r}: {error}") from error
        _check_selection(path, selection, requires_weights=not skips_weights)
        self.omissions |= selection.omissions
        expected_reasons = {OmissionReason.EXCLUDED, OmissionReason.HIDDEN}
        if skips_weights:
            expected_reasons.add(OmissionReason.OTHER_WEIGHTS)
        omissions = selection.omissions.items()
        _log_omissions(tuple(name for name, reason in omissions if reason not in expected_reasons))
        return files

    def get_modification_times(self) -> dict[Path, int]:
        """Return the mtime in nanoseconds that each file had when it was opened."""
        return {path: status.st_mtime_ns for path, status in self._opened.values()}

    def verify_unchanged(self) -> None:
        """Raise if a file was written since it was opened: the copy may mix two checkpoints.

        Every read is repeated, because a write may keep the size and the modification time: through
        a mapping, on a network file system, or within one tick of the clock.
        """

        def verify_read(item: tuple[FileSegment, int, int, bytes]) -> None:
            content, offset, length, checksum = item
            if content.repeat_read(offset, length) != checksum:
                raise InvalidWeightsError(f"{content.path} was modified while it was being read")

        reads = [(content, *read) for content in self._contents for read in content.reads or ()]
        run_in_parallel(verify_read, reads, MAX_THREAD_COUNT)
        for descriptor, (path, opened_status) in self._opened.items():
            status = os.fstat(descriptor)
            if (status.st_size, status.st_mtime_ns) != (
                opened_status.st_size,
                opened_status.st_mtime_ns,
            ):
                raise InvalidWeightsError(f"{path} was modified while it was being read")

    def close(self) -> None:
        self._contents = []
        while self._opened:
            os.close(self._opened.popitem()[0])

    def _open_file(self, name: str, path: Path) -> SourceFile:
        if not stat.S_ISREG(path.stat().st_mode):
            raise InvalidWeightsError(f"{path} is neither a regular file nor a directory")
        if len(self._opened) == MANY_FILES_COUNT:
            raise_descriptor_limit()
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        status = os.fstat(descriptor)
        self._opened[descriptor] = (path, status)
        size = status.st_size
        content = FileSegment(str(path), descriptor, 0, size, reads=[])
        self._contents.append(content)
        if not name.endswith(SAFETENSORS_SUFFIX):
            with open(descriptor, "rb", closefd=False) as file:
                check_file_content(file, name)
            return SourceFile(name, [content])
        prefix, header = read_header(content)
        check_new_header(prefix, header, str(path))
        # The header is not copied again, so the published one is the validated one.
        tensors = FileSegment(str(path), descriptor, len(prefix), size - len(prefix), content.reads)
        return SourceFile(name, [MemorySegment.from_buffer(prefix), tensors], header)


def _check_selection(path: PathLike, selection: FileSelection, *, requires_weights: bool) -> None:
    """Raise if nothing is selected, or if the weights may be among the omitted entries."""
    has_weights = selection.has_included_files or any(
        is_weight_file(file_path.name) for file_path in selection.paths.values()
    )
    has_unknown_entries = OmissionReason.NOT_MODEL_FILE in selection.omissions.values()
    if selection.paths and (has_weights or not requires_weights or not has_unknown_entries):
        return
    kind = "of weights in a known format" if requires_weights else "of a configuration or tokenizer"
    message = f"there is nothing to publish: {path} contains no file {kind}"
    if selection.omissions:
        message += (
            f". It has {format_names(map(repr, selection.omissions))}: pass the directory of one "
            "checkpoint, or select files with include=PATTERN or --include"
        )
    raise InvalidWeightsError(message)


@lru_cache(maxsize=16)  # Successive versions omit the same files, which are logged once.
def _log_omissions(names: tuple[str, ...]) -> None:
    if names:
        logger.warning(
            "omitted from the version: %s. include=PATTERN or --include adds files, and "
            "`weightcast publish --dry-run` lists all with the reason",
            format_names(map(repr, names)),
        )
