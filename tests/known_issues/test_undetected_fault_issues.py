"""Open bugs that follow from damage, copies or clocks. docs/known-issues.md lists them."""

import contextlib
import shutil

import weightcast
from tests.fleet.test_session_reboot import create_block, read_after_reboot, store_sessions
from tests.known_issues.test_origin_issues import mark_open_bug
from tests.known_issues.test_partition_issues import assert_no_violation
from tests.operations.test_restore import SHORT_LEASE, publish_value
from tests.support.archive import Archive
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.restore import roll_back_in_place
from weightcast.errors import WeightcastError


@mark_open_bug("an origin's disk has no parity")
def test_chunk_with_one_changed_byte_on_every_origin_is_repaired(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    (origin,) = cluster.origins
    with weightcast.Publisher() as publisher:
        archive = Archive(cluster, publisher, tmp_path)
        archive.publish_dense()
    archive.wait_for_packs()
    archive.corrupt_chunk(origin, 1, 0)
    origin.terminate()  # Its memory may have an intact copy.
    origin.start()

    directory = None
    with contextlib.suppress(WeightcastError):
        directory = archive.fetch(1)
    assert directory is not None


@mark_open_bug("nothing on the disk shows that it is a backup")
def test_backup_that_overwrites_the_files_in_place_reuses_no_number(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1, agent_count=0, gateway_count=0, init_arguments=SHORT_LEASE
    )
    (origin,) = cluster.origins
    publish_value(1)
    origin.terminate()
    backup_directory = shutil.copytree(origin.data_directory, tmp_path / "backup")
    origin.start()
    lost_version = publish_value(2).version
    origin.terminate()
    roll_back_in_place(backup_directory, origin.data_directory)
    origin.start()

    def is_refused():
        return "weightcast restore" in send_request(cluster, origin, "/health")[1]

    wait_until(lambda: cluster.is_healthy(origin) or is_refused())
    assert is_refused() or publish_value(3).version > lost_version


@mark_open_bug("an original that cannot read the storage looks like one that has crashed")
def test_hosts_of_an_original_without_its_storage_stop_beside_a_copy():
    assert_no_violation("storage_original_keeps_hosts", "storage_running_original", "P5")


@mark_open_bug("two clocks that are ahead after a short outage leave the same state")
async def test_stopped_clock_revives_no_session_after_a_reboot_of_every_origin(tmp_path):
    await store_sessions(tmp_path, [[create_block("a")]] * 3, [0] * 3)
    assert await read_after_reboot(tmp_path, [0, 10**6, 10**6]) == [None] * 3
