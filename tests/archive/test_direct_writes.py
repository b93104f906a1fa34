"""A large dense pack, which bypasses the page cache. Its limits are scaled down."""

import errno
import os
import random
import uuid
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy
import pytest

from weightcast.archive import direct_writer, pack_writer
from weightcast.archive.pack import PackFile
from weightcast.errors import InsufficientSpaceError, WeightcastError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.store.interface import PayloadHeader
from weightcast.system.direct_io import allocate_aligned_buffer

LENGTHS = [MIN_CHUNK_SIZE, 1, 4096, 4097, 100_001] * 8


class Archive:
    def __init__(self, path, limit_bytes):
        self.path, self.limit_bytes, self.used_bytes = path, limit_bytes, 0
        files = (FileSpec("weights", len(LENGTHS) * MIN_CHUNK_SIZE),)
        manifest = Manifest(uuid.uuid4().hex, files, MIN_CHUNK_SIZE)
        self.writer = pack_writer.PackWriter(path, manifest, self.reserve_bytes)
        self.payloads = [random.Random(i).randbytes(length) for i, length in enumerate(LENGTHS)]

    def reserve_bytes(self, byte_count):
        if self.used_bytes + byte_count > self.limit_bytes:
            raise InsufficientSpaceError("the archive is at its limit")
        self.used_bytes += byte_count

    def add_payload(self, index):
        """Odd chunks are not aligned in memory."""
        payload = allocate_aligned_buffer(LENGTHS[index] + index % 2)[index % 2 :]
        payload[:] = self.payloads[index]
        row = self.writer.table.get_row(index)
        header = PayloadHeader(Encoding.COMPRESSED, hash_chunk(payload), row)
        self.writer.add_payload(index, header, payload)


@pytest.fixture
def archive(tmp_path, monkeypatch):
    monkeypatch.setattr(pack_writer, "MIN_DIRECT_BYTES", 0)
    monkeypatch.setattr(pack_writer, "ALLOCATION_BYTES", 5 * MIN_CHUNK_SIZE)
    archive = Archive(tmp_path / "upload.pack", len(LENGTHS) * MIN_CHUNK_SIZE)
    with closing(archive.writer):
        yield archive
    assert not list(tmp_path.glob("*.partial"))


def fail_next_write(monkeypatch, error_number):
    errors, write = [OSError(error_number, os.strerror(error_number))], os.pwritev

    def write_or_fail(descriptor, parts, offset):
        if offset == 0 and errors:
            raise errors.pop()
        return write(descriptor, parts[:1], offset)  # The caller must continue a short write.

    monkeypatch.setattr(os, "pwritev", write_or_fail)


@pytest.mark.parametrize("case", ["default", "tight_limit", "large_blocks"])
def test_payloads_are_readable_before_and_after_the_seal(archive, monkeypatch, case):
    if case == "tight_limit":
        archive.limit_bytes = sum(LENGTHS) + 4096 * len(LENGTHS)
    elif case == "large_blocks":
        fail_next_write(monkeypatch, errno.EINVAL)
    indexes = range(len(LENGTHS))
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(archive.add_payload, indexes))
    assert [bytes(archive.writer.open_payload(i)[1]()) for i in indexes] == archive.payloads
    summary = archive.writer.seal()
    assert [bytes(archive.writer.open_payload(i)[1]()) for i in indexes] == archive.payloads
    content = archive.path.read_bytes()
    assert len(content) == archive.used_bytes == archive.writer.reserved_bytes
    with PackFile(archive.path) as pack:
        assert pack.read_summary() == summary
        records = map(pack.read_record, indexes)
        assert [content[item.offset :][: item.length] for item in records] == archive.payloads


def test_failed_background_write_prevents_the_seal(archive, monkeypatch):
    monkeypatch.setattr(direct_writer, "HELD_DIVISOR", 1)
    fail_next_write(monkeypatch, errno.EIO)
    for index in range(len(LENGTHS)):
        archive.add_payload(index)
    for _ in range(2):
        with pytest.raises(WeightcastError, match="Input/output error"):
            archive.writer.seal()
    assert not archive.path.exists()


def test_memory_is_bounded_at_any_version_size_and_evicted_payloads_are_written(tmp_path):
    chunk_size, references = 16 << 20, []
    with (tmp_path / "pack").open("w+b") as file:
        writer = direct_writer.DirectWriter(file.fileno(), version_size=1 << 40)
        for index in range(8):
            references.append(weakref.ref(payload := numpy.full(chunk_size, index + 1, "u1")))
            writer.start_write(payload.data, index * chunk_size)
        last_bytes = [writer.read_payload(chunk_size, index * chunk_size)[-1] for index in range(8)]
        writer.finish_writes()
        held_count = sum(reference() is not None for reference in references)
        writer.close()
    assert last_bytes == list(range(1, 9))
    assert held_count * chunk_size <= 64 << 20
