"""A cluster whose archive is on a real S3 server, or in a shared directory."""

import contextlib
import json
import shutil
import time

import numpy as np
import pytest
import safetensors.numpy

import weightcast
from tests.publisher.test_distributed import run_ranks
from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.weights import perturb_words
from weightcast.archive.objects.packs import PackName
from weightcast.config import MIB
from weightcast.errors import PublisherFencedError, VersionUnavailableError

VERSION_SIZE = 2 * MIB
NO_SCRUB_SECONDS = 3600  # For the tests that count the origins' other reads.


@pytest.fixture
def archive_url(request, archive_url, tmp_path):
    is_directory = getattr(request, "param", "s3") == "file"
    return (tmp_path / "shared directory").as_uri() if is_directory else archive_url


on_each_storage = pytest.mark.parametrize("archive_url", ["s3", "file"], indirect=True)


def test_ranks_store_their_own_files_and_hosts_serve_them(start_archive, origin_proxy, tmp_path):
    archive = start_archive(agent_count=2, workers_per_agent=0)
    for first, *_, second, retry, restarted in run_ranks("success", tmp_path):
        assert [item["outcome"] for item in (first, second, retry, restarted)] == [1, 2, 2, 3]
    archive.wait_for_hosts(3)
    first_bytes, *later_bytes = map(archive.count_stored_bytes, (1, 2, 3))
    assert 0 < max(later_bytes) < 0.1 * first_bytes
    assert origin_proxy.count_segment_bytes("PUT") == 0
    for origin in archive.origins:
        assert not list(origin.data_directory.glob("archive/*.pack"))
    for agent in archive.cluster.agents:
        assert not [name for name in agent.environment if name.startswith("AWS_")]


@on_each_storage
def test_the_last_acknowledged_version_is_read_without_a_cluster(start_archive, tmp_path):
    archive = start_archive(agent_count=1)
    cluster = archive.cluster
    archive.publish_dense()
    archive.publish_sparse(2)
    archive.wait_for_hosts(3)
    cluster.wait_until_serving()
    request = {"prompt": "a", "max_tokens": 4}
    response = json.loads(send_request(cluster, cluster.workers[0], "/v1/completions", request)[1])
    archive.publish({"w": perturb_words(archive.weights[3]["w"], 0.01)}, metadata={"step": 9})
    archive.kill_cluster()

    def run_command(*arguments):
        environment = dict.fromkeys(cluster.variables, "")
        return cluster.run_command(
            *arguments, "--archive-url", archive.url, environment=environment
        )

    entries = json.loads(run_command("versions", "--json").stdout)
    assert [entry["version"] for entry in entries] == [1, 2, 3, 4]
    assert entries[-1]["metadata"] == {"step": 9}
    assert run_command("fetch", "latest", tmp_path / "latest").returncode == 0
    actual = safetensors.numpy.load_file(tmp_path / "latest/model.safetensors")
    np.testing.assert_equal(actual, archive.weights[4])
    assert "version 5 is not published" in run_command("fetch", "5", tmp_path / "absent").stderr
    for expected_status in (0, 1):
        (tmp_path / "records").write_text(json.dumps({"request": request, "response": response}))
        assert run_command("audit", tmp_path / "records").returncode == expected_status
        response["choices"][0]["token_ids"][0] ^= 1


def test_no_origin_reads_a_payload_while_a_learner_seeds_the_hosts(start_archive, origin_proxy):
    archive = start_archive(agent_count=2, workers_per_agent=0)
    archive.publish_dense()
    archive.wait_for_hosts(1)  # The hosts may have joined after the publish.
    origin_proxy.fault = lambda request, forward: (
        s3.SLOW_DOWN if request.method == "GET" and "/segments/" in request.path else forward()
    )
    for publish in (archive.publish_sparse, archive.publish_dense):
        publish()
        archive.wait_for_hosts(len(archive.weights))
    with weightcast.Publisher() as archive.publisher:
        archive.publish_sparse()
        archive.wait_for_hosts(4)
    assert archive.count_stored_bytes(4) < 0.1 * VERSION_SIZE


def test_late_hosts_share_one_read_of_the_storage(start_archive, origin_proxy):
    archive = start_archive()
    archive.restart_with_scrub_interval(NO_SCRUB_SECONDS)
    archive.publish_dense()
    archive.publish_sparse(3)
    archive.publisher.close()
    assert origin_proxy.count_segment_bytes("GET") == 0
    archive.add_host()
    archive.wait_for_hosts(4)
    first_bytes = origin_proxy.count_segment_bytes("GET")
    for _ in range(6):
        archive.add_host()
    archive.wait_for_hosts(4)
    assert first_bytes >= VERSION_SIZE
    assert origin_proxy.count_segment_bytes("GET") - first_bytes < 4 * VERSION_SIZE


def test_a_new_cluster_continues_with_deltas_and_ends_the_old_one(start_archive):
    old = start_archive()
    old.publish_dense()
    old.publish({"w": perturb_words(old.weights[1]["w"], 0.01)}, request_id="step-2")
    new = start_archive(should_initialize=False)
    command = "init", "--archive-url", new.url, "--previous-cluster-stopped"
    refused = new.cluster.run_command(*command)
    assert refused.returncode and "a running cluster uses the archive" in refused.stderr
    old.publish_sparse()

    for origin in old.origins:
        origin.pause()
    assert new.cluster.run_command(*command).returncode == 0
    for origin in old.origins:
        origin.resume()
    new.weights = dict(old.weights)
    new.fetch(1)
    with pytest.raises(PublisherFencedError, match="has taken over the archive"):
        old.publish_sparse()
    wait_until(lambda: not any(map(old.cluster.is_healthy, old.origins)))

    new.add_host()
    new.wait_for_hosts(3)
    assert new.publish(new.weights[2], request_id="step-2").version == 2
    new.publish_sparse(2)
    assert new.count_stored_bytes(4) < 0.1 * VERSION_SIZE
    new.wait_for_hosts(5)
    new.assert_fetchable()


def test_origins_that_lost_their_logs_take_the_entries_from_the_archive(start_archive):
    archive = start_archive("--lease-seconds=1")
    archive.publish_dense()
    archive.wait_for_origins()
    archive.origins[0].kill()
    archive.publish_sparse(2)
    archive.kill_cluster()
    for origin in archive.origins[1:]:
        shutil.rmtree(origin.data_directory)
    for origin in archive.origins:
        origin.start()
    refused = archive.cluster.run_command("init", "--accept-data-loss", "--lease-seconds=7")
    assert "already initialized with lease_seconds=1" in refused.stderr
    assert "2 of 3 origins have lost their log" in archive.cluster.run_command("init").stderr
    assert archive.cluster.run_command("init", "--accept-data-loss").returncode == 0
    archive.publish_sparse()
    assert list(archive.weights) == [1, 2, 3, 4]
    archive.wait_for_origins()
    archive.assert_fetchable()


@on_each_storage
def test_retention_drops_old_chains_after_a_full_copy_and_nothing_foreign(
    start_archive, origin_proxy
):
    limit_arguments = [f"--archive-limit-bytes={3 * VERSION_SIZE}"]
    archive = start_archive("--max-pin-seconds=0.5", origin_arguments=limit_arguments)
    archive.restart_with_scrub_interval(NO_SCRUB_SECONDS)
    archive.publish_dense()
    segment_prefix = next(iter(archive.list_objects("segments"))).rpartition("/")[0]
    foreign_names = [
        "notes.txt",
        "segments/00000000",
        *(
            f"weightcast-archive/{prefix}/notes.txt"
            for prefix in ("log", "indexes", segment_prefix)
        ),
        "weightcast-archive/segments/other/00000000",
    ]
    store = archive.open_store()
    for name in foreign_names:
        store.put(name, b"foreign")
    archive.publish_sparse(36)
    wait_until(lambda: not archive.list_objects("indexes", 1))
    wait_until(lambda: {archive.read_state(o).first_kept_version for o in archive.origins} == {33})
    assert archive.count_stored_bytes() < 1.3 * VERSION_SIZE
    assert origin_proxy.count_segment_bytes("GET") == 0
    assert [bytes(store.get(name).bytes()) for name in foreign_names] == [b"foreign"] * 6
    archive.assert_fetchable(33, 37)
    with pytest.raises(VersionUnavailableError, match="version 32 are no longer archived"):
        archive.fetch(32)


def test_versions_that_requests_may_pin_outlast_the_limit(start_archive):
    archive = start_archive(origin_arguments=["--archive-limit-bytes=1"])
    archive.publish_dense(6)
    time.sleep(1)
    archive.assert_fetchable(1)


def test_an_unchanged_file_does_not_chain_dense_versions(start_archive, tmp_path):
    archive = start_archive()
    (extra_files := tmp_path / "extra").mkdir()
    (extra_files / "tokenizer.json").write_text(json.dumps({"ids": list(range(2000))}))
    for seed in range(2):
        words = np.random.default_rng(seed).integers(0, 1 << 16, MIB, np.uint16)
        archive.publish({"w": words}, extra_files=extra_files)

    def read_chain_length():
        with contextlib.suppress(VersionUnavailableError):  # Only a majority may have it.
            return archive.read_chain_length(archive.origins[0], 2)

    assert wait_until(read_chain_length) == 1


@pytest.mark.parametrize("archive_url", ["file"], indirect=True)
def test_a_directory_is_private_and_loses_the_files_of_a_killed_writer(start_archive, tmp_path):
    archive, root = start_archive(), tmp_path / "shared directory/weightcast-archive"
    assert root.stat().st_mode & 0o777 == 0o700
    (directory := root / PackName(1, 1, "0" * 32).segment_prefix).mkdir(parents=True)
    (directory / "00000000#1").write_bytes(b"half of a segment")
    archive.publish_dense()
    wait_until(lambda: not directory.exists())
