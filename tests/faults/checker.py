"""Checks a history against P1-P8, and summarizes what it contains."""

import math
from collections import Counter
from typing import Any, NamedTuple

import msgspec

from tests.faults import check_outputs, check_progress
from tests.faults.check_availability import check_availability, check_previous_version
from tests.faults.check_log import ObservedLog, VersionObservations, Violation, check_log
from tests.faults.history import (
    Completion,
    Fault,
    Fetch,
    History,
    LogRead,
    Publish,
    Revocation,
    Session,
    SessionDeletion,
    TagChange,
    UpdateCounters,
    Zones,
)
from tests.faults.restores import check_restores, list_ended_requests
from tests.faults.revocations import check_revocations
from tests.faults.tags import check_tags
from tests.faults.timeline import FaultTimeline, overlaps

EXAMPLES_PER_PROMISE = 4
MAX_EXCERPT_LENGTH = 900
SUMMARY_FIGURES = (
    *("finished_output_count", "verified_token_count", "session_count", "outcomes"),
    *("version_count", "publish_outcomes", "activation_seconds"),
    *("revocation_count", "tag_change_count"),
)


class Report(NamedTuple):
    violations: list[Violation]
    figures: dict[str, Any]

    @property
    def violated_promises(self) -> set[str]:
        return {violation.promise for violation in self.violations}

    def format_violations(self) -> str:
        lines = []
        for promise in sorted(self.violated_promises):
            violations = [v for v in self.violations if v.promise == promise]
            lines.append(f"{promise}: {len(violations)} violations")
            for violation in violations[:EXAMPLES_PER_PROMISE]:
                lines.append(f"  {violation.message}")
                lines += [f"    {_format_excerpt(record)}" for record in violation.records]
        return "\n".join(lines)


def _format_excerpt(record: object) -> str:
    fields = msgspec.to_builtins(record)
    for name, value in fields.items():
        if isinstance(value, list) and len(value) > 3:
            fields[name] = f"{len(value)} items ending in {value[-1]}"
    return msgspec.json.encode(fields).decode()[:MAX_EXCERPT_LENGTH]


def check_history(
    history: History, *, is_throughput_checked: bool = False, are_tokens_checked: bool = True
) -> Report:
    """Check each model by itself, so that no fault of one model's learner excuses another.

    P7 is always measured, but is only meaningful, and checked, on an otherwise idle machine.
    Without `are_tokens_checked`, the history may have no `Fetch`, and the caller recomputes tokens.
    """
    logs = {model: ObservedLog(item) for model, item in history.models.items()}
    report = _check_model(history, logs, is_throughput_checked, are_tokens_checked)
    for model, other in history.models.items():
        if other is not history:
            violations, figures = _check_model(other, logs, False, are_tokens_checked)
            report.violations.extend(
                v._replace(message=f"{model}: {v.message}") for v in violations
            )
            summary = {name: figures[name] for name in SUMMARY_FIGURES if name in figures}
            report.figures.setdefault("other_models", {})[model] = summary
    report.figures["violation_counts"] = dict(Counter(item.promise for item in report.violations))
    return report


def _check_model(
    history: History,
    logs: dict[str, ObservedLog],
    is_throughput_checked: bool,
    are_tokens_checked: bool,
) -> Report:
    timeline, log = FaultTimeline(history), logs[history.setup.model]
    base_log = logs.get(history.setup.base_model)
    admissions = check_outputs.observe_workers(history)
    workers = {} if base_log else admissions
    ended_ids = set(map(id, list_ended_requests(history)))
    violations = [
        *check_restores(history, timeline),
        *check_outputs.check_endings(history, timeline),
        *check_outputs.check_sessions(history),
        *check_revocations(history, log, timeline),
        *check_tags(history, timeline),
        *check_outputs.check_seeds(history),
        *check_log(log),
        *check_availability(history, log, timeline),
        *check_previous_version(history, log, workers, timeline),
        *check_outputs.check_contents(
            history, log, base_log, are_tokens_checked=are_tokens_checked
        ),
        *check_outputs.check_admission(history, log, admissions),
        *check_progress.check_activation(history, log, workers, timeline),
        *(
            violation
            for violation in check_progress.check_completion(history, log, timeline)
            if id(violation.records[0]) not in ended_ids
        ),
    ]
    update_spans = check_progress.measure_activation_times(log, workers, timeline)
    throughput = check_progress.measure_throughput(history, update_spans, timeline)
    if is_throughput_checked:
        violations += check_progress.check_throughput(throughput)
    figures = _count_records(history, len(log.entries)) | {
        "activation_seconds": summarize_values([b - a for a, b in update_spans.values()]),
        "worst_update_throughput_ratio": throughput and min(throughput.update_ratios.values()),
        "gateway_latency_seconds": _measure_latency(history, timeline),
    }
    if history.get_records(UpdateCounters):
        figures["updates"] = _summarize_updates(history, log, workers, timeline)
    if not are_tokens_checked:
        del figures["verified_token_count"]
    if is_throughput_checked and throughput is not None:
        figures["throughput"] = throughput._asdict()
    return Report(violations, figures)


def summarize_values(values: list[float]) -> dict[str, float]:
    if not values:
        return {"count": 0}
    ordered = sorted(values)
    return {"count": len(ordered)} | {
        name: round(ordered[math.ceil(fraction * len(ordered)) - 1], 3)
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
    }


def _count_records(history: History, version_count: int) -> dict[str, Any]:
    completions = history.get_records(Completion)
    finished = [c for c in completions if c.outcome == "finished"]
    outcomes: dict[str, Counter[str]] = {"gateway": Counter(), "worker": Counter()}
    for completion in completions:
        role = "gateway" if completion.address in history.setup.gateways else "worker"
        outcomes[role][completion.error_code or completion.outcome] += 1
    faults = history.get_records(Fault)
    return {
        "fault_count": len(faults),
        "fault_kinds": dict(Counter(fault.kind for fault in faults)),
        "finished_output_count": len(finished),
        "verified_token_count": sum(len(completion.token_ids) for completion in completions),
        "caller_resumption_count": sum(c.resumed_version is not None for c in finished),
        "seedless_output_count": sum(c.is_seed_omitted for c in finished),
        "session_count": len(history.get_records(Session)),
        "outcomes": {role: dict(counts) for role, counts in outcomes.items()},
        "version_count": version_count,
        "publish_outcomes": dict(
            Counter(p.error or "published" for p in history.get_records(Publish))
        ),
        "tag_change_count": sum(c.is_confirmed for c in history.get_records(TagChange)),
        "revocation_count": sum(r.is_confirmed for r in history.get_records(Revocation)),
        "log_read_count": sum(r.entries is not None for r in history.get_records(LogRead)),
        "fetch_count": sum(f.weights_sha256 is not None for f in history.get_records(Fetch)),
        "failed_fetch_count": sum(f.weights_sha256 is None for f in history.get_records(Fetch)),
    }


def _summarize_updates(
    history: History,
    log: ObservedLog,
    workers: dict[str, VersionObservations],
    timeline: FaultTimeline,
) -> list[dict[str, Any]]:
    """Return the figures of each scheduled update. An abort belongs to the latest publish."""
    worker_zones = history.get_records(Zones)[0].worker_zones
    deletions = reversed(history.get_records(SessionDeletion))
    deletion_starts = {deletion.session_id: deletion.start for deletion in deletions}
    abort_counts = Counter(
        log.begun.find_highest_before(c.end)[0]
        for c in history.get_records(Completion)
        if c.error_code in check_outputs.ABORT_CODES and c.address in history.setup.gateways
        if not c.is_resume_altered and c.end < deletion_starts.get(c.session_id, math.inf)
    )
    updates = []
    for counters in history.get_records(UpdateCounters):
        version, delays = counters.version, {zone: [] for zone in sorted(counters.zone_copies)}
        attempts = log.attempts[log.entries[version].request_id]
        start = attempts[0].start
        for worker, observations in workers.items():
            served_time = observations.find_first_time(version)
            if not overlaps(timeline.get_worker_faults(worker), start, served_time):
                delays[worker_zones[worker]].append(served_time - start)
        update = {
            "version": version,
            "kind": "sparse" if attempts[0].content.sparse_count else "dense",
            "start": start,
            "commit_seconds": round(attempts[-1].end - start, 3),
            "activation_seconds": {zone: summarize_values(item) for zone, item in delays.items()},
            "abort_count": abort_counts[version],
        }
        updates.append(update | msgspec.structs.asdict(counters))
    return updates


def _measure_latency(history: History, timeline: FaultTimeline) -> dict[str, Any]:
    """Summarize finished gateway requests without any fault, and per kind of host fault."""
    setup = history.setup
    finished = [
        completion
        for completion in history.get_records(Completion)
        if completion.outcome == "finished" and completion.address in setup.gateways
    ]
    host_addresses = [
        item for worker in setup.worker_hosts for item in setup.list_dependencies(worker)
    ]
    host_faults: dict[str, list[tuple[float, float]]] = {}
    for fault in history.get_records(Fault):
        if any(fault.affects(address) for address in host_addresses):
            host_faults.setdefault(fault.kind, []).append((fault.start, fault.end or math.inf))
    groups = {"no_fault": _select_requests(finished, timeline.all_intervals, False)}
    for kind, intervals in sorted(host_faults.items()):
        groups[kind] = _select_requests(finished, intervals, True)
    return {
        name: {
            "total": summarize_values([c.end - c.start for c in group]),
            "longest_stall": summarize_values([c.max_gap_seconds for c in group if c.is_stream]),
        }
        for name, group in groups.items()
    }


def _select_requests(
    completions: list[Completion], intervals: list[tuple[float, float]], is_overlapping: bool
) -> list[Completion]:
    return [c for c in completions if overlaps(intervals, c.start, c.end) == is_overlapping]
