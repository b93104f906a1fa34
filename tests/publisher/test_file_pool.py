import os
import threading

import pytest

from tests.support.weights import create_version_data
from weightcast.errors import InsufficientSpaceError
from weightcast.format.digest import hash_chunk
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.format.version_data import hash_all_chunks
from weightcast.publisher.file_pool import FilePool
from weightcast.system.mapped_file import MappedFile
from weightcast.system.parallel import get_thread_pool, run_in_parallel


def make_manifest(*sizes):
    files = tuple(FileSpec(f"file{index}", size) for index, size in enumerate(sizes))
    return Manifest("0" * 32, files, MIN_CHUNK_SIZE)


def is_open(file):
    try:
        return file.view.nbytes == file.size
    except ValueError:
        return False


def test_released_files_are_reused_by_size_and_the_rest_closed():
    pool = FilePool()
    first = pool.acquire(make_manifest(100, 200, 0))
    pool.release(first)
    second = pool.acquire(make_manifest(200, 300))
    assert second.files[0] is first.files[1]
    assert [is_open(file) for file in first.files] == [False, True, False]
    assert not set(pool.acquire(make_manifest(200, 300)).files) & set(second.files)


def test_free_files_are_bounded_and_closed_with_the_pool():
    pool = FilePool(max_free_versions=2)
    versions = [pool.acquire(make_manifest(100)) for _ in range(4)]
    for data in versions[:3]:
        pool.release(data)
    assert [is_open(data.files[0]) for data in versions] == [False, True, True, True]
    pool.close()
    pool.release(versions[3])
    assert not any(is_open(data.files[0]) for data in versions)


def test_failed_allocation_closes_the_files_it_had():
    created_files = []

    def create_file(size):
        if size > 100:
            raise InsufficientSpaceError("no memory")
        created_files.append(MappedFile.create_in_memory(size))
        return created_files[-1]

    pool = FilePool(create_file=create_file)
    pool.prepare(make_manifest(100))
    with pytest.raises(InsufficientSpaceError):
        pool.acquire(make_manifest(50, 200, 100))
    assert [is_open(file) for file in created_files] == [False, False]


def test_hash_all_chunks_works_from_a_pool_thread():
    data = create_version_data({"a": os.urandom(20 * MIN_CHUNK_SIZE + 1), "b": b"", "c": b"x"})
    get_thread_pool().submit(hash_all_chunks, data).result()
    for index in range(data.layout.chunk_count):
        assert data.table.get_row(index).digest == hash_chunk(data.get_chunk(index))


def test_no_call_is_running_after_an_error():
    running_items = set()

    def process_item(item):
        if item == 5:
            raise ValueError(item)
        running_items.add(item)
        threading.Event().wait(0.01)
        running_items.remove(item)

    with pytest.raises(ValueError, match="5"):
        run_in_parallel(process_item, range(100_000))
    assert not running_items
