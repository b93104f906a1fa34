"""An archive at its limit keeps an old version that only a host knows to be pinned."""

from tests.archive.test_redundancy import wait_for_horizon
from tests.support.cluster import wait_until
from weightcast import LocalVersions
from weightcast.config import MIB


def test_version_stays_archived_until_its_local_pin_is_released(start_archive):
    archive = start_archive(limit_bytes=15 * MIB, max_pin_seconds=4, origin_count=1, agent_count=1)
    (origin,), (agent,) = archive.origins, archive.cluster.agents
    archive.publish_dense()
    with LocalVersions(agent.data_directory) as versions:
        wait_until(lambda: versions.read_admission_record().current_version == 1)
        archive.cluster.wait_until_serving()
        with versions.pin_current_version():
            archive.publish_dense(5)
            wait_for_horizon(archive, [origin])
            archive.publish_dense()
            wait_until(lambda: not archive.get_pack_path(origin, 2).exists())
            archive.assert_fetchable(1)
    wait_for_horizon(archive, [origin])
    archive.publish_dense()
    wait_until(lambda: not archive.get_pack_path(origin, 1).exists())
