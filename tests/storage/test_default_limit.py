"""The default limit of an archive in a shared directory, and the limit that all origins apply."""

from unittest.mock import AsyncMock, Mock

import pytest

import weightcast
from tests.support.storage import StoredArchive
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.retention import PinHorizon
from weightcast.origin.content.objects.majority_limit import find_majority_limit
from weightcast.origin.content.objects.retention import ObjectRetention

VERSION_COUNT = 12


def create_retention() -> ObjectRetention:
    return ObjectRetention(Mock(), Mock(), PinHorizon(), None, "token", AsyncMock(), AsyncMock())


def create_disk_usage(free_bytes: int, total_bytes: int = 2000) -> tuple[int, int, int]:
    return total_bytes, total_bytes - free_bytes, free_bytes


async def test_files_of_other_programs_do_not_shrink_the_archive(start_cluster, tmp_path):
    url = (tmp_path / "storage").as_uri()
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    with weightcast.Publisher() as publisher:
        archive = StoredArchive(cluster, publisher, tmp_path)
        archive.publish_dense(VERSION_COUNT)
    archive.kill_cluster()
    entries = ArchivedLog(archive.bucket).read_entries(range(1, VERSION_COUNT + 1))
    log = Mock(head=entries[-1], find_version={e.update_id: e.version for e in entries}.get)
    archive.bucket.measure_disk = lambda: (2**40, 2**40, 0)
    (horizon := PinHorizon()).raise_to(VERSION_COUNT - 3)
    retention = ObjectRetention(
        log,
        ObjectCatalog(archive.bucket),
        horizon,
        None,
        "token",
        AsyncMock(return_value=set()),
        AsyncMock(side_effect=int),
    )

    assert not (await retention.plan_removals()).packs  # The hosts may still be reconnecting.
    horizon.has_all_pins.set()
    for _ in range(5):
        await retention.apply_removals(await retention.plan_removals())

    assert len(archive.list_objects("indexes")) == VERSION_COUNT


def test_full_directory_keeps_the_space_for_the_next_upload_within_the_limit():
    retention = create_retention()
    for free_bytes in (1000, 0):
        retention._update_default_limit(10, 100, create_disk_usage(free_bytes))
    assert retention._limit_bytes == 110


@pytest.mark.parametrize(
    "measurements",
    [[(100, 0)], [(90, 1000), (90, 1000), (100, 0)], [(0, 1000), (100, 0)]],
    ids=["start", "publish", "first_publishes"],
)
def test_shared_directory_that_fills_at_a_start_or_a_publish_drops_no_version(measurements):
    retention = create_retention()
    for used_bytes, free_bytes in measurements:
        retention._update_default_limit(10, used_bytes, create_disk_usage(free_bytes))
    assert retention._limit_bytes == 100 + 10


def test_archive_alone_takes_half_of_its_directorys_space():
    retention = create_retention()
    for used_bytes in range(0, 1000, 10):  # Protected versions may exceed the limit.
        retention._update_default_limit(10, used_bytes, create_disk_usage(1000 - used_bytes))
        assert retention._limit_bytes == 500


def test_protected_versions_that_fill_a_directory_raise_no_limit_at_a_start():
    retention = create_retention()
    retention._update_default_limit(10, 995, create_disk_usage(5, total_bytes=1000))
    assert retention._limit_bytes == 500


@pytest.mark.parametrize(
    ("limits", "expected_bytes"),
    [([1, 50, 50], 50), ([1, 50], 50), ([1, 0, 50], 50), ([1, 70, 50], 50), ([50, 1, 1], 50)],
)
def test_origin_applies_no_limit_below_that_of_a_majority(limits, expected_bytes):
    operation = find_majority_limit(3, own_limit_bytes=limits[0])
    next(operation)
    with pytest.raises(StopIteration) as stop:
        operation.send({index: Mock(limit_bytes=item) for index, item in enumerate(limits)})
    assert stop.value.value == expected_bytes
