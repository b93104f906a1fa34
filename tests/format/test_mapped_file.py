import mmap
import os
import resource

import numpy
import pytest

from weightcast.system.huge_pages import HUGE_PAGE_SIZE
from weightcast.system.mapped_file import MappedFile, map_without_descriptor
from weightcast.versions.tensors import map_safetensors_files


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


def test_worker_mapping_is_aligned_like_the_kernels_huge_page_mappings(tmp_path):
    content = os.urandom(2 * HUGE_PAGE_SIZE + 5000)
    (tmp_path / "model.safetensors").write_bytes(content)
    (view,) = map_safetensors_files(tmp_path, is_copy_on_write=False).values()
    assert view == content
    reference = mmap.mmap(-1, HUGE_PAGE_SIZE, mmap.MAP_PRIVATE)  # Aligned since Linux 6.7.
    offset, reference_offset = (
        numpy.frombuffer(item, numpy.uint8).ctypes.data % HUGE_PAGE_SIZE
        for item in (view, reference)
    )
    assert offset == 0 or reference_offset != 0
