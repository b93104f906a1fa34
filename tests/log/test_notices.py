"""What origins send to hosts and to each other, and what a host's confirmation covers."""

import pytest

from tests.log.test_log_follower import run_host
from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, append_everywhere, run_log_origins
from weightcast.agent import log_follower
from weightcast.errors import OperationTimeoutError, WeightcastError
from weightcast.log.messages import LogNotice, Outcome, RemoveHost, RevokeVersion, Vote
from weightcast.origin.log.notifier import LogNotifier

LARGE_METADATA = {"text": "x" * 60_000}


def replace_handler(router, name, handler):
    router.routes[name] = router.routes[name]._replace(handler=handler)


def record_notices(host) -> list[LogNotice]:
    notices = []

    def record_notice(connection, notice):
        notices.append(notice)
        host.follower._handle_notice(connection, notice)

    replace_handler(host.connections.router, "LogNotice", record_notice)
    return notices


async def test_host_receives_a_large_entry_once(tmp_path, monkeypatch):
    monkeypatch.setattr(log_follower, "WHOLE_HEAD_TIMEOUT_SECONDS", 600)
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        notices = record_notices(host)
        entry = await (await Appender(origins).take_over()).append("large", LARGE_METADATA)
        await wait_until_async(lambda: sum(bool(n.head_digest) for n in notices) >= 3)
        await wait_until_async(lambda: host.follower.head == entry)
        await host.serve_version(1)
        assert [n.head for n in notices if n.head and n.head.metadata] == [entry]


async def test_large_entry_arrives_although_one_origin_withholds_it(tmp_path, monkeypatch):
    monkeypatch.setattr(log_follower, "WHOLE_HEAD_TIMEOUT_SECONDS", 0.05)
    asked_connections, send_whole_head = [], LogNotifier._send_whole_head

    def ignore_first_origin(notifier, connection, request):
        asked_connections.append(connection)
        if connection is not asked_connections[0]:
            send_whole_head(notifier, connection, request)

    monkeypatch.setattr(LogNotifier, "_send_whole_head", ignore_first_origin)
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        entry = await (await Appender(origins).take_over()).append("large", LARGE_METADATA)
        await wait_until_async(lambda: host.follower.head == entry)
        assert host.head_versions == [1]


async def test_confirmation_covers_only_the_revocations_that_the_host_has_written(tmp_path):
    written, is_disk_full = set(), False

    def write_revocations(versions, is_complete):
        if is_disk_full:
            raise WeightcastError("no space")
        written.update(versions)

    async with run_log_origins(tmp_path, origin_count=1) as origins:
        client = (await append_everywhere(origins, "a", "b", "c", "d")).client
        await client.store_revocation(3, 60, awaits_hosts=True)
        async with run_host(origins) as host:
            host.follower._on_revocations = write_revocations
            await host.serve_version(4)
            notices = record_notices(host)
            await client.store_revocation(2, 60, awaits_hosts=True)
            assert written == {2, 3}

            is_disk_full = True
            with pytest.raises(OperationTimeoutError, match="silent hosts"):
                await client.store_revocation(1, 2, awaits_hosts=True)
            await client.store_revocation(2, 60, awaits_hosts=True)
            is_disk_full = False
            await client.store_revocation(1, 60, awaits_hosts=True)

            assert written == {1, 2, 3}
            assert [n.revoked_versions for n in notices if n.revoked_versions] == [(2,), (1,)]


async def test_confirmation_outlasts_the_hosts_record(tmp_path):
    async with run_log_origins(tmp_path, origin_count=1) as origins, run_host(origins) as host:
        appender = await append_everywhere(origins, "a", "b")
        await host.serve_version(2)
        await appender.client.store_revocation(1, 60, awaits_hosts=True)
        replica = origins.services[0]._replica
        replica.handle_request(RemoveHost("cluster", host.follower._holder_id, 2**62))
        assert not replica.hosts.get_records()
        await appender.append("c")
        await host.serve_version(3)
        request = RevokeVersion("cluster", 1, awaits_hosts=True)
        vote = await origins.connect()[0].call(request, Vote, timeout_seconds=60)
        assert (len(replica.hosts.get_records()), vote.outcome) == (1, Outcome.GRANTED)


async def test_large_fleet_delays_only_a_renewal_that_no_publish_needs_yet(tmp_path, monkeypatch):
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        await (await Appender(origins).take_over()).append_until(1)
        await host.serve_version(1)
        monkeypatch.setattr(log_follower, "compute_spread_seconds", lambda host_count: 200)
        for version in (2, 3):
            host.follower.set_serving_version(version)
            assert not host.follower._renewal_requested.is_set()
            assert bool(host.follower._renewal_timer) == (version == 3)
        host.follower.set_serving_version(4)
        assert host.follower._renewal_requested.is_set()
