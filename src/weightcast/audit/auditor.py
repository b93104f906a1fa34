"""Checks recorded outputs against the archived weights of the versions that they claim."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack
from pathlib import Path

from weightcast.archive.access import open_archive
from weightcast.audit.claim_spool import ClaimSpool, read_lines
from weightcast.audit.recomputation import RecomputationProcess, Tolerances
from weightcast.audit.records import Claim, InvalidRecordError
from weightcast.audit.report import AuditReport, Finding, Outcome
from weightcast.audit.version_directory import VersionDirectory
from weightcast.config import ClusterConfig, load_config
from weightcast.errors import VersionUnavailableError
from weightcast.log.entry import LogEntry
from weightcast.system.control_group import get_core_count
from weightcast.system.tasks import run_all

DEFAULT_LOGPROB_TOLERANCE = 1e-4
DEFAULT_EXTERNAL_LOGPROB_TOLERANCE = 0.05  # See journal/logprob-audit.md.
MAX_BATCH_TOKEN_COUNT = 2048
STANDIN_TOKENS_PER_PROCESS = 4096  # About as long as a process takes to start.
MAX_DEFAULT_MODEL_PROCESS_COUNT = 4  # Each process of a real engine imports torch.
LINES_PER_YIELD = 256


class _Audit:
    def __init__(
        self,
        spool: ClaimSpool,
        processes: list[RecomputationProcess],
        report: AuditReport,
        on_progress: Callable[[int, int], None] | None,
    ) -> None:
        self._spool = spool
        self._processes = processes
        self._report = report
        self._on_progress = on_progress
        self._total_token_count = spool.token_counts.total()
        self._done_token_count = 0

    async def check_version(
        self, version: int, entry: LogEntry | None, directory: VersionDirectory
    ) -> None:
        if entry is None:
            self.conclude_all(version, Outcome.MISMATCHED, "this version was never published")
            return
        batches = self._read_matching_batches(entry)
        try:
            path = await directory.load_version(entry)
        except VersionUnavailableError:
            self._report.unavailable_versions.append(version)
            for batch in batches:
                for claim in batch:
                    self._record_finding(claim, Outcome.UNAVAILABLE)
            return
        self._report.version_count += 1

        async def check_batches(process: RecomputationProcess) -> None:
            for batch in batches:
                findings = await process.check_claims(path, batch)
                for claim, finding in zip(batch, findings, strict=True):
                    self._record_finding(claim, finding.outcome, finding.message)

        await run_all(map(check_batches, self._processes))

    def _read_matching_batches(self, entry: LogEntry) -> Iterator[list[Claim]]:
        """Yield the claims that name the entry's digest; conclude on the others."""
        token_share = self._spool.token_counts[entry.version] // (8 * len(self._processes))
        for batch in self._spool.read_batches(
            entry.version, min(MAX_BATCH_TOKEN_COUNT, token_share)
        ):
            matching_claims = []
            for claim in batch:
                if claim.digest in (None, entry.digest):
                    matching_claims.append(claim)
                else:
                    message = f"weight_digest={claim.digest!r:.80}, expected {entry.digest!r}"
                    self._record_finding(claim, Outcome.MISMATCHED, message)
            if matching_claims:
                yield matching_claims

    def conclude_all(self, version: int, outcome: Outcome, message: str) -> None:
        for batch in self._spool.read_batches(version, MAX_BATCH_TOKEN_COUNT):
            for claim in batch:
                self._record_finding(claim, outcome, message)

    def _record_finding(self, claim: Claim, outcome: Outcome, message: str = "") -> None:
        self._report.add_finding(Finding(claim.line_number, claim.version, outcome, message))
        if outcome is Outcome.VERIFIED:
            self._report.verified_token_count += len(claim.token_ids)
        self._done_token_count += claim.request.max_tokens
        if self._on_progress is not None:
            self._on_progress(self._done_token_count, self._total_token_count)


def _choose_process_count(spool: ClaimSpool) -> int:
    core_count = get_core_count()
    if spool.engine_names == {"standin"}:
        return min(core_count, 1 + spool.token_counts.total() // STANDIN_TOKENS_PER_PROCESS)
    return min(core_count, MAX_DEFAULT_MODEL_PROCESS_COUNT)


async def audit_file(
    path: Path,
    config: ClusterConfig | None = None,
    *,
    archive_url: str | None = None,
    process_count: int | None = None,
    logprob_tolerance: float = DEFAULT_LOGPROB_TOLERANCE,
    external_logprob_tolerance: float = DEFAULT_EXTERNAL_LOGPROB_TOLERANCE,
    scratch_directory: Path | None = None,
    on_progress: Callable[[int, int], None] | None = None,
) -> AuditReport:
    """Recompute every output in a JSON Lines file of `{"request": ..., "response": ...}`.

    Each version is read once, and one is held at a time. `on_progress` gets the completed and the
    total token count. Raises only if the file or the cluster cannot be read.
    """
    report = AuditReport()
    async with AsyncExitStack() as stack:
        archive = open_archive(config or load_config(), archive_url)
        log, reader = await stack.enter_async_context(archive)
        spool = ClaimSpool(scratch_directory)
        stack.callback(spool.close)
        for line_number, line in enumerate(read_lines(path), 1):
            spool.add_line(line, line_number, report)
            if line_number % LINES_PER_YIELD == 0:
                await asyncio.sleep(0)  # Lets a cancellation through.
        if not spool.line_count:
            raise InvalidRecordError(f"{path} has no records")
        if not spool.token_counts:
            return report
        head, revoked_versions = await log.read_head(), await log.read_revoked_versions()
        directory = VersionDirectory(reader, scratch_directory)
        stack.callback(directory.close)
        processes, tolerances = [], Tolerances(logprob_tolerance, external_logprob_tolerance)
        for _ in range(process_count or _choose_process_count(spool)):
            processes.append(RecomputationProcess(tolerances))
            stack.push_async_callback(processes[-1].close)
            await processes[-1].start()  # It imports its modules while the first version loads.
        audit = _Audit(spool, processes, report, on_progress)
        for version in sorted(spool.token_counts):
            if version in revoked_versions:
                audit.conclude_all(version, Outcome.REVOKED, "this version has been revoked")
                continue
            is_published = head is not None and 1 <= version <= head.version
            entry = await log.read_entry(version) if is_published else None
            await audit.check_version(version, entry, directory)
    report.findings.sort(key=lambda finding: finding.line_number)
    return report
