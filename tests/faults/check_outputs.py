"""P1, P3, P5 and P6: checks of each request against the weights, the log and earlier requests."""

import os
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

from tests.faults.check_log import (
    MAX_CLOCK_RATE_ERROR,
    MAX_VERSION_LAG,
    ObservedLog,
    VersionObservations,
    Violation,
)
from tests.faults.history import Completion, Fetch, History, Session, SessionDeletion
from tests.faults.models import Model, create_model
from tests.faults.timeline import FaultTimeline, overlaps

REFUSAL_CODES = {"not_ready", "version_lag_exceeded", "lease_expired", "overloaded"}
ABORT_CODES = {
    "version_evicted",
    "version_revoked",
    "version_unavailable",
    "pin_timeout",
    "worker_lost",
    "gateway_lost",
    "session_expired",
}
# Expiry is measured on other machines' clocks, from a moment inside the creating request.
EXPIRY_MARGIN_SECONDS = 5.0
MAX_ADAPTER_AGE_SECONDS = 30.0 * (1 + MAX_CLOCK_RATE_ERROR)  # Of a gateway's knowledge of the head.
# Hashing releases the GIL, but threads only gain if each step hashes this much per thread.
STEP_BYTES_PER_THREAD = 65536
# Random seeds of 31 bits collide in a long run, but three outputs hardly ever share one.
MAX_OUTPUTS_PER_RANDOM_SEED = 2


def check_contents(
    history: History,
    log: ObservedLog,
    base_log: ObservedLog | None = None,
    *,
    are_tokens_checked: bool = True,
) -> Iterator[Violation]:
    """P1, P2: recompute every token received, of unfinished outputs too, and every fetched copy."""
    records_by_version: dict[int, list[Completion | Fetch]] = defaultdict(list)
    for completion in history.get_records(Completion):
        if len(completion.labels) > 1 or (completion.token_ids and not completion.labels):
            yield Violation("P1", "an output does not carry exactly one version", (completion,))
        elif set(completion.reported_models) - {history.setup.model}:
            yield Violation("P1", "an output names another model", (completion,))
        elif completion.labels and (message := _find_seed_defect(completion)):
            yield Violation("seed", message, (completion,))
        elif completion.labels and not completion.is_resume_altered:
            records_by_version[completion.version].append(completion)
    for fetch in history.get_records(Fetch):
        if fetch.weights_sha256 is not None:
            records_by_version[fetch.version].append(fetch)
    model = create_model(history.setup)
    base_model = history.base and create_model(history.base.setup)
    step_read_bytes = history.setup.step_read_bytes
    thread_count = min(step_read_bytes // STEP_BYTES_PER_THREAD, len(os.sched_getaffinity(0)))
    for version, records in sorted(records_by_version.items()):
        content = log.get_content(version)
        if content is None:
            yield Violation("P2", f"{version=} was served but is not published", (records[0],))
            continue
        base_labels = []
        if base_log is not None:
            if (base_content := base_log.get_content(content.base_version)) is None:
                yield Violation("P2", f"the base of {version=} is not published", (records[0],))
                continue
            base_entry = base_log.entries[content.base_version]
            base_labels = [(history.setup.base_model, base_entry.version, base_entry.digest)]
        if are_tokens_checked:
            model.select_content(content)
        if are_tokens_checked and base_model:
            base_model.select_content(base_content)
            model.select_base(base_model)
        outputs = []
        for record in records:
            if isinstance(record, Fetch):
                if record.weights_sha256 != model.hash_weights():
                    yield Violation("P2", f"fetch of {version=} is not {content}", (record,))
            elif record.labels[0][1] != log.entries[version].digest:
                yield Violation("P1", f"the digest is not that of {version=}", (record,))
            elif record.base_labels != base_labels:
                yield Violation("P1", f"{version=} has {base_labels=}", (record,))
            elif content.is_unloadable:
                yield Violation("P1", f"{version=} was served without a tensor", (record,))
            elif are_tokens_checked:
                outputs.append(record)
        find_violation = partial(_find_wrong_token, model)
        with ThreadPoolExecutor(thread_count) if thread_count > 1 else nullcontext() as executor:
            yield from filter(None, (executor.map if executor else map)(find_violation, outputs))


def _find_wrong_token(model: Model, completion: Completion) -> Violation | None:
    message = model.find_output_defect(completion) if completion.token_ids else None
    return message and Violation("P1", f"version {completion.version}: {message}", (completion,))


def _find_seed_defect(completion: Completion) -> str | None:
    seeds = completion.reported_seeds
    if completion.is_seed_omitted and (len(seeds) != 1 or seeds[0] is None):
        return f"a request without a seed got {seeds=}, expected one"
    if completion.seed is not None and set(seeds) - {completion.seed, None}:
        return f"the response has {seeds=}, expected {completion.seed}"
    return None


def check_seeds(history: History) -> Iterator[Violation]:
    """Omitted seeds differ, and a repetition with the reported seed gives the same tokens."""
    outputs = [
        c for c in history.get_records(Completion) if c.reported_seeds and not c.is_resume_altered
    ]
    seed_counts = Counter(
        c.reported_seeds[0] for c in outputs if c.is_seed_omitted and c.resumed_version is None
    )
    for seed, count in seed_counts.items():
        if count > MAX_OUTPUTS_PER_RANDOM_SEED:
            yield Violation("seed", f"{count} requests without a seed got {seed=}")
    longest_outputs: dict[tuple, Completion] = {}
    for output in sorted(outputs, key=lambda c: -len(c.output_token_ids)):
        seed, token_ids = output.reported_seeds[0], output.output_token_ids
        if (seed := output.seed if seed is None else seed) is not None:
            key = (output.labels[0], output.prompt, seed, output.max_tokens)
            longest = longest_outputs.setdefault(key, output)
            if longest.output_token_ids[: len(token_ids)] != token_ids:
                yield Violation("seed", f"two outputs differ with {seed=}", (longest, output))


def observe_workers(history: History) -> dict[str, VersionObservations]:
    """Return the versions on which each worker admitted new requests sent straight to it.

    Gateways choose an adapter's version, so for an adapter the keys are gateways.
    """
    addresses = history.setup.gateways if history.base else history.setup.worker_hosts
    observations: dict[str, list] = {address: [] for address in addresses}
    for completion in history.get_records(Completion):
        if completion.address in observations and completion.is_new_work and completion.labels:
            observation = (completion.first_token_time, completion.version, completion)
            observations[completion.address].append(observation)
    return {worker: VersionObservations(items) for worker, items in observations.items()}


def check_admission(
    history: History, log: ObservedLog, workers: dict[str, VersionObservations]
) -> Iterator[Violation]:
    """P3 and P5. A request is admitted after it is sent, so earlier observations bound it."""
    admitted = [c for c in history.get_records(Completion) if c.is_new_work and c.labels]
    for completion in admitted:
        if completion.address in workers:
            version, evidence = workers[completion.address].find_highest_before(completion.start)
            if completion.version < version:
                message = f"{completion.address} went from {version=} to {completion.version}"
                yield Violation("P3", message, (*evidence, completion))
    max_lag, age_seconds = (0, MAX_ADAPTER_AGE_SECONDS) if history.base else (MAX_VERSION_LAG, 0.0)
    for record in [*admitted, *history.get_records(Session)]:
        head, evidence = log.published.find_highest_before(record.start - age_seconds)
        if head - record.version > max_lag:
            message = f"new work was admitted on version {record.version} after {head=}"
            yield Violation("P5", message, (*evidence, record))


def check_endings(history: History, timeline: FaultTimeline) -> Iterator[Violation]:
    """P6: a request finishes whole, or gets a documented error, or its server was impaired."""
    for completion in history.get_records(Completion):
        if message := _find_ending_defect(completion, timeline):
            yield Violation("P6", message, (completion,))


def _find_ending_defect(completion: Completion, timeline: FaultTimeline) -> str | None:
    token_count = len(completion.resumed_token_ids) + len(completion.token_ids)
    code, status = completion.error_code, completion.status
    if completion.outcome == "malformed":
        return f"malformed response: {completion.detail}"
    if completion.outcome in ("disconnected", "timeout"):
        faults = timeline.get_process_faults(completion.address)
        if not overlaps(faults, completion.start, completion.end):
            return f"{completion.outcome} without a reason from a healthy server"
    if completion.is_resume_altered:
        return "an altered resumption produced output" if completion.labels else None
    if completion.labels and completion.resumed_version not in (None, completion.version):
        return f"resumption switched from version {completion.resumed_version}"
    if completion.labels and completion.resumed_digest not in (None, completion.labels[0][1]):
        return f"resumption switched from digest {completion.resumed_digest}"
    if completion.labels and completion.weight_version not in (None, completion.version):
        return f"the output ignores weight_version={completion.weight_version}"
    if completion.labels and completion.version < (completion.min_weight_version or 0):
        return f"the output is below min_weight_version={completion.min_weight_version}"
    if token_count > completion.max_tokens or (
        completion.outcome == "finished" and token_count != completion.max_tokens
    ):
        return f"{token_count=} but max_tokens={completion.max_tokens}"
    if completion.outcome == "error":
        if code not in REFUSAL_CODES | ABORT_CODES:
            return f"unexpected error {code=}"
        if status not in ((200, 503) if code in REFUSAL_CODES else (200, 410)):
            return f"error {code=} has {status=}"
        if code in REFUSAL_CODES and completion.token_ids:
            return f"refusal {code=} follows tokens; an admitted request needs an abort"
    return None


def check_sessions(history: History) -> Iterator[Violation]:
    """P6: a session keeps its version, and never runs again after deletion or expiry."""
    sessions = {session.session_id: session for session in history.get_records(Session)}
    deletions: dict[str, list[SessionDeletion]] = defaultdict(list)
    for deletion in history.get_records(SessionDeletion):
        if deletion.is_acknowledged:
            deletions[deletion.session_id].append(deletion)
    for completion in history.get_records(Completion):
        if completion.session_id is None or not completion.labels:
            continue
        session = sessions.get(completion.session_id)
        earlier_deletions = [
            deletion
            for deletion in deletions[completion.session_id]
            if deletion.end < completion.start
        ]
        lifetime_seconds = history.setup.max_pin_seconds + EXPIRY_MARGIN_SECONDS
        if session is None:
            yield Violation("P6", "an unknown session got a pin", (completion,))
        elif completion.version != session.version:
            yield Violation("P6", "a session changed its version", (session, completion))
        elif session.digest not in (None, completion.labels[0][1]):
            yield Violation("P6", "a session changed its digest", (session, completion))
        elif earlier_deletions:
            records = (session, *earlier_deletions, completion)
            yield Violation("P6", "a deleted session ran", records)
        elif completion.start > session.end + lifetime_seconds:
            yield Violation("P6", "an expired session ran", (session, completion))
