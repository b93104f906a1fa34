"""`weightcast rollback` on real processes, with the archive on disks and on storage."""

import asyncio
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

import weightcast
from tests.fleet.test_retention_cluster import open_streams, read_outcome
from tests.gateway.test_version_selection import WORKER_ARGUMENTS, assert_version, wait_for_eviction
from tests.support.cluster import wait_until
from tests.support.http_api import create_weights, open_http_api
from weightcast.archive.client import ArchiveClient
from weightcast.archive.fetch import fetch_version
from weightcast.archive.messages import HoldUpload
from weightcast.archive.objects import holds
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.packs import parse_pack_names
from weightcast.errors import ConnectionFailedError
from weightcast.log.client import LogClient
from weightcast.publisher import rollback
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


@pytest.fixture(params=["disks", "storage"])
def archive_url(request, tmp_path):
    return (tmp_path / "storage").as_uri() if request.param == "storage" else None


def publish_step(publisher, step):
    weights = {"weight": np.frombuffer(create_weights(step), np.uint8)}
    return publisher.publish(weights, metadata={"step": step})


def fetch_weights(cluster, version, directory):
    """Return None if the archive has dropped `version`."""
    options = {"archive_url": cluster.spec.archive_url, "overwrite": True}
    try:
        asyncio.run(fetch_version(cluster.config, version, directory / "fetched", **options))
    except weightcast.VersionUnavailableError:
        return None
    return safetensors.numpy.load_file(directory / "fetched/model.safetensors")["weight"].tobytes()


async def test_host_reuses_its_bytes_and_the_learner_continues(
    start_cluster, archive_url, tmp_path
):
    cluster = start_cluster(
        agent_count=1, archive_url=archive_url, worker_arguments=WORKER_ARGUMENTS
    )
    (agent,) = cluster.agents
    records = []
    async with open_http_api(cluster) as api:

        async def record_output(version):
            request = {"prompt": "a", "seed": 0, "max_tokens": 3, "min_weight_version": version}
            _, response = await api.complete(**request)
            assert response["weight_version"] == version
            records.append({"request": request, "response": response})
            return response["choices"][0]["token_ids"]

        with weightcast.Publisher() as publisher:
            first = publish_step(publisher, 1)
            first_tokens = await record_output(1)
            (stream,) = await open_streams(api, 1)
            publish_step(publisher, 2)
            second_tokens = await record_output(2)
            byte_count = await api.read_metric("weightcast_agent_downloaded_bytes_total", agent)
            assert byte_count > 0
            output = json.loads(cluster.run_command("rollback", "1", "--json").stdout)
            assert output == {"version": 3, "digest": first.digest}
            assert await record_output(3) == first_tokens
            await wait_for_eviction(api, 2)
            assert weightcast.roll_back_to(2).metadata == {"step": 2}  # From the spare slot.
            assert await record_output(4) == second_tokens
            assert (
                await api.read_metric("weightcast_agent_downloaded_bytes_total", agent)
                == byte_count
            )
            assert await read_outcome(stream, 1) is None
            stream.response.close()
            await assert_version(api, 2, weight_version=2)  # Beside version 4, of the same upload.
            for step in (5, 6, 7, 8):
                assert publish_step(publisher, step).version == step
                await record_output(step)
            weightcast.roll_back_to(3)
            assert await record_output(9) == first_tokens
    versions = json.loads(cluster.run_command("versions", "--json").stdout)
    assert [item["rollback_version"] for item in versions[:5]] == [None, None, 1, 2, None]
    (path := tmp_path / "outputs.jsonl").write_text("\n".join(map(json.dumps, records)))
    assert cluster.run_command("audit", str(path)).returncode == 0


def test_rollbacks_race_with_sparse_publishes(start_cluster, archive_url, tmp_path):
    cluster = start_cluster(agent_count=0, gateway_count=0, archive_url=archive_url)
    weights, contents = np.frombuffer(create_weights(1), np.uint8).copy(), {}
    with weightcast.Publisher() as publisher, ThreadPoolExecutor(2) as executor:
        publish_step(publisher, 1)
        rollbacks = [executor.submit(weightcast.roll_back_to, 1) for _ in range(8)]
        for step in range(16):
            weights[step] ^= 1
            contents[publisher.publish_async({"weight": weights}).result().version] = bytes(weights)
        contents |= {item.result().version: create_weights(1) for item in rollbacks}
    assert sorted(contents) == list(range(2, 26))
    for version, content in contents.items():
        assert fetch_weights(cluster, version, tmp_path) == content


def test_rollback_commits_although_a_publish_overtakes_each_hold(
    start_cluster, archive_url, monkeypatch, tmp_path
):
    cluster = start_cluster(agent_count=0, gateway_count=0, archive_url=archive_url)
    hold_upload, held_versions = rollback.hold_upload, []

    async def hold_and_publish(origins, target, next_version, request):
        assert len(held_versions) < 5, f"the rollback makes no progress: {held_versions=}"
        held_versions.append(next_version)
        await hold_upload(origins, target, next_version, request)
        await asyncio.to_thread(publish_step, publisher, 2)

    monkeypatch.setattr(rollback, "hold_upload", hold_and_publish)
    with weightcast.Publisher() as publisher:
        publish_step(publisher, 1)
        version = weightcast.roll_back_to(1).version
    assert version <= held_versions[-1]
    assert fetch_weights(cluster, version, tmp_path) == create_weights(1)


def test_retries_refusals_and_a_changed_schema(start_cluster):
    start_cluster(agent_count=0, gateway_count=0, origin_count=1)
    other_weights = {"other": np.zeros(8, np.uint8)}
    with weightcast.Publisher() as publisher:
        publish_step(publisher, 1)
        publisher.publish(other_weights, allow_schema_change=True)
        assert [weightcast.roll_back_to(1, request_id="a").version for _ in range(2)] == [3, 3]
        with pytest.raises(weightcast.RequestConflictError):
            weightcast.roll_back_to(2, request_id="a")
        with pytest.raises(weightcast.VersionUnavailableError, match="the latest is 3"):
            weightcast.roll_back_to(4)
        with pytest.raises(weightcast.AuthenticationError):
            weightcast.roll_back_to(1, publish_token="x" * 16)
        assert publisher.publish(other_weights).version == 4


def test_retention_keeps_the_upload_of_a_rollback(start_cluster, archive_url, tmp_path):
    cluster = start_cluster(
        agent_count=0,
        gateway_count=0,
        archive_url=archive_url,
        init_arguments=["--max-pin-seconds=1"],
        origin_arguments=["--archive-limit-bytes=2150000"],
    )
    with weightcast.Publisher() as publisher:
        for step in range(1, 10):
            publish_step(publisher, step)
        assert weightcast.roll_back_to(1).version == 10
        publish_step(publisher, 11)

    def has_dropped_second_version():
        if archive_url:
            return len(Bucket(archive_url).list_objects("indexes")) < 10
        directories = [origin.data_directory / "archive" for origin in cluster.origins]
        return all(len(list(directory.glob("*.pack"))) < 10 for directory in directories)

    wait_until(has_dropped_second_version)
    assert fetch_weights(cluster, 10, tmp_path) == create_weights(1)
    with pytest.raises(weightcast.VersionUnavailableError, match="no longer archived"):
        weightcast.roll_back_to(2)


def test_version_that_only_a_minority_archives_is_refused(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0, init_arguments=["--max-pin-seconds=1"])
    for origin in cluster.origins[1:]:
        origin.command.append("--archive-limit-bytes=2150000")
        origin.restart()
        wait_until(lambda origin=origin: cluster.is_healthy(origin))
    directories = [origin.data_directory / "archive" for origin in cluster.origins]
    with weightcast.Publisher() as publisher:
        publish_step(publisher, 1)
        wait_until(lambda: all(any(directory.glob("*.pack")) for directory in directories))
        (pack,) = directories[0].glob("*.pack")
        for step in range(2, 11):
            publish_step(publisher, step)
    wait_until(lambda: not any((directory / pack.name).exists() for directory in directories[1:]))
    with pytest.raises(weightcast.VersionUnavailableError, match="majority"):
        weightcast.roll_back_to(1)
    assert pack.exists()
    cluster.origins[2].kill()  # It might have the version.
    with pytest.raises(weightcast.OperationTimeoutError, match=cluster.origins[2].address):
        weightcast.roll_back_to(1, timeout_seconds=8)


def test_upload_that_another_origin_is_removing_is_refused(start_cluster, tmp_path):
    archive_url = (tmp_path / "storage").as_uri()
    start_cluster(agent_count=0, gateway_count=0, origin_count=1, archive_url=archive_url)
    with weightcast.Publisher() as publisher:
        publish_step(publisher, 1)
    bucket = Bucket(archive_url)
    update_ids = [name.update_id for name in parse_pack_names(bucket.list_objects("indexes"))]
    assert holds.begin_removals(bucket, update_ids, "token", "nonce") == {}
    with pytest.raises(weightcast.VersionUnavailableError, match="being removed"):
        weightcast.roll_back_to(1)
    holds.end_removals(bucket, update_ids, "token")
    assert weightcast.roll_back_to(1).version == 2
    assert holds.begin_removals(bucket, update_ids, "token", "nonce") == {update_ids[0]: 2}


async def test_rollback_waits_for_origins_that_refill_its_version(start_cluster):
    cluster = start_cluster(origin_count=3, agent_count=0, gateway_count=0)
    with weightcast.Publisher() as publisher:
        first = publish_step(publisher, 1)
    complete_origin, *restored_origins = cluster.origins
    complete_origin.restart()  # It is then healthy only with every version.
    wait_until(lambda: cluster.is_healthy(complete_origin))
    for origin in restored_origins:
        origin.terminate()
        shutil.rmtree(origin.data_directory / "archive")
        origin.command.append("--archive-limit-bytes=1")  # So the refill cannot end.
        origin.start()
    cluster.wait_until_listening(restored_origins)
    async with OriginConnections(cluster.config, Role.PUBLISH) as origins:
        message = HoldUpload((await LogClient(origins).read_entry(1)).update_id, 2)
        with pytest.raises(ConnectionFailedError, match="catching up"):  # A rollback retries this.
            await ArchiveClient(origins).call_any(
                message, Empty, 60, holder_addresses=[complete_origin.address]
            )
    restored_origins[0].command.pop()
    restored_origins[0].restart()
    assert weightcast.roll_back_to(1).digest == first.digest


@pytest.mark.parametrize(
    ("rollback_version", "request_id"), [(1, "publish"), (3, "rollback"), (None, "rollback")]
)
def test_request_id_of_another_operation_with_equal_content_is_refused(
    start_cluster, rollback_version, request_id
):
    cluster = start_cluster(agent_count=0, gateway_count=0, origin_count=1)
    weights = {"weight": np.frombuffer(create_weights(1), np.uint8)}
    with weightcast.Publisher() as publisher:
        publisher.publish(weights, request_id="publish")
        publish_step(publisher, 2)
        weightcast.roll_back_to(1, request_id="rollback")
        publish_step(publisher, 4)
        with pytest.raises(weightcast.RequestConflictError, match=request_id):
            if rollback_version is None:
                with weightcast.Publisher() as other_publisher:
                    other_publisher.publish(weights, request_id=request_id)
            else:
                weightcast.roll_back_to(rollback_version, request_id=request_id)
        assert publisher.publish(weights, request_id="publish").version == 1
        assert weightcast.roll_back_to(1, request_id="rollback").version == 3
        assert publish_step(publisher, 5).version == 5  # The refusal has fenced no publisher.
    assert len(json.loads(cluster.run_command("versions", "--json").stdout)) == 5


def test_retry_returns_the_earlier_rollback_after_its_name_has_moved(start_cluster):
    start_cluster(agent_count=0, gateway_count=0, origin_count=1)
    with weightcast.Publisher() as publisher:
        for step in (1, 2, 3):
            publish_step(publisher, step)
    weightcast.tag_version(1, "moved")
    weightcast.tag_version(2, "removed")

    def roll_back_to_each_name():
        names = "latest", "moved", "removed"
        results = [weightcast.roll_back_to(name, request_id=name) for name in names]
        return [(result.version, result.rollback_version) for result in results]

    assert roll_back_to_each_name() == [(4, 3), (5, 1), (6, 2)]
    weightcast.tag_version(3, "moved", move=True)
    weightcast.remove_tag("removed")
    assert roll_back_to_each_name() == [(4, 3), (5, 1), (6, 2)]
