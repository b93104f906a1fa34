"""A backup is taken from a healthy origin, so health must mean that its disk is current."""

import asyncio
import math
import threading
from unittest.mock import AsyncMock, MagicMock, Mock

from tests.support.cluster import wait_until_async
from tests.support.log_origins import append_everywhere, run_log_origins
from weightcast.log.client import LogClient
from weightcast.log.messages import (
    AcquireEpoch,
)
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.publisher import revocation
from weightcast.system import tasks
from weightcast.transport.persistent import PersistentConnection


async def test_revoke_waits_for_an_origin_whose_link_is_slow(tmp_path, monkeypatch):
    async def call_slowly(self, message, *arguments, call=PersistentConnection.call, **options):
        if self.address == origins.config.origins[0]:
            await is_confirmed.wait()
        return await call(self, message, *arguments, **options)

    async def store_revocation(
        *arguments, awaits_hosts, function=LogClient.store_revocation, **options
    ):
        await function(*arguments, awaits_hosts=awaits_hosts, **options)
        if awaits_hosts:
            is_confirmed.set()

    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "revoked", "head")
        is_confirmed = asyncio.Event()
        monkeypatch.setattr(origins.services[0], "_run_repair", AsyncMock(return_value=False))
        monkeypatch.setattr(PersistentConnection, "call", call_slowly)
        monkeypatch.setattr(LogClient, "store_revocation", store_revocation)
        monkeypatch.setattr(revocation, "MAX_LOG_AGE_SECONDS", 60, raising=False)
        await revocation.commit_revocation(origins.config, 1, 60)
        assert origins.services[0].revoked_versions == (1,)


async def test_origin_with_a_stalled_log_is_unhealthy(tmp_path, monkeypatch):
    async with run_log_origins(tmp_path) as origins:
        service, is_finished = origins.services[0], threading.Event()
        monkeypatch.setattr(tasks, "WRITE_STALL_SECONDS", 0.1, raising=False)
        monkeypatch.setattr(service._storage, "save_state", lambda *_: is_finished.wait(90))
        (await origins.connect()[0].wait_connected(60)).send(AcquireEpoch("cluster", 9))
        try:
            await wait_until_async(lambda: "stalled" in service.write_error)
        finally:
            is_finished.set()
        await wait_until_async(lambda: not service.write_error)


def test_log_is_not_current_while_a_revocation_is_only_in_memory():
    peers = MagicMock(config=Mock(majority_count=2))
    peers.__iter__.return_value = [peer := Mock()]
    log = Mock(head=None, revoked_versions=(1,), saved_revoked_versions=(), saved_registry_ballot=1)
    progress = PeerProgress("address", peers, log)
    progress._replies[peer].append(
        (math.inf, Mock(head_version=0, revoked_versions=(1,), registry_ballot=1))
    )
    assert not progress.is_log_current()
    log.saved_revoked_versions = (1,)
    assert progress.is_log_current()
    log.saved_registry_ballot = 0
    assert not progress.is_log_current()
