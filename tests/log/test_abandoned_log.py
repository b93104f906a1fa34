"""A disk returns with versions that the cluster gave up in a restore."""

import shutil
from unittest.mock import AsyncMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, LogOrigins, run_log_origins
from weightcast.log.lease_file import consume_leases
from weightcast.origin import log_service
from weightcast.origin.log_service import LogService


async def start_origins(origins: LogOrigins, *indexes: int) -> None:
    services = [await origins.start_origin(index) for index in indexes]
    await wait_until_async(lambda: all(service.is_active for service in services))


async def stop_origins(origins: LogOrigins, *indexes: int) -> None:
    for index in indexes:
        await origins.stop_origin(index)


async def append_everywhere(origins: LogOrigins, *request_ids: str) -> Appender:
    appender = await Appender(origins).take_over()
    for request_id in request_ids:
        await appender.append(request_id)
    await wait_until_async(lambda: all(s.head == appender.head for s in origins.services.values()))
    return appender


def replace_directory(origins: LogOrigins, index: int, name: str) -> None:
    shutil.rmtree(directory := origins.directories[index])
    shutil.copytree(directory.with_name(name), directory)


def skip_checkpoint(*_):
    """As while one origin does not answer."""
    yield from ()


def has_current_checkpoint(service: LogService) -> bool:
    return service._saved_acceptor.checkpoint.version == service.chosen_version


async def restore_backup(origins: LogOrigins, *, awaits_checkpoint: bool = False) -> None:
    """Keep the disks `backup` with version 1 and `abandoned` with version 3, and restore."""
    for name, request_ids in (("backup", ["first"]), ("abandoned", ["lost2", "lost3"])):
        await append_everywhere(origins, *request_ids)
        if awaits_checkpoint:
            await wait_until_async(lambda: has_current_checkpoint(origins.services[0]))
        await stop_origins(origins, 0, 1, 2)
        shutil.copytree(origins.directories[0], origins.directories[0].with_name(name))
        for index in range(3) if name == "abandoned" else ():
            replace_directory(origins, index, "backup")
        await start_origins(origins, 0, 1, 2)


RETURN_CASES = [*((n, [0]) for n in range(4)), (1, [0, 1]), (1, [0, 1, 2]), (3, [0, 1, 2])]


@pytest.mark.parametrize(
    ("new_count", "indexes", "has_checkpoint"),
    [*((*case, value) for case in RETURN_CASES for value in (False, True)), (0, [0, 1], True)],
)
async def test_origin_with_an_abandoned_log_stays_inactive(
    tmp_path, monkeypatch, new_count, indexes, has_checkpoint
):
    if not has_checkpoint:
        monkeypatch.setattr(log_service, "record_checkpoint", skip_checkpoint)
    async with run_log_origins(tmp_path) as origins:
        await restore_backup(origins, awaits_checkpoint=has_checkpoint)
        appender = await append_everywhere(origins, *(f"new{i}" for i in range(new_count)))
        await stop_origins(origins, *indexes)
        replace_directory(origins, 0, "abandoned")

        service = await origins.start_origin(0)
        await start_origins(origins, *indexes[1:])

        await wait_until_async(lambda: service.is_active or "gave up" in service.inactive_reason)
        assert not service.is_active
        assert await appender.client.read_head() == appender.head


async def test_abandoned_disk_without_a_checkpoint_stays_inactive(tmp_path, monkeypatch):
    monkeypatch.setattr(log_service, "record_checkpoint", skip_checkpoint)
    async with run_log_origins(tmp_path) as origins:
        await restore_backup(origins)
        await stop_origins(origins, 0, 1)
        consume_leases(origins.directories[1])
        replace_directory(origins, 0, "abandoned")
        await origins.start_origin(0)
        await start_origins(origins, 1)
        assert origins.services[1].head.version == 1


async def test_origins_wait_if_no_majority_shows_which_log_is_abandoned(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        await restore_backup(origins)
        appender = await append_everywhere(origins, "new")
        await stop_origins(origins, 0, 1, 2)
        replace_directory(origins, 0, "abandoned")
        replace_directory(origins, 1, "backup")

        services = [await origins.start_origin(index) for index in range(3)]

        await wait_until_async(
            lambda: (
                all("different entries" in s.inactive_reason for s in services)
                or any(s.is_active for s in services)
            )
        )
        assert not any(service.is_active for service in services)
        await origins.stop_origin(0, erase_data=True)
        await start_origins(origins, 0)
        assert await appender.client.read_head() == appender.head


@pytest.mark.parametrize("last_started_index", [0, 2])
async def test_only_copy_of_a_version_is_kept_if_the_active_peer_has_lagged(
    tmp_path, monkeypatch, last_started_index
):
    async with run_log_origins(tmp_path) as origins:
        appender = await append_everywhere(origins, "first")
        await wait_until_async(lambda: has_current_checkpoint(origins.services[0]))
        await stop_origins(origins, 2)
        shutil.copytree(origins.directories[2], tmp_path / "old")
        await start_origins(origins, 2)
        await stop_origins(origins, last_started_index)
        await start_origins(origins, last_started_index)
        origins.indexes_without_content.add(2)
        monkeypatch.setattr(origins.services[2], "_run_repair", AsyncMock(return_value=False))
        await wait_until_async(lambda: origins.services[2]._run_repair.called)
        await appender.append("confirmed")
        await wait_until_async(lambda: has_current_checkpoint(origins.services[0]))
        await stop_origins(origins, 0, 1)
        replace_directory(origins, 1, "old")

        await start_origins(origins, 0, 1)

        assert origins.services[2].head.version == 1
        assert origins.services[1].head == appender.head
