"""Repeated and concurrent calls do not repeat each other's requests to the storage."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.storage.test_unknown_objects import create_archive, create_owner
from weightcast.archive import client
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.registry import read_stored_registry, store_registry
from weightcast.errors import StorageUnavailableError
from weightcast.log.messages import Ballot, RegistryProposal
from weightcast.origin.content.objects import log_archiver
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.tag_commit import hold_upload
from weightcast.transport.connection import Empty


@pytest.fixture
def bucket(tmp_path):
    return Bucket(tmp_path.as_uri())


@pytest.fixture
def owner(bucket):
    return create_owner(bucket, create_archive(bucket, "cluster", 2))


async def test_queued_imports_share_one_pass_that_begins_after_them(owner):
    archiver, _ = owner
    archiver._archived.find_record = find_record = Mock(return_value=None)
    await asyncio.gather(*(archiver.import_log() for _ in range(10)))
    assert find_record.call_count == 2  # The first pass had begun before the other calls.
    await archiver.import_log()
    assert find_record.call_count == 3


async def test_failed_pass_confirms_no_queued_import(owner):
    archiver, _ = owner
    archiver._archived.find_record = Mock(side_effect=StorageUnavailableError("outage"))
    imports = (archiver.import_log() for _ in range(3))
    results = await asyncio.gather(*imports, return_exceptions=True)
    assert [type(result) for result in results] == [StorageUnavailableError] * 3


async def test_repeated_commits_store_each_registry_once(owner, bucket, monkeypatch):
    archiver, log = owner
    monkeypatch.setattr(log_archiver, "store_registry", store := Mock(wraps=store_registry))
    for round_number in (1, 2):
        log.registry.chosen = RegistryProposal(Ballot(1, round_number, "a"))
        await asyncio.gather(*(archiver.confirm_registry() for _ in range(3)))
        assert store.call_count == round_number
        assert read_stored_registry(bucket) == log.registry.chosen


async def test_failed_write_confirms_no_registry(owner, bucket, monkeypatch):
    archiver, log = owner
    log.registry.chosen = RegistryProposal(Ballot(1, 1, "a"))
    with monkeypatch.context() as patch:
        patch.setattr(log_archiver, "store_registry", Mock(side_effect=StorageUnavailableError()))
        with pytest.raises(StorageUnavailableError):
            await archiver.confirm_registry()
    await archiver.confirm_registry()
    assert read_stored_registry(bucket) == log.registry.chosen


async def test_hold_uses_the_replies_to_its_hedged_calls(monkeypatch):
    class Origins(list):
        config = SimpleNamespace(majority_count=2)

    called_addresses, are_all_called = [], asyncio.Event()

    async def call_origin(origin, *_):
        called_addresses.append(origin.address)
        if len(called_addresses) == 3:
            are_all_called.set()
        await are_all_called.wait()
        return Empty()

    monkeypatch.setattr(client, "_call_origin", call_origin)
    origins = Origins(Mock(address=address) for address in "abc")
    await hold_upload(origins, Mock(update_id="id"), 2, PublishRequest(0, None, False, 600, None))
    assert sorted(called_addresses) == ["a", "b", "c"]
