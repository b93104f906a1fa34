"""Declared and undeclared restores, on log services without an archive."""

import asyncio
import os
import shutil
import subprocess
import time
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.log.test_log_follower import run_host
from tests.support.cluster import wait_until_async
from tests.support.log_origins import (
    Appender,
    LogOrigins,
    append_everywhere,
    run_log_origins,
    start_origins,
    stop_origins,
)
from tests.support.restore import replace_with_copy, roll_back_in_place
from weightcast.errors import ConfigurationError, ProtocolError, VersionUnavailableError
from weightcast.log import messages, storage
from weightcast.log.client import LogClient
from weightcast.log.entry import ClusterSettings, create_rollback_entry
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT
from weightcast.log.initialization import run_initialization
from weightcast.origin import restore
from weightcast.system.birth_time import read_birth_time_ns
from weightcast.system.runtime import get_boot_seconds

LEASE_SECONDS = 0.5
FAR_VERSION = 10**12


async def back_up_origins(origins: LogOrigins, name: str = "backup") -> list:
    indexes = range(len(origins.directories))
    await stop_origins(origins, *indexes)
    backups = [shutil.copytree(item, item.with_suffix(f".{name}")) for item in origins.directories]
    await start_origins(origins, *indexes)
    return backups


async def start_all_origins(origins: LogOrigins) -> list:
    return [await origins.start_origin(index) for index in range(len(origins.directories))]


async def initialize(origins: LogOrigins):
    proposed = ClusterSettings("proposed", 1.0, 1.0, len(origins.directories))
    return await run_initialization(origins.connect(), proposed, False, 60)


async def prepare_restore(origins: LogOrigins, backup, next_version: int) -> None:
    for index in origins.running_indexes:
        await origins.stop_origin(index)
    for directory in origins.directories:
        shutil.rmtree(directory)
    with patch.object(restore, "_describe_damage", lambda *_: ""):  # These logs have no weights.
        await restore.restore_backup(backup, origins.directories[0], next_version)


async def restore_origins(origins: LogOrigins, backup, next_version: int) -> None:
    await prepare_restore(origins, backup, next_version)
    await start_all_origins(origins)
    assert (await initialize(origins))[1]


async def assert_refused(services: list, text: str) -> None:
    await wait_until_async(
        lambda: (
            all(text in service.inactive_reason for service in services)
            or any(service.is_active for service in services)
        )
    )
    assert not any(service.is_active for service in services)


async def read_versions(origins: LogOrigins) -> list[int]:
    return [entry.version for entry in await LogClient(origins.connect()).read_entries()]


@pytest.mark.parametrize("origin_count", [1, 3])
async def test_restore_of_every_origin_reuses_no_version_number(tmp_path, origin_count):
    async with run_log_origins(tmp_path, origin_count, LEASE_SECONDS) as origins:
        await append_everywhere(origins, "first")
        backups = await back_up_origins(origins)
        survivor = await append_everywhere(origins, "lost")
        await restore_origins(origins, backups[0], 3)
        appender = await append_everywhere(origins, "new")
        assert await read_versions(origins) == [1, 3, 4]
        assert (await appender.client.read_entry(3)).digest == "digest-first"
        with pytest.raises(VersionUnavailableError, match="skipped the numbers from 2 to 2"):
            await appender.client.read_entry(2)
        with pytest.raises(ConfigurationError, match="create a new Publisher"):
            await survivor.append("survivor")


async def test_restore_keeps_the_backups_revocations_and_serves_no_revoked_version(tmp_path):
    async with run_log_origins(tmp_path, lease_seconds=LEASE_SECONDS) as origins:
        client = (await append_everywhere(origins, "first", "second", "third")).client
        await client.store_revocation(2, 60, awaits_hosts=False)
        await wait_until_async(lambda: origins.services[0].saved_revoked_versions)
        backups = await back_up_origins(origins)
        with pytest.raises(VersionUnavailableError, match="version 2: it is revoked"):
            await restore.restore_backup(backups[0], tmp_path / "refused", 9, {"default": 2})
        await restore_origins(origins, backups[0], 9)
        assert await LogClient(origins.connect()).read_revoked_versions() == {2}


@pytest.mark.parametrize("origin_count", [1, 3])
async def test_host_that_is_cut_off_stops_admitting_at_a_restore(tmp_path, origin_count):
    async with run_log_origins(tmp_path, origin_count, lease_seconds=3) as origins:
        await append_everywhere(origins, "first")
        backups = await back_up_origins(origins)
        await append_everywhere(origins, "lost")
        async with run_host(origins) as host:
            await host.serve_version(2)
            host.connections.close()
            await prepare_restore(origins, backups[0], 3)
            services = await start_all_origins(origins)
            await assert_refused(services, "run `weightcast init`")
            latest_expiry_seconds = get_boot_seconds() + 3  # Of a lease granted just now.
            initialization = asyncio.create_task(initialize(origins))
            await wait_until_async(lambda: any(service.is_active for service in services))
            assert get_boot_seconds() >= latest_expiry_seconds
            assert host.get_refusal_code() is not None
            await initialization


async def test_starting_host_outlasts_a_restore_during_its_first_read(tmp_path, monkeypatch):
    async def restore_before_reading(client, **options):
        monkeypatch.undo()
        await client.read_settings()
        await restore_origins(origins, backups[0], 5)
        return await client.read_head(**options)

    async with run_log_origins(tmp_path, lease_seconds=LEASE_SECONDS) as origins:
        await append_everywhere(origins, "first")
        backups = await back_up_origins(origins)
        monkeypatch.setattr(LogClient, "read_head", restore_before_reading)
        async with run_host(origins) as host:
            await host.serve_version(5)


async def test_interrupted_init_completes_the_restore_when_repeated(tmp_path):
    async with run_log_origins(tmp_path, lease_seconds=LEASE_SECONDS) as origins:
        await append_everywhere(origins, "first")
        await prepare_restore(origins, (await back_up_origins(origins))[0], 5)
        services = await start_all_origins(origins)
        request = messages.InitializeReplica(services[0].settings)
        for origin in list(origins.connect())[1:]:
            await origin.call(request, ClusterSettings, timeout_seconds=60)
        await assert_refused(services, "run `weightcast init`")

        await origins.stop_origin(0)
        saved_directory = origins.directories[0].rename(tmp_path / "saved")
        services[0] = await origins.start_origin(0)
        await assert_refused(services, "weightcast")
        with pytest.raises(ConfigurationError, match="no origin has the restored version 5"):
            await initialize(origins)

        await origins.stop_origin(0, erase_data=True)
        saved_directory.rename(origins.directories[0])
        await origins.start_origin(0)
        assert (await initialize(origins))[1]
        assert not (await initialize(origins))[1]
        assert await read_versions(origins) == [1, 5]


async def test_skipped_numbers_survive_eviction_replacement_and_a_second_restore(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(messages, "MAX_PAGE_ENTRY_COUNT", 45)
    count = messages.MAX_PAGE_ENTRY_COUNT + RESIDENT_ENTRY_COUNT
    async with run_log_origins(tmp_path, lease_seconds=LEASE_SECONDS) as origins:
        await append_everywhere(origins, "first", "second")
        await restore_origins(origins, (await back_up_origins(origins))[0], FAR_VERSION)
        await (await Appender(origins).take_over()).append_until(FAR_VERSION + count)
        await append_everywhere(origins)
        await origins.stop_origin(1, erase_data=True)
        await start_origins(origins, 1)
        backup = (await back_up_origins(origins, "later"))[1]
        await restore_origins(origins, backup, 2 * FAR_VERSION)

        expected = [1, 2, *range(FAR_VERSION, FAR_VERSION + count + 1), 2 * FAR_VERSION]
        assert await read_versions(origins) == expected
        service, client = origins.services[2], LogClient(origins.connect())
        assert service.list_versions(range(1, 3 * FAR_VERSION)) == expected
        assert service.get_original_version(FAR_VERSION) == 2
        assert (await client.find_request("second")).version == 2
        for version in (3, FAR_VERSION - 1, 2 * FAR_VERSION - 1):
            assert service.get_update_id(version) == ""
            with pytest.raises(VersionUnavailableError, match="names nothing"):
                await client.read_entry(version)
        head, target = await client.read_head(), await client.read_entry(FAR_VERSION)
        entry = await client.append_rollback(head, target, "rollback", timeout_seconds=60)
        assert (entry.version, entry.skipped_count) == (2 * FAR_VERSION + 1, 0)


async def test_proposal_cannot_skip_numbers(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        head = (await append_everywhere(origins, "first")).head
        entry = create_rollback_entry(head, head, 9, "skip", time.time())
        request = messages.Accept("cluster", messages.Proposal(messages.Ballot(9), entry), head)
        with pytest.raises(ProtocolError, match="only a restore skips"):
            await origins.connect()[0].call(request, messages.Vote, timeout_seconds=60)


async def test_recovery_reads_the_host_tables_only_with_the_last_page(tmp_path, monkeypatch):
    monkeypatch.setattr(messages, "MAX_PAGE_ENTRY_COUNT", 45)
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        appender = await Appender(origins).take_over()
        await appender.append_until(head_version := messages.MAX_PAGE_ENTRY_COUNT + 1)
        await host.serve_version(head_version)
        replica = origins.services[0]._replica
        await wait_until_async(lambda: replica.head_version == head_version and len(replica.leases))
        origin, lease_counts = origins.connect()[0], []
        for request in map(messages.ReadReplicaState, (None, 1, 2, head_version + 1)):
            state = await origin.call(request, messages.ReplicaState, timeout_seconds=60)
            lease_counts.append(len(state.leases))
        assert lease_counts == [0, 0, 2, 2]


@pytest.mark.parametrize("restarted_indexes", [[0], [0, 1, 2], [0, 1, 2, 3, 4]])
async def test_abandoned_disk_of_five_that_missed_a_peer_stays_inactive(
    tmp_path, restarted_indexes
):
    async with run_log_origins(tmp_path, 5, LEASE_SECONDS) as origins:
        appender = await append_everywhere(origins, "first")
        await stop_origins(origins, 0, 4)
        backup = shutil.copytree(origins.directories[4], tmp_path / "backup")
        await start_origins(origins, 0)
        await appender.append("lost")
        await wait_until_async(lambda: origins.services[0].head == appender.head)
        await origins.stop_origin(0)
        abandoned = shutil.copytree(origins.directories[0], tmp_path / "abandoned")
        await restore_origins(origins, backup, 3)
        await stop_origins(origins, *restarted_indexes)
        replace_with_copy(abandoned, origins.directories[0])
        services = [await origins.start_origin(index) for index in restarted_indexes]
        await assert_refused(services, "predates the last restore")

        await origins.stop_origin(0, erase_data=True)
        await start_origins(origins, 0)
        assert await read_versions(origins) == [1, 3]


@pytest.mark.parametrize(
    ("origin_count", "copied_count", "empty_count"), [(1, 1, 0), (3, 3, 0), (3, 2, 0), (3, 1, 1)]
)
async def test_undeclared_restore_is_refused(tmp_path, origin_count, copied_count, empty_count):
    async with run_log_origins(tmp_path, origin_count) as origins:
        await append_everywhere(origins, "first")
        backups = await back_up_origins(origins)
        await append_everywhere(origins, "kept")
        await stop_origins(origins, *range(origin_count))
        moved = origins.directories[: copied_count + empty_count]
        originals = [directory.rename(directory.with_suffix(".original")) for directory in moved]
        for directory in moved[:copied_count]:
            shutil.copytree(backups[0], directory)
        for _ in range(2):  # A restart does not turn the copy into an original.
            await assert_refused(await start_all_origins(origins), "`weightcast restore ")
            with pytest.raises(ConfigurationError, match="copied or empty data directory"):
                await initialize(origins)
            await stop_origins(origins, *range(origin_count))

        for original, directory in zip(originals, moved, strict=True):
            shutil.rmtree(directory)
            original.rename(directory)
        await start_origins(origins, *range(origin_count))
        assert await read_versions(origins) == [1, 2]


async def test_directories_that_are_copied_one_at_a_time_need_no_restore(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "first")
        for backup, directory in zip(
            await back_up_origins(origins), origins.directories, strict=True
        ):
            await stop_origins(origins, 0, 1, 2)
            replace_with_copy(backup, directory)
            await start_origins(origins, 0, 1, 2)
        assert await read_versions(origins) == [1]


@pytest.mark.parametrize("change", ["rename", "attributes", "birth_time_lost", "birth_time_gained"])
async def test_restart_on_the_same_files_is_no_restore(tmp_path, monkeypatch, change):
    if change == "birth_time_gained":
        monkeypatch.setattr(storage, "read_birth_time_ns", lambda path: 0)
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "first")
        await stop_origins(origins, 0, 1, 2)
        monkeypatch.undo()
        if change == "birth_time_lost":
            monkeypatch.setattr(storage, "read_birth_time_ns", lambda path: 0)
        elif change == "rename":
            origins.directories = [d.rename(d.with_suffix(".moved")) for d in origins.directories]
        elif change == "attributes":
            for path in tmp_path.rglob("*"):
                os.chown(path, os.getuid(), os.getgid())
                os.utime(path, (1, 1))
        await start_origins(origins, 0, 1, 2)
        assert await read_versions(origins) == [1]


def test_birth_time_equals_that_of_stat(tmp_path):
    (path := tmp_path / "file").touch()
    text = subprocess.check_output(["stat", "--format=%.9W", path], text=True)
    assert read_birth_time_ns(path) == int(text.replace(".", "")) > 0
    assert read_birth_time_ns(tmp_path / "missing") == 0


@pytest.mark.parametrize("new_count", range(4))
async def test_disk_that_contradicts_an_active_quorum_stays_inactive(tmp_path, new_count):
    """Only a block-level rollback of every disk leaves such a disk under the same cluster_id."""
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "first")
        backups = await back_up_origins(origins)
        await append_everywhere(origins, "lost2", "lost3")
        abandoned = (await back_up_origins(origins, "abandoned"))[0]
        await stop_origins(origins, 0, 1, 2)
        for backup, directory in zip(backups, origins.directories, strict=True):
            roll_back_in_place(backup, directory)
        await start_origins(origins, 0, 1, 2)
        appender = await append_everywhere(origins, *(f"new{i}" for i in range(new_count)))
        await origins.stop_origin(0)
        roll_back_in_place(abandoned, origins.directories[0])
        await assert_refused([await origins.start_origin(0)], "the active origins lack")
        assert await appender.client.read_head() == appender.head
        if new_count:
            await origins.stop_origin(1)
            await assert_refused([await origins.start_origin(1)], "different entries")
            await origins.stop_origin(0, erase_data=True)
            await start_origins(origins, 0)
            assert await appender.client.read_head() == appender.head


async def test_only_copy_of_a_version_is_kept_if_the_active_peer_has_lagged(tmp_path):
    async def skip_repair(*_):
        has_stopped.set()
        return False

    async with run_log_origins(tmp_path) as origins:
        appender, has_stopped = await append_everywhere(origins, "first"), asyncio.Event()
        backups = await back_up_origins(origins)
        origins.indexes_without_content.add(2)
        origins.services[2]._run_repair = skip_repair
        await asyncio.wait_for(has_stopped.wait(), 60)
        await appender.append("confirmed")
        await wait_until_async(lambda: origins.services[0].head == appender.head)
        await stop_origins(origins, 0, 1)
        replace_with_copy(backups[1], origins.directories[1])

        await start_origins(origins, 0, 1)

        assert origins.services[2].head.version == 1
        assert origins.services[1].head == appender.head


async def test_backup_of_a_cluster_with_an_archive_url_is_refused(tmp_path):
    (backup := tmp_path / "backup").mkdir()
    settings = replace(ClusterSettings("cluster", 1.0, 1.0), archive_url="file:///archive")
    log = storage.LogStorage(backup)
    log.save_state(messages.AcceptorState(settings), [])
    log.close()
    with pytest.raises(ConfigurationError, match="weightcast init --archive-url file:///archive"):
        await restore.restore_backup(backup, tmp_path / "restored", 9)
