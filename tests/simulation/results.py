"""What identifies a run, and what it reports."""

import msgspec


class Run(msgspec.Struct, frozen=True):
    scenario: str
    seed: int
    defect: str | None = None


class Result(msgspec.Struct, frozen=True):
    run: Run
    trace_hash: str  # Of the time and content of everything that any socket received.
    violations: dict[str, str]  # A description by property.
    counts: dict[str, int]
    cpu_seconds: float
