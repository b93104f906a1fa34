"""A bucket with versioning lists the prefixes of removed packs. They cost no request each."""

import pytest

from weightcast.archive.objects import bucket as bucket_module
from weightcast.archive.objects import packs
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.packs import PackName
from weightcast.format.manifest import UPDATE_ID_LENGTH

NAMES = [PackName(1, index, "a" * UPDATE_ID_LENGTH) for index in range(200)]


@pytest.fixture
def bucket(proxy, archive_url, monkeypatch):
    monkeypatch.setattr(Bucket, "list_prefixes", lambda *_: list(map(str, NAMES)))
    return Bucket(archive_url)


@pytest.mark.parametrize("page_object_count", [1, 2, 3, 1000])
def test_only_packs_with_segments_are_unfinished(bucket, monkeypatch, page_object_count):
    monkeypatch.setattr(bucket_module, "PAGE_OBJECT_COUNT", page_object_count)
    indexed_names = [NAMES[index] for index in (3, 50, 198)]
    unfinished_names = [NAMES[index] for index in (0, 49, 51, 52, 199)]
    for name in indexed_names + unfinished_names:
        for number in range(3):
            bucket.write_object(name.get_segment_name(number), [b"segment"])
    assert packs.list_unindexed_packs(bucket, indexed_names) == unfinished_names


def test_removed_packs_share_one_listing(bucket, monkeypatch):
    bucket.write_object(NAMES[-1].get_segment_name(0), [b"segment"])
    list_pages, offsets = bucket._list_pages, []

    def record_listing(prefix, after_name):
        offsets.append(after_name)
        return list_pages(prefix, after_name)

    monkeypatch.setattr(bucket, "_list_pages", record_listing)
    assert packs.list_unindexed_packs(bucket, NAMES[-1:]) == []
    assert len(offsets) == 1


def test_foreign_objects_hide_no_unfinished_pack(bucket, monkeypatch):
    monkeypatch.setattr(bucket_module, "PAGE_OBJECT_COUNT", 1)
    bucket.write_object(f"{NAMES[0].segment_prefix}.backup", [b"foreign"])
    bucket.write_object(NAMES[0].get_segment_name(0), [b"segment"])
    assert packs.list_unindexed_packs(bucket, []) == NAMES[:1]
