"""What an origin answers about a pack that it lacks, or whose file an operator has deleted."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.archive.test_retention import store_upload
from tests.support.cluster import wait_until
from tests.support.packs import open_store
from weightcast.archive.messages import ReadManifest
from weightcast.errors import NotReadyError, VersionUnavailableError
from weightcast.format.manifest import Manifest
from weightcast.origin.content.disk.upload_receiver import UploadReceiver

BLOCKED_REFILL_PROGRAM = """
import asyncio, os
from weightcast.origin.content.disk.refill import ArchiveRefill
async def refill(self, entry, refill=ArchiveRefill._refill):
    while os.path.exists({gate_path!r}):
        await asyncio.sleep(0.05)
    await refill(self, entry)
ArchiveRefill._refill = refill
"""


def test_deleted_pack_is_refilled_although_nothing_reads_it(start_archive):
    archive = start_archive()
    origin = archive.origins[0]
    archive.restart_with_program(
        origin,
        "from weightcast.origin.content.disk import archive\n"
        "archive.SCRUB_START_DELAY_SECONDS = 1e9\n",
    )
    archive.publish_dense(2)
    archive.wait_for_packs()

    archive.get_pack_path(origin, 1).unlink()

    archive.wait_for_packs(1)
    assert archive.is_pack_intact(origin, 1)


async def test_delta_is_not_acknowledged_without_the_file_of_its_base(tmp_path):
    store = open_store(tmp_path)
    base_update_id, update_id = await store_upload(store), await store_upload(store)
    pack = store.packs[update_id]
    pack.summary = replace(pack.summary, base_update_id=base_update_id)
    receiver = UploadReceiver(Mock(), Mock(), store, Mock(), Mock(), Mock())
    message = Mock(update_id=update_id, digests=pack.summary.digests)
    await receiver.finish_upload(Mock(), message)

    (store.directory / f"{base_update_id}.pack").unlink()

    with pytest.raises(VersionUnavailableError, match=r"a base of .* is damaged"):
        await receiver.finish_upload(Mock(), message)


def test_refilling_origin_reports_no_loss(start_archive, tmp_path):
    def read_manifest(update_id: str) -> Manifest | type[Exception]:
        try:
            return archive.call_origin(origin, ReadManifest(update_id), Manifest)
        except (NotReadyError, VersionUnavailableError) as error:
            return type(error)

    archive = start_archive()
    origin, gate_path = archive.origins[0], tmp_path / "gate"
    archive.restart_with_program(origin, BLOCKED_REFILL_PROGRAM.format(gate_path=str(gate_path)))
    archive.publish_dense(2)
    archive.wait_for_packs()
    update_id, pack_path = archive.read_update_id(1), archive.get_pack_path(origin, 1)
    origin.kill()
    pack_path.unlink()
    gate_path.touch()
    origin.start()

    assert read_manifest(update_id) is NotReadyError
    # Once its log is current, it knows that no version has this update ID.
    wait_until(lambda: read_manifest("0" * len(update_id)) is VersionUnavailableError)
    assert read_manifest(update_id) is NotReadyError
    gate_path.unlink()
    wait_until(lambda: isinstance(read_manifest(update_id), Manifest))
