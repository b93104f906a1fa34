"""The archive keeps an evaluation's version between its requests, and across a restart."""

import asyncio
from unittest.mock import Mock

from tests.archive.test_retention import (
    MAX_PIN_SECONDS,
    FakeLog,
    clock,  # noqa: F401
    create_retention,
    store_upload,
)
from tests.support.packs import open_store
from tests.support.sessions import create_block
from weightcast.config import EVALUATION_GRACE_SECONDS, MIB
from weightcast.origin.content.pins import pinned_versions
from weightcast.origin.content.pins.pinned_versions import PinnedVersions
from weightcast.sessions.messages import SessionKind
from weightcast.sessions.store import SessionStore

LIMIT_BYTES = int(6.5 * MIB)  # Five versions, and the space for the next.


async def create_full_archive(directory, clock, pinned_versions=()):  # noqa: F811
    """Return a log of 6 versions, of which 1 and 2 are protected until MAX_PIN_SECONDS."""
    log, store = FakeLog(), open_store(directory, LIMIT_BYTES)
    retention = create_retention(log, store, pinned_versions)
    for _ in range(6):
        log.append_entry(await store_upload(store))
        await retention.run_periodic_work()
    clock.seconds = MAX_PIN_SECONDS - 10.0
    return log, retention


async def test_restart_keeps_an_evaluations_version_whose_age_protection_ends(tmp_path, clock):  # noqa: F811
    log, retention = await create_full_archive(tmp_path, clock, pinned_versions := [])
    pinned_versions.append(1)
    await retention.run_periodic_work()
    clock.seconds += 20

    retention = create_retention(log, store := open_store(tmp_path, MIB))
    await retention.run_periodic_work()

    assert store.packs.keys() == set(log.update_ids) - {log.get_update_id(2)}
    clock.seconds += EVALUATION_GRACE_SECONDS
    await retention.run_periodic_work()
    assert store.packs.keys() == set(log.update_ids[2:])


async def test_starting_origin_removes_no_version_until_it_has_the_sessions(tmp_path, clock):  # noqa: F811
    log, _ = await create_full_archive(tmp_path, clock)
    clock.seconds += 20
    store, pinned_versions = open_store(tmp_path, LIMIT_BYTES), []
    retention = create_retention(log, store, pinned_versions, lambda: bool(pinned_versions))
    retention.horizon.raise_to(3)  # As a peer's progress does.
    await retention.drop_old_versions(MIB)  # Before it has loaded its marks.
    upload = asyncio.create_task(retention.free_space(MIB))
    await retention.run_periodic_work()
    assert store.packs.keys() == set(log.update_ids) and not upload.done()

    pinned_versions.append(1)
    await retention.run_periodic_work()

    await upload
    assert store.packs.keys() == set(log.update_ids) - {log.get_update_id(2)}


async def test_only_evaluations_and_archive_pins_pin_beyond_their_age(monkeypatch):
    monkeypatch.setattr(pinned_versions, "get_boot_seconds", get_seconds := Mock(return_value=0.0))
    sessions = SessionStore()
    for version, kind in enumerate(SessionKind, start=1):
        sessions.merge_block(create_block(kind.name, version=version, kind=kind), 0.0)
    sessions.merge_block(create_block("b", version=2), 0.0)  # Training shares a version.
    fleet = Mock(**{"sessions.get_evaluation_versions.return_value": sessions.evaluation_counts})
    fleet.pinned_versions = fleet.evaluation_versions = frozenset()
    pins = PinnedVersions(fleet)
    assert pins.find_versions() == {2, 3}
    assert sessions.open_counts.keys() == {1, 2}  # An archive pin keeps no slot.

    sessions.merge_block(create_block(SessionKind.EVALUATION.name, deleted=1), 0.0)
    get_seconds.return_value = EVALUATION_GRACE_SECONDS - 1
    assert pins.find_versions() == {2, 3}
    get_seconds.return_value = EVALUATION_GRACE_SECONDS + 1
    assert pins.find_versions() == {3}
