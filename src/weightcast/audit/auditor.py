"""Checks recorded outputs against the archived weights of the versions that they claim."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from weightcast.archive.access import open_archive, read_restore_version
from weightcast.archive.interface import EntryReader, VersionReader
from weightcast.audit.claim_spool import ClaimSpool, read_lines
from weightcast.audit.recomputation import RecomputationProcess, Tolerances, VersionFiles
from weightcast.audit.records import Claim, InvalidRecordError
from weightcast.audit.report import AuditReport, Finding, Outcome
from weightcast.audit.version_directory import VersionDirectory
from weightcast.config import ClusterConfig, load_config
from weightcast.errors import ModelNotFoundError, VersionUnavailableError
from weightcast.format.version_key import VersionKey
from weightcast.log.entry import LogEntry
from weightcast.system.control_group import get_core_count
from weightcast.system.tasks import run_all

DEFAULT_LOGPROB_TOLERANCE = 1e-4
DEFAULT_EXTERNAL_LOGPROB_TOLERANCE = 0.05  # See journal/logprob-audit.md.
MAX_BATCH_TOKEN_COUNT = 2048
STANDIN_TOKENS_PER_PROCESS = 4096  # About as long as a process takes to start.
MAX_DEFAULT_MODEL_PROCESS_COUNT = 4  # Each process of a real engine imports torch.
LINES_PER_YIELD = 256


ArchiveOpener = Callable[
    [str], contextlib.AbstractAsyncContextManager[tuple[EntryReader, VersionReader]]
]


class _Verdict(NamedTuple):
    """On every claim of a version, without recomputation."""

    outcome: Outcome
    message: str


_UNPUBLISHED = _Verdict(Outcome.MISMATCHED, "was never published")
_UNARCHIVED = _Verdict(Outcome.UNAVAILABLE, "is no longer archived")


def _group_by_model(keys: Iterable[VersionKey]) -> Iterator[tuple[str, Iterator[VersionKey]]]:
    return itertools.groupby(sorted(keys), attrgetter("model"))


async def _read_entries(
    open_model: ArchiveOpener, keys: Iterable[VersionKey]
) -> dict[VersionKey, LogEntry | _Verdict]:
    results: dict[VersionKey, LogEntry | _Verdict] = dict.fromkeys(keys, _UNPUBLISHED)
    for model, model_keys in _group_by_model(results):
        with contextlib.suppress(ModelNotFoundError):
            async with open_model(model) as (log, _):
                head, revoked_versions = await log.read_head(), await log.read_revoked_versions()
                for key in model_keys:
                    if key.version in revoked_versions:
                        results[key] = _Verdict(Outcome.REVOKED, "has been revoked")
                    elif head is not None and 1 <= key.version <= head.version:
                        try:
                            results[key] = await log.read_entry(key.version) or _UNPUBLISHED
                        except VersionUnavailableError:  # A restore has lost it and its weights.
                            results[key] = _UNARCHIVED
    return results


def _compare_identity(claim: Claim, entry: LogEntry) -> str | None:
    names = ("weight_digest", "base_weight_model", "base_weight_version", "base_weight_digest")
    expected_values = (entry.digest, *(entry.base or (None, None, None)))
    for name, value, expected in zip(
        names, (claim.digest, *claim.base), expected_values, strict=True
    ):
        if value not in (None, expected):
            return f"{name}={value!r:.80}, expected {expected!r}"
    return None


class _Audit:
    def __init__(
        self,
        spool: ClaimSpool,
        processes: list[RecomputationProcess],
        report: AuditReport,
        open_model: ArchiveOpener,
        restore_version: int,
        scratch_directory: Path | None,
        on_progress: Callable[[int, int], None] | None,
    ) -> None:
        self._spool = spool
        self._processes = processes
        self._report = report
        self._open_model = open_model
        self._restore_version = restore_version
        self._base_directory = VersionDirectory(scratch_directory)
        self._adapter_directory = VersionDirectory(scratch_directory)
        self._on_progress = on_progress
        self._total_token_count = spool.token_counts.total()
        self._done_token_count = 0
        self._entries: dict[VersionKey, LogEntry] = {}

    def close(self) -> None:
        self._base_directory.close()
        self._adapter_directory.close()

    async def check_versions(self) -> None:
        """Read each base version once, for its own claims and for those of all its adapters."""
        adapter_keys = await self._read_claimed_entries()
        base_keys = {key for key, entry in self._entries.items() if entry.base is None}
        bases = self._load_versions(base_keys, self._base_directory)
        async with contextlib.aclosing(bases):
            async for key, weights in bases:
                if weights is None:
                    for adapter_key in adapter_keys.get(key, ()):
                        self._conclude_all(adapter_key, _UNARCHIVED)
                    continue
                await self._check_claims(key, weights, None)
                adapters = self._load_versions(adapter_keys.get(key, ()), self._adapter_directory)
                async with contextlib.aclosing(adapters):
                    async for adapter_key, adapter in adapters:
                        if adapter is not None:
                            await self._check_claims(adapter_key, weights, adapter)

    async def _read_claimed_entries(self) -> dict[VersionKey, list[VersionKey]]:
        """Return the adapters by the base that their log names, whichever a record names."""
        for key, result in (
            await _read_entries(self._open_model, self._spool.token_counts)
        ).items():
            if result is _UNPUBLISHED and 1 <= key.version < self._restore_version:
                self._conclude_all(key, _UNARCHIVED)  # The backup had no version of the model.
            elif isinstance(result, _Verdict):
                self._conclude_all(key, result)
            else:
                self._entries[key] = result
        bases = {key: entry.base for key, entry in self._entries.items() if entry.base}
        results = await _read_entries(
            self._open_model, (VersionKey(*b[:2]) for b in bases.values())
        )
        adapter_keys: dict[VersionKey, list[VersionKey]] = {}
        for key, base in bases.items():
            result = results[base_key := VersionKey(base.model, base.version)]
            if isinstance(result, LogEntry) and result.digest == base.digest:
                self._entries[base_key] = result
                adapter_keys.setdefault(base_key, []).append(key)
            elif isinstance(result, _Verdict) and result.outcome is Outcome.REVOKED:
                self._conclude_all(key, _Verdict(result.outcome, f"has a revoked base, {base_key}"))
            else:  # It was published, so a restore has lost it.
                self._conclude_all(key, _UNARCHIVED)
        return adapter_keys

    async def _load_versions(
        self, keys: Iterable[VersionKey], directory: VersionDirectory
    ) -> AsyncGenerator[tuple[VersionKey, VersionFiles | None], None]:
        """Each version replaces the one before. The claims of one without files are concluded."""
        for model, model_keys in _group_by_model(keys):
            async with self._open_model(model) as (_, reader):
                with reader.keep_links_open():
                    for key in model_keys:
                        try:
                            path = await directory.load_version(reader, entry := self._entries[key])
                        except VersionUnavailableError:
                            self._conclude_all(key, _UNARCHIVED)
                            yield key, None
                        else:
                            self._report.version_count += 1
                            yield key, VersionFiles(str(path), entry.digest)

    async def _check_claims(
        self, key: VersionKey, weights: VersionFiles, adapter: VersionFiles | None
    ) -> None:
        batches = self._read_matching_batches(key)

        async def check_batches(process: RecomputationProcess) -> None:
            for batch in batches:
                findings = await process.check_claims(weights, adapter, batch)
                for claim, finding in zip(batch, findings, strict=True):
                    self._record_finding(claim, finding.outcome, finding.message)

        await run_all(map(check_batches, self._processes))

    def _read_matching_batches(self, key: VersionKey) -> Iterator[list[Claim]]:
        """Yield the claims that agree with the version's log entry; conclude on the others."""
        token_share = self._spool.token_counts[key] // (8 * len(self._processes))
        entry = self._entries.get(key)
        for batch in self._spool.read_batches(key, min(MAX_BATCH_TOKEN_COUNT, token_share)):
            matching_claims = []
            for claim in batch:
                if entry and (difference := _compare_identity(claim, entry)):
                    self._record_finding(claim, Outcome.MISMATCHED, difference)
                else:
                    matching_claims.append(claim)
            if matching_claims:
                yield matching_claims

    def _conclude_all(self, key: VersionKey, verdict: _Verdict) -> None:
        if verdict is _UNARCHIVED:
            self._report.add_unavailable_version(*key)
        for batch in self._read_matching_batches(key):
            for claim in batch:
                self._record_finding(claim, verdict.outcome, f"this version {verdict.message}")

    def _record_finding(self, claim: Claim, outcome: Outcome, message: str = "") -> None:
        finding = Finding(claim.line_number, claim.version, outcome, message, claim.model)
        self._report.add_finding(finding)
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

    Each version is read once, and one is held at a time, with one adapter. A record that names no
    model has `config.model`. `on_progress` gets the completed and the total token count. Raises
    only if the file or the cluster cannot be read.
    """
    report, config = AuditReport(), config or load_config()
    async with contextlib.AsyncExitStack() as stack:
        spool = ClaimSpool(scratch_directory, config.model)
        stack.callback(spool.close)
        for line_number, line in enumerate(read_lines(path), 1):
            spool.add_line(line, line_number, report)
            if line_number % LINES_PER_YIELD == 0:
                await asyncio.sleep(0)  # Lets a cancellation through.
        if not spool.line_count:
            raise InvalidRecordError(f"{path} has no records")
        if not spool.token_counts:
            return report
        processes, tolerances = [], Tolerances(logprob_tolerance, external_logprob_tolerance)
        for _ in range(process_count or _choose_process_count(spool)):
            processes.append(RecomputationProcess(tolerances))
            stack.push_async_callback(processes[-1].close)
            await processes[-1].start()  # It imports its modules while the first version loads.
        audit = _Audit(
            spool,
            processes,
            report,
            lambda model: open_archive(config.select_model(model), archive_url),
            await read_restore_version(config, archive_url),
            scratch_directory,
            on_progress,
        )
        stack.callback(audit.close)
        await audit.check_versions()
    report.findings.sort(key=lambda finding: finding.line_number)
    return report
