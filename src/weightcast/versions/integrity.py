"""Finds changes to a version's files without reading their content."""

import contextlib
import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from weightcast.format.manifest import Manifest

# A line of /proc/PID/maps: the addresses, permissions, offset, device, inode and path.
_WRITABLE_MAPPING = re.compile(rb"^\S+ .w.s \S+ \S+ (\d+) +(.*)$", re.MULTILINE)


class FileStatus(NamedTuple):
    size: int
    inode: int
    modification_nanoseconds: int


def scan_files(directory: str | Path, prefix: str = "") -> dict[str, FileStatus]:
    """Return the files, links and empty directories below `directory`, by relative name."""
    files = {}
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(directory) as items:
        for item in items:
            name = prefix + item.name
            if item.is_dir(follow_symlinks=False) and (
                children := scan_files(item.path, f"{name}/")
            ):
                files.update(children)
                continue
            with contextlib.suppress(FileNotFoundError):
                status = item.stat(follow_symlinks=False)
                files[name] = FileStatus(status.st_size, status.st_ino, status.st_mtime_ns)
    return files


def describe_difference(actual: Mapping[str, object], expected: Mapping[str, object]) -> str:
    """Name one file that differs, or return an empty string."""
    if actual == expected:
        return ""
    name = min(name for name in {*actual, *expected} if actual.get(name) != expected.get(name))
    if name not in expected:
        return f"file {name!r} was not published"
    return f"file {name!r} {'was modified' if name in actual else 'is missing'}"


def compare_with_manifest(directory: Path, manifest: Manifest) -> str:
    """Name one file whose presence or size differs from `manifest`, or return an empty string."""
    sizes = {name: status.size for name, status in scan_files(directory).items()}
    return describe_difference(sizes, {spec.name: spec.size for spec in manifest.files})


def read_writable_mappings(process_id: int) -> dict[int, str] | None:
    """Return the paths, by inode, that the process can change through a shared mapping.

    The result is None if the process has ended or belongs to another user.
    """
    try:
        content = Path(f"/proc/{process_id}/maps").read_bytes()
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return None
    return {int(inode): os.fsdecode(path) for inode, path in _WRITABLE_MAPPING.findall(content)}
