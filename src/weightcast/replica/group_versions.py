"""The versions on a host that may be part of a replica. Its agent's options decide the role."""

import asyncio
import os
from collections.abc import Callable

from msgspec.structs import replace

from weightcast.config import ClusterConfig
from weightcast.errors import ErrorCode, RequestRefusedError
from weightcast.format.partition import Partition
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.leader import Leader
from weightcast.replica.link import DEFAULT_HOST_TIMEOUT_SECONDS, LeaderState
from weightcast.replica.member import Member, Membership, OpenPartition
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import call_on_loop, cancel_tasks, start_task
from weightcast.versions.archive_link import ArchiveLinks
from weightcast.versions.link import REPORT_INTERVAL_SECONDS, EngineLoad, WorkerReport
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin
from weightcast.versions.state import VersionLoad, WorkerCounters, WorkerState, truncate_cause


class GroupVersions(LocalVersions):
    """On a leader, every pin is a `GroupPin`. A member refuses to pin, and follows its leader.

    On a host outside a replica, it equals `LocalVersions`. Create it on the event loop, call
    `run`, and pass the links that arrive at REPLICA_LINK_PATH to `leader.serve_member`.

    The replica admits by the leader's admission record, so the leader's lease gives it P5. The
    members' floors carry P3 from one leader to the next.
    """

    _pins_check_revocations = False  # A worker checks each token itself, and keeps its models.

    def __init__(
        self,
        agent_directory: str | os.PathLike[str],
        open_partition: OpenPartition,
        host_timeout_seconds: float = DEFAULT_HOST_TIMEOUT_SECONDS,
    ) -> None:
        self.leader = Leader(self, host_timeout_seconds)
        self.member = Member(self, open_partition, host_timeout_seconds, self._report_as_member)
        self.engine_load: EngineLoad | None = None  # For the next report.
        self._has_changed = asyncio.Event()
        self._host_timeout_seconds = host_timeout_seconds
        self._listen_address = ""  # A worker has its address in its state instead.
        super().__init__(agent_directory)
        self._archive_links = ArchiveLinks(self._directory)
        loop = asyncio.get_running_loop()
        self.add_change_callback(lambda: call_on_loop(loop, self._has_changed.set))

    @property
    def is_member(self) -> bool:
        return self.read_admission_record().partition.index > 0

    async def run(self, config: ClusterConfig) -> None:
        membership: Membership | None = None
        tasks: set[asyncio.Task[None]] = set()
        try:
            while True:
                self._has_changed.clear()
                if (selected := self._select_membership(membership)) != membership:
                    await cancel_tasks(tasks)
                    if membership := selected:
                        start_task(tasks, self.member.follow_leader(config, membership))
                self.member.send_changed_state()
                self.leader.update_pins()
                self._link.send_report()
                while not await wait_for_event(self._has_changed, REPORT_INTERVAL_SECONDS):
                    self._link.send_report()  # A keepalive, which shows that this loop runs.
        finally:
            await self.leader.close_links()
            await cancel_tasks(tasks)

    def describe_wait(self, version: int) -> str:
        """Return why the other hosts cannot pin `version` now, or an empty string."""
        return self.leader.describe_wait(version, self.read_admission_record().partition.count)

    def get_current_version(self) -> int:
        self.check_not_member()
        return super().get_current_version()

    def pin_version(self, version: int, digest: str | None = None) -> VersionPin:
        """A group pin is not complete yet. Only the current version's waits for other hosts."""
        self.check_not_member()
        pin = super().pin_version(version, digest)
        try:
            record = self.read_admission_record()
            served_partition = Partition(0, pin.host_count if isinstance(pin, GroupPin) else 1)
            if served_partition != record.partition or not pin.partition.includes(served_partition):
                message = f"{version=} has partition {pin.partition}: the agent has just changed"
                raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
            if version != max(record.current_version, self.leader.target_version):
                pin.check_available()
        except RequestRefusedError:
            pin.release()
            raise
        if isinstance(pin, GroupPin):
            self.leader.add_pin(pin)
        return pin

    def check_admission(self, version: int) -> int:
        if not self.read_admission_record().partition.is_whole:
            self.check_not_member()
            self._get_complete_pin(version).check_version_order()
        return super().check_admission(version)

    def report_state(self, state: WorkerState | None = None, lease_version: int = 0) -> None:
        self.leader.reported_state = LeaderState({}, state, lease_version)
        if self.is_member:
            self._report_as_member()
        else:
            super().report_state(state, lease_version)
            self.leader.send_changed_state()

    def get_member_state(self, own_state: WorkerState) -> WorkerState:
        """Return the leader's versions and refusal, without its load, which must count once."""
        if (state := self.member.leader_state.worker) is None:
            cause = truncate_cause(self.member.link_error)
            return WorkerState(
                own_state.address, refusal_code=ErrorCode.NOT_READY, engine_error=cause
            )
        return replace(
            state,
            address=own_state.address,
            active_count=0,
            capacity=0,
            loads=tuple(
                VersionLoad(load.version, phase=load.phase, is_pinned_only=load.is_pinned_only)
                for load in state.loads
            ),
            counters=WorkerCounters(),
            engine_error="",
        )

    def _get_complete_pin(self, version: int) -> GroupPin:
        pins = (pin for pin in self._pins.copy() if isinstance(pin, GroupPin))
        complete_pins = [pin for pin in pins if pin.version == version and pin.is_complete]
        if not complete_pins:
            raise RequestRefusedError(f"not every host of the replica has pinned {version=}")
        return max(complete_pins, key=lambda pin: pin.is_recorded)

    def _create_pin(self, version: int) -> VersionPin:
        partition = self.read_admission_record().partition
        if partition.is_whole or partition.index:
            return super()._create_pin(version)
        return GroupPin(self._directory, version, self._remove_pin, self.leader)

    def _create_report(self) -> WorkerReport:
        report = super()._create_report()
        own_address = report.state.address if report.state else self._listen_address
        return replace(
            report,
            listen_address=self._listen_address,
            linked_leader_address=(
                own_address if self.leader.members else self.member.linked_leader_address
            ),
            silence_timeout_seconds=self._host_timeout_seconds if self._listen_address else 0.0,
            waiting_version=self.leader.waiting_version,
            floor_version=self.member.requested_floor_version,
            target_version=self.leader.target_version or self.member.leader_state.target_version,
            engine_load=self.engine_load,
        )

    def _report_as_member(self) -> None:
        own_state = self.leader.reported_state.worker
        state = self.get_member_state(own_state) if own_state else None
        super().report_state(state, self.member.leader_state.lease_version)

    async def pin_in_archive(self, version: int) -> Callable[[], object]:
        """Return the function that releases the pin, or raise RequestRefusedError."""
        if version >= self.read_admission_record().lease_version:  # Its age protects it.
            return lambda: None
        return await self._archive_links.pin_version(version)

    def check_not_member(self) -> None:
        if (record := self.read_admission_record()).partition.index:
            raise RequestRefusedError(
                f"this host has partition {record.partition} of replica {record.replica!r}; send "
                "requests to a gateway or to the worker with partition 0 "
                f"(leader_address={record.leader_address or 'unknown'})",
                ErrorCode.NOT_REPLICA_LEADER,
            )

    def _select_membership(self, previous: Membership | None) -> Membership | None:
        """The link outlasts a restart of this host's agent, and of the leader's."""
        record = self.read_admission_record()
        if not record.agent_id:
            return previous
        address = record.leader_address or (previous.leader_address if previous else "")
        if not (record.partition.index and address):
            return None
        return Membership(record.replica, record.partition, address)
