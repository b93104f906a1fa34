"""Open bugs of sessions after a reboot, and of an archive on storage."""

import tarfile

import pytest
from msgspec.structs import replace

from tests.fleet import test_session_reboot as reboot
from tests.known_issues.test_origin_issues import mark_open_bug
from tests.storage import test_stored_format as stored_format
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog


@mark_open_bug("all clocks agree now, so either copy of the session may be the wrong one")
async def test_clock_that_was_wrong_before_a_reboot_dates_no_session_with_two_copies(tmp_path):
    block = reboot.create_block("a")
    misdated = replace(block, header=block.header.shift_clock(-20_000))  # Saved by a late clock.
    origins = reboot.create_origins(tmp_path, [[misdated], [block], []], 0, False)
    async with reboot.copy_sessions(origins):
        expected_age = pytest.approx(reboot.AGE_SECONDS, abs=reboot.ERROR_SECONDS)
        for origin in origins:
            assert await origin.read_session("a") == (expected_age, False)


@mark_open_bug("a claim that may have to fence an earlier release has format 1")
def test_earlier_release_cannot_read_the_last_record_after_an_upgrade(tmp_path):
    with tarfile.open(stored_format.FIXTURE_PATH) as fixture:
        fixture.extractall(tmp_path, filter="data")
    log = ArchivedLog(bucket := Bucket(tmp_path.as_uri()))
    tail = log.find_last_record()
    record = stored_format.create_claim_record(tail.number + 1, tail.generation_id)
    log.append_record(replace(record, head_version=tail.head_version))
    assert stored_format.read_format_version(bucket, log.find_last_record().number) > 2
