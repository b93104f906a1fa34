"""The default limit of an archive in a shared directory."""

from unittest.mock import AsyncMock, Mock

import weightcast
from tests.support.storage import StoredArchive
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.retention import PinHorizon
from weightcast.origin.content.objects.retention import ObjectRetention

VERSION_COUNT = 12


async def test_files_of_other_programs_do_not_shrink_the_archive(start_cluster, tmp_path):
    url = (tmp_path / "storage").as_uri()
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    with weightcast.Publisher() as publisher:
        archive = StoredArchive(cluster, publisher, tmp_path)
        archive.publish_dense(VERSION_COUNT)
    archive.kill_cluster()
    entries = ArchivedLog(archive.bucket).read_entries(range(1, VERSION_COUNT + 1))
    log = Mock(head=entries[-1], find_version={e.update_id: e.version for e in entries}.get)
    archive.bucket.measure_free_bytes = lambda: 0
    (horizon := PinHorizon()).raise_to(VERSION_COUNT - 3)
    retention = ObjectRetention(
        log, ObjectCatalog(archive.bucket), horizon, None, "token", AsyncMock(return_value=set())
    )

    assert not (await retention.plan_removals()).packs  # The hosts may still be reconnecting.
    horizon.has_all_pins.set()
    for _ in range(5):
        await retention.apply_removals(await retention.plan_removals())

    assert len(archive.list_objects("indexes")) == VERSION_COUNT - 1  # The next version fits.


def test_full_directory_keeps_the_space_for_the_next_upload_within_the_limit():
    retention = ObjectRetention(Mock(), Mock(), PinHorizon(), None, "token", AsyncMock())
    for free_bytes in (1000, 0):
        retention._update_default_limit(version_size=10, used_bytes=100, free_bytes=free_bytes)
    assert retention._limit_bytes == 110
