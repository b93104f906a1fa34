"""The procedures of docs/deployment.md, under load and with continuous publishing.

With PREVIOUS_RELEASE_SOURCE set to the `src` directory of another checkout, the servers start on
that release and are upgraded to this one. Both must have the same protocol versions;
test_upgrade.py covers the upgrade with a stop of the cluster.
"""

import asyncio
import itertools
import json
import os
import random
import time
from collections import Counter

import numpy as np

import weightcast
from tests.support.cluster import wait_until
from tests.support.http_api import compute_tokens, create_weights
from tests.support.operations import is_healthy, send_request

STEP_READ_BYTES = 64
CLIENT_COUNT = 12


def restart_servers(cluster):
    def restart_group(processes, erase_data=False):
        for process in processes:
            assert process.terminate() == 0, process.name
        for process in processes:
            process.environment["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")
            process.restart(erase_data=erase_data)
        wait_until(lambda: all(is_healthy(cluster, process) for process in processes))

    for origin in cluster.origins:
        restart_group([origin], erase_data=origin is cluster.origins[0])  # One is replaced.
    for agent in cluster.agents:
        restart_group([*cluster.get_agent_workers(agent), agent])
    for gateway in cluster.gateways:
        restart_group([gateway])


def complete_on_any_gateway(cluster, request):
    """Do what a load balancer does: skip a gateway that is closed or refuses."""
    for gateway in random.sample(cluster.gateways, len(cluster.gateways)) * 2:
        status, text = send_request(cluster, gateway, "/v1/completions", request)
        if status not in (0, 503):
            break
    assert status == 200, text
    return json.loads(text)


async def test_no_request_or_publish_fails_while_every_server_is_replaced(start_cluster):
    previous_source = os.environ.get("PREVIOUS_RELEASE_SOURCE")
    cluster = start_cluster(
        agent_count=4,
        gateway_count=2,
        worker_arguments=["--step-interval-seconds=0.01", f"--step-read-bytes={STEP_READ_BYTES}"],
        environment={"PYTHONPATH": previous_source} if previous_source else {},
    )
    is_restarting = True
    verified_counts, publish_durations = Counter(), []

    async def publish_next_version():
        version, start_seconds = len(publish_durations) + 1, time.monotonic()
        weights = {"weight": np.frombuffer(create_weights(version), np.uint8)}
        assert (await asyncio.to_thread(publisher.publish, weights)).version == version
        publish_durations.append(time.monotonic() - start_seconds)

    async def publish_versions():
        while is_restarting:
            await publish_next_version()
            await asyncio.sleep(0.5)

    async def generate_outputs(client_index):
        generator = random.Random(client_index)
        for seed in itertools.takewhile(lambda _: is_restarting, itertools.count()):
            request = {"prompt": f"client {client_index}", "seed": seed}
            if client_index < 2:
                request["max_tokens"] = 20
                response = await asyncio.to_thread(complete_on_any_gateway, cluster, request)
            else:
                request["max_tokens"] = generator.choice([10, 10, 50, 300])
                response = (await client.generate(**request)).response
            version = response["weight_version"]
            assert response["choices"][0]["token_ids"] == compute_tokens(
                version, request["prompt"], request["max_tokens"], seed, STEP_READ_BYTES
            )
            verified_counts[version] += 1

    with weightcast.Publisher() as publisher:
        await publish_next_version()
        cluster.wait_until_serving()
        async with weightcast.Client() as client, asyncio.TaskGroup() as tasks:
            tasks.create_task(publish_versions())
            for client_index in range(CLIENT_COUNT):
                tasks.create_task(generate_outputs(client_index))
            await asyncio.to_thread(restart_servers, cluster)
            is_restarting = False
    print(f"verified_count={verified_counts.total()} {len(publish_durations)=}", end=" ")
    print(f"{max(publish_durations)=:.3f}")
    assert len(verified_counts) > 1
    assert len(json.loads(cluster.run_command("versions", "--json").stdout)) == len(
        publish_durations
    )
    assert not any("Traceback" in process.read_log() for process in cluster.processes)
