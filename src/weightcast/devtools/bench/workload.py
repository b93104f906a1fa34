"""What a benchmark publishes and requests. Equal values give equal bytes and requests."""

import math
from collections.abc import Sequence
from enum import StrEnum

import msgspec

LONG_TRAJECTORY_FACTOR = 10  # A trajectory is long from this multiple of `median_tokens`.
MAX_TOKENS_FACTOR = 20
REQUESTS_PER_LOAD_PROCESS = 1024
REQUEST_RATE_PER_LOAD_PROCESS = 200
MAX_LOAD_PROCESS_COUNT = 8


class UpdateKind(StrEnum):
    DENSE = "dense"  # New normally distributed values. In bf16 they compress to about 67%.
    INCOMPRESSIBLE = "incompressible"  # New random bits.
    SPARSE = "sparse"  # `changed_fraction` of every tensor's elements change slightly.
    UNEVEN = "uneven"  # Some tensors are frozen, some are replaced, and the rest change sparsely.


class Layout(StrEnum):
    BF16 = "bf16"
    MIXED = "mixed"  # bf16 and fp8 weights; fp32 scales, norms and master copies.
    MOE = "moe"  # Mixture of experts: most bytes are in thousands of small bf16 tensors.


class ModelSpec(msgspec.Struct, frozen=True, kw_only=True):
    size_bytes: int
    layout: Layout = Layout.BF16
    tensor_count: int = 200  # Besides the experts' tensors.
    changed_fraction: float = 0.01
    seed: int = 0


class LoadSpec(msgspec.Struct, frozen=True, kw_only=True):
    concurrency: int  # Closed loop: the number of requests in flight.
    requests_per_second: float | None = None  # Open loop with Poisson arrivals, instead.
    median_tokens: int = 50
    max_tokens: int = 1000
    is_streamed: bool = False
    process_count: int = 1
    seed: int = 0


class PlannedUpdate(msgspec.Struct, frozen=True):
    kind: UpdateKind
    has_fault: bool = False  # An earlier update of the same kind must be without a fault.


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    model: ModelSpec
    load: LoadSpec
    updates: tuple[PlannedUpdate, ...]  # They follow the first version, which is dense.
    publish_interval_seconds: float = 3.0  # The minimum from one publish call to the next.
    warmup_seconds: float = 2.0
    baseline_seconds: float = 5.0
    activation_timeout_seconds: float = 120.0
    is_publish_blocking: bool = False  # Call `publish` instead of `publish_async`.
    max_publishing_seconds: float | None = None  # Later updates are omitted.
    audit_stride: int = 1  # The audit recomputes one record in this many.


def plan_updates(
    kinds: Sequence[UpdateKind] | None, version_count: int, *, has_faults: bool
) -> tuple[PlannedUpdate, ...]:
    updates = []
    for kind in kinds or (UpdateKind.DENSE, UpdateKind.SPARSE):
        if has_faults:
            updates.append(PlannedUpdate(kind))  # Shows how many bytes half of an update is.
        updates += [PlannedUpdate(kind, has_faults)] * version_count
    return tuple(updates)


def plan_load(
    worker_count: int,
    *,
    is_paced: bool,
    concurrency_per_worker: int | None,
    requests_per_second: float | None,
    median_tokens: int | None,
    max_tokens: int | None,
    process_count: int | None,
    is_streamed: bool,
    seed: int,
) -> LoadSpec:
    """Fill in the defaults. Unpaced steps are short, so their requests need more tokens."""
    concurrency = (concurrency_per_worker or (16 if is_paced else 4)) * worker_count
    median_tokens = median_tokens or (50 if is_paced else 2000)
    if requests_per_second is None:
        required_count = concurrency / REQUESTS_PER_LOAD_PROCESS
    else:
        required_count = requests_per_second / REQUEST_RATE_PER_LOAD_PROCESS
    return LoadSpec(
        concurrency=concurrency,
        requests_per_second=requests_per_second,
        median_tokens=median_tokens,
        max_tokens=max_tokens or MAX_TOKENS_FACTOR * median_tokens,
        is_streamed=is_streamed,
        process_count=process_count or min(MAX_LOAD_PROCESS_COUNT, math.ceil(required_count)),
        seed=seed,
    )
