"""Which origin a host or gateway takes fleet state from.

There is no election. Every origin receives every heartbeat, and every client applies the same rule,
so they normally agree. When they do not, each origin plans for the hosts that selected it.
The selected origin relays a client's messages to the origins that the client cannot reach.
"""

from collections import Counter
from collections.abc import Sequence

from weightcast.fleet.messages import RosterSummary
from weightcast.log.rounds import get_majority_count

MIN_ROSTER_SHARE = 0.75


def find_cluster_id(summaries: Sequence[RosterSummary | None]) -> str:
    """Return the `cluster_id` that a majority of the origins reports, or an empty string."""
    counts = Counter(summary.cluster_id for summary in summaries if summary is not None)
    return next((i for i, n in counts.items() if n >= get_majority_count(len(summaries))), "")


def is_other_cluster(cluster_id: str, other_id: str) -> bool:
    """An empty ID is unknown, and differs from none."""
    return bool(cluster_id and other_id) and cluster_id != other_id


def list_unreachable_indexes(summaries: Sequence[RosterSummary | None]) -> tuple[int, ...]:
    return tuple(index for index, summary in enumerate(summaries) if summary is None)


def select_origin(summaries: Sequence[RosterSummary | None], cluster_id: str = "") -> int | None:
    """Return the index of the first origin with a complete roster; None marks an unresponsive one.

    An origin that has just restarted, or that most hosts cannot reach, is selected only if there is
    no other. One outside `cluster_id`, by default the majority's, never is.
    """
    cluster_id = cluster_id or find_cluster_id(summaries)
    responsive = {
        index: summary
        for index, summary in enumerate(summaries)
        if summary is not None and cluster_id in ("", summary.cluster_id)
    }
    settled = {index: summary for index, summary in responsive.items() if summary.is_settled}
    candidates = settled or responsive
    if not candidates:
        return None
    min_host_count = MIN_ROSTER_SHARE * max(summary.host_count for summary in candidates.values())
    # One host of slack: origins learn of a new host at slightly different times.
    return min(i for i, summary in candidates.items() if summary.host_count + 1 >= min_host_count)
