import msgspec
import pytest
from msgspec.structs import replace

from weightcast.errors import ConfigurationError, WeightcastError
from weightcast.format.chunk_table import ChunkRow, ChunkTable
from weightcast.format.manifest import (
    MIN_CHUNK_SIZE,
    ChunkLayout,
    FileSpec,
    Manifest,
    validate_manifest,
)
from weightcast.format.partition import MAX_PARTITION_COUNT, WHOLE_VERSION, Partition
from weightcast.log.entry import LogEntry


def create_manifest(file_partitions=(None, 0, 1), partition_count=2):
    files = tuple(
        FileSpec(f"file-{index}", 2 * MIN_CHUNK_SIZE, partition)
        for index, partition in enumerate(file_partitions)
    )
    return Manifest("0" * 32, files, MIN_CHUNK_SIZE, partition_count=partition_count)


def create_table(manifest, partition=WHOLE_VERSION):
    table = ChunkTable(manifest)
    for index in ChunkLayout(manifest).list_chunks(partition):
        table.set_row(index, ChunkRow.from_content(memoryview(bytes([index]) * MIN_CHUNK_SIZE)))
    return table


def create_entry(manifest):
    table = create_table(manifest)
    digest, table_digest = table.compute_digests()
    return LogEntry(1, digest, "", "", 1, "", {}, table_digest, table.compute_partition_digests())


def test_manifest_of_format_1_opens_as_unpartitioned():
    stored = {
        "update_id": "0" * 32,
        "files": [["a", 5]],
        "chunk_size": MIN_CHUNK_SIZE,
        "format_version": 1,
    }
    manifest = msgspec.convert(stored, Manifest)
    validate_manifest(manifest)
    assert (manifest.partition_count, manifest.files) == (1, (FileSpec("a", 5, None, 0),))


def test_only_the_table_digest_depends_on_the_partition_map():
    maps = [((None, None, None), 1), ((None, 0, 1), 2), ((None, 1, 0), 2), ((None, 0, 1), 3)]
    entries = [create_entry(create_manifest(*partition_map)) for partition_map in maps]
    assert len({entry.digest for entry in entries}) == 1
    assert len({entry.table_digest for entry in entries}) == len(maps)


@pytest.mark.parametrize("partition", [Partition(0, 2), Partition(1, 2), WHOLE_VERSION])
def test_host_verifies_its_partition_without_the_other_rows(partition):
    manifest = create_manifest()
    expected_digests = create_entry(manifest).get_digests(partition)
    assert create_table(manifest, partition).compute_digests(partition) == expected_digests
    other_map = create_manifest((None, 1, 0))
    assert create_table(other_map, partition).compute_digests(partition) != expected_digests
    for index in ChunkLayout(manifest).list_chunks(partition):
        table = create_table(manifest, partition)
        table.set_row(index, table.get_row(index)._replace(payload_digest=bytes(32)))
        assert table.compute_digests(partition) != expected_digests


def test_entry_names_a_mismatched_partition_count():
    with pytest.raises(ConfigurationError, match=r"partition_count=2, .* --partition 1/3"):
        create_entry(create_manifest()).get_digests(Partition(1, 3))


@pytest.mark.parametrize("partition_count", [0, 1, MAX_PARTITION_COUNT + 1])
def test_invalid_partition_count_is_refused(partition_count):
    with pytest.raises(WeightcastError, match=f"{partition_count=}"):
        validate_manifest(replace(create_manifest(), partition_count=partition_count))


@pytest.mark.parametrize("text", ["", "1", "2/2", "-1/2", "0/0", "0/257", "a/b", "1/2/3"])
def test_invalid_partition_option_is_refused(text):
    with pytest.raises(ConfigurationError, match="INDEX/COUNT"):
        Partition.parse(text)
