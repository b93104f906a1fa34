"""A copy of an origin's directory has the weights of its log's head."""

import asyncio
import contextlib
import math
import shutil
import threading
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tests.log.test_abandoned_log import append_everywhere
from tests.support.cluster import wait_until_async
from tests.support.log_origins import run_log_origins
from weightcast.errors import NotReadyError
from weightcast.log.client import LogClient
from weightcast.log.messages import (
    AcquireEpoch,
    Ballot,
    DiscardProposals,
    Outcome,
    Prepare,
    RevokeVersion,
    Vote,
)
from weightcast.log.storage import LogStorage
from weightcast.origin.health import get_health
from weightcast.origin.peer_progress import PeerProgress
from weightcast.publisher import revocation
from weightcast.system import tasks
from weightcast.transport.persistent import PersistentConnection


@pytest.mark.parametrize("is_snapshot", [False, True])
async def test_entry_is_not_stored_before_its_weights(tmp_path, is_snapshot):
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "stored")
        origins.indexes_without_content.add(0)
        await append_everywhere(origins, "arriving")
        await origins.connect()[0].call(AcquireEpoch("cluster", 9), Vote, timeout_seconds=60)
        if not is_snapshot:
            await origins.stop_origin(0)
        shutil.copytree(origins.directories[0], tmp_path / "backup")

    with contextlib.closing(LogStorage(tmp_path / "backup")) as storage:
        assert [entry.request_id for entry in storage.entries] == ["stored"]
        assert storage.acceptor.epoch == 9


async def test_entry_whose_weights_have_arrived_is_stored_at_a_stop(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        origins.indexes_without_content.add(0)
        appender = await append_everywhere(origins, "arriving")
        origins.indexes_without_content.clear()
        await origins.stop_origin(0)

    with contextlib.closing(LogStorage(origins.directories[0])) as storage:
        assert storage.entries == [appender.head]


@pytest.mark.parametrize("request_index", range(3))
async def test_vote_that_needs_the_head_waits_for_its_weights(tmp_path, request_index):
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "stored")
        origins.indexes_without_content.add(0)
        head, ballot = (await append_everywhere(origins, "arriving")).head, Ballot(9, 1, "proposer")
        request = [
            Prepare("cluster", ballot, head),
            DiscardProposals("cluster", ballot, head, ()),
            RevokeVersion("cluster", 1, awaits_hosts=False),
        ][request_index]
        origin = origins.connect()[0]
        with pytest.raises(NotReadyError, match="weights of version 2"):
            await origin.call(request, Vote, timeout_seconds=60)
        origins.indexes_without_content.clear()
        assert (await origin.call(request, Vote, timeout_seconds=60)).outcome is Outcome.GRANTED
        origins.indexes_without_content.add(0)  # The stop adds no entry.

    with contextlib.closing(LogStorage(origins.directories[0])) as storage:
        assert storage.entries[-1] == head
        assert storage.acceptor.promised == ballot or storage.acceptor.revoked_versions == (1,)


async def test_revocations_store_no_entry_before_its_weights(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await append_everywhere(origins, "revoked", "stored")
        request = DiscardProposals("cluster", Ballot(1, 1, "proposer"), appender.head, (1,))
        await origins.connect()[0].call(request, Vote, timeout_seconds=60)
        origins.indexes_without_content.add(0)
        await append_everywhere(origins, "arriving")
        await appender.client.store_revocation(2, 60, awaits_hosts=False)
        await appender.client.resolve_rollbacks(60)
        await wait_until_async(lambda: origins.services[0].revoked_versions == (1, 2))
        health = get_health(origins.services[0], Mock(describe_recovery=str), Mock())
        assert "revocation of version 2" in str(health.recovery_cause)

    with contextlib.closing(LogStorage(origins.directories[0])) as storage:
        assert [entry.request_id for entry in storage.entries] == ["revoked", "stored"]
        assert storage.acceptor.revoked_versions == (1,)


async def test_origin_that_refuses_a_revocation_is_unhealthy_at_once(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "revoked")
        origins.indexes_without_content.add(0)
        await append_everywhere(origins, "arriving")
        request = RevokeVersion("cluster", 1, awaits_hosts=False)
        with pytest.raises(NotReadyError, match="weights of version 2"):
            await origins.connect()[0].call(request, Vote, timeout_seconds=60)
        health = get_health(origins.services[0], Mock(describe_recovery=str), Mock())
        assert "revocation of version 1" in str(health.recovery_cause)


async def test_revoke_waits_for_an_origin_whose_link_is_slow(tmp_path, monkeypatch):
    async def call_slowly(self, message, *arguments, call=PersistentConnection.call, **options):
        if self.address == origins.config.origins[0]:
            await is_confirmed.wait()
        return await call(self, message, *arguments, **options)

    async def store_revocation(*arguments, awaits_hosts, function=LogClient.store_revocation):
        await function(*arguments, awaits_hosts=awaits_hosts)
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
    log = Mock(head=None, revoked_versions=(1,), saved_revoked_versions=())
    progress = PeerProgress("address", peers, log)
    progress._replies[peer].append((math.inf, Mock(head_version=0, revoked_versions=(1,))))
    assert not progress.is_log_current()
    log.saved_revoked_versions = (1,)
    assert progress.is_log_current()
