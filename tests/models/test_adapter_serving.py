"""Requests for LoRA adapters on real processes. Every output is recomputed."""

import asyncio
import contextlib
import copy
import json
import re
import shutil

import pytest

import weightcast
from tests.support.adapters import STEP_READ_BYTES, AdapterRun
from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from tests.support.restore import back_up_origin, restore_cluster
from weightcast.agent.staging import StagedUploads
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.catalog.client import create_model
from weightcast.config import KIB, MIB
from weightcast.fleet.adapter_hosts import AdapterHost, AdapterParents
from weightcast.format.version_data import VersionData, hash_all_chunks
from weightcast.log import head_watcher
from weightcast.log.client import LogClient
from weightcast.log.head_watcher import HeadWatcher
from weightcast.origin.content.objects.majority_pins import read_pinned_versions
from weightcast.sessions.client import SessionClient
from weightcast.sessions.messages import SessionKind
from weightcast.store.content import ContentStore
from weightcast.system.mapped_file import MappedFile
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

LONG_TOKEN_COUNT = 100_000  # It never finishes within a test.


@pytest.fixture
def start_run(start_cluster, tmp_path):
    def start(*worker_arguments, base_model="default", **spec):
        worker_arguments += (
            f"--step-read-bytes={STEP_READ_BYTES}",
            "--step-interval-seconds=0.002",
        )
        cluster = start_cluster(worker_arguments=worker_arguments, models=[base_model], **spec)
        run = AdapterRun(tmp_path)
        run.publish_base(base_model)
        cluster.wait_until_serving(model=base_model)
        return cluster, run

    return start


def read_metric(cluster, agent, name: str) -> float:
    text = send_request(cluster, agent, "/metrics")[1]
    return float(re.search(rf"^weightcast_agent_{name}\S* (\S+)$", text, re.MULTILINE)[1])


def find_agent(cluster, worker_id: str):
    return next(a for a in cluster.agents if cluster.get_agent_workers(a)[0].address == worker_id)


class LongRequest:
    def __init__(self, client, model: str, **fields) -> None:
        self.batches = []
        self.task = asyncio.create_task(self._read_stream(client, model=model, **fields))

    async def _read_stream(self, client, **fields) -> None:
        async for batch in client.stream("hello", max_tokens=LONG_TOKEN_COUNT, **fields):
            self.batches.append(batch)

    async def wait_for_batch(self, is_expected=lambda batch: True):
        count = len(self.batches)
        await wait_until_async(
            lambda: self.task.done() or any(map(is_expected, self.batches[count:]))
        )
        assert not self.task.done(), self.task.exception()
        return self.batches[-1]

    def check_output(self, run: AdapterRun) -> tuple:
        self.task.cancel()
        token_ids = [token_id for batch in self.batches for token_id in batch.token_ids]
        assert len({batch.response["system_fingerprint"] for batch in self.batches}) == 1
        return run.check_response(self.batches[-1].response, "hello", token_ids)


@pytest.mark.parametrize("has_url", [False, True])
async def test_a_request_pins_the_adapter_and_its_base(start_run, tmp_path, has_url):
    archive_url = f"file://{tmp_path}/archive" if has_url else None
    cluster, run = start_run(base_model="policy", archive_url=archive_url)
    run.publish_adapter("math", ("policy", 1))
    run.publish_adapter("code", ("policy", 1))
    async with weightcast.Client() as client, client.open_session(model="math") as session:
        assert await run.generate(client, "math") == ("math", 1, 1)
        assert await run.generate(client, "code") == ("code", 1, 1)
        waiting = asyncio.create_task(run.generate(client, "math", min_weight_version=2))
        run.publish_base("policy")
        run.publish_adapter("math", ("policy", 2))
        assert await waiting == ("math", 2, 2)
        assert await run.generate(client, "math") == ("math", 2, 2)
        assert await run.generate(client, "code") == ("code", 1, 1)
        assert await run.generate(client, None, session=session) == ("math", 1, 1)
        assert await run.generate(client, "math", weight_version=1) == ("math", 1, 1)
        await asyncio.to_thread(weightcast.tag_version, 1, "first", model="math")
        assert await run.generate(client, "math", weight_version="first") == ("math", 1, 1)
        with pytest.raises(weightcast.RequestAbortedError, match="not published"):
            await run.generate(client, "math", weight_version=3)
        group = await client.generate_group("hello", 3, model="math", max_tokens=4)
        assert {run.check_response(item.response, "hello") for item in group} == {("math", 2, 2)}
        assert "base_weight_model" not in (await client.generate("hello", model="policy")).response
        weightcast.roll_back_to(1, model="math")
        assert await run.generate(client, "math", min_weight_version=3) == ("math", 3, 1)
    body = {"model": "math", "prompt": "hello", "max_tokens": 4}
    status, text = send_request(cluster, cluster.gateways[0], "/v1/completions", body)
    assert status == 200 and run.check_response(json.loads(text), "hello") == ("math", 3, 1)
    assert json.loads(text)["base_weight_model"] == "policy"
    assert send_request(cluster, cluster.workers[0], "/v1/completions", body)[0] == 404
    (records := tmp_path / "records.jsonl").write_text(json.dumps(group[1].audit_record))
    result = cluster.run_command("audit", records)
    assert result.returncode == 0, result.stdout + result.stderr


async def test_a_resume_token_continues_only_its_own_adapter_version(start_run):
    cluster, run = start_run(agent_count=1)
    directory = run.save_adapter()
    for model in ("math", "twin"):
        run.publish_directory(directory, model, base=("default", 1))
    async with weightcast.Client() as client:
        request = LongRequest(client, "math")
        await request.wait_for_batch()
        request.check_output(run)
        token_ids = [token_id for batch in request.batches for token_id in batch.token_ids]
        resume = {
            "resume_token": request.batches[-1].response["resume_token"],
            "token_ids": token_ids,
        }
    run.publish_base()
    run.publish_adapter("math", ("default", 2))
    body = {"prompt": "hello", "max_tokens": len(token_ids) + 4, "resume": resume}

    def resume_on(model: str) -> dict:
        gateway = cluster.gateways[0]
        return json.loads(
            send_request(cluster, gateway, "/v1/completions", body | {"model": model})[1]
        )

    response = resume_on("math")
    token_ids = token_ids + response["choices"][0]["token_ids"]
    assert run.check_response(response, "hello", token_ids) == ("math", 1, 1)
    for model in ("twin", "default"):
        assert resume_on(model)["error"]["code"] == "invalid_resume_token"


async def test_a_request_outlasts_its_agent_and_its_worker(start_run):
    cluster, run = start_run(gateway_count=0)
    run.publish_adapter("math")
    async with weightcast.Client() as client:
        request = LongRequest(client, "math")
        worker_id = (await request.wait_for_batch()).worker_id
        run.publish_adapter("math")
        (agent := find_agent(cluster, worker_id)).kill()
        agent.start()
        await asyncio.to_thread(cluster.wait_until_serving, [agent])
        if (await request.wait_for_batch()).worker_id == worker_id:  # It pins the files.
            assert len(list(agent.data_directory.glob("adapters/*/adapter_config.json"))) >= 1
        worker_id = request.batches[-1].worker_id
        next(worker for worker in cluster.workers if worker.address == worker_id).kill()
        await request.wait_for_batch(lambda batch: batch.worker_id != worker_id)
        assert request.check_output(run) == ("math", 1, 1)


async def test_revoking_an_adapter_version_or_its_base_ends_its_requests(start_run):
    _, run = start_run(gateway_count=0)
    for model in ("math", "code"):
        run.publish_adapter(model)
    async with weightcast.Client() as client, client.open_session(model="math") as session:
        math, code = LongRequest(client, "math"), LongRequest(client, "code")
        await asyncio.gather(math.wait_for_batch(), code.wait_for_batch())
        run.publish_adapter("math")
        await asyncio.to_thread(weightcast.revoke_version, 1, model="math")
        with pytest.raises(weightcast.VersionRevokedError, match="version 1 of model='math'"):
            await asyncio.wait_for(math.task, 60)
        for fields in ({"weight_version": 1}, {"session": session}):
            with pytest.raises(weightcast.VersionRevokedError):
                await run.generate(client, "math", **fields)
        assert await run.generate(client, "math", min_weight_version=2) == ("math", 2, 1)
        await code.wait_for_batch()
        run.publish_base()
        await asyncio.to_thread(weightcast.revoke_version, 1)
        with pytest.raises(weightcast.VersionRevokedError):
            await asyncio.wait_for(code.task, 60)
        with pytest.raises(weightcast.VersionRevokedError):
            await run.generate(client, "math")
    assert [model.revoked_versions for model in weightcast.list_models()] == [[], [1], [1]]


async def test_new_request_for_an_adapter_is_refused_without_a_worker(start_cluster, tmp_path):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    run = AdapterRun(tmp_path)
    run.publish_adapter("math", ("default", run.publish_base().version))
    async with weightcast.Client(admission_timeout_seconds=0.1) as client:
        with pytest.raises(weightcast.RequestRefusedError):
            await asyncio.wait_for(run.generate(client, "math"), 60)


def test_fleet_is_not_ready_for_an_adapter_whose_base_is_revoked(start_run):
    cluster, run = start_run(agent_count=1, gateway_count=1)
    run.publish_adapter("math", ("default", 1))
    run.publish_base()
    weightcast.revoke_version(1)
    (gateway,) = cluster.gateways
    with weightcast.Publisher(model="math") as publisher:
        with pytest.raises(weightcast.VersionRevokedError, match="version 1 of model 'default'"):
            publisher.wait_for_fleet(1, timeout_seconds=120)
        wait_until(lambda: "version_revoked" in send_request(cluster, gateway, "/health/math")[1])
        run.publish_adapter("math", ("default", 2))
        publisher.wait_for_fleet(1, timeout_seconds=120)
    wait_until(lambda: send_request(cluster, gateway, "/health/math")[0] == 200)


async def test_a_restore_ends_only_the_requests_on_lost_adapter_versions(start_run, tmp_path):
    cluster, run = start_run(agent_count=1, gateway_count=0, init_arguments=["--lease-seconds=3"])
    run.publish_adapter("math")
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    async with weightcast.Client() as client:
        await (kept_request := LongRequest(client, "math")).wait_for_batch()
        for model in ("math", "code"):
            await asyncio.to_thread(run.publish_adapter, model)
        lost_requests = {
            "version 2 of model 'math'": LongRequest(client, "math", min_weight_version=2),
            "version 1 of model 'code'": LongRequest(client, "code"),
        }
        await asyncio.gather(*(request.wait_for_batch() for request in lost_requests.values()))
        await asyncio.to_thread(restore_cluster, cluster, backup, 100)
        for message, request in lost_requests.items():
            with pytest.raises(weightcast.RequestAbortedError, match=message) as raised:
                await asyncio.wait_for(request.task, 60)
            assert raised.value.code == "version_unavailable"
        await kept_request.wait_for_batch()
        assert kept_request.check_output(run) == ("math", 1, 1)


async def test_the_cache_is_bounded_keeps_pins_and_replaces_damaged_files(start_run):
    limit_bytes = 40 * KIB  # Two adapters of rank 8.
    cluster, run = start_run(
        agent_count=1, gateway_count=0, agent_arguments=[f"--adapter-cache-bytes={limit_bytes}"]
    )
    (agent,) = cluster.agents
    models = [f"adapter{index}" for index in range(4)]
    digests = [run.publish_adapter(model).digest for model in models]
    run.publish_adapter("large", rank=32)
    paths = [
        agent.data_directory / "adapters" / item / "adapter_model.safetensors" for item in digests
    ]
    async with weightcast.Client() as client:
        request = LongRequest(client, models[0])
        await request.wait_for_batch()
        results = await asyncio.gather(*(run.generate(client, model) for model in 3 * models))
        assert [result[0] for result in results] == 3 * models
        assert paths[0].exists() and sum(path.exists() for path in paths) == 2
        assert 0 < read_metric(cluster, agent, "adapter_cache_bytes") <= limit_bytes
        assert request.check_output(run) == (models[0], 1, 1)
        with pytest.raises(
            weightcast.InvalidRequestError, match=r"exceeds .*--adapter-cache-bytes"
        ):
            await run.generate(client, "large")
        await run.generate(client, models[1])
        paths[1].chmod(0o644)
        with paths[1].open("r+b") as file:
            file.seek(KIB)
            file.write(bytes(8 * KIB))
        await run.generate(client, models[1])
        shutil.rmtree(agent.data_directory / "adapters")
        await run.generate(client, models[1])


async def test_idle_adapters_give_their_memory_to_a_model(start_run):
    # Each model reserves 1.14 MB, and each version of the adapter takes 0.13 MB.
    arguments = ["--memory-limit-bytes=2450000", "--model=reference"]
    cluster, run = start_run(
        origin_count=1, agent_count=1, gateway_count=0, agent_arguments=arguments
    )
    (agent,) = cluster.agents
    async with weightcast.Client() as client:
        for version in range(1, 5):
            run.publish_adapter("math", rank=64)
            await run.generate(client, "math", min_weight_version=version)
        run.publish_adapter("large", rank=1024)
        with pytest.raises(weightcast.InvalidRequestError, match="--memory-limit-bytes 2450000"):
            await run.generate(client, "large")
        assert len(list(agent.data_directory.glob("adapters/*"))) == 4
        run.publish_base("reference")
        with weightcast.LocalVersions(agent.data_directory, model="reference") as versions:
            await asyncio.to_thread(versions.wait_for_version, timeout_seconds=60)
        assert len(list(agent.data_directory.glob("adapters/*"))) <= 1
        assert await run.generate(client, "math") == ("math", 4, 1)


async def test_the_error_names_a_base_that_has_left_the_archive(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1,
        agent_count=0,
        origin_arguments=[f"--archive-limit-bytes={2 * MIB}"],
        gateway_arguments=["--resume-timeout-seconds=1"],
        init_arguments=["--max-pin-seconds=0.1", "--lease-seconds=1"],
    )
    run = AdapterRun(tmp_path)
    run.publish_base()
    run.publish_adapter("math")
    weightcast.remove_tag("adapter.math.1")

    def has_dropped_base() -> bool:
        with contextlib.suppress(weightcast.InsufficientSpaceError):
            run.publish_base()
        metrics = send_request(cluster, cluster.origins[0], "/metrics")[1]
        return float(re.search(r"^\w+_archive_first_version\S* (\S+)$", metrics, re.M)[1]) > 1

    wait_until(has_dropped_base)
    weightcast.update_settings(max_pin_seconds=900)
    weightcast.update_settings(max_pin_seconds=900, model="math")
    cluster.add_agent()
    cluster.wait_until_serving(model="default")
    async with weightcast.Client() as client:
        with pytest.raises(weightcast.GenerationError, match="base of version 1 of model 'math'"):
            await run.generate(client, "math", weight_version=1)


@pytest.fixture
def open_base_pins(monkeypatch):
    """The versions of the default model's confirmed archive pins, by block ID and index."""
    versions, write_record = {}, SessionClient.write_record

    async def record_write(client, record, *, is_deleted):
        await write_record(client, record, is_deleted=is_deleted)
        is_pin = record.header.kind is SessionKind.ARCHIVE_PIN
        if is_pin and client._origins.config.model == "default":
            key = record.header.block_id, record.session_index
            versions.pop(key, None) if is_deleted else versions.update({key: record.version})

    monkeypatch.setattr(SessionClient, "write_record", record_write)
    return versions


@pytest.mark.parametrize("has_url", [False, True])
async def test_an_evaluation_session_pins_its_base_until_its_deletion(
    start_cluster, tmp_path, open_base_pins, has_url
):
    archive_url = f"file://{tmp_path}/archive" if has_url else None
    cluster = start_cluster(agent_count=0, gateway_count=0, archive_url=archive_url)
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))
    run = AdapterRun(tmp_path)
    for _ in range(3):
        run.publish_base()
    run.publish_adapter("math", ("default", 2))
    weightcast.remove_tag("adapter.math.2")
    async with (
        weightcast.Client() as client,
        OriginConnections(cluster.config, Role.PUBLISH) as origins,
    ):
        cluster_id = (await LogClient(origins).read_settings()).cluster_id
        async with client.open_session(model="math", weight_version=1):
            async with client.open_session(model="math", weight_version=1):
                assert await read_pinned_versions(origins, cluster_id) == {2}
            assert list(open_base_pins.values()) == [2]
        assert not open_base_pins


async def test_an_evaluation_request_pins_its_base_until_its_end(start_run, open_base_pins):
    _, run = start_run(agent_count=1, gateway_count=0)
    run.publish_base()
    run.publish_adapter("math", ("default", 2))
    async with weightcast.Client() as client:
        request = LongRequest(client, "math", weight_version=1)
        await request.wait_for_batch()
        assert set(open_base_pins.values()) == {2}
        assert request.check_output(run) == ("math", 1, 2)
        await wait_until_async(lambda: not open_base_pins)


async def test_a_request_waits_for_the_first_version_of_an_adapter(start_run):
    cluster, run = start_run(origin_count=1, agent_count=1, gateway_count=0)
    await create_model(cluster.config.select_model("math"), 60)  # As its first upload does.
    async with weightcast.Client(admission_timeout_seconds=0.1) as client:
        waiting = asyncio.create_task(run.generate(client, "math", min_weight_version=1))
        with pytest.raises(weightcast.RequestRefusedError, match="'math' has no version yet"):
            await run.generate(client, "math")
        await asyncio.to_thread(run.publish_adapter, "math")
        assert await waiting == ("math", 1, 1)


async def test_only_the_hosts_that_use_an_adapter_receive_its_uploads(start_run):
    cluster, run = start_run(agent_count=4, gateway_count=0)
    for model in ("cold", "hot"):
        run.publish_adapter(model, rank=512)

    def count_holders(digest: str) -> int:
        return sum(
            (agent.data_directory / "adapters" / digest).exists() for agent in cluster.agents
        )

    async with weightcast.Client() as client:
        for _ in range(8):
            await run.generate(client, "cold")
        requests = [LongRequest(client, "hot") for _ in range(48)]
        await asyncio.gather(*(request.wait_for_batch() for request in requests))
        assert {request.check_output(run) for request in requests} == {("hot", 1, 1)}
        for model, holder_count in [("cold", 1), ("hot", 4)]:
            published = run.publish_adapter(model, rank=512)
            with weightcast.Publisher(model=model) as publisher:
                publisher.wait_for_fleet(published.version)
            assert count_holders(published.digest) == holder_count
            assert await run.generate(client, model, min_weight_version=2) == (model, 2, 1)
        cluster.agents[0].pause()  # It stays a relay of the others.
        published = run.publish_adapter("hot", rank=512)
        with weightcast.Publisher(model="hot") as publisher:
            publisher.wait_for_fleet(published.version)
        assert count_holders(published.digest) == 3
        assert await run.generate(client, "hot", min_weight_version=3) == ("hot", 3, 1)


async def test_adapters_on_two_bases_share_engines_that_hold_one_version(start_run):
    cluster, run = start_run("--max-loaded-versions=1", "--load-seconds=0.2", gateway_count=0)
    run.publish_adapter("old")
    run.publish_base()
    run.publish_adapter("new", ("default", 2))
    async with weightcast.Client() as client:
        requests = [LongRequest(client, model) for model in ("old", "new")]
        await asyncio.gather(*(request.wait_for_batch() for request in requests))
        for _ in range(10):
            assert await run.generate(client, "old") == ("old", 1, 1)
            assert await run.generate(client, "new") == ("new", 1, 2)
        assert [request.check_output(run) for request in requests] == [("old", 1, 1), ("new", 1, 2)]
    assert sum(worker.read_log().count("loaded version=") for worker in cluster.workers) <= 8


async def test_a_relay_with_the_fleet_token_cannot_change_an_adapter(start_run):
    cluster, run = start_run(agent_count=1, gateway_count=0)
    run.publish_adapter("math", rank=1024)
    config = cluster.config.select_model("math")
    address = cluster.network.allocate_address(cluster.network.local_host)
    node, server = BroadcastNode(config, NodeKind.AGENT, address), Server(config, address, Router())
    node.attach_server(server)

    def serve_zeros() -> None:
        if (manifest := staged.expected) is not None:
            files = [MappedFile.create_in_memory(file.size) for file in manifest.files]
            hash_all_chunks(data := VersionData(manifest, files))
            node.serve_version(ContentStore(data))

    async with (
        server,
        OriginConnections(config, Role.FLEET) as origins,
        weightcast.Client() as client,
    ):
        staged = StagedUploads(origins, serve_zeros)
        origins.router.add(AdapterParents, lambda connection, message: None)
        for origin in origins:
            origin.add_connect_callback(lambda item: item.send(AdapterHost(address, "")))
        await run.generate(client, "math")
        for version in range(2, 50):  # The host may take late chunks from the origins instead.
            await asyncio.to_thread(run.publish_adapter, "math", rank=1024)
            fields = {"min_weight_version": version, "max_tokens": 64}
            assert await run.generate(client, "math", **fields) == ("math", version, 1)
            if "relays sent other content" in cluster.agents[0].read_log():
                break
        else:
            pytest.fail("the host has never used the forged chunks")
    node.close()


async def test_a_gateway_that_misses_commits_neither_goes_back_nor_stays_behind(
    start_run, monkeypatch
):
    cluster, run = start_run(agent_count=1, gateway_count=0)
    run.publish_adapter("math")
    clock = [0.0]
    monkeypatch.setattr(HeadWatcher, "_handle_notice", lambda *arguments: None)
    monkeypatch.setattr(head_watcher, "get_boot_seconds", lambda: clock[0])
    async with weightcast.Client() as client:
        assert await run.generate(client, "math") == ("math", 1, 1)
        run.publish_adapter("math")
        assert await run.generate(client, "math") == ("math", 1, 1)
        clock[0] += 1
        other_process = copy.copy(client._pool.shared_state)
        other_process.process_index = 1
        other_process.record_adapter_version("math", 2)
        assert await run.generate(client, "math") == ("math", 2, 1)
        run.publish_adapter("math")
        clock[0] += head_watcher.MAX_HEAD_AGE_SECONDS + 1
        assert await run.generate(client, "math") == ("math", 3, 1)
        for origin in cluster.origins[:2]:
            origin.kill()
        clock[0] += head_watcher.MAX_HEAD_AGE_SECONDS + 1
        with pytest.raises(weightcast.RequestRefusedError, match="cannot confirm the version"):
            await run.generate(client, "math")
