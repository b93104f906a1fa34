"""The inputs and the result of one simulated update. GB is 10^9 bytes."""

import math

import msgspec

from weightcast.config import MIB


class Costs(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """CPU seconds on a core of median speed, and fixed latencies. See docs/projection.md."""

    network_seconds_per_gb: float = 0.21  # At each end of a link.
    hash_seconds_per_gb: float = 0.23
    delta_decode_seconds_per_gb: float = 0.15  # Per GB of content.
    delta_encode_seconds_per_gb: float = 0.35  # Per GB of content.
    copy_seconds_per_gb: float = 0.1
    # The GIL and a limit of 8 codec processes cap a node's rate; these are 1 / that rate.
    serial_publish_seconds_per_gb: float = 0.0
    serial_hash_seconds_per_gb: float = 0.0
    serial_decode_seconds_per_gb: float = 0.0  # The hash included.
    chunk_seconds: float = 100e-6  # At each end of a link.
    message_seconds: float = 20e-6  # At each end of a connection.
    timer_seconds: float = 20e-6
    # Inference time lost per CPU second and core of a transfer; the pacer's input.
    worker_loss_ratio: float = 0.0
    commit_seconds: float = 0.01  # The last fsync, and the append to the manifest log.
    start_seconds: float = 0.01  # From the call of `publish` to the first encoded byte.
    first_token_seconds: float = 0.01  # From activation to a step on the new version.
    probe_seconds: float = 0.0  # Per host, in the one process that observes activation.


class MachineSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    core_count: int = 8
    link_gbit: float = 10.0  # Each way.

    def __post_init__(self) -> None:
        if self.core_count <= 0 or self.link_gbit <= 0:
            raise ValueError(f"{self} must have a positive core_count and link_gbit")


class Faults(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A victim fails once it has half of the chunks, and does not recover."""

    killed_share: float = 0.0  # Its connections are reset.
    paused_share: float = 0.0  # Its connections stay open and silent, as in a partition.
    slow_share: float = 0.0  # These hosts count as healthy.
    slow_upload_factor: float = 0.25
    killed_origin_count: int = 0
    paused_origin_count: int = 0
    are_seed_hosts_first: bool = False  # Draw the victims from the seed hosts before the others.


class Scenario(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host_count: int
    size_bytes: int = 256 * MIB
    chunk_size: int = 1 * MIB
    delta_ratio: float | None = None  # Encoded size over content size; None for raw chunks.
    host: MachineSpec = MachineSpec()
    origin: MachineSpec = MachineSpec()
    learner: MachineSpec = MachineSpec()
    origin_count: int = 3
    origin_disk_gb_per_second: float = 2.0
    round_trip_seconds: float = 0.0002
    # Control messages wait behind payloads in a busy sender's queue for at most this long.
    max_queue_seconds: float = 0.004
    speed_sigma: float = 0.0  # Of the logarithm of a host's CPU speed.
    wait_weight: float = 1.0  # The share of the workers' loss that is charged to the pacer.
    costs: Costs = Costs()
    faults: Faults = Faults()
    timeout_seconds: float = 600.0
    seed: int = 1

    def __post_init__(self) -> None:
        faults = self.faults
        positive_values = {
            "size_bytes": self.size_bytes,
            "chunk_size": self.chunk_size,
            "origin_disk_gb_per_second": self.origin_disk_gb_per_second,
            "host_count": self.host_count,
        }
        for name, value in positive_values.items():
            if value <= 0:
                raise ValueError(f"{name}={value} must be positive")
        failed_count = sum(
            math.ceil(share * self.host_count)
            for share in (faults.killed_share, faults.paused_share)
        )
        slow_count = math.ceil(faults.slow_share * self.host_count)
        if failed_count + max(slow_count, 1) > self.host_count:
            raise ValueError(f"{faults} needs more hosts than host_count={self.host_count}")
        if faults.killed_origin_count + faults.paused_origin_count >= self.origin_count:
            raise ValueError(f"{faults} leaves none of origin_count={self.origin_count}")

    @property
    def chunk_count(self) -> int:
        return -(-self.size_bytes // self.chunk_size)

    @property
    def payload_size(self) -> int:
        return round(self.chunk_size * (self.delta_ratio or 1.0))


class Result(msgspec.Struct, frozen=True):
    """Times count from the call of `publish`. A copy is the encoded size of one version."""

    healthy_count: int
    unfinished_count: int
    commit_seconds: float
    median_seconds: float
    slowest_seconds: float
    mean_download_copies: float
    max_download_copies: float
    max_host_upload_copies: float
    max_origin_upload_copies: float
    learner_upload_copies: float
    mean_host_cpu_seconds: float
    mean_host_message_count: float
    rescue_count: int
