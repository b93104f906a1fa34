"""An explanation as text, in a bounded number of lines."""

from collections.abc import Iterator
from itertools import islice

from rich.filesize import decimal

from weightcast.timeline.explanation import Explanation, GroupSummary, HostExplanation, HostOutcome
from weightcast.timeline.messages import MAX_RECORD_COUNT, Cause, Wait

MAX_HOST_COUNT = 5  # Of each list.
MAX_ZONE_COUNT = 5
MAX_WAIT_COUNT = 3
MIN_WAIT_SHARE = 0.05  # Of a host's time.
STAGE_ROW_FORMAT = "  {:14}{:>9}{:>9}{:>9}"

CAUSE_TEXTS = {
    Cause.NOTICE: "the commit notice",
    Cause.PAUSE: "its paused or starved agent",
    Cause.OTHER_VERSION: "the download of another version",
    Cause.SLOT: "a slot",
    Cause.RETRY: "a retry after an error",
    Cause.ORIGINS: "the origins",
    Cause.LEARNER: "the learner",
    Cause.RELAY: "a relay",
    Cause.LINK: "its own network link",
    Cause.PACING: "pacing",
    Cause.VERIFICATION: "verification",
    Cause.LOAD_PERMIT: "a load permit",
    Cause.REQUESTS: "requests on the previous version",
    Cause.REPLICA: "its replica's load",
    Cause.ENGINE: "the engine",
}
UNTIMED_STATE_TEXTS = {
    HostOutcome.STARTED_LATER: "started after the commit",
    HostOutcome.RECORD_DROPPED: f"with records of only the last {MAX_RECORD_COUNT} versions",
    HostOutcome.UNREACHABLE: "without an answer",
}


def format_explanation(explanation: Explanation) -> Iterator[str]:
    yield from _format_summary(explanation)
    if stages := explanation.learner_stage_seconds:
        yield from ("", f"Learner: {sum(stages.values()):.3f} s in publish")
        yield from (f"  {name:14}{seconds:9.3f}" for name, seconds in stages.items())
    elif not explanation.rollback_version:
        yield from ("", "Learner: no origin has a record of its stages")
    if explanation.fleet.host_count:
        yield from _format_group("Fleet", explanation.fleet)
        yield f"  Clocks can shift these times by {explanation.clock_error_seconds:.3f} s."
    if len(explanation.zones) > 1:
        for zone, group in islice(explanation.zones.items(), MAX_ZONE_COUNT):
            yield from _format_group(f"Zone {zone or '(none)'}", group)
        yield from _format_omission(len(explanation.zones) - MAX_ZONE_COUNT, "faster zones")
    if explanation.peer_waits:
        yield from ("", "Most awaited relays and engines, summed over the hosts")
        yield from map(_format_wait, explanation.peer_waits[:MAX_WAIT_COUNT])
    for title, state in (
        ("Unfinished hosts", HostOutcome.UNFINISHED),
        ("Slowest hosts", HostOutcome.READY),
        ("Hosts that do not answer", HostOutcome.UNREACHABLE),
    ):
        if hosts := [host for host in explanation.hosts if host.state is state]:
            yield from ("", title)
            for host in hosts[:MAX_HOST_COUNT]:
                yield from _format_host(host, explanation.version)
            yield from _format_omission(len(hosts) - MAX_HOST_COUNT, "more")


def _format_summary(explanation: Explanation) -> Iterator[str]:
    counts, version = explanation.host_counts, explanation.version
    published_text = f", published {explanation.published_at}" if explanation.published_at else ""
    yield f"Version {version} of model {explanation.model}{published_text}"
    if (size := explanation.size_bytes) and (delta_size := explanation.delta_bytes):
        yield f"Its {decimal(size)} were sent as {decimal(delta_size)}."
    if explanation.rollback_version:
        yield f"It is a rollback to version {explanation.rollback_version}, without an upload."
    if explanation.base:
        yield f"It is an adapter on {explanation.base}. Engines load it when a request needs it."
    if explanation.is_revoked:
        yield "It has been revoked. This is how it reached the fleet."
    if explanation.commit_source is None:
        yield (
            f"No process remembers its commit: each keeps the last {MAX_RECORD_COUNT} versions, "
            "and only until it restarts."
        )
    elif explanation.commit_source == "hosts":
        yield "Most origins have no record of its commit, so times count from the first notice."
    if explanation.fleet.host_count:
        host = explanation.hosts[0]
        ready_text = f"Ready hosts: {counts[HostOutcome.READY]} of {explanation.fleet.host_count}"
        if host.state is HostOutcome.READY:
            yield f"{ready_text}, the last {host.total_seconds:.3f} s after the commit."
        else:
            yield f"{ready_text}. It is still in flight after {host.total_seconds:.1f} s."
        if host.waits:
            yield f"The slowest, {host.address}, waited most for {_describe_wait(host.waits[0])}."
    elif not explanation.hosts:
        yield "No host uses the adapter." if explanation.base else "The fleet has no host."
    ready_hosts = (host for host in explanation.hosts if host.state is HostOutcome.READY)
    if not explanation.base and (count := sum(not host.engine_count for host in ready_hosts)):
        yield f"Of the ready hosts, {count} had no engine, or had lost it before it loaded."
    untimed = [
        f"{counts[state]} {text}"
        for state, text in UNTIMED_STATE_TEXTS.items()
        if counts[state] and (explanation.commit_source or state is not HostOutcome.STARTED_LATER)
    ]
    if untimed:
        yield f"Hosts that are not counted: {', '.join(untimed)}."


def _format_group(title: str, group: GroupSummary) -> Iterator[str]:
    yield from ("", f"{title}: seconds after the commit, on {group.host_count} of the hosts")
    yield STAGE_ROW_FORMAT.format("STAGE", "MEDIAN", "90%", "LAST")
    for stage, spread in group.stages.items():
        values = spread.median, spread.p90, spread.last
        cells = ("not yet" if seconds is None else f"{seconds:z.3f}" for seconds in values)
        yield STAGE_ROW_FORMAT.format(stage.replace("_", " "), *cells)
    waits = islice(group.mean_wait_seconds.items(), MAX_WAIT_COUNT)
    yield "  Mean wait: " + ", ".join(f"{s:.3f} s for {CAUSE_TEXTS[cause]}" for cause, s in waits)


def _format_host(host: HostExplanation, version: int) -> Iterator[str]:
    details = [f"zone {host.zone}"] * bool(host.zone) + ["has left the fleet"] * host.has_left
    if host.state is HostOutcome.READY:
        details.append(f"ready after {host.total_seconds:.3f} s")
    elif host.state is HostOutcome.UNFINISHED and not host.activated_version:
        details.append(f"{host.verified_share:.0%} verified")
    if host.activated_version > version:
        details.append(f"skipped to version {host.activated_version}")
    yield f"  {host.address}  {', '.join(details)}".rstrip()
    for wait in host.waits[:MAX_WAIT_COUNT]:
        if wait.seconds >= MIN_WAIT_SHARE * host.total_seconds:
            yield _format_wait(wait)
    if host.error:
        yield f"    {host.error}"


def _format_wait(wait: Wait) -> str:
    return f"  {wait.seconds:10.3f} s for {_describe_wait(wait)}"


def _describe_wait(wait: Wait) -> str:
    if wait.peer and wait.cause in (Cause.RELAY, Cause.ENGINE):
        return f"{wait.cause} {wait.peer}"
    return CAUSE_TEXTS[wait.cause]


def _format_omission(count: int, noun: str) -> list[str]:
    return [f"  --json lists {count} {noun}."] if count > 0 else []
