"""What a benchmark publishes and requests. Equal values give equal bytes and requests."""

from enum import StrEnum

import msgspec

LONG_TRAJECTORY_FACTOR = 10  # A trajectory is long from this multiple of `median_tokens`.


class UpdateKind(StrEnum):
    DENSE = "dense"  # New normally distributed bf16 values, which compress to about 67%.
    INCOMPRESSIBLE = "incompressible"  # New random bits.
    SPARSE = "sparse"  # `changed_fraction` of every tensor's elements change slightly.
    UNEVEN = "uneven"  # Some tensors are frozen, some are replaced, and the rest change sparsely.


class ModelSpec(msgspec.Struct, frozen=True, kw_only=True):
    size_bytes: int
    tensor_count: int = 200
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
