"""The tags and live settings as an object, which outlasts the cluster. All functions block.

An object's name is its ballot, whose epoch is the generation's number. The highest one counts, so
a late write of an earlier generation replaces nothing that a later one has written.
"""

import re

import msgspec
from blake3 import blake3

from weightcast.archive.objects.ballast import write_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import ChecksumMismatchError, StorageUnavailableError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.messages import Ballot, RegistryProposal

_PREFIX = "registry"
_NAME_PATTERN = re.compile(r"([0-9]+)-([0-9]+)-([0-9a-f]+)")
READ_ATTEMPT_COUNT = 8  # A newer object may replace the listed one.


def _get_name(ballot: Ballot) -> str:
    return f"{ballot.epoch}-{ballot.round}-{ballot.proposer_id}"


def _list_ballots(bucket: Bucket) -> list[Ballot]:
    matches = filter(None, map(_NAME_PATTERN.fullmatch, bucket.list_objects(_PREFIX)))
    return sorted(Ballot(int(match[1]), int(match[2]), match[3]) for match in matches)


def store_registry(bucket: Bucket, proposal: RegistryProposal) -> None:
    """Ensure that `proposal`, or a later one, is stored intact, and remove the earlier ones."""
    body, ballots = msgspec.msgpack.encode(proposal), _list_ballots(bucket)
    content, name = blake3(body).digest() + body, f"{_PREFIX}/{_get_name(proposal.ballot)}"
    if ballots and ballots[-1] > proposal.ballot:
        return bucket.sync_object(f"{_PREFIX}/{_get_name(ballots[-1])}")
    try:
        is_stored = proposal.ballot in ballots and bucket.read_object(name) == content
    except ChecksumMismatchError:
        is_stored = False
    if is_stored:
        bucket.sync_object(name)
    else:
        write_with_ballast(bucket, lambda: bucket.write_object(name, [content]))
    if earlier_names := [_get_name(ballot) for ballot in ballots if ballot < proposal.ballot]:
        bucket.remove_objects(_PREFIX, earlier_names)


def read_stored_registry(bucket: Bucket, known: RegistryProposal | None = None) -> RegistryProposal:
    """Return `known`, and read no object, unless the storage has a later proposal."""
    known = known or RegistryProposal()
    for _ in range(READ_ATTEMPT_COUNT):
        if (ballot := max(_list_ballots(bucket), default=known.ballot)) <= known.ballot:
            return known
        if (content := bucket.read_object(name := f"{_PREFIX}/{_get_name(ballot)}")) is not None:
            if blake3(body := content[DIGEST_SIZE:]).digest() != content[:DIGEST_SIZE]:
                raise ChecksumMismatchError(
                    f"{name} in the archive {bucket.url} is corrupt. It has the tags and settings: "
                    "recover it, or delete it to continue without them"
                )
            return msgspec.msgpack.decode(body, type=RegistryProposal)
    raise StorageUnavailableError(f"the archive {bucket.url} lists {name}, but does not return it")
