"""What clients have seen outlasts a storage outage, a restore and a change of cluster."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

import weightcast
from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.storage import call_origin
from weightcast.archive.messages import ArchiveEntries
from weightcast.archive.objects.claims import register_cluster
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.objects.revocations import list_revoked_versions
from weightcast.errors import (
    ArchiveTakenOverError,
    ConfigurationError,
    NotReadyError,
    OperationTimeoutError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
)
from weightcast.log import messages
from weightcast.log.entry import ClusterSettings
from weightcast.publisher import log_writer
from weightcast.transport.connection import Empty


def refuse_writes(proxy, path_part):
    """Return the list of the refused requests."""
    requests = []

    def refuse_write(request, forward):
        if request.method == "PUT" and path_part in request.path:
            requests.append(request)
            return s3.SLOW_DOWN
        return forward()

    proxy.fault = refuse_write
    return requests


def read_replica_state(archive, index):
    return call_origin(archive, index, messages.ReadReplicaState(None), messages.ReplicaState)


def read_cluster_id(archive):
    return archive.call_origin(
        archive.origins[0], messages.ReadSettings(), ClusterSettings
    ).cluster_id


def back_up_origins(archive):
    for origin in archive.origins:
        origin.terminate()
    for origin in archive.origins:
        shutil.copytree(origin.data_directory, f"{origin.data_directory}.backup")
        origin.start()
    archive.wait_for_origins()


def restore_origins(archive):
    for origin in archive.origins:
        shutil.rmtree(origin.data_directory)
        shutil.copytree(f"{origin.data_directory}.backup", origin.data_directory)
        origin.start()
    archive.cluster.wait_until_listening(archive.origins)


def start_copy(original, start_archive):
    """Restore the backups of `original` at other addresses."""
    copy = start_archive(should_initialize=False, origin_count=len(original.origins))
    for origin, source in zip(copy.origins, original.origins, strict=True):
        origin.kill()
        shutil.rmtree(origin.data_directory)
        shutil.copytree(f"{source.data_directory}.backup", origin.data_directory)
    for origin in copy.origins:
        origin.start()
    return copy


def take_over_archive(old, start_archive):
    new = start_archive(should_initialize=False, origin_count=1)
    for origin in old.origins:
        origin.pause()
    command = "init", "--archive-url", new.url, "--previous-cluster-stopped"
    assert new.cluster.run_command(*command).returncode == 0
    for origin in old.origins:
        origin.resume()
    return new


def test_no_client_sees_a_version_until_its_entry_is_archived(start_archive, origin_proxy):
    archive = start_archive(agent_count=1, workers_per_agent=0)
    archive.publish_dense()
    archive.wait_for_hosts(1)
    cluster_id = read_cluster_id(archive)
    refuse_writes(origin_proxy, "/log/000000000003")
    future = archive.publisher.publish_async({"w": archive.weights[1]["w"] + 1}, request_id="two")
    for index, origin in enumerate(archive.origins):
        wait_until(lambda index=index: read_replica_state(archive, index).page.head_version == 2)
        tail = archive.call_origin(origin, messages.ReadTail(cluster_id), messages.LogTail)
        assert (tail.head.version, tail.accepted_version) == (1, 2)
        for request in (
            messages.ReadEntries(cluster_id, 2, 2),
            messages.FindRequest(cluster_id, "two"),
        ):
            assert archive.call_origin(origin, request, messages.EntryPage).entries == ()
    with pytest.raises(OperationTimeoutError):
        weightcast.find_versions(timeout_seconds=2)
    health = send_request(archive.cluster, archive.cluster.agents[0], "/health")
    assert health == (200, "ok current_version=1\n")

    origin_proxy.fault = s3.forward_request
    assert future.result().version == 2
    archive.wait_for_hosts(2)
    assert len(weightcast.find_versions()) == 2


def test_restored_origins_answer_only_after_they_have_read_the_archive(start_archive, origin_proxy):
    archive = start_archive("--lease-seconds=1")
    archive.publish_dense()
    cluster_id = read_cluster_id(archive)
    back_up_origins(archive)
    archive.publish_sparse(2)
    weightcast.revoke_version(2)
    archive.kill_cluster()
    origin_proxy.fault = lambda request, forward: s3.SLOW_DOWN
    restore_origins(archive)
    for origin in archive.origins:
        wait_until(lambda o=origin: "SlowDown" in send_request(archive.cluster, o, "/health")[1])
        with pytest.raises(NotReadyError, match="SlowDown"):
            archive.call_origin(origin, messages.ReadTail(cluster_id), messages.LogTail)

    origin_proxy.fault = s3.forward_request
    for index, origin in enumerate(archive.origins):
        wait_until(lambda index=index: read_replica_state(archive, index).is_active)
        tail = archive.call_origin(origin, messages.ReadTail(cluster_id), messages.LogTail)
        assert (tail.head.version, tail.revoked_versions) == (3, (2,))


def test_a_restore_of_an_empty_log_assumes_that_hosts_have_leases(start_archive):
    archive = start_archive("--lease-seconds=600")
    back_up_origins(archive)
    archive.publish_dense(4)
    archive.kill_cluster()
    restore_origins(archive)
    archive.wait_for_origins()
    with pytest.raises(PublishOutcomeUnknownError, match="leases granted before"):
        archive.publisher.publish(archive.weights[1], timeout_seconds=8)


def test_a_backup_at_other_addresses_starts_only_once_the_original_has_stopped(start_archive):
    original = start_archive("--lease-seconds=1", origin_count=1)
    original.publish_dense()
    back_up_origins(original)
    wait_until(lambda: original.list_objects("heartbeats"))
    copy = start_copy(original, start_archive)
    (origin,) = copy.origins
    wait_until(lambda: "stop one of" in origin.read_log() or "log recovered" in origin.read_log())
    assert not read_replica_state(copy, 0).is_active
    original.kill_cluster()
    copy.wait_for_origins()


def test_a_copy_does_not_replace_one_stopped_origin(start_archive):
    original = start_archive("--lease-seconds=1")
    original.publish_dense()
    back_up_origins(original)
    wait_until(lambda: len(original.list_objects("heartbeats")) == 3)
    original.origins[0].kill()
    copy = start_copy(original, start_archive)
    origin = copy.origins[0]
    wait_until(lambda: "stop one of" in origin.read_log() or "log recovered" in origin.read_log())
    assert not read_replica_state(copy, 0).is_active


def test_origins_that_resume_after_their_copy_has_started_change_nothing(start_archive):
    original = start_archive(
        "--lease-seconds=1",
        "--max-pin-seconds=0.5",
        origin_count=1,
        origin_arguments=["--archive-limit-bytes=1"],
    )
    original.publish_dense()
    back_up_origins(original)
    wait_until(lambda: original.list_objects("heartbeats"))
    (origin,) = original.origins
    origin.pause()
    copy = start_copy(original, start_archive)
    copy.weights = dict(original.weights)
    copy.publish_dense(5)
    origin.resume()
    wait_until(lambda: "taken over" in origin.read_log() or "dropping pack" in origin.read_log())
    assert "dropping pack" not in origin.read_log()
    assert send_request(original.cluster, origin, "/health")[0] == 503
    config = original.cluster.config
    with (
        weightcast.Publisher(
            origins=config.origins, publish_token=config.publish_token
        ) as publisher,
        pytest.raises(ConfigurationError, match="has taken over the archive"),
    ):
        publisher.publish(original.weights[1])
    copy.publish_dense()
    copy.assert_fetchable()


def test_fetch_waits_while_a_restarted_origin_reads_the_indexes(start_archive, origin_proxy):
    def stall_index(request, forward):
        if "/indexes/" in request.path:
            is_resumed.wait(60)
        return forward()

    archive, is_resumed = start_archive("--lease-seconds=1", origin_count=1), threading.Event()
    archive.publish_dense()
    archive.publisher.close()
    origin_proxy.fault = stall_index
    archive.origins[0].restart()
    archive.read_update_id(1)
    threading.Timer(2, is_resumed.set).start()
    archive.fetch(1)


def test_another_entry_of_the_same_version_is_not_confirmed(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    with pytest.raises(VersionUnavailableError, match="another entry"):
        call_origin(archive, 0, ArchiveEntries(1, "0" * 64), Empty)


def test_revoke_waits_through_an_outage(start_archive, origin_proxy):
    archive = start_archive(origin_count=1)
    archive.publish_dense(2)
    requests = refuse_writes(origin_proxy, "/revocations/")
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(weightcast.revoke_version, 1, timeout_seconds=120)
        wait_until(lambda: future.done() or len(requests) > 25)  # Beyond the library's retries.
        origin_proxy.fault = s3.forward_request
        future.result()
    assert list_revoked_versions(archive.bucket) == {1}


def test_origins_archive_a_revocation_whose_call_timed_out(start_archive, origin_proxy):
    archive = start_archive("--max-pin-seconds=1", origin_count=1)
    archive.publish_dense(2)
    refuse_writes(origin_proxy, "/revocations/")
    with pytest.raises(OperationTimeoutError, match="version 1 is revoked"):
        weightcast.revoke_version(1, timeout_seconds=4)
    archive.kill_cluster()  # It ends the call's own request to the storage.
    origin_proxy.fault = s3.forward_request
    archive.origins[0].start()
    wait_until(lambda: list_revoked_versions(archive.bucket) == {1})


def test_a_superseded_cluster_revokes_nothing(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense(2)
    take_over_archive(old, start_archive)
    config = old.cluster.config
    with pytest.raises(PublisherFencedError, match="has taken over the archive"):
        weightcast.revoke_version(1, origins=config.origins, publish_token=config.publish_token)
    assert list_revoked_versions(old.bucket) == set()


def test_a_superseded_cluster_refuses_a_change_of_tags_as_taken_over(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense()
    weightcast.tag_version(1, "best")
    take_over_archive(old, start_archive)
    config = old.cluster.config
    with pytest.raises(ArchiveTakenOverError, match="has taken over the archive"):
        weightcast.remove_tag("best", origins=config.origins, publish_token=config.publish_token)


def test_a_superseded_cluster_refuses_rollbacks_and_leases(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense(2)
    take_over_archive(old, start_archive)
    wait_until(lambda: "taken over" in send_request(old.cluster, old.origins[0], "/health")[1])
    result = old.cluster.run_command("rollback", "1", "--timeout-seconds=20", timeout_seconds=40)
    assert "has taken over the archive" in result.stderr
    request = messages.AcquireLease(read_cluster_id(old), "host", 1, 2, 1.0)
    with pytest.raises(NotReadyError, match="has lost its archive"):
        old.call_origin(old.origins[0], request, messages.Vote)
    weightcast.revoke_version(1, previous_cluster_stopped=True)  # In the new cluster.
    wait_until(lambda: read_replica_state(old, 0).acceptor.revoked_versions == (1,))


def test_a_superseded_cluster_is_fenced_after_a_restart(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense(2)
    take_over_archive(old, start_archive)
    (origin,), config = old.origins, old.cluster.config
    origin.restart()
    old.cluster.wait_until_listening([origin])
    wait_until(lambda: "has taken over" in send_request(old.cluster, origin, "/health")[1])
    with pytest.raises(PublisherFencedError, match="has taken over the archive"):
        old.publisher.publish(old.weights[1], timeout_seconds=20)
    for command in (weightcast.roll_back_to, weightcast.revoke_version):
        with pytest.raises(PublisherFencedError, match="has taken over the archive"):
            command(1, origins=config.origins, publish_token=config.publish_token)
    assert not read_replica_state(old, 0).is_active  # Its log may be a backup's.


def test_a_publish_whose_record_a_new_cluster_has_taken_is_fenced(start_archive, origin_proxy):
    old = start_archive(origin_count=1)
    old.publish_dense()
    origin_proxy.fault = lambda request, forward: (
        s3.SLOW_DOWN if "/log/" in request.path and request.size > 2000 else forward()  # The entry.
    )
    future = old.publisher.publish_async(
        {"w": old.weights[1]["w"] + 1}, metadata={"padding": 2000 * "x"}, timeout_seconds=60
    )
    wait_until(lambda: read_replica_state(old, 0).page.head_version == 2)
    take_over_archive(old, start_archive)
    origin_proxy.fault = s3.forward_request
    assert isinstance(future.exception(), PublisherFencedError)
    assert ArchivedLog(old.bucket).find_last_record().head_version == 1
    result = old.cluster.run_command("rollback", "1", "--timeout-seconds=10")
    assert "has taken over the archive" in result.stderr  # It does not wait for version 2.


def test_a_new_cluster_publishes_at_once_despite_an_earlier_fast_clock(start_archive, monkeypatch):
    old = start_archive(origin_count=1)
    with monkeypatch.context() as patch:
        patch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() + 3600))
        old.publish_dense(4)
    old.origins[0].terminate()
    new = start_archive("--lease-seconds=600")
    assert new.publish({"w": np.zeros_like(old.weights[1]["w"])}).version == 5


def test_init_finishes_after_its_only_initialized_origin_has_restarted(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense()
    old.origins[0].kill()
    new = start_archive(should_initialize=False)
    register_cluster(new.bucket, "new")
    settings = ClusterSettings("new", 60.0, 900.0, 3, archive_url=new.url)
    call_origin(new, 0, messages.InitializeReplica(settings), ClusterSettings)
    new.origins[0].kill()
    log_length = len(new.origins[0].read_log())
    new.origins[0].start()
    wait_until(lambda: "log is waiting" in new.origins[0].read_log()[log_length:])
    result = new.cluster.run_command("init", "--archive-url", new.url)
    assert result.returncode == 0, result.stderr
