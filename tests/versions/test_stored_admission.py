"""Only a lease and a confirmation that belong to a worker's own admission file count."""

import asyncio
import os
import shutil

import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_admission, open_host
from tests.support.http_api import publish_version
from weightcast.agent.holder_file import HOLDER_FILE
from weightcast.versions.layout import ADMISSION_FILE
from weightcast.versions.revocation_check import RevocationCheck


async def test_lease_that_no_running_agent_wrote_permits_no_token(tmp_path):
    async with open_host(tmp_path) as host:  # Its deadline remains, as after a reboot.
        await install_version(host, 1)
    with weightcast.LocalVersions(tmp_path) as versions:
        assert "no lease" in str(versions.revocations.find_error(1))
        async with open_host(tmp_path) as host:
            await wait_until_async(lambda: versions.read_admission_record().agent_id)
            with pytest.raises(weightcast.RequestRefusedError, match="no lease"):
                versions.pin_version(1)
            open_admission(host)
            versions.pin_version(1).release()


async def test_lease_of_a_later_agent_counts_in_the_same_file_but_not_in_a_copy(tmp_path):
    """A forked child has no link, and so sees no later agent."""
    directory, agent_ids = tmp_path / "agent", set()
    check = RevocationCheck(directory, agent_ids.__contains__)
    async with open_host(directory, max_pin_seconds=0) as host:
        host.set_admission(0.001, "lease_expired")
        agent_ids.add(host._admission.record.agent_id)
        assert "no lease" in str(check.find_error(1))
    async with open_host(directory) as host:
        open_admission(host)
        assert check.find_error(1) is None
    os.replace(shutil.copy(directory / ADMISSION_FILE, tmp_path), directory / ADMISSION_FILE)
    check.read_record()
    assert "no lease" in str(check.find_error(1))
    check.close()


@pytest.mark.parametrize("is_copy", [False, True])
async def test_agent_at_the_same_path_does_not_confirm_for_another_admission_file(
    start_cluster, is_copy
):
    """In a container, the earlier directory stays mounted at that path for its worker."""
    cluster = start_cluster(agent_count=1, origin_count=1, gateway_count=0, workers_per_agent=0)
    (agent,), directory = cluster.agents, cluster.agents[0].data_directory
    await asyncio.to_thread(publish_version, 1)
    await wait_until_async(lambda: cluster.is_healthy(agent))
    agent.kill()
    earlier_directory = directory.rename(directory.with_name("earlier"))
    directory.mkdir()
    for name in (ADMISSION_FILE, HOLDER_FILE) if is_copy else ():
        shutil.copy(earlier_directory / name, directory)
    agent.start()
    await asyncio.to_thread(publish_version, 2)
    await wait_until_async(lambda: cluster.is_healthy(agent))

    with pytest.raises(weightcast.OperationTimeoutError):
        weightcast.revoke_version(1, timeout_seconds=3)
    with pytest.raises(weightcast.OperationTimeoutError):  # That address names two hosts.
        weightcast.revoke_version(1, timeout_seconds=3, assume_stopped=agent.address)
