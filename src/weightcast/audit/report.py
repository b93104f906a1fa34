"""The result of an audit."""

import bisect
from enum import StrEnum

import msgspec

from weightcast.config import DEFAULT_MODEL

MAX_REPORTED_FINDING_COUNT = 20  # Of each outcome; the counts cover all.

MISMATCH_EXIT_STATUS = 1
INVALID_EXIT_STATUS = 2
UNAVAILABLE_EXIT_STATUS = 3
SKIPPED_EXIT_STATUS = 4
INEXACT_EXIT_STATUS = 5


class Outcome(StrEnum):
    VERIFIED = "verified"
    WITHIN_TOLERANCE = "within_tolerance"  # An external server's logprobs are near the version's.
    MISMATCHED = "mismatched"  # It differs from the version that it claims.
    REVOKED = "revoked"  # It is not recomputed.
    UNAVAILABLE = "unavailable"  # The weights of its version are no longer archived.
    INVALID = "invalid"  # The line is not a record, or its engine cannot run here.
    SKIPPED = "skipped"  # A refusal or an abort: there is no output.


class Finding(msgspec.Struct, frozen=True):
    line_number: int
    version: int | None
    outcome: Outcome
    message: str = ""
    model: str | None = None


class AuditReport(msgspec.Struct):
    verified_count: int = 0
    within_tolerance_count: int = 0
    mismatched_count: int = 0
    revoked_count: int = 0
    unavailable_count: int = 0
    invalid_count: int = 0
    skipped_count: int = 0
    verified_token_count: int = 0
    version_count: int = 0
    unavailable_versions: list[int] = []  # Of the default model.
    unavailable_versions_by_model: dict[str, list[int]] = {}
    findings: list[Finding] = []

    @property
    def exit_status(self) -> int:
        if self.mismatched_count or self.revoked_count:
            return MISMATCH_EXIT_STATUS
        if self.invalid_count:
            return INVALID_EXIT_STATUS
        if self.unavailable_count:
            return UNAVAILABLE_EXIT_STATUS
        if self.within_tolerance_count:  # A neighboring version is within the tolerance too.
            return INEXACT_EXIT_STATUS
        if not self.verified_count:
            return INVALID_EXIT_STATUS
        return SKIPPED_EXIT_STATUS if self.skipped_count else 0

    def add_finding(self, finding: Finding) -> None:
        count = getattr(self, f"{finding.outcome}_count") + 1
        setattr(self, f"{finding.outcome}_count", count)
        is_problem = finding.outcome in (
            Outcome.MISMATCHED,
            Outcome.REVOKED,
            Outcome.INVALID,
            Outcome.SKIPPED,
        )
        if is_problem and count <= MAX_REPORTED_FINDING_COUNT:
            self.findings.append(finding)

    def add_unavailable_version(self, model: str, version: int) -> None:
        bisect.insort(self.unavailable_versions_by_model.setdefault(model, []), version)
        self.unavailable_versions = self.unavailable_versions_by_model.get(DEFAULT_MODEL, [])

    def format_summary(self) -> str:
        version_noun = "version" if self.version_count == 1 else "versions"
        summary = (
            f"{self.verified_count:,} verified ({self.verified_token_count:,} tokens, "
            f"{self.version_count:,} {version_noun}), {self.mismatched_count:,} mismatched"
        )
        for count, description in (
            (self.within_tolerance_count, "within the logprob tolerance (not exact)"),
            (self.revoked_count, "revoked"),
            (self.unavailable_count, "no longer archived"),
            (self.invalid_count, "invalid"),
            (self.skipped_count, "skipped (refused or aborted)"),
        ):
            summary += f", {count:,} {description}" if count else ""
        return summary
