"""Operations on the revoked versions: a set that only grows, and that origins merge. No I/O."""

from weightcast.log.messages import RevokeVersion
from weightcast.log.reads import read_majority_tails
from weightcast.log.rounds import Backoff, Operation, Quorum, describe_refusals


def store_revocation(quorum: Quorum, version: int, *, awaits_hosts: bool) -> Operation[None]:
    """With `awaits_hosts`, return once no host can generate on `version` without knowing of it.

    Each lease was granted by one of this majority, which either waits for that host, or had sent
    it the revocation before the grant.
    """
    request = RevokeVersion(quorum.cluster_id, version, awaits_hosts)
    while True:
        votes = yield from quorum.request_votes(request)
        if (yield from quorum.confirm_votes(request, votes)):
            return
        yield Backoff(describe_refusals(votes))


def read_revoked_versions(quorum: Quorum) -> Operation[set[int]]:
    tails = yield from read_majority_tails(quorum)
    return {version for tail in tails for version in tail.revoked_versions}
