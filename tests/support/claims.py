"""Claims, heartbeats and storage faults for the tests of an archive's ownership."""

from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.storage import call_origin
from weightcast.archive.objects.ballast import BALLAST_OBJECT_BYTES, BALLAST_PREFIX
from weightcast.archive.objects.heartbeats import read_heartbeats
from weightcast.archive.objects.log import ArchivedLog
from weightcast.errors import NotReadyError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcquireLease, Outcome, ReadSettings, Vote
from weightcast.origin.content.objects.ownership import find_stopped_state

STORAGE_FULL = s3.Response(507, b"<Error><Code>XMinioStorageFull</Code></Error>")
STALL_PROGRAM = """
import os, time
from weightcast.archive.objects.bucket import Bucket
def read_object(*arguments, function=Bucket.read_object):
    while os.path.exists({marker_path!r}): time.sleep(0.05)
    return function(*arguments)
Bucket.read_object = read_object
"""


def refuse_every_write(request, forward):
    return STORAGE_FULL if request.method == "PUT" else forward()


def fill_storage(archive, proxy):
    """Afterward `proxy` accepts only the writes that fit in the space of removed ballast."""

    def limit_write(request, forward):
        if request.method == "PUT":
            free_count = 8 - len(archive.bucket.list_objects(BALLAST_PREFIX))
            if sum(sizes) + request.size + 1 > free_count * BALLAST_OBJECT_BYTES:
                return STORAGE_FULL
            sizes.append(request.size + 1)
        return forward()

    sizes = []
    wait_until(lambda: len(archive.bucket.list_objects(BALLAST_PREFIX)) == 8)
    proxy.fault = limit_write


def read_owner_state(bucket):
    """Return what a new cluster would find of the archive's last generation."""
    tail = ArchivedLog(bucket).find_last_record()
    return find_stopped_state(read_heartbeats(bucket), tail.generation_id)


def list_claims(bucket):
    log = ArchivedLog(bucket)
    return [record.claim for record in map(log.read_record, log.list_numbers()) if record.claim]


def try_acquiring_lease(archive, version=1, duration_seconds=1.0):
    try:
        cluster_id = call_origin(archive, 0, ReadSettings(), ClusterSettings).cluster_id
        request = AcquireLease(cluster_id, "holder.lost@host:1", 1, version, duration_seconds)
        return call_origin(archive, 0, request, Vote).outcome is Outcome.GRANTED
    except NotReadyError:
        return False
