import mmap
import os
import resource

import pytest

from weightcast.system.mapped_file import MappedFile, map_without_descriptor


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


def test_files_leave_half_of_the_descriptors_free(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = 2 * count_descriptors() + 100
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limits[1]))
    try:
        files = [MappedFile.open_path(tmp_path / str(index), 4) for index in range(2 * limit)]
        assert count_descriptors() <= limit // 2 + 4
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    for index, file in enumerate(files):
        file.view[:] = index.to_bytes(4)
        file.close()
        assert (tmp_path / str(index)).read_bytes() == index.to_bytes(4)
    with open("/proc/self/maps") as maps:
        assert str(tmp_path) not in maps.read()


def test_mapping_without_descriptor_has_the_requested_access(tmp_path):
    path = tmp_path / "file"
    path.write_bytes(b"old")
    with path.open("rb") as file:
        read_only = map_without_descriptor(file.fileno(), 3, mmap.ACCESS_READ)
        private = map_without_descriptor(file.fileno(), 3, mmap.ACCESS_COPY)
        with pytest.raises(PermissionError):
            map_without_descriptor(file.fileno(), 3, mmap.ACCESS_WRITE)
    private[:] = b"own"
    with path.open("r+b") as file:
        file.write(b"new")
    assert (read_only[:], private[:]) == (b"new", b"own")
    assert memoryview(read_only).readonly
