"""Which packs one origin keeps, on a controlled clock."""

import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.log_scenarios import create_entry
from tests.support.packs import create_random_version, open_store, store_version
from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import MARKS_FILE_NAME
from weightcast.archive.store import PACK_SUFFIX
from weightcast.config import MIB
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.messages import RegistryState
from weightcast.origin.content.disk import retention as archive_retention
from weightcast.origin.content.disk.retention import ArchiveRetention
from weightcast.origin.content.pins import horizon_tracker
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker

MAX_PIN_SECONDS = 900


class FakeLog:
    is_active = True
    settings = live_settings = ClusterSettings("cluster", 1, MAX_PIN_SECONDS)
    registry = RegistryState()
    get_undecided_entries = list_versions = list
    saved_version = 0

    def __init__(self) -> None:
        self.update_ids: list[str] = []
        self.head: LogEntry | None = None

    def create_entry(self, update_id: str) -> LogEntry:
        return replace(create_entry(self.head, update_id), update_id=update_id)

    def append_entry(self, update_id: str) -> None:
        self.head = self.create_entry(update_id)
        self.update_ids.append(update_id)

    def get_update_id(self, version: int) -> str:
        return self.update_ids[version - 1]

    def find_version(self, update_id: str) -> int | None:
        return self.update_ids.index(update_id) + 1 if update_id in self.update_ids else None


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0)
    for module in (archive_retention, horizon_tracker):
        monkeypatch.setattr(module, "get_boot_seconds", lambda: clock.seconds)
    return clock


def create_retention(log, store, pinned_versions=(), has_all_pins=lambda: True):
    pins = Mock(find_versions=lambda: pinned_versions, has_all_pins=has_all_pins)
    return ArchiveRetention(log, store, HorizonTracker(log, pins, store.directory), list)


async def store_upload(store) -> str:
    return (await store_version(store, create_random_version(MIB))).update_id


@pytest.mark.parametrize(("is_same_boot", "expected_version"), [(True, 5), (False, 4)])
async def test_restart_keeps_the_ages_of_the_versions(
    tmp_path, clock, monkeypatch, is_same_boot, expected_version
):
    log = FakeLog()
    retention = create_retention(log, open_store(tmp_path))
    for version in range(1, 11):
        clock.seconds = 100.0 * version
        log.append_entry(f"update{version}")
        await retention.run_periodic_work()
    clock.seconds += 100
    if not is_same_boot:  # The time without a process is then unknown.
        monkeypatch.setattr(horizon_tracker, "read_boot_id", lambda: "another boot")

    retention = create_retention(log, open_store(tmp_path))
    await retention.run_periodic_work()
    clock.seconds = 800 + MAX_PIN_SECONDS
    await retention.run_periodic_work()

    assert retention.horizon.first_protected_version == expected_version


async def test_upgrade_ends_no_protection_after_a_step_of_the_wall_clock(tmp_path, clock):
    log, store, entries = FakeLog(), open_store(tmp_path), {}
    for version in range(1, 11):
        log.append_entry(f"update{version}")
        entries[version] = log.head
        (path := store.directory / f"update{version}{PACK_SUFFIX}").touch()
        os.utime(path, (0, version + 10**6 * (version > 8)))
    log.read_entry = AsyncMock(side_effect=entries.get)
    marks_text = '{"cluster_id": "cluster", "first_protected_version": 2}'
    (store.directory / MARKS_FILE_NAME).write_text(marks_text)
    retention = create_retention(log, store)

    for clock.seconds in (0.0, MAX_PIN_SECONDS - 1):
        await retention.run_periodic_work()
    assert retention.horizon.first_protected_version == 2

    clock.seconds = MAX_PIN_SECONDS
    await retention.run_periodic_work()
    assert retention.horizon.first_protected_version == 7


def test_replaced_origin_adopts_the_ages_that_a_peer_knows():
    peer, horizon = PinHorizon(), PinHorizon()
    for version in range(1, 11):
        peer.observe_head(version, now_seconds=100 * version)
    horizon.observe_head(10, now_seconds=5)

    horizon.merge_head_ages(peer.list_head_ages(now_seconds=1000), now_seconds=5)

    horizon.advance(704, MAX_PIN_SECONDS)
    assert horizon.first_protected_version == 4
    horizon.advance(705, MAX_PIN_SECONDS)
    assert horizon.first_protected_version == 5


async def test_refused_entry_keeps_its_pack_only_while_it_is_proposed(tmp_path, clock):
    log, store = FakeLog(), open_store(tmp_path, 3 * MIB)
    retention = create_retention(log, store)
    abandoned_id, proposed_id = await store_upload(store), await store_upload(store)
    retention.add_proposal(log.create_entry(abandoned_id))
    clock.seconds += 60
    retention.add_proposal(log.create_entry(proposed_id))

    await retention.free_space(3 * MIB)

    assert store.packs.keys() == {proposed_id}


async def test_restart_at_the_limit_keeps_an_upload_that_awaits_its_commit(tmp_path):
    log, store = FakeLog(), open_store(tmp_path)
    log.append_entry(await store_upload(store))
    update_id = await store_upload(store)
    store = open_store(tmp_path, int(2.5 * MIB))
    retention = create_retention(log, store)

    await retention.run_periodic_work()

    assert update_id in store.packs
    await retention.free_space(MIB)  # For another upload.
    assert list(store.packs) == log.update_ids
