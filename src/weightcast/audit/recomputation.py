"""Recomputes claims in child processes, so that an audit uses every core.

Run as a module, this is the child: it reads one job per line and writes one result per line.
"""

import asyncio
import contextlib
import functools
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from weightcast.audit.comparison import find_contradiction, find_difference
from weightcast.audit.logprob_comparison import find_logprob_difference
from weightcast.audit.records import Claim, InvalidRecordError
from weightcast.audit.report import Finding, Outcome
from weightcast.config import MIB
from weightcast.engines.interface import Adapter, Recomputer
from weightcast.engines.registry import open_recomputer
from weightcast.errors import ConfigurationError, WeightcastError

if TYPE_CHECKING:
    from weightcast.audit.scoring import TokenScorer

_MAX_RESULT_BYTES = 64 * MIB
# A record can need more threads than this process has cores, so idle ones must not spin.
_DEFAULT_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_WAIT_POLICY": "PASSIVE",
}


class Tolerances(msgspec.Struct):
    logprob: float
    external_logprob: float


class VersionFiles(msgspec.Struct, frozen=True):
    """`directory` is updated in place, so it identifies nothing without `digest`."""

    directory: str
    digest: str


class _Job(msgspec.Struct):
    weights: VersionFiles
    adapter: VersionFiles | None
    tolerances: Tolerances
    claims: list[Claim]


class RecomputationProcess:
    """Starts at its first job, and runs one job at a time."""

    def __init__(self, tolerances: Tolerances) -> None:
        self._tolerances = tolerances
        self._process: asyncio.subprocess.Process | None = None

    async def start(self) -> asyncio.subprocess.Process:
        if self._process is None:
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "weightcast.audit.recomputation"),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=_MAX_RESULT_BYTES,
                env=_DEFAULT_ENVIRONMENT | os.environ,
                start_new_session=True,  # Ctrl-C goes to the parent, which then ends this process.
            )
        return self._process

    async def check_claims(
        self, weights: VersionFiles, adapter: VersionFiles | None, claims: Sequence[Claim]
    ) -> list[Finding]:
        """Return one finding per claim. All of them name `adapter`, or else `weights`."""
        process = await self.start()
        assert process.stdin is not None and process.stdout is not None
        job = _Job(weights, adapter, self._tolerances, list(claims))
        with contextlib.suppress(ConnectionError, RuntimeError):  # Reported below.
            process.stdin.write(msgspec.json.encode(job) + b"\n")
            await process.stdin.drain()
        if not (line := await process.stdout.readline()).endswith(b"\n"):
            raise WeightcastError(
                f"the process that recomputed line {claims[0].line_number} ended with "
                f"exit_status={await process.wait()}"
            )
        return msgspec.json.decode(line, type=list[Finding])

    async def close(self) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
            await self._process.wait()


@functools.lru_cache(maxsize=1)
def _get_recomputer(weights: VersionFiles, engine_parameters: bytes) -> Recomputer:
    return open_recomputer(msgspec.json.decode(engine_parameters), Path(weights.directory))


@functools.lru_cache(maxsize=1)
def _get_scorer(weights: VersionFiles) -> "TokenScorer":
    try:
        from weightcast.audit.scoring import TokenScorer
    except ModuleNotFoundError as error:
        raise ConfigurationError(f"{error}: install weightcast[transformers]") from error
    return TokenScorer(Path(weights.directory))


def _check_claim(job: _Job, claim: Claim) -> Finding:
    files = job.adapter
    adapter = (
        Adapter(claim.model, claim.version, files.digest, Path(files.directory)) if files else None
    )
    try:
        if claim.engine_parameters.get("engine") == "external":
            scorer = _get_scorer(job.weights)
            with scorer.use_adapter(adapter):
                difference = find_logprob_difference(claim, scorer, job.tolerances.external_logprob)
            outcome = Outcome.WITHIN_TOLERANCE
        else:
            parameters = msgspec.json.encode(claim.engine_parameters, order="sorted")
            output = _get_recomputer(job.weights, parameters)(claim.request, adapter)
            difference = find_difference(claim, output, job.tolerances.logprob)
            if difference and output.inexactness and not find_contradiction(claim):
                raise InvalidRecordError(f"{difference}, but {output.inexactness}")
            outcome = Outcome.VERIFIED
    except WeightcastError as error:
        message = f"cannot recompute: {error}"
        return Finding(claim.line_number, claim.version, Outcome.INVALID, message)
    if difference is not None:
        return Finding(claim.line_number, claim.version, Outcome.MISMATCHED, difference)
    return Finding(claim.line_number, claim.version, outcome)


def _serve_jobs() -> None:
    results = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # An engine's library may print.
    for line in sys.stdin.buffer:
        job = msgspec.json.decode(line, type=_Job)
        findings = [_check_claim(job, claim) for claim in job.claims]
        results.write(msgspec.json.encode(findings) + b"\n")
        results.flush()


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError):
        _serve_jobs()
