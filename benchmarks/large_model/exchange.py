"""The messages between the driver and the learner's ranks, kept in torch's TCPStore."""

from datetime import timedelta
from typing import Any

import msgspec
from torch.distributed import TCPStore

from weightcast.config import parse_address
from weightcast.devtools.bench.workload import UpdateKind

TIMEOUT = timedelta(minutes=20)


class Update(msgspec.Struct, frozen=True):
    kind: UpdateKind
    changed_fraction: float = 0.01


class Plan(msgspec.Struct, frozen=True):
    size_bytes: int
    rank_count: int
    partition_count: int
    is_partitioned_by_stage: bool
    updates: list[Update]  # Of each version, the first included.
    seed: int
    timeout_seconds: float
    trusts_hosts: bool


class RankTiming(msgspec.Struct, frozen=True):
    version: int
    digest: str
    blocked_seconds: float
    commit_seconds: float
    cpu_seconds: float
    encoded_bytes: int
    uploaded_bytes: int
    steal_share: float


class Output(msgspec.Struct, frozen=True, array_like=True):
    prompt: str
    seed: int
    step_read_bytes: int
    token_ids: list[int]


class Verdict(msgspec.Struct, frozen=True):
    step_counts: list[int]  # By the partition in which the step's window starts.
    mismatch_count: int


def format_request_id(step: int) -> str:
    return f"step-{step}"


class Exchange:
    def __init__(self, address: str, *, is_driver: bool) -> None:
        self.store = TCPStore(
            *parse_address(address), is_master=is_driver, timeout=TIMEOUT, wait_for_workers=False
        )

    def set_value(self, key: str, value: object = None) -> None:
        self.store.set(key, msgspec.msgpack.encode(value))

    def wait_for_value(self, key: str, value_type: Any = None) -> Any:
        return msgspec.msgpack.decode(self.store.get(key), type=value_type)
