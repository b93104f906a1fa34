"""Creates the log. An empty data directory alone never does. No I/O."""

from weightcast.errors import ConfigurationError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import InitializeReplica, ReadReplicaState, ReplicaState
from weightcast.log.rounds import Backoff, Operation, get_majority_count, run_round

_WAIT_FOR_ORIGINS = Backoff("every origin must answer")


def initialize_cluster(
    proposed: ClusterSettings, accept_data_loss: bool = False
) -> Operation[ClusterSettings]:
    """Give every origin the cluster's settings, and return them once all origins are active.

    The settings are `proposed` only if no origin has any. No origin votes before it has
    recovered, so repeating this operation never overwrites a log.
    """
    origin_count = proposed.origin_count
    states = yield from _read_all_states(origin_count)
    settings = _find_settings(states, accept_data_loss) or proposed
    # In list order, so that concurrent commands adopt the settings that reach the first origin.
    for index, state in sorted(states.items()):
        if state.acceptor.settings is None:
            stored = yield from _initialize_replica(index, settings)
            settings = stored if index == 0 else settings
    while not all(state.is_active for state in states.values()):
        yield Backoff("the origins are recovering; each must be able to reach the others")
        states = yield from _read_all_states(origin_count)
        settings = _find_settings(states, accept_data_loss) or settings
    return settings


def is_cluster_new(origin_count: int) -> Operation[bool]:
    """Wait for every origin, and return whether none has settings."""
    states = yield from _read_all_states(origin_count)
    return all(state.acceptor.settings is None for state in states.values())


def _initialize_replica(index: int, settings: ClusterSettings) -> Operation[ClusterSettings]:
    while True:
        replies = yield from run_round(InitializeReplica(settings), ClusterSettings, [index], bool)
        if replies:
            return replies[index]
        yield _WAIT_FOR_ORIGINS


def _read_all_states(origin_count: int) -> Operation[dict[int, ReplicaState]]:
    while True:
        states = yield from run_round(
            ReadReplicaState(None),
            ReplicaState,
            range(origin_count),
            lambda _: False,
            needs_more_than_majority=True,
        )
        for state in states.values():
            if state.origin_count != origin_count:
                raise ConfigurationError(
                    f"the origin list has {origin_count} addresses but an origin's list has "
                    f"{state.origin_count}; WEIGHTCAST_ORIGINS must be the same everywhere"
                )
        if len({state.incarnation for state in states.values()}) < len(states):
            raise ConfigurationError("two addresses of the origin list reach the same origin")
        if len(states) == origin_count:
            return states
        yield _WAIT_FOR_ORIGINS


def _find_settings(
    states: dict[int, ReplicaState], accept_data_loss: bool
) -> ClusterSettings | None:
    clusters = {state.acceptor.settings for state in states.values() if state.acceptor.settings}
    if len(clusters) > 1:
        cluster_ids = ", ".join(sorted(settings.cluster_id for settings in clusters))
        raise ConfigurationError(
            f"the origins' data directories belong to different clusters: {cluster_ids}"
        )
    empty_count = sum(state.acceptor.settings is None for state in states.values())
    was_used = any(state.acceptor.epoch or state.page.head_version for state in states.values())
    if was_used and empty_count >= get_majority_count(len(states)) and not accept_data_loss:
        head_version = max(state.page.head_version for state in states.values())
        raise ConfigurationError(
            f"{empty_count} of {len(states)} origins have lost their log, so published versions "
            f"after version {head_version} may be lost; restore their data directories, or pass "
            "--accept-data-loss to continue from the remaining origins"
        )
    return clusters.pop() if clusters else None
