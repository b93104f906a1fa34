"""Open bugs of sessions after a reboot, and of an archive on storage."""

import tarfile

import pytest
from msgspec.structs import replace

from tests.fleet import test_session_reboot as reboot
from tests.known_issues.test_origin_issues import mark_open_bug
from tests.storage import test_stored_format as stored_format
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog


@mark_open_bug("only the origins that have stored a session date it")
async def test_one_wrong_clock_does_not_date_a_session_with_two_copies(tmp_path):
    disks = [[reboot.create_block("a")]] * 2 + [[]]
    origins = reboot.create_origins(tmp_path, disks, 20_000, are_peers_running=False)
    async with reboot.copy_sessions(origins):
        expected_age = pytest.approx(reboot.AGE_SECONDS, abs=reboot.ERROR_SECONDS)
        assert await origins[2].read_session("a") == (expected_age, False)


@mark_open_bug("a claim that may have to fence an earlier release has format 1")
def test_earlier_release_cannot_read_the_last_record_after_an_upgrade(tmp_path):
    with tarfile.open(stored_format.FIXTURE_PATH) as fixture:
        fixture.extractall(tmp_path, filter="data")
    log = ArchivedLog(bucket := Bucket(tmp_path.as_uri()))
    tail = log.find_last_record()
    record = stored_format.create_claim_record(tail.number + 1, tail.generation_id)
    log.append_record(replace(record, head_version=tail.head_version))
    assert stored_format.read_format_version(bucket, log.find_last_record().number) > 2
