"""An HTTP client for tests, and the stand-in engine computed from its specification alone."""

import asyncio
import hashlib
import json
import random
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

import weightcast
from tests.support.cluster import wait_until_async
from weightcast.devtools.cluster.local import LocalCluster
from weightcast.devtools.cluster.process import ServerProcess


def create_weights(version: int) -> bytes:
    return random.Random(version).randbytes(200_000)


def compute_tokens(
    version: int, prompt: str, token_count: int, seed: int = 0, read_bytes: int = 65536
) -> list[int]:
    weights = create_weights(version)
    doubled_weights = memoryview(weights * 2)
    context = hashlib.sha256(seed.to_bytes(8, "little") + prompt.encode()).digest()
    token_ids = []
    for _ in range(token_count):
        offset = int.from_bytes(context[:8], "little") % len(weights)
        token = hashlib.sha256(context + doubled_weights[offset : offset + read_bytes]).digest()[:4]
        token_ids.append(int.from_bytes(token, "little"))
        context = hashlib.sha256(context + token).digest()
    return token_ids


def publish_version(version: int) -> None:
    with weightcast.Publisher() as publisher:
        published = publisher.publish({"weight": np.frombuffer(create_weights(version), np.uint8)})
    assert published.version == version


def get_token_ids(events: list[dict[str, Any]]) -> list[int]:
    choices = [choice for event in events for choice in event.get("choices", ())]
    return [token_id for choice in choices for token_id in choice["token_ids"]]


class EventStream:
    def __init__(self, response: aiohttp.ClientResponse) -> None:
        self.response = response
        self.events: list[dict[str, Any]] = []
        self.has_done_marker = False

    async def read(self, token_count: float = float("inf")) -> list[dict[str, Any]]:
        """Read until `token_count` tokens have arrived in total, or the stream ends."""
        received_count = len(get_token_ids(self.events))
        while received_count < token_count and (line := await self.response.content.readline()):
            if line == b"data: [DONE]\n":
                self.has_done_marker = True
            elif line.strip():
                self.events.append(json.loads(line.removeprefix(b"data: ")))
                received_count += len(get_token_ids(self.events[-1:]))
        return self.events


class HttpApi:
    def __init__(self, cluster: LocalCluster, session: aiohttp.ClientSession) -> None:
        self.cluster = cluster
        self.session = session

    def get_url(self, path: str, server: ServerProcess | None = None) -> str:
        scheme = "https" if self.cluster.spec.tls else "http"
        return f"{scheme}://{(server or self.cluster.gateways[0]).address}{path}"

    async def call(
        self, method: str, path: str, server: ServerProcess | None = None, **options: Any
    ) -> tuple[int, Any]:
        async with self.session.request(method, self.get_url(path, server), **options) as response:
            return response.status, await response.json()

    async def complete(
        self, server: ServerProcess | None = None, session_id: str | None = None, **body: Any
    ) -> tuple[int, Any]:
        """The seed is 0 unless `body` has one; None asks for a random one."""
        body = {"seed": 0} | body
        headers = {} if session_id is None else {"X-Weightcast-Session": session_id}
        return await self.call("POST", "/v1/completions", server, json=body, headers=headers)

    async def open_stream(self, server: ServerProcess | None = None, **body: Any) -> EventStream:
        url = self.get_url("/v1/completions", server)
        response = await self.session.post(url, json={"seed": 0} | body | {"stream": True})
        assert response.status == 200, await response.text()
        return EventStream(response)

    async def read_metric(self, name: str, server: ServerProcess | None = None) -> float:
        """Return the sum of the metric over its labels."""
        async with self.session.get(self.get_url("/metrics", server)) as response:
            families = text_string_to_metric_families(await response.text())
        return sum(s.value for family in families for s in family.samples if s.name == name)

    async def find_busy_workers(self) -> list[ServerProcess]:
        name = "weightcast_worker_active_requests"
        return [worker for worker in self.cluster.workers if await self.read_metric(name, worker)]

    async def wait_for_metric(
        self, name: str, expected: float, server: ServerProcess | None = None
    ) -> None:
        async def has_expected_value() -> bool:
            return await self.read_metric(name, server) == expected

        await wait_until_async(has_expected_value)

    async def publish(self, version: int) -> None:
        """Publish `version`, and wait until every worker serves it through every gateway."""
        await asyncio.to_thread(publish_version, version)
        workers = self.cluster.workers
        for worker in workers:
            await self.wait_for_metric("weightcast_worker_serving_version", version, worker)
        for gateway in self.cluster.gateways:
            await self.wait_for_metric(
                "weightcast_gateway_admitting_workers", len(workers), gateway
            )


@asynccontextmanager
async def open_http_api(cluster: LocalCluster) -> AsyncIterator[HttpApi]:
    tls = cluster.spec.tls
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=tls.client_context if tls else True),
        headers={"Authorization": f"Bearer {cluster.config.api_key}"},
        read_bufsize=1 << 20,
    ) as session:
        yield HttpApi(cluster, session)
