"""The leader's side of a replica: its links from the members, and the pins that span them."""

import asyncio
import itertools
import logging
import math
from collections.abc import Collection
from contextlib import suppress
from typing import Protocol

from weightcast.errors import ProtocolError, RequestRefusedError
from weightcast.log.lease_table import exceeds_lag
from weightcast.replica.link import (
    Call,
    LeaderState,
    MemberMessage,
    MemberState,
    PinPhase,
    PinRequest,
    Rejection,
    ReplicaLink,
    member_frame_decoder,
)
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import call_on_loop
from weightcast.transport.websocket import CONNECTION_ERRORS, LinkChannel
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.local import LocalVersions

logger = logging.getLogger(__name__)

# A member is replaced after it has lacked a standby's version, without progress, for this long.
STANDBY_TAKEOVER_SECONDS = 10.0


class _Pin(Protocol):
    """What the leader uses of a GroupPin."""

    pin_id: int
    version: int
    digest: str
    request_count: int
    is_copied: bool
    may_admit: bool
    is_awaiting_admission: bool
    has_changed: asyncio.Event

    @property
    def is_complete(self) -> bool: ...

    def apply_member_states(self, newest_version: int) -> bool: ...


class MemberLink:
    def __init__(self, leader: "Leader", channel: LinkChannel) -> None:
        self.state: MemberState  # Set before the link is in `Leader.members`.
        self.link = ReplicaLink(
            channel, member_frame_decoder, leader.create_state, self._handle_message
        )
        self.close_cause = ""
        self._standby_version, self._standby_boot_seconds = 0, 0.0  # When a standby first had it.
        self._progress_boot_seconds = 0
        self._comparison_boot_seconds = -math.inf  # Of the last `compute_lag_seconds`.
        self._leader = leader
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[bytes | None]] = {}

    def send_call(self, pin_id: int, payload: bytes) -> asyncio.Future[bytes | None]:
        """The result is None if the member's pin is invalid, or the link closes or times out."""
        call_id = next(self._call_ids)
        reply = self._replies[call_id] = asyncio.get_running_loop().create_future()
        self.link.send_message(Call(call_id, pin_id, payload))
        return reply

    def lacks_version(self, version: int, pin_id: int) -> bool:
        if status := self.state.pins.get(pin_id):
            return status.phase is PinPhase.WAITING
        return version not in self.state.resident_versions

    def compute_lag_seconds(self, standby_version: int) -> float:
        """Record a standby's current version; return how long this member has idled behind one."""
        has_progressed = self.state.progress_boot_seconds != self._progress_boot_seconds
        self._progress_boot_seconds = self.state.progress_boot_seconds
        newest_version = max(self.state.resident_versions, default=0)
        now_seconds = get_boot_seconds()
        is_new_standby = now_seconds - self._comparison_boot_seconds > STANDBY_TAKEOVER_SECONDS
        self._comparison_boot_seconds = now_seconds
        has_caught_up = newest_version >= min(self._standby_version, standby_version)
        is_within_lag = not exceeds_lag(newest_version, standby_version)  # Else it is too late.
        if (has_caught_up and is_new_standby) or (
            is_within_lag and (has_progressed or has_caught_up)
        ):
            self._standby_version, self._standby_boot_seconds = standby_version, now_seconds
        return now_seconds - self._standby_boot_seconds

    def fail_calls(self) -> None:
        for call_id in list(self._replies):
            self._complete_call(call_id, None)

    def _handle_message(self, message: MemberMessage) -> None:
        if isinstance(message, MemberState):
            self._leader.update_member(self, message)
        else:
            self._complete_call(message.call_id, message.payload)

    def _complete_call(self, call_id: int, payload: bytes | None) -> None:
        if (reply := self._replies.pop(call_id, None)) is not None and not reply.done():
            reply.set_result(payload)


class Leader:
    """Create it on the event loop. Any thread may add and remove pins, and read the members."""

    def __init__(self, versions: LocalVersions, host_timeout_seconds: float) -> None:
        self.versions = versions
        self.members: dict[int, MemberLink] = {}  # By partition index.
        self.reported_state = LeaderState()  # Without the pins.
        self.target_version = 0  # The head when the previous one was complete; 0 once complete.
        self._complete_version = 0
        self._has_admitted = False
        self._join_head_version = 0  # The head when the last member joined.
        self._host_timeout_seconds = host_timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._pins: dict[int, _Pin] = {}
        self._channels: set[LinkChannel] = set()

    @property
    def waiting_version(self) -> int:
        """The oldest version on which a new request waits to be admitted; 0 if there is none."""
        pins = self._pins.copy().values()
        return min((pin.version for pin in pins if pin.is_awaiting_admission), default=0)

    def add_pin(self, pin: _Pin) -> None:
        self._pins[pin.pin_id] = pin
        self.send_changed_state()

    def remove_pin(self, pin: _Pin) -> None:
        self._pins.pop(pin.pin_id, None)
        call_on_loop(self._loop, pin.has_changed.set)
        self.send_changed_state()

    def send_changed_state(self) -> None:
        if self.members:
            call_on_loop(self._loop, self._send_to_members)

    def describe_wait(self, version: int, partition_count: int, pin_id: int = -1) -> str:
        """Name the partitions that cannot pin `version` now, or return an empty string."""
        members = self.members.copy()
        if indexes := [index for index in range(1, partition_count) if index not in members]:
            return f"the replica has no link from partitions {indexes}"
        if indexes := sorted(
            i for i, item in members.items() if item.lacks_version(version, pin_id)
        ):
            return f"partitions {indexes} of the replica do not have {version=}"
        return ""

    def create_state(self) -> LeaderState:
        pins = {
            pin_id: PinRequest(
                pin.version, pin.digest, pin.request_count, pin.is_copied, pin.may_admit
            )
            for pin_id, pin in self._pins.copy().items()
        }
        state = self.reported_state
        return LeaderState(
            pins, state.worker, state.lease_version, self.target_version, self._has_admitted
        )

    def check_version_order(self, version: int, members: Collection[MemberLink]) -> None:
        """Raise RequestRefusedError if an earlier group may have admitted a newer version (P3).

        Whatever it admitted was first recorded on each member's host, so a member's floor covers
        the groups that its host was in. A group of processes that have never served needs the head.
        """
        states = [member.state for member in members]
        floor_versions = [state.floor_version or math.inf for state in states]
        if not (self._has_admitted or any(state.has_served for state in states)):
            head_version = self.versions.read_admission_record().head_version
            floor_versions.append(min(self._join_head_version, head_version))
        if version < (floor_version := max(floor_versions, default=0)):
            needed = "a version on every host" if floor_version == math.inf else f"{floor_version=}"
            raise RequestRefusedError(
                f"another leader of the replica may have served a version newer than {version=}; "
                f"it waits for {needed}"
            )
        if not self._has_admitted:
            self._has_admitted = True
            self.send_changed_state()

    def update_pins(self) -> None:
        """Apply the members' states and this host's current version."""
        record, pins = self.versions.read_admission_record(), self._pins.copy().values()
        newest_version = max(record.current_version, self.target_version)
        if sum(pin.apply_member_states(newest_version) for pin in pins):
            self.versions.announce_changes()
        if (version := self._select_target_version(record, pins)) != self.target_version:
            self.target_version = version
            self._send_to_members()
            self.versions.announce_changes()

    def update_member(self, member: MemberLink, state: MemberState) -> None:
        index = state.partition.index
        if self.members.get(index) is not member:
            self._accept_member(member, state)
            self._join_head_version = self.versions.read_admission_record().head_version
            logger.info("member joined: partition=%s", state.partition)
        member.state = state
        self.members[index] = member
        member.link.send_changed_state()  # A pin may have been added while it was joining.
        self.update_pins()

    async def serve_member(self, channel: LinkChannel) -> None:
        member, cause = MemberLink(self, channel), "the connection was closed"
        self._channels.add(channel)
        try:
            await member.link.run(self._host_timeout_seconds)
        except CONNECTION_ERRORS as error:
            cause = str(error) or cause
            if isinstance(error, ProtocolError):
                with suppress(*CONNECTION_ERRORS):
                    async with asyncio.timeout(self._host_timeout_seconds):
                        await channel.send_messages([Rejection(cause)])
        finally:
            self._channels.remove(channel)
            member.close_cause = cause
            if member in self.members.values():
                logger.warning("member lost: partition=%s cause=%r", member.state.partition, cause)
                del self.members[member.state.partition.index]
                self.update_pins()
                member.fail_calls()

    async def close_links(self) -> None:
        await asyncio.gather(*map(LinkChannel.close, self._channels))

    def _select_target_version(self, record: AdmissionRecord, pins: Collection[_Pin]) -> int:
        """Hosts that publishes outpace would otherwise each skip other versions."""
        complete_versions = (pin.version for pin in pins if pin.is_complete)
        self._complete_version = max(complete_versions, default=self._complete_version)
        version, head_version = self.target_version, record.head_version
        if self._complete_version < (waiting_version := self.waiting_version):
            version = waiting_version
        can_pin = record.current_version <= version or any(pin.version == version for pin in pins)
        is_useful = self._complete_version < version <= head_version
        if can_pin and is_useful and not exceeds_lag(version, head_version):
            return version
        return 0 if head_version == self._complete_version else head_version

    def _send_to_members(self) -> None:
        for member in self.members.values():
            member.link.send_changed_state()

    def _accept_member(self, member: MemberLink, state: MemberState) -> None:
        """Raise ProtocolError unless `member` may serve its partition."""
        record, partition = self.versions.read_admission_record(), state.partition
        is_member = (
            (record.replica, record.partition.index) == (state.replica, 0)
            and 0 < partition.index < partition.count == record.partition.count
            and member not in self.members.values()
        )
        if member.close_cause:
            raise ProtocolError(member.close_cause)
        if not is_member:
            raise ProtocolError(
                f"it has partition {record.partition} of replica {record.replica!r}, so it cannot "
                f"lead partition {partition} of replica {state.replica!r}"
            )
        if (other := self.members.get(partition.index)) is not None:
            if other.compute_lag_seconds(state.current_version) < STANDBY_TAKEOVER_SECONDS:
                raise ProtocolError(f"another process already serves partition {partition}")
            # Its next message ends its link.
            other.close_cause = f"a standby replaced it: it lacks version={state.current_version}"
            logger.warning("member lost: partition=%s cause=%r", partition, other.close_cause)
            other.fail_calls()
