"""A copy of an origin's directory has the weights of its log's head."""

import contextlib
import shutil
from unittest.mock import Mock

import pytest

from tests.log.test_abandoned_log import append_everywhere
from tests.support.cluster import wait_until_async
from tests.support.log_origins import run_log_origins
from weightcast.errors import NotReadyError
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
