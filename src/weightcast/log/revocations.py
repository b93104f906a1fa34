"""Operations on the revoked versions: a set that only grows, and that origins merge. No I/O."""

import itertools

from weightcast.log.messages import RevokeVersion
from weightcast.log.proposer import Proposer
from weightcast.log.reads import read_head, read_majority_tails
from weightcast.log.rounds import Backoff, Operation, Quorum, describe_refusals


def store_revocation(
    quorum: Quorum,
    version: int,
    *,
    awaits_hosts: bool,
    stopped_hosts: tuple[str, ...] = (),
    is_previous_cluster_stopped: bool = False,
) -> Operation[None]:
    """With `awaits_hosts`, return once no host can generate on `version` without knowing of it.

    Each lease was granted by one of this majority, which either waits for that host, or had sent
    it the revocation before the grant. The last two arguments are the operator's declarations.
    """
    request = RevokeVersion(
        quorum.cluster_id, version, awaits_hosts, stopped_hosts, is_previous_cluster_stopped
    )
    while True:
        votes = yield from quorum.request_votes(request)
        if (yield from quorum.confirm_votes(request, votes)):
            return
        yield Backoff(describe_refusals(votes))


def resolve_rollbacks(quorum: Quorum, proposer_id: str) -> Operation[None]:
    """Afterward, a rollback to a version that was revoked before is chosen already, or never is."""
    for attempt_index in itertools.count():
        head = yield from read_head(quorum)
        tails = yield from read_majority_tails(quorum)
        epoch = max(tail.epoch for tail in tails)
        attempt_id = f"{proposer_id}.{attempt_index}"
        proposer = Proposer(quorum, epoch, head, attempt_id, should_discard=True)
        if (yield from proposer.resolve_proposals()):
            return


def read_revoked_versions(quorum: Quorum) -> Operation[set[int]]:
    tails = yield from read_majority_tails(quorum)
    return {version for tail in tails for version in tail.revoked_versions}
