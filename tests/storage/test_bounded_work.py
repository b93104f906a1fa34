"""No length of the history, and no backlog of uploads, takes every thread or repeats a listing."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import numpy

import weightcast
from tests.support.cluster import wait_until, wait_until_async
from weightcast.archive.messages import FinishObjectUpload
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.packs import PackName
from weightcast.errors import NotReadyError
from weightcast.origin.content.objects.uploads import ObjectUploads
from weightcast.system.tasks import cancel_tasks

TIMEOUT_SECONDS = 5.0


async def test_request_is_served_while_a_long_history_loads():
    is_released = threading.Event()

    def block_request(*arguments):
        is_released.wait(2 * TIMEOUT_SECONDS)
        return {}

    bucket = Mock(read_object=Mock(side_effect=block_request), list_objects=block_request)
    catalog = ObjectCatalog(bucket)
    loading = asyncio.create_task(catalog.load_packs(PackName(1, i, "0") for i in range(1000)))
    await wait_until_async(lambda: bucket.read_object.called)
    try:
        assert await asyncio.wait_for(catalog.call_storage(str, 1), TIMEOUT_SECONDS) == "1"
    finally:
        is_released.set()
        await cancel_tasks([loading])


async def test_origin_that_is_behind_checks_only_the_latest_uploads_chain():
    pack = Mock(is_corrupt=False)
    catalog = AsyncMock(names={}, is_usable_base=lambda _: False, get_chain=lambda _: None)
    catalog.stored_packs = Mock(get=lambda name: pack)
    log, retention = Mock(head=None, highest_epoch=1), Mock(latest_order=(1, 99))
    archiver = AsyncMock()
    uploads = ObjectUploads(Mock(), log, Mock(), catalog, archiver, retention, Mock(), Mock())
    messages = [
        FinishObjectUpload(
            update_id=str(i), digests=pack.summary.digests, publisher_epoch=1, upload_index=i
        )
        for i in range(100)
    ]

    *errors, reply = await asyncio.gather(
        *map(uploads.finish_upload, messages), return_exceptions=True
    )

    assert catalog.list_indexes.await_count == 1
    assert {type(error) for error in errors} == {NotReadyError}
    assert not isinstance(reply, Exception)


def test_closed_publisher_has_no_thread(start_archive):
    start_archive(origin_count=1).publisher.close()
    previous_threads, publishers = set(threading.enumerate()), []
    for value in range(2):  # The second one reads its base from the storage.
        with weightcast.Publisher() as publisher:
            publisher.publish({"weight": numpy.full(1024, value, numpy.float32)})
        publishers.append(publisher)  # So that no finalizer ends its threads.

    def list_archive_threads():
        return [t for t in set(threading.enumerate()) - previous_threads if "archive" in t.name]

    wait_until(lambda: not list_archive_threads(), TIMEOUT_SECONDS)
