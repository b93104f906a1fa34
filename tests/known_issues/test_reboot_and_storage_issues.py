"""Open bugs of an archive on storage."""

import tarfile

from msgspec.structs import replace

from tests.known_issues.test_origin_issues import mark_open_bug
from tests.storage import test_stored_format as stored_format
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog


@mark_open_bug("a claim that may have to fence an earlier release has format 1")
def test_earlier_release_cannot_read_the_last_record_after_an_upgrade(tmp_path):
    with tarfile.open(stored_format.FIXTURE_PATH) as fixture:
        fixture.extractall(tmp_path, filter="data")
    log = ArchivedLog(bucket := Bucket(tmp_path.as_uri()))
    tail = log.find_last_record()
    record = stored_format.create_claim_record(tail.number + 1, tail.generation_id)
    log.append_record(replace(record, head_version=tail.head_version))
    assert stored_format.read_format_version(bucket, log.find_last_record().number) > 2
