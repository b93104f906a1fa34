"""`restore` refuses a backup that shows its own losses, unless they are declared."""

import contextlib
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.archive.test_retention import FakeLog, create_retention, store_upload
from tests.support.log_scenarios import create_entry
from tests.support.packs import create_random_version, open_store, store_version
from weightcast.archive.retention_marks import Inventory, RetentionMarks, read_marks, write_marks
from weightcast.errors import VersionUnavailableError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState
from weightcast.log.storage import LOG_FILE_NAME, LogStorage
from weightcast.origin.restore import restore_backup

ACCEPTOR = AcceptorState(ClusterSettings("cluster", 1.0, 1.0, origin_count=1, keep_every=2))
MARKS = RetentionMarks("cluster", 3, head_version=9, inventory=Inventory(9, [(1, 9)]))


@pytest.fixture
async def backup(tmp_path):
    """A snapshot with versions 1 to 9, of which 3 and later are protected, and 3 revocations."""
    (directory := tmp_path / "origin").mkdir()
    store, entry, pack_names = open_store(directory), None, {}
    with contextlib.closing(LogStorage(directory)) as log:
        log.save_state(ACCEPTOR, [])
    with contextlib.closing(LogStorage(directory)) as log, store.executor:
        for version in range(1, 10):
            update_id = (await store_version(store, create_random_version(10))).update_id
            digest, table_digest = store.packs[update_id].summary.digests
            entry = create_entry(entry, update_id)
            entry = replace(entry, update_id=update_id, digest=digest, table_digest=table_digest)
            log.save_state(ACCEPTOR, [entry])
            pack_names[version] = f"{update_id}.pack"
        for versions in ((6,), (6, 7), (6, 7, 8)):
            log.save_state(replace(ACCEPTOR, revoked_versions=versions), [])
        write_marks(store.directory, MARKS)
        return shutil.copytree(directory, tmp_path / "backup"), pack_names


async def assert_loss_needs_declaration(directory, message: str) -> None:
    with pytest.raises(VersionUnavailableError, match=message):
        await restore_backup(directory, directory.with_name("restored"), 100)
    await restore_backup(directory, directory.with_name("restored"), 100, may_drop_versions=True)


def change_wal_byte(directory, offset: int) -> None:
    content = bytearray((path := directory / f"{LOG_FILE_NAME}-wal").read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("version", [2, 5], ids=["kept", "recent"])
async def test_missing_protected_version(backup, version):
    directory, pack_names = backup
    (directory / "archive" / pack_names[version]).unlink()

    await assert_loss_needs_declaration(directory, rf"\[{version}\]")


async def test_changed_byte_that_hides_only_revocations(backup):
    change_wal_byte(backup[0], -5000)  # In the last frame but one.

    await assert_loss_needs_declaration(backup[0], "-wal is damaged")


async def test_truncated_write_ahead_log(backup):
    path = backup[0] / f"{LOG_FILE_NAME}-wal"
    path.write_bytes(path.read_bytes()[:15000])

    await assert_loss_needs_declaration(backup[0], "its origin had version 9")


async def test_dropped_version_and_torn_last_transaction_need_no_declaration(backup, tmp_path):
    directory, pack_names = backup
    for version in (1, 3):  # The marks can be older than the second drop.
        (directory / "archive" / pack_names[version]).unlink()
    change_wal_byte(directory, -1)

    result = await restore_backup(directory, tmp_path / "restored", 100)

    assert result.entries["default"].rollback_version == 9


@pytest.mark.parametrize(
    ("absent_versions", "marks"),
    [
        ((2, 4, 5), replace(MARKS, inventory=Inventory(9, [(1, 1), (3, 3), (6, 9)]))),
        ((2, 4, 5), replace(MARKS, inventory=UNSET)),
        ((), replace(MARKS, head_version=11)),
        ((1, 3), replace(MARKS, first_protected_version=2)),
    ],
    ids=["refilling", "earlier_release", "unsaved_entries", "dropped_after_a_kept_version"],
)
async def test_intact_backup_needs_no_declaration(backup, tmp_path, absent_versions, marks):
    directory, pack_names = backup
    for version in absent_versions:
        (directory / "archive" / pack_names[version]).unlink()
    write_marks(directory / "archive", marks)

    result = await restore_backup(directory, tmp_path / "restored", 100)

    assert result.entries["default"].rollback_version == 9


@pytest.mark.parametrize("was_stored", [False, True])
async def test_missing_multiple_of_a_later_keep_every(backup, tmp_path, was_stored):
    directory, pack_names = backup
    with contextlib.closing(LogStorage(directory)) as log:
        state = log.acceptor.registry
        chosen = replace(state.chosen, registry=replace(state.chosen.registry, keep_every=1))
        log.save_state(replace(log.acceptor, registry=replace(state, chosen=chosen)), [])
    (directory / "archive" / pack_names[1]).unlink()

    if was_stored:
        await assert_loss_needs_declaration(directory, r"\[1\]")
    else:
        write_marks(directory / "archive", replace(MARKS, inventory=Inventory(9, [(2, 9)])))
        await restore_backup(directory, tmp_path / "restored", 100)


async def test_marks_list_the_durable_log_and_the_stored_versions(tmp_path):
    log, store = FakeLog(), open_store(tmp_path)
    for update_id in (await store_upload(store), "absent", await store_upload(store)):
        log.append_entry(update_id)
    log.saved_version = 2

    await create_retention(log, store).run_periodic_work()

    assert read_marks(store.directory).inventory == Inventory(2, [(1, 1), (3, 3)])
