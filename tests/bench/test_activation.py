"""The activation timer against mock workers, whose replies the test controls."""

import math
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from weightcast.config import ClusterConfig
from weightcast.devtools.bench.activation import ActivationTimer
from weightcast.devtools.bench.learner import ComputeFirstTokens, PublishTiming, PublishUpdate
from weightcast.devtools.bench.target import Target
from weightcast.devtools.bench.workload import LoadSpec, ModelSpec, UpdateKind, Workload

EXPECTED_TOKEN_ID = 7
WORKLOAD = Workload(
    model=ModelSpec(size_bytes=1024),
    load=LoadSpec(concurrency=1),
    updates=(),
    activation_timeout_seconds=2.0,
)


class MockLearner:
    has_published = False

    async def call(self, message, reply_type, timeout_seconds):
        if isinstance(message, PublishUpdate):
            self.has_published = True
            return PublishTiming(1, "digest", time.monotonic(), 0.0, 0.0)
        if isinstance(message, ComputeFirstTokens):
            return [EXPECTED_TOKEN_ID] * len(message.requests)
        return 1024


@pytest.mark.parametrize(
    ("status", "token_id", "expected_failure"),
    [(200, EXPECTED_TOKEN_ID, None), (200, 8, "wrong output"), (503, 8, "no verified step")],
)
async def test_only_a_verified_reply_counts_as_activation(status, token_id, expected_failure):
    learner = MockLearner()

    async def complete(request: web.Request) -> web.Response:
        assert request.headers["X-Weightcast-Min-Version"] == "1"
        body = {
            "weight_version": 1,
            "weight_digest": "digest",
            "engine_parameters": {"step_read_bytes": 16},
            "choices": [{"token_ids": [token_id]}],
        }
        return web.json_response(body, status=status if learner.has_published else 503)

    application = web.Application()
    application.router.add_post("/v1/completions", complete)
    async with TestServer(application) as server:
        config = ClusterConfig(origins=(), api_key="k" * 16)
        workers = [f"{server.host}:{server.port}"]
        target = Target(config=config, environment={}, gateways=[], workers=workers)
        timer = ActivationTimer(target, WORKLOAD, learner, session=None)
        result = await timer.measure_version(UpdateKind.DENSE)
    if expected_failure is None:
        assert 0 < result.activation_seconds < math.inf
        assert timer.failures == []
    else:
        assert result.activation_seconds == math.inf
        assert expected_failure in timer.failures[0]
