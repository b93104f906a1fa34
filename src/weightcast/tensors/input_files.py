"""Opens a file or a directory for publishing, and detects writes to it meanwhile."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path

from weightcast.errors import InvalidWeightsError, LimitExceededError
from weightcast.format.manifest import MAX_FILE_COUNT
from weightcast.format.safetensors import (
    LENGTH_PREFIX_SIZE,
    SAFETENSORS_SUFFIX,
    decode_header,
    parse_data_offset,
)
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.tensors.file_selection import (
    drop_superseded_files,
    is_private_name,
    is_weight_file,
    log_omitted_files,
)
from weightcast.tensors.source import FileSegment, MemorySegment, SourceFile, read_segment

_SECRET_DIRECTORY_NAMES = frozenset({".ssh", ".aws", ".azure", ".gnupg", ".kube", ".docker"})
MANY_FILES_COUNT = 64  # Each file takes five descriptors: its own, and two for each snapshot.


class InputFiles:
    """Holds the files open, so that deleting or renaming them does not affect the publish."""

    def __init__(self) -> None:
        self._opened: dict[int, tuple[Path, os.stat_result]] = {}

    def open_path(
        self, path: str | os.PathLike[str], *, skips_weights: bool = False
    ) -> list[SourceFile]:
        """Return the file at `path`, or the files below it that are not private."""
        if path == "":  # Path("") is the working directory.
            raise InvalidWeightsError("the path to publish is empty")
        try:
            paths = _list_files(Path(path), skips_weights=skips_weights)
            first_index = len(self._opened)
            files = [self._open_file(name, file_path) for name, file_path in paths.items()]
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
        if not files:
            raise InvalidWeightsError(
                f"there is nothing to publish: {path} contains no file other than "
                f"{'weights, ' * skips_weights}hidden files, credentials and training state"
            )
        return drop_superseded_files(files)

    def get_newest_time_ns(self) -> int:
        return max(status.st_mtime_ns for _, status in self._opened.values())

    def verify_unchanged(self) -> None:
        """Raise if a file was written since it was opened: the copy may mix two checkpoints."""
        for descriptor, (path, opened_status) in self._opened.items():
            status = os.fstat(descriptor)
            if (status.st_size, status.st_mtime_ns) != (
                opened_status.st_size,
                opened_status.st_mtime_ns,
            ):
                raise InvalidWeightsError(f"{path} was modified while it was being read")

    def close(self) -> None:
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
        content = FileSegment(str(path), descriptor, 0, size)
        if not name.endswith(SAFETENSORS_SUFFIX):
            return SourceFile(name, [content])
        data_offset = parse_data_offset(read_segment(content, LENGTH_PREFIX_SIZE), size, str(path))
        prefix = read_segment(content, data_offset)
        header = decode_header(prefix, size, str(path))
        # The header is not read again, so the published one is the validated one.
        tensors = FileSegment(str(path), descriptor, data_offset, size - data_offset)
        return SourceFile(name, [MemorySegment.from_buffer(prefix), tensors], header)


def _list_files(path: Path, *, skips_weights: bool = False) -> dict[str, Path]:
    """Return the files that `path` contributes to a version, by name. Raises OSError."""
    omitted_names: list[str] = []
    entries = _walk_directory(path, "", (), omitted_names) if path.is_dir() else [(path.name, path)]
    paths: dict[str, Path] = {}
    for name, file_path in entries:
        if not (skips_weights and is_weight_file(file_path.name)):
            if len(paths) == MAX_FILE_COUNT:
                raise LimitExceededError(f"{path} has more than {MAX_FILE_COUNT} files")
            paths[name] = file_path
    log_omitted_files(tuple(omitted_names))
    return paths


def _walk_directory(
    directory: Path, prefix: str, ancestors: tuple[tuple[int, int], ...], omitted_names: list[str]
) -> Iterator[tuple[str, Path]]:
    status = directory.stat()
    identity = (status.st_dev, status.st_ino)
    if identity in ancestors:
        raise InvalidWeightsError(f"{directory} is a symbolic link to a directory that contains it")
    for path in sorted(directory.iterdir()):
        name = prefix + path.name
        if path.name.startswith("."):
            continue
        if is_private_name(path.name) or (path.is_symlink() and _has_private_target(path)):
            omitted_names.append(name)
        elif path.is_dir():
            yield from _walk_directory(path, f"{name}/", (*ancestors, identity), omitted_names)
        else:
            yield name, path


def _has_private_target(link: Path) -> bool:
    """The target's directory may be hidden: the Hugging Face cache and git-annex link into one."""
    target = Path(os.path.realpath(link))
    if Path(os.path.realpath(link.parent)).is_relative_to(target):  # It includes every sibling.
        raise InvalidWeightsError(f"{link} is a symbolic link to a directory that contains it")
    return is_private_name(target.name) or not _SECRET_DIRECTORY_NAMES.isdisjoint(target.parts)
