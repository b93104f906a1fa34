"""Named models on real agents, workers and gateways."""

import asyncio
import json

import numpy
import pytest

import weightcast
from tests.support.adapters import AdapterRun
from tests.support.cluster import wait_until, wait_until_async
from tests.support.http_api import compute_tokens, create_weights, get_token_ids, open_http_api
from tests.support.operations import send_request
from weightcast.catalog.client import ModelCatalog
from weightcast.config import get_model_directory
from weightcast.errors import ModelNotFoundError
from weightcast.gateway import dispatcher_pool

BODY = {"prompt": "a", "max_tokens": 4}
LONG_LEASES = ["--lease-seconds", "300", "--min-lease-seconds", "300"]


def publish_seed(model, seed, copy_count=1, **options):
    weights = {"weight": numpy.frombuffer(create_weights(seed) * copy_count, numpy.uint8)}
    with weightcast.Publisher(model=model) as publisher:
        return publisher.publish(weights, **options)


def wait_for_fleet(model, version):
    with weightcast.Publisher(model=model) as publisher:
        publisher.wait_for_fleet(version, timeout_seconds=120)


def read_status(cluster, *arguments):
    result = cluster.run_command("status", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def get_error(reply):
    return reply[0], reply[1].get("error", {}).get("code")


async def test_each_request_runs_only_on_its_model(start_cluster):
    seeds = {"policy": 1, "reference": 2, "twin": 1}  # `twin` equals `policy` in every byte.
    cluster = start_cluster(origin_count=1, agent_count=1, models=list(seeds))
    digests = {model: publish_seed(model, seed).digest for model, seed in seeds.items()}
    for model in seeds:
        cluster.wait_until_serving(model=model)
    cluster.wait_until_serving()
    async with open_http_api(cluster) as api, weightcast.Client(model="reference") as client:
        for server in (*cluster.gateways, *cluster.workers):
            for model, seed in seeds.items():
                _, response = await api.complete(server, model=model, **BODY)
                assert get_token_ids([response]) == compute_tokens(seed, "a", 4)
                assert response["model"] == response["weight_model"] == model
                assert response["system_fingerprint"] == f"{model}:1:{digests[model]}"
            for name in (None, "default", "Policy", "org/name", "../policy"):
                reply = await api.complete(server, model=name, **BODY)
                assert get_error(reply) == (404, "model_not_found")
                assert "policy, reference, twin" in reply[1]["error"]["message"]
            _, listing = await api.call("GET", "/v1/models", server)
            assert [item["id"] for item in listing["data"]] == list(seeds)
            assert (await api.call("GET", "/v1/models/other", server))[0] == 404

        _, start = await api.complete(model="policy", **BODY)
        resume = {"resume_token": start["resume_token"], "token_ids": get_token_ids([start])}
        assert (await api.complete(model="policy", resume=resume, **BODY))[0] == 200
        reply = await api.complete(model="twin", resume=resume, **BODY)
        assert get_error(reply) == (400, "invalid_resume_token")

        _, session = await api.call("POST", "/v1/sessions", json={"model": "policy"})
        session_id = session["session_id"]
        assert (await api.complete(session_id=session_id, **BODY))[1]["weight_model"] == "policy"
        reply = await api.complete(session_id=session_id, model="twin", **BODY)
        assert get_error(reply) == (400, "invalid_request")
        for prefix in ("twin", "other"):
            reply = await api.complete(session_id=session_id.replace("policy", prefix), **BODY)
            assert get_error(reply) == (410, "session_expired")
        assert (await api.call("DELETE", f"/v1/sessions/{session_id}"))[0] == 200

        completion = await client.generate("a", max_tokens=4, seed=0)
        assert completion.token_ids == compute_tokens(2, "a", 4)
        assert completion.weight_model == completion.request["model"] == "reference"
        assert (await client.generate("a", model="twin")).weight_model == "twin"
        async with client.open_session() as own_session:
            assert (await client.generate("a", session=own_session)).weight_model == "reference"
        async with client.open_session(model="twin") as session:
            with pytest.raises(weightcast.InvalidRequestError, match="belongs to model 'twin'"):
                await client.generate("a", session=session)
            completion = await client.generate("a", session=session, model="twin")
            assert completion.weight_model == "twin"
    with weightcast.LocalVersions(cluster.agents[0].data_directory, model="reference") as versions:
        versions.wait_for_version()
        with versions.pin_current_version() as pin:
            assert pin.digest == digests["reference"]
    metrics = send_request(cluster, cluster.agents[0], "/metrics")[1]
    assert 'weightcast_agent_current_version{model="twin"} 1.0' in metrics


async def test_new_model_ends_any_name_even_where_the_catalog_is_outdated(
    start_cluster, monkeypatch
):
    cluster = start_cluster(origin_count=1, agent_count=1, init_arguments=LONG_LEASES)
    publish_seed("default", 1)
    cluster.wait_until_serving()
    handle_update = ModelCatalog._handle_update

    def handle_first_update(catalog, *arguments):
        if not catalog.has_synced.is_set():
            handle_update(catalog, *arguments)

    monkeypatch.setattr(ModelCatalog, "_handle_update", handle_first_update)
    async with (
        open_http_api(cluster) as api,
        weightcast.Client() as client,
        weightcast.Client() as idle_client,
    ):
        assert (await idle_client.generate("a")).weight_model == "default"
        assert (await client.generate("a", model="reward")).weight_model == "default"
        async with weightcast.Client(model="reward") as exact_client:
            with pytest.raises(ModelNotFoundError):
                await exact_client.generate("a")

        cluster.agents[0].pause()  # Its worker still admits, and cannot learn of the model.

        def names_the_host():
            with pytest.raises(weightcast.WeightcastError) as failure:
                publish_seed("reward", 2, timeout_seconds=2)
            return cluster.agents[0].address in str(failure.value)

        await asyncio.to_thread(wait_until, names_the_host)
        cluster.agents[0].resume()
        await asyncio.to_thread(publish_seed, "reward", 2)

        reply = await api.complete(cluster.workers[0], model="reward", **BODY)
        assert get_error(reply) == (404, "model_not_found")
        async with idle_client.open_session(model="reward", weight_version=1) as session:
            assert session.weight_model == "reward"
        async with client.open_session() as session:
            for options in ({}, {"weight_version": 1}, {"session": session}):
                with pytest.raises(weightcast.RequestRefusedError, match="no longer stands for"):
                    await client.generate("a", model="reward", **options)
        with pytest.raises(weightcast.RequestRefusedError, match="no worker is registered"):
            await client.open_session(model="reward").__aenter__()
        assert (await api.complete(**BODY))[1]["weight_model"] == "default"


async def test_any_name_works_without_origins_while_there_is_one_model(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, init_arguments=LONG_LEASES)
    publish_seed("default", 1)
    cluster.wait_until_serving()
    cluster.origins[0].kill()
    async with open_http_api(cluster) as api:
        for server in (*cluster.gateways, *cluster.workers):
            assert (await api.complete(server, model="any", **BODY))[1]["model"] == "default"


def test_model_beyond_the_memory_limit_is_reported_and_delays_no_other(start_cluster):
    # A model of 200 kB reserves 867 kB: three slots, the history and the payload cache.
    limit_arguments = ["--memory-limit-bytes", "1400000"]
    cluster = start_cluster(
        origin_count=1, agent_count=1, models=["second", "first"], agent_arguments=limit_arguments
    )
    (agent,) = cluster.agents
    publish_seed("first", 1)
    wait_for_fleet("first", 1)
    publish_seed("second", 2)
    for version in (2, 3):
        with pytest.raises(weightcast.VersionLoadError, match="'second' exceeds the agent's --mem"):
            wait_for_fleet("second", 1)
        wait_for_fleet("first", publish_seed("first", version).version)
        if version == 2:
            agent.restart()  # The stored model keeps its share.
    assert "exceeds the agent's --memory-limit-bytes 1400000" in agent.read_log()
    assert "model second, agent" in cluster.run_command("status").stdout
    first, second = read_status(cluster)["models"]
    assert (first["name"], first["head_version"], first["failures"]) == ("first", 3, [])
    assert second["failures"] == read_status(cluster, "--model", "second")["failures"] != []
    assert "no model 'third'" in cluster.run_command("status", "--model", "third").stderr

    agent.command.remove("--model=first")
    agent.restart()
    cluster.wait_until_serving(model="second")
    assert not list(get_model_directory(agent.data_directory, "first").glob("versions/*"))


async def test_reference_never_waits_for_the_policy_to_load(start_cluster):
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        models=["policy", "reference"],
        worker_arguments=["--max-loaded-versions", "1"],
        init_arguments=LONG_LEASES,
    )
    cluster.add_agent(models=["reference"])
    publish_seed("reference", 9)
    publish_seed("policy", 1)
    cluster.wait_until_serving(model="reference")
    cluster.wait_until_serving(model="policy")

    def publish_burst():
        for seed in range(2, 10):
            publish_seed("policy", seed)
        with weightcast.Publisher(model="policy") as publisher:  # No engine can load it.
            publisher.publish({"weight": numpy.zeros(0, numpy.uint8)}, allow_schema_change=True)
        with pytest.raises(weightcast.VersionLoadError):
            wait_for_fleet("policy", 10)

    burst = asyncio.ensure_future(asyncio.to_thread(publish_burst))
    async with open_http_api(cluster) as api:
        while not burst.done():
            for server in cluster.workers:  # A worker refuses at once while it loads.
                _, response = await api.complete(server, model="reference", **BODY)
                assert get_token_ids([response]) == compute_tokens(9, "a", 4)
    await burst
    wait_for_fleet("reference", publish_seed("reference", 8).version)


async def test_gateway_routes_only_requested_models_and_forgets_idle_ones(
    start_cluster, monkeypatch
):
    start_cluster(origin_count=1, agent_count=1, gateway_count=0, models=["a", "b"])
    for model in "ab":
        wait_for_fleet(model, publish_seed(model, 1).version)
    monkeypatch.setattr(dispatcher_pool, "IDLE_CHECK_SECONDS", 0.01)
    async with weightcast.Client(model="a") as client:
        await client.generate("a")
        assert list(client._pool.dispatchers) == ["a"]
        with monkeypatch.context() as patch:
            patch.setattr(dispatcher_pool, "IDLE_MARGIN_SECONDS", -1e9)
            await wait_until_async(lambda: not client._pool.dispatchers)
        assert (await client.generate("a")).weight_model == "a"


async def test_host_that_is_told_to_hold_an_adapter_never_runs_it_alone(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=1, models=["lora", "base"])
    run, (agent,) = AdapterRun(tmp_path), cluster.agents
    run.publish_base("base")
    run.publish_adapter("lora", base=("base", 1))
    cluster.wait_until_serving(model="base")
    wait_until(lambda: "lora is an adapter" in send_request(cluster, agent, "/health")[1])
    async with open_http_api(cluster) as api:
        assert (await api.complete(cluster.workers[0], model="lora", **BODY))[0] == 503
        assert (await api.complete(model="lora", **BODY))[1]["base_weight_version"] == 1
    assert [item["base_model"] for item in read_status(cluster)["models"]] == ["", "base"]


def test_external_engine_refuses_two_models(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, should_initialize=False)
    arguments = ["worker", "--listen", cluster.origins[0].address, "--agent-directory", tmp_path]
    result = cluster.run_command(*arguments, "--engine=external", "--model=a", "--model=b")
    assert "--engine external serves one model, but --model names a, b" in result.stderr
    assert "model name '../a' is invalid" in cluster.run_command(*arguments, "--model=../a").stderr
