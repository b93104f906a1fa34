"""The publisher epochs that a cluster has granted, as empty objects. All functions block."""

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import Bucket

_PREFIX = "epochs"


def write_epoch(bucket: Bucket, cluster_id: str, epoch: int) -> None:
    create_with_ballast(bucket, f"{_PREFIX}/{cluster_id}/{epoch}")


def read_highest_epoch(bucket: Bucket, cluster_id: str) -> int:
    names = bucket.list_objects(f"{_PREFIX}/{cluster_id}")
    return max(map(int, filter(str.isdecimal, names)), default=0)
