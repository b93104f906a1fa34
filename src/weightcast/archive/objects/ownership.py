"""How a new cluster takes over an archive. All functions block.

Safety comes from the claim in the archived log. The heartbeats only keep a mistaken `init` from
ending the publishing of a cluster that still runs.
"""

import contextlib
import secrets
from typing import NamedTuple

import msgspec
from blake3 import blake3

from weightcast.archive.objects.bucket import REGISTRATION_PREFIX, Bucket
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.host_table import PREVIOUS_CLUSTER_PREFIX
from weightcast.log.messages import LeaseRecord
from weightcast.log.rounds import get_majority_count

HEARTBEAT_INTERVAL_SECONDS = 3
HEARTBEAT_TIMEOUT_SECONDS = 7
_HEARTBEAT_PREFIX = "heartbeats"
_OWNER_PREFIX = "owners"


class Heartbeat(NamedTuple):
    """That of an earlier release has only `nonce`."""

    nonce: str  # It differs each time, so that no reader compares clocks.
    cluster_id: str = ""
    addresses: str = ""  # Of the origins. They tell a restored copy of a cluster from the original.
    leases: str = ""  # JSON of the records that a cluster must assume if it continues the archive.
    epoch: str = ""  # The newest publisher's, which may be in no archived entry yet.

    @property
    def lease_table_id(self) -> str:
        return self.nonce.rpartition(".")[0]


def write_heartbeat(
    bucket: Bucket,
    origin_index: int,
    cluster_id: str,
    addresses: str,
    leases: list[LeaseRecord],
    lease_table_id: str,
    epoch: int = 0,
) -> None:
    text = msgspec.json.encode(leases).decode()
    nonce = f"{lease_table_id}.{secrets.token_hex(8)}"
    content = " ".join(Heartbeat(nonce, cluster_id, addresses, text, str(epoch))).encode()
    bucket.write_object(f"{_HEARTBEAT_PREFIX}/{origin_index}", [content])


def read_heartbeat(bucket: Bucket, origin_index: int) -> Heartbeat:
    content = b""
    with contextlib.suppress(ChecksumMismatchError):
        content = bucket.read_object(f"{_HEARTBEAT_PREFIX}/{origin_index}") or b""
    return Heartbeat(*content.decode(errors="replace").split(" ", 4))


def read_heartbeats(bucket: Bucket) -> dict[str, bytes | None]:
    names = filter(str.isdecimal, bucket.list_objects(_HEARTBEAT_PREFIX))
    return {name: bucket.read_object(f"{_HEARTBEAT_PREFIX}/{name}") for name in names}


def read_previous_leases(bucket: Bucket) -> list[LeaseRecord]:
    """Return those in the last heartbeats of the cluster that owns the archive.

    An owner's heartbeats include the records that it has inherited. Until it writes one, those
    exist only in the heartbeats of the earlier clusters.
    """
    if (last := ArchivedLog(bucket).find_last_intact_record()) is None:
        return []
    cluster_heartbeats: dict[str, list[Heartbeat]] = {}
    for name in filter(str.isdecimal, bucket.list_objects(_HEARTBEAT_PREFIX)):
        heartbeat = read_heartbeat(bucket, int(name))
        cluster_heartbeats.setdefault(heartbeat.cluster_id, []).append(heartbeat)
    cluster_ids = {last.cluster_id} & cluster_heartbeats.keys() or cluster_heartbeats.keys()
    records = [r for key in cluster_ids for r in _select_majority_records(cluster_heartbeats[key])]
    return [
        LeaseRecord(
            holder_id=f"{PREVIOUS_CLUSTER_PREFIX}{last.head_version}",
            sequence=0,
            version=min(record.version for record in group),
            remaining_seconds=max(record.remaining_seconds for record in group),
        )
        for group in ([r for r in records if r.version > 0], [r for r in records if r.version < 0])
        if group
    ]


def _select_majority_records(heartbeats: list[Heartbeat]) -> list[LeaseRecord]:
    """`heartbeats` must be of one cluster."""
    tables: list[list[LeaseRecord]] = []
    for heartbeat in heartbeats:
        with contextlib.suppress(msgspec.DecodeError):
            tables.append(msgspec.json.decode(heartbeat.leases, type=list[LeaseRecord]))
    origin_count = len(heartbeats[-1].addresses.split(","))
    # A majority has granted each lease, so the outdated heartbeats of a minority add none.
    count = max(1, get_majority_count(origin_count) - (origin_count - len(tables)))
    records = sorted((record for table in tables for record in table), key=lambda r: r.version)
    leases = [record for record in records if record.version > 0][count - 1 : count]
    hosts = [record for record in records if record.version < 0][count - 1 :]
    return leases + hosts


def read_granted_epoch(bucket: Bucket, cluster_id: str, origin_count: int) -> int:
    """Return the highest epoch that the last heartbeats of a majority have reached, or 0."""
    heartbeats = (read_heartbeat(bucket, index) for index in range(origin_count))
    epochs = [
        int(heartbeat.epoch)
        if heartbeat.cluster_id == cluster_id and heartbeat.epoch.isdecimal()
        else 0
        for heartbeat in heartbeats
    ]
    return sorted(epochs)[-get_majority_count(origin_count)]


def write_owner_addresses(bucket: Bucket, cluster_id: str, addresses: str) -> None:
    body = addresses.encode()
    bucket.write_object(f"{_OWNER_PREFIX}/{cluster_id}", [blake3(body).digest(), body])


def read_owner_addresses(bucket: Bucket, cluster_id: str) -> str:
    """Return an empty string if the cluster has never moved, or if the object is damaged."""
    content = b""
    with contextlib.suppress(ChecksumMismatchError):
        content = bucket.read_object(f"{_OWNER_PREFIX}/{cluster_id}") or b""
    body = content[DIGEST_SIZE:]
    return body.decode() if blake3(body).digest() == content[:DIGEST_SIZE] else ""


def register_cluster(bucket: Bucket, cluster_id: str) -> None:
    """Fix the number of the cluster's claim, so that of two new clusters only one succeeds."""
    last = ArchivedLog(bucket).find_last_record()
    bucket.create_object(
        _get_registration_name(cluster_id), b"%d" % (last.number + 1 if last else 1)
    )


def check_registration(bucket: Bucket, cluster_id: str) -> None:
    """Raise unless this process sees the registration, may write, and cannot overwrite it."""
    _read_claim_number(bucket, cluster_id)
    if not bucket.create_object(_get_registration_name(cluster_id), b""):
        raise ConfigurationError(
            f"the storage of {bucket.url} overwrites an object despite `If-None-Match: *`, so it "
            "cannot keep two clusters apart"
        )


def claim_archive(bucket: Bucket, cluster_id: str) -> LogRecord:
    """Return the last intact record, which is another cluster's if the claim has failed.

    A repeated call writes nothing.
    """
    log = ArchivedLog(bucket)
    last = log.find_last_intact_record()
    if last is not None and last.cluster_id == cluster_id:
        log.sync_record(last.number)
        return last
    number = _read_claim_number(bucket, cluster_id)
    if last is not None and last.number >= number:
        return last
    head_version = log.read_record(number - 1).head_version if number > 1 else 0
    return log.append_record(LogRecord(number, cluster_id, head_version, None))


def append_copy_claim(bucket: Bucket, last: LogRecord) -> LogRecord:
    """Claim the number after `last` for its cluster. Return the record that has that number."""
    number = last.number + 1
    bucket.create_object(_get_registration_name(f"{last.cluster_id}.{number}"), b"%d" % number)
    claim = LogRecord(number, last.cluster_id, last.head_version, None)
    return ArchivedLog(bucket).append_record(claim)


def list_claimants(bucket: Bucket, number: int) -> list[str]:
    """Return the clusters whose claim, if it has succeeded, is the record `number`."""
    return [
        name.partition(".")[0]
        for name in bucket.list_objects(REGISTRATION_PREFIX)
        if bucket.read_object(_get_registration_name(name)) == b"%d" % number
    ]


def _read_claim_number(bucket: Bucket, cluster_id: str) -> int:
    content = bucket.read_object(name := _get_registration_name(cluster_id))
    if not (content and content.isdigit()):
        raise ConfigurationError(
            f"{name} is missing or corrupt in the archive {bucket.url}: every origin must see the "
            "same storage, and the archive must not be removed"
        )
    return int(content)


def _get_registration_name(cluster_id: str) -> str:
    return f"{REGISTRATION_PREFIX}/{cluster_id}"
