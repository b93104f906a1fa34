"""A copy of an origin's directory has the weights of its log's head."""

import contextlib
import shutil

import pytest

from tests.log.test_abandoned_log import append_everywhere
from tests.support.log_origins import run_log_origins
from weightcast.log.messages import AcquireEpoch, Vote
from weightcast.log.storage import LogStorage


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
