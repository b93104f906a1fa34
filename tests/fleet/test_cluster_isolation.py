"""Two clusters with the same secrets, one of which takes over an address of the other."""

import asyncio

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import open_http_api
from weightcast.fleet.messages import ReadRoster, RosterSummary, RosterUpdate
from weightcast.fleet.origin_selection import select_origin
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def publish_weights(cluster, value):
    with weightcast.Publisher() as publisher:
        digest = publisher.publish({"weight": np.full(1000, value, np.float32)}).digest
    cluster.wait_until_serving()
    return digest


def move_process(cluster, process, replaced_process, variables):
    """Restart `cluster` with `variables`, and `process` at the address of `replaced_process`."""
    replaced_process.kill()
    process.command[process.command.index(process.address)] = replaced_process.address
    process.address = replaced_process.address
    for item in cluster.processes:
        item.kill()
        item.environment |= {k: v for k, v in variables.items() if k in item.environment}
    for item in cluster.processes:
        item.start()


async def read_roster(cluster, origin_index):
    async with OriginConnections(cluster.config, Role.FLEET) as origins:
        return await origins[origin_index].call(ReadRoster(), RosterUpdate, timeout_seconds=60)


async def test_reused_origin_address_mixes_no_rosters(start_cluster):
    old = start_cluster(agent_count=1)
    old_digest = publish_weights(old, 1)
    new = start_cluster(origin_count=1, agent_count=1)
    new_digest = publish_weights(new, 2)
    variables = old.variables | {"WEIGHTCAST_ORIGINS": old.origins[0].address}
    move_process(new, new.origins[0], old.origins[0], variables)
    await asyncio.to_thread(new.wait_until_serving)

    async def has_only_its_own_host():
        roster = await read_roster(old, 0)
        assert {report.address for report in roster.reports} == {new.agents[0].address}
        return roster.summary.is_settled

    await wait_until_async(has_only_its_own_host)
    async with open_http_api(old) as api:
        for _ in range(50):  # Outlasts a gateway's poll of the settled origin.
            for cluster, digest in ((old, old_digest), (new, new_digest)):
                status, response = await api.complete(cluster.gateways[0], prompt="a")
                assert (status, response.get("weight_digest")) == (200, digest), response
            await asyncio.sleep(0.02)


async def test_gateway_refuses_a_worker_of_another_cluster_at_a_known_address(start_cluster):
    old = start_cluster(origin_count=1, agent_count=1)
    publish_weights(old, 1)
    new = start_cluster(origin_count=1, agent_count=1, gateway_count=0)
    publish_weights(new, 2)
    old.origins[0].kill()  # The gateway keeps its roster.
    variables = old.variables | {"WEIGHTCAST_ORIGINS": new.origins[0].address}
    move_process(new, new.workers[0], old.workers[0], variables)
    await asyncio.to_thread(new.wait_until_serving)
    async with open_http_api(old) as api:

        async def is_refused_for_its_cluster():
            status, response = await api.complete(prompt="a")
            assert status == 503, response
            return "belongs to cluster_id=" in response["error"]["message"]

        await wait_until_async(is_refused_for_its_cluster)


@pytest.mark.parametrize(
    ("cluster_ids", "known_id", "expected_index"),
    [(["b", "a", "a"], "", 1), (["b", None, "a"], "a", 2), (["b", "", None], "a", None)],
)
def test_origin_of_another_cluster_is_never_selected(cluster_ids, known_id, expected_index):
    summaries = [None if item is None else RosterSummary(1, True, item) for item in cluster_ids]
    assert select_origin(summaries, known_id) == expected_index
