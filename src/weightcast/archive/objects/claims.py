"""Writes claims, and the registrations that precede them. All functions block.

clusters/ID          the number of the cluster's first claim
clusters/ID.NUMBER   the cluster has tried to claim that record, in case it becomes corrupt
"""

import contextlib
import re
from functools import partial

from weightcast.archive.objects.ballast import create_with_ballast, write_with_ballast
from weightcast.archive.objects.bucket import REGISTRATION_PREFIX, Bucket
from weightcast.archive.objects.log import ArchivedLog, Claim, LogRecord
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.log.restore_entry import get_restore_request_id

_CLUSTER_ID = re.compile(r"[0-9a-f]+")


def register_cluster(bucket: Bucket, cluster_id: str) -> None:
    """Fix the number of the cluster's claim, so that of two new clusters only one succeeds."""
    last = ArchivedLog(bucket).find_last_record()
    _register_claim(bucket, cluster_id, last.number + 1 if last else 1)


def remove_registrations(bucket: Bucket, last_number: int) -> None:
    """Make `check_archive_identity` fail for the clusters that claimed up to record `last_number`.

    Each number stays as an attempted claim, for `list_claimants`.
    """
    names = bucket.list_objects(REGISTRATION_PREFIX)
    for cluster_id in filter(_CLUSTER_ID.fullmatch, sorted(names)):
        with contextlib.suppress(ChecksumMismatchError):
            content = bucket.read_object(_get_name(cluster_id))
            if content and content.isdigit() and (number := int(content)) <= last_number:
                _register_claim(bucket, f"{cluster_id}.{number}", number)
                bucket.remove_objects(REGISTRATION_PREFIX, [cluster_id])


def check_registration(bucket: Bucket, cluster_id: str) -> None:
    """Raise unless this process sees the registration, may write, and cannot overwrite it."""
    read_registered_number(bucket, cluster_id)
    if not bucket.create_object(_get_name(cluster_id), b""):
        raise ConfigurationError(
            f"the storage of {bucket.url} overwrites an object despite `If-None-Match: *`, so it "
            "cannot keep two clusters apart"
        )


def read_registered_number(bucket: Bucket, cluster_id: str) -> int:
    content = bucket.read_object(name := _get_name(cluster_id))
    if not (content and content.isdigit()):
        raise ConfigurationError(
            f"{name} is missing or corrupt in the archive {bucket.url}: every origin must see the "
            "same storage, and the archive must not be removed"
        )
    return int(content)


def check_archive_identity(bucket: Bucket, cluster_id: str, last: LogRecord | None = None) -> None:
    """Raise ConfigurationError unless the URL still names the archive that `cluster_id` joined.

    The registration proves that, even if it is corrupt. So does `last`, if the cluster wrote it.
    """
    try:
        if bucket.read_object(_get_name(cluster_id)) is not None:
            return
    except ChecksumMismatchError:
        return
    if last is not None and last.cluster_id == cluster_id:
        with contextlib.suppress(ChecksumMismatchError):
            if ArchivedLog(bucket).find_record(last.number) == last:
                return
    raise ConfigurationError(
        f"the archive {bucket.url} has no registration of {cluster_id=!s}, so it was moved, "
        "removed or replaced: put the original back, or stop this cluster"
    )


def read_last_claim(bucket: Bucket) -> Claim | None:
    """Return the last generation's claim, if it is intact."""
    log = ArchivedLog(bucket)
    with contextlib.suppress(ChecksumMismatchError):
        record = log.find_last_record()
        while record and record.generation is None and _is_restore_record(record):
            record = log.read_record(record.number - 1)
        if record and record.generation:
            return log.read_record(record.generation.number).claim
    return None


def _is_restore_record(record: LogRecord) -> bool:
    entry = record.entry
    return entry is not None and entry.request_id == get_restore_request_id(record.cluster_id)


def append_claim(bucket: Bucket, record: LogRecord) -> None:
    """Write `record` unless another has its number."""
    _register_claim(bucket, f"{record.cluster_id}.{record.number}", record.number)
    write_with_ballast(bucket, partial(ArchivedLog(bucket).append_record, record))


def list_claimants(bucket: Bucket, number: int) -> set[str]:
    """Return the clusters whose claim, if it has succeeded, is the record `number`."""
    names = (name.partition(".") for name in bucket.list_objects(REGISTRATION_PREFIX))
    return {
        cluster_id
        for cluster_id, _, suffix in names
        if (suffix.encode() or bucket.read_object(_get_name(cluster_id))) == b"%d" % number
    }


def _register_claim(bucket: Bucket, key: str, number: int) -> None:
    create_with_ballast(bucket, _get_name(key), b"%d" % number)


def _get_name(key: str) -> str:
    return f"{REGISTRATION_PREFIX}/{key}"
