"""Heartbeat timing. Intervals grow with the fleet, so an origin's message rate has a bound."""

MIN_HEARTBEAT_INTERVAL_SECONDS = 0.5
PERIODIC_HEARTBEATS_PER_SECOND = 1500  # Per origin, from the whole fleet.
CHANGE_HEARTBEATS_PER_SECOND = 3000  # Likewise, for those that report a change.
MIN_CHANGE_INTERVAL_SECONDS = 0.005
MIN_ROUTE_BATCH_SECONDS = 0.002
ROUTE_BATCH_SECONDS_PER_HOST = 2e-5  # Followers get changes 0.2 s apart at 10,000 hosts.
MIN_SILENCE_TIMEOUT_SECONDS = 3.0
MISSED_HEARTBEAT_LIMIT = 3
ORIGIN_REPLY_TIMEOUT_SECONDS = 2.0
PLANNER_TIMEOUT_SECONDS_PER_HOST = 5e-4
VERSION_REQUEST_LIFETIME_SECONDS = 2.0  # A waiting gateway repeats its request every second.
# A load is late after this multiple of the last one's duration, and the minimum.
LATE_LOAD_RATIO = 3
MIN_LATE_LOAD_SECONDS = 30.0
# After this share of the workers' deadline, new requests go only to those that have the version.
CUTOFF_SHARE = 5 / 6


def compute_heartbeat_interval(host_count: int) -> float:
    return max(MIN_HEARTBEAT_INTERVAL_SECONDS, host_count / PERIODIC_HEARTBEATS_PER_SECOND)


def compute_min_heartbeat_interval(host_count: int) -> float:
    """Return the least time between two heartbeats of one host."""
    return max(MIN_CHANGE_INTERVAL_SECONDS, host_count / CHANGE_HEARTBEATS_PER_SECOND)


def compute_planner_timeout(host_count: int) -> float:
    """It grows with the fleet, like the time for which a round blocks the planner."""
    return max(ORIGIN_REPLY_TIMEOUT_SECONDS, PLANNER_TIMEOUT_SECONDS_PER_HOST * host_count)


def compute_route_batch_interval(host_count: int) -> float:
    return max(MIN_ROUTE_BATCH_SECONDS, ROUTE_BATCH_SECONDS_PER_HOST * host_count)


def compute_silence_timeout(host_count: int) -> float:
    interval_seconds = compute_heartbeat_interval(host_count)
    return max(MIN_SILENCE_TIMEOUT_SECONDS, MISSED_HEARTBEAT_LIMIT * interval_seconds)


def compute_late_load_seconds(last_load_seconds: float) -> float:
    """Return the duration at which a worker abandons a load, and its host stops waiting for it."""
    return max(MIN_LATE_LOAD_SECONDS, LATE_LOAD_RATIO * last_load_seconds)
