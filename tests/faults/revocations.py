"""Records revocations, and checks that no client gets a later token of a revoked version."""

from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from tests.faults.check_log import ObservedLog, Violation
from tests.faults.history import Completion, History, Revocation, Session, get_time
from tests.faults.timeline import FaultTimeline, overlaps
from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.publisher.revocation import commit_revocation

TRANSIT_SECONDS = 1.0  # Of earlier tokens, from a healthy server.


async def record_revocation(
    history: History, config: ClusterConfig, version: int, timeout_seconds: float
) -> bool:
    start, is_confirmed = get_time(), False
    with suppress(WeightcastError):
        await commit_revocation(config, version, timeout_seconds)
        is_confirmed = True
    history.add_record(
        Revocation(version=version, start=start, end=get_time(), is_confirmed=is_confirmed)
    )
    return is_confirmed


def list_revocations(history: History, log: ObservedLog) -> list[Revocation]:
    """The revocation of a base counts as one of each adapter version on it."""
    return history.get_records(Revocation) + [
        replace(revocation, version=version)
        for revocation in (history.base.get_records(Revocation) if history.base else ())
        for version in log.entries
        if (content := log.get_content(version)) and content.base_version == revocation.version
    ]


def check_revocations(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    session_versions = {item.session_id: item.version for item in history.get_records(Session)}
    all_revocations = list_revocations(history, log)
    for completion in history.get_records(Completion):
        version = completion.find_pinned_version(session_versions)
        revocations = [item for item in all_revocations if version in (None, item.version)]
        has_cause = any(item.start < completion.end for item in revocations)
        if completion.error_code == "version_revoked" and not has_cause:
            yield Violation("revocation", f"nobody revoked {version=}", (completion,))
        for revocation in revocations:
            if not (revocation.is_confirmed and completion.token_ids):
                continue
            faults = timeline.get_process_faults(completion.address)
            is_late = completion.last_token_time > revocation.end + TRANSIT_SECONDS
            is_late &= not overlaps(faults, completion.start, completion.last_token_time)
            if is_late or completion.start > revocation.end:
                message = f"a client got a token of {version=} after its revocation"
                yield Violation("revocation", message, (revocation, completion))
