"""`restore` refuses a backup that shows its own losses, unless they are declared."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from tests.support.log_scenarios import create_entry
from tests.support.packs import create_random_version, open_store, store_version
from weightcast.archive.retention_marks import RetentionMarks, write_marks
from weightcast.errors import VersionUnavailableError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState
from weightcast.log.storage import LOG_FILE_NAME, LogStorage
from weightcast.origin.restore import restore_backup

ACCEPTOR = AcceptorState(ClusterSettings("cluster", 1.0, 1.0, origin_count=1, keep_every=2))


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
        write_marks(store.directory, RetentionMarks("cluster", 3, head_version=9))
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
