"""What clients sent and received, and the fault schedule: the checker's only input.

Times are Unix times derived from one monotonic clock on the driver, so clock steps do not reorder
them. A history file is JSON Lines, one tagged record per line, starting with `Setup`.
Each model of a cluster has its own `History`. They share the file and the servers' faults.
"""

import copy
import math
import threading
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from tests.faults.reference import Content

_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    return time.monotonic() + _CLOCK_OFFSET


# process and reload are the external engine's modes, with the mock server.
EngineName = Literal["standin", "transformers", "process", "reload"]


DEFAULT_MODEL = "default"
MODEL_SEED_STRIDE = 1000  # So equal version numbers of two models have different weights.


class ModelSetup(msgspec.Struct, kw_only=True):
    """The fields in which another model's `Setup` differs from that of the first."""

    model: str
    model_bytes: int
    base_model: str | None = None
    worker_hosts: dict[str, str] = {}  # Default: those of the first model.


def list_adapters(count: int, base_model: str, model_bytes: int) -> list[ModelSetup]:
    return [
        ModelSetup(model=f"adapter-{index}", model_bytes=model_bytes, base_model=base_model)
        for index in range(count)
    ]


class Setup(msgspec.Struct, tag=True, kw_only=True):
    """The deployment as its operator configured it."""

    origins: list[str]
    gateways: list[str]
    worker_hosts: dict[str, str]  # Worker address -> its agent's address, or its machine's name.
    model_bytes: int
    step_read_bytes: int = 65536
    max_resident_versions: int = 3
    lease_seconds: float = 60.0
    max_pin_seconds: float = 900.0
    archive_limit_bytes: int | None = None
    uses_publish_async: bool = False  # For every second publish of a learner.
    has_extra_file: bool = False  # Of the stand-in model. It never changes.
    seed: int = 0
    engine: EngineName = "standin"
    is_in_place: bool = False  # Each engine holds one version.
    rank_count: int = 1  # Above 1, a learner is that many ranks of a `DistributedPublisher`.
    partition_count: int = 1
    # Of a replica, `worker_hosts` has only the leader. Leader address -> the same for its members.
    member_hosts: dict[str, dict[str, str]] = {}
    model: str = DEFAULT_MODEL
    base_model: str | None = None  # Of an adapter, whose `worker_hosts` are those of its base.
    other_models: list[ModelSetup] = []  # Only the first model's `Setup` has them.

    def list_other_setups(self) -> list["Setup"]:
        return [
            replace(
                self,
                **asdict(other) | {"worker_hosts": other.worker_hosts or self.worker_hosts},
                seed=self.seed + MODEL_SEED_STRIDE * number,
                rank_count=1,
                other_models=[],
                **{"partition_count": 1, "has_extra_file": False} if other.base_model else {},
            )
            for number, other in enumerate(self.other_models, 1)
        ]

    def list_dependencies(self, worker: str) -> list[str]:
        """Return the workers and hosts that `worker` needs in order to serve, itself included."""
        hosts = {worker: self.worker_hosts[worker], **self.member_hosts.get(worker, {})}
        return [*hosts, *hosts.values()]


def group_replicas(worker_hosts: dict[str, str], partition_count: int) -> dict[str, object]:
    """Return the fields of `Setup` for workers that are ordered by replica, then by partition."""
    items = list(worker_hosts.items())
    replicas = [items[i : i + partition_count] for i in range(0, len(items), partition_count)]
    return {
        "worker_hosts": dict(replica[0] for replica in replicas),
        "member_hosts": {leader: dict(members) for (leader, _), *members in replicas if members},
        "partition_count": partition_count,
    }


# finished: saw finish_reason. error: saw an error object. disconnected, timeout: the transport
# failed or stalled. cancelled: the client closed on purpose. malformed: any other ending.
Outcome = Literal["finished", "error", "disconnected", "timeout", "cancelled", "malformed"]


class ModelRecord(msgspec.Struct, kw_only=True):
    model: str | None = None  # None in a history of one model, and for a fault of servers.


class Completion(ModelRecord, tag=True, kw_only=True, omit_defaults=True):
    """One HTTP request to /v1/completions."""

    address: str
    prompt: str
    seed: int | None  # None: unknown to the client.
    max_tokens: int
    is_stream: bool
    start: float
    session_id: str | None = None
    weight_version: int | None = None  # The request's fields.
    min_weight_version: int | None = None
    resumed_version: int | None = None  # Set when the caller resumes.
    resumed_digest: str | None = None
    resumed_token_ids: list[int] = []
    is_seed_omitted: bool = False  # A resumption then has the `seed` of the first response.
    # The prompt, tokens or model do not belong to the resume token or the session.
    is_resume_altered: bool = False
    pin_start: float | None = None  # When the session or the first attempt began.
    status: int | None = None
    labels: list[tuple[int, str]] = []  # Each distinct (weight_version, weight_digest) received.
    reported_models: list[str] = []  # Each distinct `weight_model` received.
    base_labels: list[tuple[str, int, str]] = []  # Likewise the base's model, version and digest.
    token_ids: list[int] = []
    logprobs: list[float] = []
    reported_seeds: list[int | None] = []  # Each distinct `seed` received.
    first_token_time: float | None = None
    last_token_time: float | None = None
    max_gap_seconds: float = 0.0  # Between two events of a stream.
    end: float = math.inf
    outcome: Outcome = "cancelled"
    error_code: str | None = None
    detail: str = ""

    @property
    def version(self) -> int | None:
        return self.labels[0][0] if self.labels else None

    def find_pinned_version(self, session_versions: Mapping[str, int]) -> int | None:
        version = self.version or self.resumed_version or self.weight_version
        return version or session_versions.get(self.session_id)

    @property
    def output_token_ids(self) -> list[int]:
        return self.resumed_token_ids + self.token_ids

    @property
    def is_new_work(self) -> bool:
        return self.session_id is None and not (self.resumed_version or self.weight_version)


class Session(ModelRecord, tag=True, kw_only=True):
    """A session that a gateway created."""

    session_id: str
    version: int
    start: float
    end: float
    digest: str | None = None  # `weightcast.Client` does not report it.


class LostSession(ModelRecord, tag=True, kw_only=True):
    """A request to create a session that was sent and got no response. It may hold a pin."""

    start: float
    end: float


class SessionDeletion(ModelRecord, tag=True, kw_only=True):
    session_id: str
    is_acknowledged: bool
    start: float
    end: float
    was_expired: bool = False  # The answer was `session_expired`.


# When a learner's deltas are damaged: before the encoder has checked that they rebuild; after that,
# together with their digests, so that no receiver can tell; or after that, without their digests.
# The last stage damages compressed payloads and their digests instead.
CorruptionStage = Literal[
    "before_proof", "before_digest", "after_digest", "compressed_before_digest"
]


class Publish(ModelRecord, tag=True, kw_only=True):
    """One call of `Publisher.publish`. Retries repeat `request_id`, which is also the metadata."""

    publisher: str
    request_id: str
    content: Content
    start: float
    end: float = math.inf
    version: int | None = None
    digest: str | None = None
    error: str | None = None  # The exception's class name, LEARNER_DIED or LEARNER_HUNG.
    detail: str = ""
    rank: int = 0  # The records of one distributed call have the same `publisher` and `start`.

    @property
    def may_commit(self) -> bool:
        """Any other error promises that the attempt published nothing."""
        return self.error in (None, "PublishOutcomeUnknownError", LEARNER_DIED, LEARNER_HUNG)


ROLLBACK_PUBLISHER = "rollback"  # The `publisher` of a rollback, which fences none.
LEARNER_DIED = "LearnerDied"
LEARNER_HUNG = (
    "LearnerHung"  # `publish` outlasted its timeout, and the recorder killed the process.
)


class Entry(msgspec.Struct, frozen=True, array_like=True):
    version: int
    digest: str
    request_id: str | None


class LogRead(ModelRecord, tag=True, kw_only=True):
    """One run of `weightcast versions --json`; `entries` is None if it failed."""

    start: float
    end: float
    entries: list[Entry] | None
    detail: str = ""


class Fetch(ModelRecord, tag=True, kw_only=True):
    """One run of `weightcast fetch`; `weights_sha256` is None if it failed."""

    version: int
    start: float
    end: float
    weights_sha256: str | None
    detail: str = ""


class TokenCount(ModelRecord, tag=True, kw_only=True):
    """The streamed tokens that the load clients received in one short interval."""

    start: float
    end: float
    count: int


class Zones(ModelRecord, tag=True, kw_only=True):
    worker_zones: dict[str, str]  # From the roster.


class UpdateCounters(ModelRecord, tag=True, kw_only=True):
    """Figures from the servers' own counters, from one scheduled publish until the next."""

    version: int
    update_bytes: int  # The lower quartile of the hosts' downloads.
    zone_copies: dict[str, float]  # What each zone downloaded from origins, over `update_bytes`.
    worst_second_share: float  # Of `baseline_steps_per_second`.
    baseline_worst_second_share: float
    baseline_steps_per_second: int


class Fault(ModelRecord, tag=True, kw_only=True):
    """One injected fault. A target is a `HOST:PORT`, or a `HOST` for every process on it."""

    kind: str
    targets: list[str]
    start: float
    end: float | None = None  # None: never repaired.

    def affects(self, address: str) -> bool:
        return address in self.targets or address.rpartition(":")[0] in self.targets


class Restore(ModelRecord, tag=True, kw_only=True):
    """The operator declared a restore from a backup that ends at `head_version`.

    A Publish of ROLLBACK_PUBLISHER records the entry `next_version`.
    """

    head_version: int
    next_version: int
    time: float  # No origin ran at this moment.
    end: float  # `init` had returned.

    def has_skipped(self, version: int | None) -> bool:
        return self.head_version < (version or 0) < self.next_version


def format_server_target(worker_address: str) -> str:
    """Return the fault target that names a worker's external servers."""
    return f"{worker_address}/server"


class Revocation(ModelRecord, tag=True, kw_only=True):
    """One call of `revoke`."""

    version: int
    start: float
    end: float
    is_confirmed: bool


class TagChange(ModelRecord, tag=True, kw_only=True):
    """One call of `tag --move`, or of `untag` if `version` is None."""

    name: str
    version: int | None
    start: float
    is_confirmed: bool = False


class TagRead(ModelRecord, tag=True, kw_only=True):
    tags: dict[str, int]
    start: float


Record = (
    Setup
    | TagChange
    | TagRead
    | Revocation
    | Completion
    | Session
    | LostSession
    | SessionDeletion
    | Publish
    | LogRead
    | Fetch
    | TokenCount
    | Zones
    | UpdateCounters
    | Fault
    | Restore
)
RecordType = TypeVar("RecordType", bound=Record)


class History:
    """One model's records in memory, mirrored to a file if `path` is given. Thread-safe."""

    def __init__(self, setup: Setup, path: Path | None = None) -> None:
        self.setup = setup
        self.models = {setup.model: self}  # The same in every model's history.
        self._records: dict[type, list] = {}
        self._lock = threading.Lock()
        self._file = path.open("wb") if path else None
        if self._file:
            self._file.write(msgspec.json.encode(setup) + b"\n")
        for other_setup in setup.list_other_setups():
            other = self.models[other_setup.model] = copy.copy(self)
            other.setup, other._records = other_setup, {}

    @property
    def base(self) -> "History | None":
        return self.models.get(self.setup.base_model)

    @property
    def has_named_models(self) -> bool:
        return list(self.models) != [DEFAULT_MODEL]

    def add_record(self, record: ModelRecord) -> None:
        """Add it to the model that it names, or else to this one."""
        if isinstance(record, Fault) and record.targets:
            histories = list(self.models.values())
        else:
            if self.has_named_models:
                record.model = record.model or self.setup.model
            histories = [self.models[record.model or self.setup.model]]
        with self._lock:
            for history in histories:
                history._records.setdefault(type(record), []).append(record)
            if self._file and not self._file.closed:
                self._file.write(msgspec.json.encode(record) + b"\n")

    def get_records(self, record_type: type[RecordType], first_index: int = 0) -> list[RecordType]:
        with self._lock:
            return self._records.get(record_type, [])[first_index:]

    def close(self) -> None:
        with self._lock:
            if self._file:
                self._file.close()


def build_history(setup: Setup, records: Iterable[Record]) -> History:
    history = History(setup)
    for record in records:
        history.add_record(record)
    return history


def read_history(path: Path) -> History:
    setup, *records = msgspec.json.Decoder(Record).decode_lines(path.read_bytes())
    return build_history(setup, records)


def read_fault_schedule(path: Path) -> list[Fault]:
    """Read JSON Lines of `{"kind", "targets", "start", "end"}`, with Unix times.

    A fault without targets is one of the learner of its "model", or else of every learner.
    """
    return msgspec.json.Decoder(Fault).decode_lines(path.read_bytes())
