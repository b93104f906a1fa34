"""The undo log's limits and routes, and rebuilds on a real host without origins."""

import asyncio
import contextlib
import math

import pytest
from msgspec.structs import replace

from tests.agent.test_updater import create_updater
from tests.store.test_changes import WORDS, create_step, create_upload
from tests.support.cluster import wait_until_async
from tests.support.host import open_host
from tests.support.weights import perturb_words
from weightcast.agent import history
from weightcast.agent.local_copy import LocalCopy
from weightcast.agent.version_store import StoredVersion, VersionStore
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ConnectionFailedError
from weightcast.format.version_key import VersionKey
from weightcast.log.entry import LogEntry
from weightcast.system.tasks import cancel_tasks

VERSION_COUNT = 6


@pytest.fixture(scope="module")
def uploads():
    uploads, words = {1: create_upload(WORDS)}, WORDS
    for version in range(2, VERSION_COUNT + 1):
        words = perturb_words(words, 0.01, seed=version)
        uploads[version] = create_upload(words, uploads[version - 1])
    return uploads


def create_entry(version, upload):
    digest, table_digest = upload.table.compute_digests()
    entry = LogEntry(version, digest, upload.manifest.update_id, "", 1, "", {})
    return replace(entry, table_digest=table_digest)


@pytest.fixture
def store(uploads):
    store = VersionStore()
    for version, upload in uploads.items():
        stored = StoredVersion(
            create_entry(version, upload), upload.manifest, upload.table, version
        )
        store.versions[VersionKey(DEFAULT_MODEL, version)] = stored
        if version > 1:
            store.add_step(create_step(upload, uploads[version - 1]))
    store.trim(math.inf, 0.0)
    return store


def list_versions(store, source):
    return [key.version for key in store.list_rebuildable_versions([source.manifest.update_id])]


def test_oldest_versions_leave_by_size_and_by_age(store, uploads):
    assert list_versions(store, uploads[6]) == [1, 2, 3, 4, 5, 6]
    store.trim(limit_bytes := store.size_bytes - 1, 0.0)
    assert list_versions(store, uploads[6]) == [2, 3, 4, 5, 6]
    assert 0.7 * limit_bytes < store.size_bytes <= limit_bytes
    store.trim(math.inf, 4.0)
    assert (list_versions(store, uploads[6]), len(store.steps)) == ([5, 6], 1)


def test_default_limit_holds_40_updates_of_one_percent(store, uploads):
    assert store.get_limit(uploads[1].data.size) >= 40 * store.size_bytes / len(store.steps)


@pytest.mark.parametrize(("version", "source", "flags"), [(2, 1, [True]), (4, 6, [False, False])])
def test_route_starts_at_the_nearest_upload(store, uploads, version, source, flags):
    ids = {version: upload.manifest.update_id for version, upload in uploads.items()}
    source_id, route = store.find_route([ids[1], ids[6]], ids[version])
    assert (source_id, [is_redone for _, is_redone in route.steps]) == (ids[source], flags)


@contextlib.asynccontextmanager
async def open_updated_host(directory, uploads):
    """Yield a host that has activated every upload, and its updater. No origin answers."""

    async def refuse_call(*arguments, **options):
        raise ConnectionFailedError("no origin answers")

    async with open_host(directory) as host:
        updater = create_updater(host)
        host._release_data = updater._relay.withdraw_version
        updater._log.read_entry = updater._archive.read_version = refuse_call
        task = asyncio.create_task(updater.history._record_forever())
        for version, upload in uploads.items():
            await host.evict(version - 2, 0.0)
            data = await host.acquire_slot(upload.manifest)
            for file, original in zip(data.files, upload.data.files, strict=True):
                file.view[:] = original.view
            data.table = upload.table
            host.commit(data, entry := create_entry(version, upload))
            host.activate(version)
            updater.history.add_activation(entry, data)
            await wait_until_async(
                lambda v=version: (DEFAULT_MODEL, v) in host.version_store.versions
            )
        yield host, updater
        await cancel_tasks([task])


def assert_content(host, version, upload):
    assert bytes(host.get_data(version).files[2].view) == bytes(upload.data.files[2].view)


async def test_version_is_rebuilt_without_origins(tmp_path, uploads):
    async with open_updated_host(tmp_path, uploads) as (host, updater):
        assert updater.history.get_oldest_version() == 1
        await updater._fill_slot(1)
        assert_content(host, 1, uploads[1])
        slot_bytes = 3 * uploads[1].data.size
        assert host.get_state().resident_bytes == slot_bytes + host.version_store.size_bytes


async def test_rebuild_continues_from_another_version_after_an_eviction(
    tmp_path, uploads, monkeypatch
):
    async def fill_one_range(copy):
        monkeypatch.undo()
        copy._fill_range(copy._route.list_ranges(copy._data)[1])
        eviction = asyncio.create_task(host.evict(5, 0.0))
        await wait_until_async(lambda: copy._is_interrupted and not eviction.done())
        await copy._fill_in_threads()

    async with open_updated_host(tmp_path, uploads) as (host, updater):
        monkeypatch.setattr(LocalCopy, "_fill_in_threads", fill_one_range)
        await updater._fill_slot(2)
        assert host.get_versions() == [2, 6]
        assert_content(host, 2, uploads[2])


def damage_step(store, damage):
    step = list(store.steps.values())[2]
    step.changes[3] = step.changes[3]._replace(payload=damage(step))


DAMAGES = {
    "other delta": lambda store: damage_step(store, lambda step: step.changes[4].payload),
    "truncated delta": lambda store: damage_step(store, lambda step: step.changes[3].payload[:-9]),
    "table of another version": lambda store: setattr(
        store.versions[DEFAULT_MODEL, 2], "table", store.versions[DEFAULT_MODEL, 3].table
    ),
}


@pytest.mark.parametrize("damage", DAMAGES)
async def test_damaged_history_is_discarded_and_the_archive_is_asked(tmp_path, uploads, damage):
    async with open_updated_host(tmp_path, uploads) as (host, updater):
        DAMAGES[damage](host.version_store)
        with pytest.raises(ConnectionFailedError):
            await updater._fill_slot(2)
        assert host.get_versions() == [5, 6]
        assert await updater.history.wait_for_version(2) is None


async def test_history_stops_growing_at_the_memory_limit(tmp_path, uploads, monkeypatch):
    def check_memory(required_bytes, version_size):
        if required_bytes + sum(store.size_bytes for store in stores) > 50_000:
            raise OSError("no memory")

    def register_store(store, limit_bytes):
        stores.append(store)
        initialize(store, limit_bytes)

    stores, initialize = [], VersionStore.__init__
    monkeypatch.setattr(VersionStore, "__init__", register_store)
    monkeypatch.setattr(history, "check_slot_memory", check_memory)
    monkeypatch.setattr("weightcast.agent.host.Host.count_reserved_bytes", lambda *_: 0)
    async with open_updated_host(tmp_path, uploads) as (host, updater):
        assert host.version_store.size_bytes <= 50_000
        assert 1 < updater.history.get_oldest_version() < VERSION_COUNT
