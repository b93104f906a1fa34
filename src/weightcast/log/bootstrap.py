"""Creates the log. An empty data directory alone never does. No I/O."""

from weightcast.errors import ConfigurationError
from weightcast.log.disk_loss import (
    LOST_MODEL_REASON,
    describe_different_clusters,
    describe_lost_disks,
    has_been_used,
)
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import InitializeReplica, ReadReplicaState, ReplicaState
from weightcast.log.rounds import Backoff, Operation, run_round

_WAIT_FOR_ORIGINS = Backoff("every origin must answer")


def initialize_cluster(
    proposed: ClusterSettings,
    accept_data_loss: bool = False,
    restored: ClusterSettings | None = None,
) -> Operation[ClusterSettings]:
    """Give every origin the cluster's settings, and return them once all origins are active.

    The settings are `proposed` only if no origin has any. No origin votes before it has
    recovered, so repeating this operation never overwrites a log. It completes the pending restore
    `restored`, which `find_pending_restore` must have returned at least one lease earlier.
    """
    origin_count = proposed.origin_count
    states = yield from _read_all_states(origin_count)
    settings = _find_settings(states, accept_data_loss, restored) or proposed
    # In list order, so that concurrent commands adopt the settings that reach the first origin.
    for index, state in sorted(states.items()):
        if state.acceptor.settings is None:
            stored = yield from _initialize_replica(index, settings)
            settings = stored if index == 0 else settings
    # Last, so that an interrupted run leaves no empty majority without a pending restore.
    for index, state in sorted(states.items()):
        if state.acceptor.is_restore_pending:
            yield from _initialize_replica(index, settings)
    while not all(state.is_active for state in states.values()):
        reasons = {state.inactive_reason for state in states.values() if not state.is_active}
        yield Backoff(
            "the origins are recovering, and each must be able to reach the others: "
            + "; ".join(sorted(reasons))
        )
        states = yield from _read_all_states(origin_count)
        settings = _find_settings(states, accept_data_loss, restored) or settings
    return settings


def find_pending_restore(origin_count: int) -> Operation[ClusterSettings | None]:
    """Wait for every origin. With a result, no origin grants the restored cluster's old leases."""
    states = yield from _read_all_states(origin_count)
    settings = _find_only_settings(states)
    return settings if any(s.acceptor.is_restore_pending for s in states.values()) else None


def complete_model(origin_count: int) -> Operation[None]:
    """Complete a named model's restore or interrupted creation. It never gives one a new log."""
    states = yield from _read_all_states(origin_count)
    if (settings := _find_only_settings(states)) is None:
        raise ConfigurationError(LOST_MODEL_REASON)
    yield from initialize_cluster(settings, restored=settings)


def read_stored_settings(origin_count: int) -> Operation[ClusterSettings | None]:
    """Wait for every origin, and return None if none has settings."""
    return _find_only_settings((yield from _read_all_states(origin_count)))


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


def _find_only_settings(states: dict[int, ReplicaState]) -> ClusterSettings | None:
    clusters = {state.acceptor.settings for state in states.values() if state.acceptor.settings}
    if len(clusters) > 1:
        raise ConfigurationError(describe_different_clusters(clusters))
    return clusters.pop() if clusters else None


def _find_settings(
    states: dict[int, ReplicaState], accept_data_loss: bool, restored: ClusterSettings | None
) -> ClusterSettings | None:
    if (settings := _find_only_settings(states)) is None:
        return None
    if any(state.acceptor.is_restore_pending for state in states.values()):
        if settings != restored:
            raise ConfigurationError("an origin was restored during `weightcast init`: repeat it")
        return settings
    is_accepted = accept_data_loss and settings.archive_url  # The storage has every version.
    cause = describe_lost_disks(settings, states.values())
    if cause and not is_accepted and any(map(has_been_used, states.values())):
        raise ConfigurationError(cause)
    return settings
