"""Open bugs in the readiness of adapters. docs/known-issues.md lists them."""

import asyncio
import contextlib

import pytest

import weightcast
from tests.support.adapters import AdapterRun
from weightcast.errors import RequestRefusedError


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="it counts as pinned work, and waits")
async def test_new_request_for_an_adapter_is_refused_without_a_worker(start_cluster, tmp_path):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    run = AdapterRun(tmp_path)
    run.publish_adapter("math", ("default", run.publish_base().version))
    async with weightcast.Client(admission_timeout_seconds=0.1) as client:
        with pytest.raises(RequestRefusedError):
            await asyncio.wait_for(run.generate(client, "math"), 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a newer base counts as ready")
def test_fleet_is_not_ready_for_an_adapter_whose_base_is_revoked(start_cluster, tmp_path):
    start_cluster(origin_count=1, agent_count=1, gateway_count=0)
    run = AdapterRun(tmp_path)
    run.publish_adapter("math", ("default", run.publish_base().version))
    run.publish_base()
    weightcast.revoke_version(1)
    is_ready = False
    with (
        weightcast.Publisher(model="math") as publisher,
        contextlib.suppress(weightcast.WeightcastError),
    ):
        publisher.wait_for_fleet(1, timeout_seconds=120)
        is_ready = True
    assert not is_ready
