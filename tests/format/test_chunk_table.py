import random

import pytest

from weightcast.config import KIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ROW_SIZE, ChunkRow, ChunkTable
from weightcast.format.digest import DIGEST_SIZE
from weightcast.format.manifest import ChunkLayout, FileSpec, Manifest

CONTENT = memoryview(bytes(range(251)) * 4000)


def create_table(chunk_size=256 * KIB, rows=None):
    manifest = Manifest("0" * 32, (FileSpec("weights", len(CONTENT)),), chunk_size)
    table = ChunkTable(manifest, rows)
    for index in range(ChunkLayout(manifest).chunk_count if rows is None else 0):
        table.set_row(index, ChunkRow.from_content(CONTENT[index * chunk_size :][:chunk_size]))
    return table


def test_digest_definitions_are_frozen():
    assert create_table().compute_digests() == (
        "7b30bb214c3f0d19d7c8c7834366f54c749269439d1b20fefe898f9c1f15dc19",
        "4b2b6f54a740ab594b4790f48a7514fbae6d0a803ca500fc84b9412b5b50232a",
    )


def test_only_the_table_digest_depends_on_the_chunk_size():
    small, large = (create_table(size).compute_digests() for size in (256 * KIB, 512 * KIB))
    assert small.digest == large.digest and small.table_digest != large.table_digest


def test_table_digest_binds_every_byte_and_the_digest_only_the_first_column():
    table = create_table()
    original = table.compute_digests()
    for offset in range(len(table.rows)):
        rows = table.rows.copy()
        rows[offset] ^= 1
        digests = create_table(rows=rows).compute_digests()
        assert digests.table_digest != original.table_digest
        assert (digests.digest != original.digest) == (offset % ROW_SIZE < DIGEST_SIZE)


def test_table_of_format_1_has_no_table_digest_and_accepts_no_added_column():
    table = create_table()
    digest, full_row = table.compute_digests().digest, table.get_row(3)
    for index in range(4):
        table.set_row(index, ChunkRow(table.get_row(index).digest))
    assert table.compute_digests() == (digest, "")
    table.set_row(3, full_row)
    assert table.compute_digests().table_digest != ""


@pytest.mark.parametrize("column_count", [1, 3])
def test_row_detects_changed_content(column_count):
    row = ChunkRow(*ChunkRow.from_content(CONTENT)[:column_count])
    assert ChunkRow.decode(row.encode()) == row
    for matches_row in (row.matches_content, row.matches_checksum):
        assert matches_row(CONTENT)
        assert not matches_row(memoryview(bytes(CONTENT[:-1]) + b"\xff"))


def test_host_detects_every_change_of_two_bytes():
    content = bytearray(random.Random(0).randbytes(4096))
    # These words equal those of XXH3's secret, so the words before them enter only through a sum.
    content[4:8], content[68:72] = bytes.fromhex("23a44bbe"), bytes.fromhex("f721ad1c")
    row = ChunkRow.from_content(memoryview(content))
    content[0], content[64] = content[64], content[0]
    assert not row.matches_content(memoryview(content))


@pytest.mark.parametrize("size", [0, 4 * ROW_SIZE - 1, 5 * ROW_SIZE])
def test_table_of_another_size_is_refused(size):
    with pytest.raises(ChecksumMismatchError, match=f"{size} bytes, expected {4 * ROW_SIZE}"):
        create_table(rows=bytes(size))
