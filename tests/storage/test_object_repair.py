"""The origins find damaged objects, and repair them from a host or from a later full copy."""

import numpy as np
import pytest

import weightcast
from tests.support import s3
from tests.support.archive import Archive
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words
from weightcast.archive.objects import holds, packs
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.config import MIB
from weightcast.errors import StorageUnavailableError
from weightcast.fleet.messages import ReadRoster, RosterUpdate
from weightcast.system.randomness import private_random

INTERNAL_ERROR = s3.Response(500, b"<Error><Code>InternalError</Code></Error>")


def is_version_reported(archive, origin):
    reports = archive.call_origin(origin, ReadRoster(), RosterUpdate).reports
    return any(report.state.versions for report in reports)


def damage_first_object(archive, prefix, version, damage):
    archive.damage_object(min(archive.list_objects(prefix, version)), damage)


@pytest.mark.parametrize(
    ("version", "damage"),
    [(1, "overwritten"), (1, "missing"), (2, "overwritten"), (7, "truncated")],
)
def test_the_scrub_finds_damage_and_a_host_repairs_it(start_archive, version, damage):
    archive = start_archive(origin_count=1)
    archive.restart_with_scrub_interval(0.1)
    archive.add_host()
    archive.publish({"w": generate_bf16_words(2 * MIB)})
    archive.publish_sparse(6)
    archive.publisher.close()
    archive.wait_for_hosts(7)
    damage_first_object(archive, "segments", version, damage)
    archive.wait_until_fetchable(1, 2, 7)


def test_damage_in_two_packs_of_a_chain_is_repaired(start_archive):
    archive = start_archive(origin_count=1, agent_count=1, workers_per_agent=0)
    archive.publish_dense()
    archive.publish_sparse()
    session = archive.publisher._session
    session._storage.start_full_copy(session._bases.base)
    archive.publish_sparse(5)
    archive.wait_for_hosts(7)
    for version in (1, 2):  # The second is the full copy.
        damage_first_object(archive, "segments", version, "overwritten")
    archive.restart_with_scrub_interval(0.1)
    archive.wait_until_fetchable(1, 2, 7)


def test_base_is_repaired_after_the_repair_of_a_later_delta(start_archive):
    archive = start_archive(origin_count=1)
    archive.restart_with_scrub_interval(0.1)
    archive.publish_dense()
    archive.publish_sparse(3)
    archive.add_host()
    archive.wait_for_hosts(4)
    for version in (3, 1):
        damage_first_object(archive, "segments", version, "missing")
        archive.wait_until_fetchable()


def test_repair_uses_the_branch_that_has_not_replaced_the_chunk(start_archive):
    archive = start_archive(origin_count=1)
    archive.restart_with_scrub_interval(0.1)
    old, new, shared = np.random.default_rng(0).integers(0, 1 << 16, (3, MIB), np.uint16)
    for words in (old, new):
        archive.publish({"w": np.concatenate([words, shared])})
    session = archive.publisher._session
    session._storage.start_full_copy(session._bases.base)
    session._storage.wait_for_full_copy()
    archive.weights[weightcast.roll_back_to(1).version] = archive.weights[1]
    archive.publish_sparse()
    assert archive.count_stored_bytes(4) < MIB
    archive.add_host()
    archive.wait_for_hosts(4)
    damage_first_object(archive, "segments", 1, "missing")
    archive.wait_until_fetchable()


def fail_reads(proxy, name):
    """Fail each read of the object, as a storage with checksums does, until it is written."""

    def fail_read(request, forward):
        response = forward()
        if request.path.endswith(name):
            if request.method == "PUT" and response.status == 200:
                proxy.fault = s3.forward_request
            elif request.method == "GET":
                return INTERNAL_ERROR
        return response

    proxy.fault = fail_read


@pytest.mark.parametrize("prefix", ["segments", "indexes", "log"])
def test_an_object_whose_reads_fail_is_repaired(start_archive, origin_proxy, prefix):
    archive = start_archive("--max-pin-seconds=0.5", origin_count=1)
    archive.restart_with_scrub_interval(0.1)
    archive.add_host()
    archive.publish({"w": np.arange(8)})
    archive.wait_for_hosts(1)
    name = max(item for item in archive.list_objects(prefix) if not item.endswith(".index"))
    fail_reads(origin_proxy, name)
    if prefix == "segments":
        wait_until(lambda: f"{name}.raw" in archive.list_objects(prefix))
    else:
        wait_until(lambda: origin_proxy.fault is s3.forward_request)
    archive.assert_fetchable()


def test_failed_reads_of_every_object_are_an_outage(start_archive, proxy):
    archive = start_archive(origin_count=1)
    proxy.fault = lambda request, forward: forward() if "?" in request.path else INTERNAL_ERROR
    with pytest.raises(StorageUnavailableError):
        archive.bucket.read_object("log/000000000001")


def test_a_read_through_the_origins_waits_for_the_repair_of_a_dense_version(start_archive):
    archive = start_archive(agent_count=1, workers_per_agent=0)
    archive.publish_dense()
    archive.wait_for_hosts(1)
    for origin in archive.origins:
        wait_until(lambda origin=origin: is_version_reported(archive, origin))
    damage_first_object(archive, "segments", 1, "overwritten")
    archive.fetch(1)
    archive.assert_fetchable()


def test_versions_that_were_published_after_the_damage_are_repaired_from_the_learner(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    damage_first_object(archive, "segments", 1, "overwritten")
    archive.publish_sparse(2)
    archive.restart_with_scrub_interval(0.1)
    wait_until(lambda: "corrupt pack" in archive.origins[0].read_log())
    archive.publish_sparse()
    archive.wait_until_fetchable()
    archive.publish_sparse()
    assert archive.count_stored_bytes(6) < 0.2 * MIB


@pytest.mark.parametrize("damage", ["missing", "truncated", "corrupt", "empty"])
def test_a_damaged_index_is_written_again(start_archive, damage):
    archive = start_archive("--max-pin-seconds=0.5", origin_count=1)
    archive.restart_with_scrub_interval(0.1)
    archive.publish_dense()
    archive.publish_sparse(2)
    if damage == "empty":
        archive.bucket.write_object(min(archive.list_objects("indexes")), [b""])
    else:
        damage_first_object(archive, "indexes", 1, damage)
    archive.wait_until_fetchable()


@pytest.mark.parametrize(
    ("prefix", "damage"), [("segments", "overwritten"), ("indexes", "missing")]
)
def test_a_full_copy_whose_bases_are_gone_is_repaired(start_archive, prefix, damage):
    archive = start_archive(
        "--max-pin-seconds=0.5", origin_count=1, origin_arguments=["--archive-limit-bytes=1"]
    )
    archive.restart_with_scrub_interval(0.1)
    archive.publish_dense()
    archive.publish_sparse(36)
    wait_until(lambda: not archive.list_objects("indexes", 32))
    archive.add_host()
    archive.wait_for_hosts(37)
    damage_first_object(archive, prefix, 33, damage)  # `.full` precedes `.upload`.
    archive.wait_until_fetchable(33, 37)


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_a_starting_origin_derives_the_index_of_a_full_copy(start_archive, damage):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    session = archive.publisher._session
    session._storage.start_full_copy(session._bases.base)
    archive.publish_sparse(2)
    archive.kill_cluster()
    first_name, *_ = packs.parse_pack_names(archive.bucket.list_objects("indexes"))
    packs.remove_pack(archive.bucket, first_name)
    (index_name,) = (name for name in archive.list_objects("indexes") if name.endswith(".full"))
    archive.damage_object(index_name, damage)
    archive.origins[0].start()
    archive.wait_until_fetchable(2, 4)


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_an_upload_outlasts_damage_to_its_index_while_no_origin_runs(start_archive, damage):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    archive.kill_cluster()
    damage_first_object(archive, "indexes", None, damage)
    archive.origins[0].start()
    archive.wait_until_fetchable()


def test_the_scrub_copies_the_only_index_of_an_earlier_releases_upload(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    names = archive.list_objects("segments")
    archive.kill_cluster()
    for name in filter(lambda item: item.endswith(".index"), names):
        archive.damage_object(name, "missing")
    archive.restart_with_scrub_interval(0.1)
    wait_until(lambda: archive.list_objects("segments") == names)

    archive.kill_cluster()
    for name in archive.list_objects("indexes"):
        archive.damage_object(name, "truncated")
    archive.origins[0].start()
    archive.wait_until_fetchable()


@pytest.mark.parametrize("damage", ["missing", "empty", "corrupt"])
def test_a_direct_read_uses_the_copy_of_a_damaged_index(start_archive, damage):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse(2)
    archive.kill_cluster()
    for name in list(archive.list_objects("indexes"))[::2]:
        if damage == "empty":
            archive.bucket.write_object(name, [b""])
        else:
            archive.damage_object(name, damage)
    archive.is_fetch_direct = True
    Archive.assert_fetchable(archive)


def test_rollback_is_refused_if_only_a_minority_has_not_found_the_damage(
    start_archive, monkeypatch
):
    archive = start_archive()
    archive.publish_dense(2)
    archive.publisher.close()
    damage_first_object(archive, "segments", 1, "overwritten")
    program = (
        "from weightcast.origin.content.objects import scrubber as s\n"
        "s.HISTORY_INTERVAL_SECONDS = 0\n"
    )
    for origin in archive.origins[1:]:
        archive.restart_with_program(origin, program + "s.HISTORY_BYTES_PER_SECOND = 1 << 26\n")
    wait_until(lambda: all("corrupt pack" in origin.read_log() for origin in archive.origins[1:]))
    monkeypatch.setattr(private_random, "sample", lambda origins, count: origins)
    with pytest.raises(weightcast.VersionUnavailableError, match="no longer archived intact"):
        weightcast.roll_back_to(1, timeout_seconds=20)
    assert weightcast.roll_back_to(2).version == 3


def test_a_repaired_pack_is_removed_whole(start_archive):
    archive = start_archive(
        "--max-pin-seconds=0.5", origin_count=1, origin_arguments=["--archive-limit-bytes=1"]
    )
    archive.publish_dense()
    (name,) = packs.parse_pack_names(archive.bucket.list_objects("indexes"))
    archive.bucket.write_object(name.get_repaired_chunk_name(0), [b"content"])
    archive.publish_dense(4)
    wait_until(lambda: not archive.bucket.list_objects(name.segment_prefix))


async def test_a_pack_that_another_origin_is_removing_is_not_reported(start_archive, caplog):
    archive = start_archive(origin_count=1)
    archive.publish({"w": np.zeros(8)})
    archive.kill_cluster()
    catalog = ObjectCatalog(archive.bucket)
    (name,), _ = await catalog.list_indexes()
    holds.begin_removals(archive.bucket, [name.update_id], "token", "nonce")
    archive.damage_object(min(archive.list_objects("segments")), "missing")
    await catalog.load_packs([name])
    assert not catalog.is_rebuildable(name.update_id)
    packs.remove_pack(archive.bucket, name)
    holds.end_removals(archive.bucket, [name.update_id], "token")
    await ObjectCatalog(archive.bucket).load_packs([name])
    assert "corrupt pack" not in caplog.text
