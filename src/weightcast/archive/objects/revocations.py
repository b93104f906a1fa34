"""The revoked versions as empty objects, which outlast the cluster. All functions block."""

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import Bucket

_PREFIX = "revocations"


def write_revocation(bucket: Bucket, version: int) -> None:
    create_with_ballast(bucket, f"{_PREFIX}/{version}")


def list_revoked_versions(bucket: Bucket) -> set[int]:
    """A negative item is the key of an adapter's version, from `derive_revocation_key`."""
    names = bucket.list_objects(_PREFIX)
    return {int(name) for name in names if name.removeprefix("-").isdecimal()}
