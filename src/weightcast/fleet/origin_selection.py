"""Which origin a host or gateway takes fleet state from.

There is no election. Every origin receives every heartbeat, and every client applies the same rule,
so they normally agree. When they do not, each origin plans for the hosts that selected it.
"""

from collections.abc import Sequence

from weightcast.fleet.messages import RosterSummary

MIN_ROSTER_SHARE = 0.75


def select_origin(summaries: Sequence[RosterSummary | None]) -> int | None:
    """Return the index of the first origin with a complete roster; None marks an unresponsive one.

    An origin that has just restarted, or that most hosts cannot reach, is selected only if there is
    no other.
    """
    responsive = {index: summary for index, summary in enumerate(summaries) if summary is not None}
    settled = {index: summary for index, summary in responsive.items() if summary.is_settled}
    candidates = settled or responsive
    if not candidates:
        return None
    min_host_count = MIN_ROSTER_SHARE * max(summary.host_count for summary in candidates.values())
    # One host of slack: origins learn of a new host at slightly different times.
    return min(i for i, summary in candidates.items() if summary.host_count + 1 >= min_host_count)
