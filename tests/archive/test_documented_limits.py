"""What the archive does at the limits that the manual states."""

import contextlib
import tracemalloc

import pytest

import weightcast
from tests.simulation.test_cluster_simulation import run_simulations
from tests.support.archive import create_record
from tests.support.log_scenarios import create_log
from tests.support.storage import StoredArchive
from weightcast.config import MIB
from weightcast.log.evicted_entries import EvictedEntries

MAX_BYTES_PER_VERSION = 128


@pytest.fixture
def start_stored_archive(start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(**spec_fields) -> StoredArchive:
            url = (tmp_path / "storage").as_uri()
            cluster = start_cluster(
                origin_count=1, agent_count=0, gateway_count=0, archive_url=url, **spec_fields
            )
            return StoredArchive(cluster, stack.enter_context(weightcast.Publisher()), tmp_path)

        yield start


def assert_loss_is_reported(archive, version: int, *options: str) -> None:
    """`fetch` names the upload and writes no file, and `audit` gives no verdict."""
    output_directory, records_path = archive.directory / "output", archive.directory / "records"
    result = archive.cluster.run_command("fetch", str(version), output_directory, *options)
    assert result.returncode == 1 and archive.read_update_id(version) in result.stderr
    assert not list(output_directory.glob("*"))
    records_path.write_text(create_record(version, [1]))
    assert archive.cluster.run_command("audit", records_path, *options).returncode == 3


def test_chunk_that_is_corrupt_on_every_origin_is_reported_and_never_served(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.corrupt_chunk(origin, 1, 0)

    assert_loss_is_reported(archive, 1)

    archive.publish_sparse()
    archive.assert_fetchable(2)


def test_lost_segment_that_no_host_holds_is_reported_and_never_served(start_stored_archive):
    archive = start_stored_archive()
    archive.publish_dense(2)
    archive.damage_object(min(archive.list_objects("segments", 1)), "missing")

    assert_loss_is_reported(archive, 1)
    assert_loss_is_reported(archive, 1, "--archive-url", archive.url)

    archive.assert_fetchable(2)


def test_limit_on_storage_refuses_no_publish_and_drops_no_protected_version(start_stored_archive):
    archive = start_stored_archive(origin_arguments=[f"--archive-limit-bytes={10 * MIB}"])
    archive.publish_dense(8)
    assert archive.count_stored_bytes() > 10 * MIB
    archive.assert_fetchable()


def test_only_a_compaction_exceeds_the_limit_of_a_disk():
    """The simulation reports any other write above the limit, and an excess above one version."""
    (result,) = run_simulations("compaction").values()
    assert result.violations == {}
    assert result.counts["write_above_archive_limit"] > 0


def test_origin_keeps_about_100_bytes_per_version():
    entries, evicted = create_log(10_000), EvictedEntries()
    tracemalloc.start()
    for entry in entries:
        evicted.add_entry(entry)
    allocated_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert allocated_bytes < MAX_BYTES_PER_VERSION * len(entries)
