"""The revoked versions as empty objects, which outlast the cluster. All functions block."""

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import Bucket

_PREFIX = "revocations"


def write_revocation(bucket: Bucket, version: int) -> None:
    create_with_ballast(bucket, f"{_PREFIX}/{version}")


def list_revoked_versions(bucket: Bucket) -> set[int]:
    return set(map(int, filter(str.isdecimal, bucket.list_objects(_PREFIX))))
