"""Checks a history against P1-P8, and summarizes what it contains."""

import math
from collections import Counter
from dataclasses import dataclass
from typing import Any

import msgspec

from tests.faults import check_outputs, check_progress
from tests.faults.branches import check_lost_versions, split_history
from tests.faults.check_availability import check_availability, check_previous_version
from tests.faults.check_log import ObservedLog, Violation, check_log
from tests.faults.history import Completion, Fault, Fetch, History, LogRead, Publish, Session
from tests.faults.revocations import check_revocations
from tests.faults.timeline import FaultTimeline, overlaps

EXAMPLES_PER_PROMISE = 4
MAX_EXCERPT_LENGTH = 700


@dataclass(frozen=True)
class Report:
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


def check_history(history: History, *, is_throughput_checked: bool = False) -> Report:
    """P7 is always measured, but is only meaningful, and checked, on an otherwise idle machine."""
    timeline, branches = FaultTimeline(history), split_history(history)
    violations = [
        *check_lost_versions(history, branches),
        *check_outputs.check_endings(history, timeline),
        *check_outputs.check_sessions(history),
        *check_revocations(history, timeline),
        *check_outputs.check_seeds(history),
    ]
    update_spans, request_ids = {}, set()
    for branch in branches:
        log, branch_timeline = ObservedLog(branch), FaultTimeline(branch)
        workers = check_outputs.observe_workers(branch)
        violations += [
            *check_log(log),
            *check_availability(branch, log, branch_timeline),
            *check_previous_version(branch, log, workers, branch_timeline),
            *check_outputs.check_contents(branch, log),
            *check_outputs.check_admission(branch, log, workers),
            *check_progress.check_activation(branch, log, workers, branch_timeline),
            *check_progress.check_completion(branch, log, branch_timeline),
        ]
        spans = check_progress.measure_activation_times(log, workers, timeline)
        update_spans |= {
            v: s for v, s in spans.items() if log.entries[v].request_id not in request_ids
        }
        request_ids |= {entry.request_id for entry in log.entries.values()}
    throughput = check_progress.measure_throughput(history, update_spans, timeline)
    if is_throughput_checked:
        violations += check_progress.check_throughput(throughput)
    figures = _count_records(history, len(request_ids)) | {
        "activation_seconds": summarize_values([b - a for a, b in update_spans.values()]),
        "worst_update_throughput_ratio": throughput and min(throughput.update_ratios.values()),
        "gateway_latency_seconds": _measure_latency(history, timeline),
        "violation_counts": dict(Counter(violation.promise for violation in violations)),
    }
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
        "log_read_count": sum(r.entries is not None for r in history.get_records(LogRead)),
        "fetch_count": sum(f.weights_sha256 is not None for f in history.get_records(Fetch)),
        "failed_fetch_count": sum(f.weights_sha256 is None for f in history.get_records(Fetch)),
    }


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
