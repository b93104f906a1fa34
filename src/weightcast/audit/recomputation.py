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

import msgspec

from weightcast.audit.comparison import find_difference
from weightcast.audit.records import Claim
from weightcast.audit.report import Finding, Outcome
from weightcast.config import MIB
from weightcast.engines.interface import Recomputer
from weightcast.engines.registry import open_recomputer
from weightcast.errors import WeightcastError

_MAX_RESULT_BYTES = 64 * MIB


class _Job(msgspec.Struct):
    directory: str
    logprob_tolerance: float
    claims: list[Claim]


class RecomputationProcess:
    """Starts at its first job, and runs one job at a time."""

    def __init__(self, logprob_tolerance: float) -> None:
        self._logprob_tolerance = logprob_tolerance
        self._process: asyncio.subprocess.Process | None = None

    async def start(self) -> asyncio.subprocess.Process:
        if self._process is None:
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "weightcast.audit.recomputation"),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=_MAX_RESULT_BYTES,
                env={"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", **os.environ},
                start_new_session=True,  # Ctrl-C goes to the parent, which then ends this process.
            )
        return self._process

    async def check_claims(self, directory: Path, claims: Sequence[Claim]) -> list[Finding]:
        """Return one finding per claim. `directory` holds the version that all of them name."""
        process = await self.start()
        assert process.stdin is not None and process.stdout is not None
        job = _Job(str(directory), self._logprob_tolerance, list(claims))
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
def _get_recomputer(directory: str, version: int, engine_parameters: bytes) -> Recomputer:
    """`version` is part of the key because `directory` is updated in place."""
    return open_recomputer(msgspec.json.decode(engine_parameters), Path(directory))


def _check_claim(job: _Job, claim: Claim) -> Finding:
    try:
        parameters = msgspec.json.encode(claim.engine_parameters, order="sorted")
        output = _get_recomputer(job.directory, claim.version, parameters)(claim.request)
    except WeightcastError as error:
        message = f"cannot recompute: {error}"
        return Finding(claim.line_number, claim.version, Outcome.INVALID, message)
    difference = find_difference(claim, output, job.logprob_tolerance)
    outcome = Outcome.VERIFIED if difference is None else Outcome.MISMATCHED
    return Finding(claim.line_number, claim.version, outcome, difference or "")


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
