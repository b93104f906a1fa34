"""The updater, with a real host and broadcast node, and a mock origin."""

import asyncio
import math
import shutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    create_files,
    create_manifest,
    ignore_release,
    install_version,
    open_host,
)
from tests.support.swarm import FLEET_TOKEN, PUBLISH_TOKEN
from weightcast.agent import host as host_module
from weightcast.agent.host import Host
from weightcast.agent.relay import Relay
from weightcast.agent.staging import StagedUploads
from weightcast.agent.updater import REMEMBERED_ENTRY_COUNT, Updater
from weightcast.archive.messages import UploadStaged, WatchUploads
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.errors import InsufficientSpaceError
from weightcast.format.partition import Partition
from weightcast.log.entry import LogEntry
from weightcast.replica import leader as leader_module
from weightcast.replica.member import Member, Membership
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server
from weightcast.versions.admission import read_admission_record


def create_relay(config):
    return Relay(BroadcastNode(config, NodeKind.AGENT), lambda data, cause: None)


async def test_lagging_origin_announces_a_resident_version_as_staged(tmp_path):
    network = LoopbackNetwork()
    address = network.allocate_address(network.local_host)
    config = ClusterConfig((address,), FLEET_TOKEN, PUBLISH_TOKEN)
    relay = create_relay(config)
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        head = await install_version(host, 2)
        relay.serve_version(host.get_data(1))
        notice = UploadStaged(host.get_data(1).manifest, 0)
        router = Router()
        router.add(WatchUploads, lambda connection, _: connection.send(notice))
        async with (
            Server(config, address, router),
            OriginConnections(config, Role.FLEET) as origins,
        ):
            updater = Updater(origins, relay, host)
            await wait_until_async(lambda: updater._staged.expected)  # Before the first head.
            updater.set_head(head)
            task = asyncio.create_task(updater.run([]))
            await wait_until_async(lambda: task.done() or updater._staged.expected is None)
            assert not task.done(), task.exception()
            assert relay.node.find_transfer(notice.manifest.update_id).source.data is host.get_data(
                1
            )
            await cancel_tasks([task])


async def test_download_outlasts_the_remembered_entries(tmp_path):
    def create_entry(version):
        return LogEntry(version, "", f"update-{version}", "", 1, "", {})

    async with open_host(tmp_path) as host:
        origins = MagicMock(router=Router())
        updater = Updater(origins, create_relay(ClusterConfig((), FLEET_TOKEN)), host)
        updater.set_head(create_entry(1))
        download = MagicMock(
            update_id="update-1",
            ended=asyncio.Event(),
            start_seconds=0.0,
            progress_seconds=math.inf,
            supplied_seconds=math.inf,
            origin_arrival_seconds=-math.inf,
        )
        task = asyncio.create_task(updater._wait_for_content_and_commit(download, MagicMock()))
        await asyncio.sleep(0)
        for version in range(2, 2 * REMEMBERED_ENTRY_COUNT):
            updater.set_head(create_entry(version))
        download.ended.set()
        assert await task == create_entry(1)


@pytest.mark.parametrize(
    ("abandoned_count", "origin_arrival_seconds", "should_yield"),
    [(1, -math.inf, True), (2, -math.inf, False), (0, math.inf, False)],
)
async def test_outdated_download_yields_twice_unless_an_origin_is_sending(
    tmp_path, monkeypatch, abandoned_count, origin_arrival_seconds, should_yield
):
    monkeypatch.setattr("weightcast.agent.updater.ORIGIN_TIMEOUT_SECONDS", 3600.0)
    async with open_host(tmp_path) as host:
        updater = create_updater(host)
        updater._abandoned_download_count = abandoned_count
        for version in (1, 2):
            updater.set_head(LogEntry(version, "", f"update-{version}", "", 1, "", {}))
        monkeypatch.setattr("weightcast.agent.updater.OUTDATED_IDLE_SECONDS", -1.0)
        download = MagicMock(update_id="update-1", ended=asyncio.Event(), verified_share=0.0)
        download.start_seconds = download.progress_seconds = time.monotonic()
        download.supplied_seconds = math.inf
        download.origin_arrival_seconds = origin_arrival_seconds
        entry = await updater._wait_for_content_and_commit(
            download, lambda *_: download.ended.set()
        )
        assert (entry is None) == should_yield


def test_staged_upload_is_dismissed_when_the_head_skips_it():
    origins = MagicMock(router=Router())
    staged = StagedUploads(origins, lambda: None)
    staged.set_head_version(4)
    notice = UploadStaged(create_manifest(create_files(5)), 4)
    origins.router.routes["UploadStaged"].handler(MagicMock(), notice)
    staged.set_head_version(5)  # The notice may be that of version 6 from a lagging origin.
    assert staged.expected == notice.manifest
    staged.set_head_version(6)
    assert staged.expected is None


def create_updater(host):
    return Updater(MagicMock(router=Router()), create_relay(ClusterConfig((), FLEET_TOKEN)), host)


async def test_replica_target_below_a_revoked_current_version_is_not_downloaded(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(Host, "target_version", 1)
    async with open_host(tmp_path) as host:
        updater = create_updater(host)
        updater.set_head(LogEntry(1, "", "update-1", "", 1, "", {}))
        updater.set_head(await install_version(host, 2))
        updater._is_outpaced = True
        await host.drop_version(2)
        assert updater._find_target_entry() is None  # It could not be activated after version 2.


async def test_head_that_can_never_fit_evicts_no_version(tmp_path, monkeypatch):
    async with open_host(tmp_path, 2) as host:
        for version in (1, 2):
            await install_version(host, version)
        manifest = create_manifest(create_files(3, 2_000_000))
        updater = create_updater(host)
        updater._staged.get_manifest = lambda update_id: manifest
        usage = SimpleNamespace(total=1_000_000, free=400_000)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
        entry = LogEntry(3, "", manifest.update_id, "", 1, "", {})
        with pytest.raises(InsufficientSpaceError, match="no space"):
            await updater._acquire_committed_slot(entry)
        assert host.get_versions() == [1, 2]


async def test_member_whose_download_progresses_is_not_behind_a_standby(tmp_path, monkeypatch):
    clock = SimpleNamespace(seconds=1)
    for module in (host_module, leader_module):
        monkeypatch.setattr(module, "get_boot_seconds", lambda: clock.seconds)
    host = Host(tmp_path, 2, ignore_release, partition=Partition(1, 2), replica="a")
    await host.open()
    download = MagicMock(ended=asyncio.Event(), start_seconds=0.0, progress_seconds=1e12)
    versions = MagicMock(
        read_admission_record=lambda: read_admission_record(tmp_path),
        list_resident_versions=lambda: [1],
    )
    member = Member(versions, MagicMock(), 4.0, MagicMock())
    link = leader_module.MemberLink(MagicMock(), MagicMock())
    report_progress, updater = MagicMock(), create_updater(host)
    updater._staged.is_expected = lambda update_id: True
    task = asyncio.create_task(updater._wait_for_content_and_commit(download, report_progress))

    async def measure_lag_seconds(*, has_progress, standby_version=2):
        clock.seconds += 20
        download.progress_seconds += has_progress
        report_progress.reset_mock()
        await wait_until_async(lambda: report_progress.called)
        link.state = member._update_state(Membership("a", host.partition, ""))
        return link.compute_lag_seconds(standby_version)

    try:
        await measure_lag_seconds(has_progress=False)
        assert await measure_lag_seconds(has_progress=True) == 0
        assert await measure_lag_seconds(has_progress=False) == 20
        assert await measure_lag_seconds(has_progress=True, standby_version=5) == 40
    finally:
        await cancel_tasks([task])
        await host.close()


def create_reloading_updater(host, read_version):
    updater, manifest = create_updater(host), create_manifest(create_files(1))
    updater._log.read_entry = AsyncMock(
        side_effect=lambda version, **_: LogEntry(version, "", manifest.update_id, "", 1, "", {})
    )
    updater._archive = AsyncMock(read_version=read_version)
    updater._archive.read_manifest.return_value = manifest
    return updater


async def test_rollback_that_downloads_the_same_upload_only_defers_a_reload(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 5)
        updater = create_reloading_updater(host, AsyncMock())
        updater._node.has_version = lambda update_id: True
        await updater.slot_cache._run_fill(1)
        assert updater.slot_cache.get_deferred_versions() == (1,)
