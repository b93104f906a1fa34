"""A member's side of a replica: it pins and loads what its leader has pinned, and answers calls."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import aiohttp

from weightcast.config import ClusterConfig
from weightcast.errors import ProtocolError, RequestRefusedError, WeightcastError
from weightcast.format.partition import Partition
from weightcast.replica.link import (
    REPLICA_LINK_PATH,
    Call,
    LeaderMessage,
    LeaderState,
    MemberState,
    PinPhase,
    PinRequest,
    PinStatus,
    Rejection,
    ReplicaLink,
    Reply,
    leader_frame_decoder,
)
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import start_task, wait_uninterrupted
from weightcast.transport.http_connector import create_connector
from weightcast.transport.websocket import CONNECTION_ERRORS, dial_link
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin
from weightcast.versions.state import truncate_cause

logger = logging.getLogger(__name__)

REDIAL_DELAY_SECONDS = 0.2


class PartitionModel:
    """One version's partition in a member's engine. This base class only holds the pin."""

    async def load(self) -> None:
        """May be cancelled."""

    def handle_call(self, payload: bytes) -> bytes | Awaitable[bytes]:
        """Answer the leader's `GroupPin.call_members`. Later calls do not wait for this one."""
        raise ProtocolError("the leader runs an engine that this process does not")

    async def close(self) -> None:
        """Stop reading the version's files. Also called after a failed or cancelled `load`."""


OpenPartition = Callable[[VersionPin], PartitionModel]


class Membership(NamedTuple):
    replica: str
    partition: Partition
    leader_address: str


@dataclass
class _MemberPin:
    pin: VersionPin
    phase: PinPhase = PinPhase.PINNED
    cause: str = ""
    model: PartitionModel | None = None  # While it is loaded.
    is_released: asyncio.Event = field(default_factory=asyncio.Event)  # By the leader.
    is_closed: asyncio.Event = field(default_factory=asyncio.Event)


class Member:
    """Create and call it on the event loop. `on_change` follows each change of `leader_state`."""

    def __init__(
        self,
        versions: LocalVersions,
        open_partition: OpenPartition,
        host_timeout_seconds: float,
        on_change: Callable[[], None],
    ) -> None:
        self.leader_state = LeaderState()
        self.link_error = "the origins know no process with partition 0"  # Empty while linked.
        self._versions = versions
        self._open_partition = open_partition
        self._host_timeout_seconds = host_timeout_seconds
        self._on_change = on_change
        self._link: ReplicaLink[LeaderMessage] | None = None
        self._leader_address = ""
        self._has_served = False
        self._floor_version = 0
        self._pins: dict[int, _MemberPin] = {}  # By pin ID.
        self._closing_pins: list[_MemberPin] = []
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def linked_leader_address(self) -> str:
        return "" if self.link_error else self._leader_address

    @property
    def requested_floor_version(self) -> int:
        """At least 1 if the leader admits requests, and otherwise 0."""
        state = self.leader_state
        versions = (request.version for request in state.pins.values() if request.may_admit)
        return max(versions, default=int(state.has_admitted))

    def send_changed_state(self) -> None:
        if self._link is not None:
            self._link.send_changed_state()

    def find_pin(self, pin_id: int) -> VersionPin | None:
        """Thread-safe."""
        held = self._pins.get(pin_id)
        return held.pin if held else None

    async def follow_leader(self, config: ClusterConfig, membership: Membership) -> None:
        """Redial until cancelled."""
        self._leader_address = membership.leader_address
        try:
            async with aiohttp.ClientSession(
                connector=create_connector(), timeout=aiohttp.ClientTimeout()
            ) as session:
                while True:
                    try:
                        await self._run_link(session, config, membership)
                    except CONNECTION_ERRORS as error:
                        self._end_link(membership, str(error) or "timed out")
                    await asyncio.sleep(REDIAL_DELAY_SECONDS)
        finally:
            self._end_link(membership, "the link was closed")
            await wait_uninterrupted(list(self._tasks))

    async def _run_link(
        self, session: aiohttp.ClientSession, config: ClusterConfig, membership: Membership
    ) -> None:
        async with (
            asyncio.timeout(self._host_timeout_seconds) as dial_timeout,
            dial_link(session, config, membership.leader_address, REPLICA_LINK_PATH) as channel,
        ):
            dial_timeout.reschedule(None)
            self._link = ReplicaLink(
                channel,
                leader_frame_decoder,
                lambda: self._update_state(membership),
                self._handle_message,
            )
            await self._link.run(self._host_timeout_seconds)

    def _end_link(self, membership: Membership, cause: str) -> None:
        link_error = f"no link to the replica's leader {membership.leader_address}: {cause}"
        if link_error != self.link_error:
            logger.info("leader lost: leader=%s cause=%r", membership.leader_address, cause)
        self._link, self.link_error = None, link_error
        self._apply_leader_state(LeaderState())

    def _handle_message(self, message: LeaderMessage) -> None:
        if isinstance(message, Rejection):
            self._has_served = False
            raise ProtocolError(message.cause)
        if isinstance(message, LeaderState):
            if self.link_error:  # The link is new.
                self._floor_version = 0
            self._has_served |= message.has_admitted
            self.link_error = ""
            self._apply_leader_state(message)
        elif self._link is not None:
            self._answer_call(self._link, message)

    def _apply_leader_state(self, state: LeaderState) -> None:
        self.leader_state = state
        for pin_id, held in list(self._pins.items()):
            if (request := state.pins.get(pin_id)) is None:
                self._closing_pins.append(self._pins.pop(pin_id))
                held.is_released.set()
            else:
                held.pin.request_count = request.request_count
                if request.is_copied and held.phase is PinPhase.LOADED:
                    held.pin.mark_copied()
        self.send_changed_state()
        self._on_change()

    def _answer_call(self, link: ReplicaLink[LeaderMessage], call: Call) -> None:
        if (held := self._pins.get(call.pin_id)) is None:
            link.send_message(Reply(call.call_id, None))
            return

        def send_reply(payload: bytes | None) -> None:
            is_valid = held.pin.is_valid()  # After the read, as for any pin.
            link.send_message(Reply(call.call_id, payload if is_valid else None))

        async def wait_for_reply(result: Awaitable[bytes]) -> None:
            try:
                send_reply(await result)
            except Exception as error:
                fail_call(error)

        def fail_call(error: Exception) -> None:
            self._record_failure(held, error)
            send_reply(None)

        try:
            result = call.payload and (held.model.handle_call(call.payload) if held.model else None)
        except Exception as error:
            fail_call(error)
            return
        if result is None or isinstance(result, bytes):
            send_reply(result)
        else:
            start_task(self._tasks, wait_for_reply(result))

    def _update_state(self, membership: Membership) -> MemberState:
        """Take the requested pins that the host can give now, and return the result."""
        pins = {
            pin_id: self._update_pin(pin_id, request, membership.partition)
            for pin_id, request in self.leader_state.pins.items()
        }
        record = self._versions.read_admission_record()
        if version := record.floor_version:  # It decreases only in a new cluster.
            self._floor_version = min(self._floor_version or version, version)
        return MemberState(
            membership.replica,
            membership.partition,
            record.current_version,
            self._versions.list_resident_versions(),
            pins,
            record.progress_boot_seconds,
            self._floor_version,
            self._has_served,
            record.floor_version,
        )

    def _update_pin(self, pin_id: int, request: PinRequest, partition: Partition) -> PinStatus:
        if (held := self._pins.get(pin_id)) is None:
            try:
                held = self._pins[pin_id] = _MemberPin(self._pin_partition(request, partition))
            except (RequestRefusedError, OSError) as error:  # No descriptor may be free.
                return PinStatus(PinPhase.WAITING, str(error))
            start_task(self._tasks, self._hold_pin(held))
        if (eviction := held.pin.get_eviction()) is None:
            return PinStatus(held.phase, held.cause)
        return PinStatus(held.phase, held.cause, eviction.remaining_seconds, eviction.is_urgent)

    def _pin_partition(self, request: PinRequest, partition: Partition) -> VersionPin:
        pin = LocalVersions.pin_version(self._versions, request.version, request.digest)
        if not pin.partition.includes(partition):  # The agent was restarted with other options.
            pin.release()
            raise RequestRefusedError(f"the host has partition {pin.partition}, not {partition}")
        pin.request_count = request.request_count
        return pin

    async def _hold_pin(self, held: _MemberPin) -> None:
        try:
            await run_until_stopped(held.is_released, self._serve_partition(held))
        finally:
            held.pin.release()
            held.is_closed.set()
            self._closing_pins = [other for other in self._closing_pins if other is not held]

    async def _serve_partition(self, held: _MemberPin) -> None:
        for other in list(self._closing_pins):  # The engine may hold only one version.
            await other.is_closed.wait()
        try:
            held.pin.check_files()
            model = self._open_partition(held.pin)
            try:
                await model.load()
                held.pin.check_files()
                held.phase, held.model = PinPhase.LOADED, model
                self.send_changed_state()
                await asyncio.Event().wait()
            finally:
                held.model = None
                await model.close()
        except Exception as error:
            self._record_failure(held, error)

    def _record_failure(self, held: _MemberPin, error: Exception) -> None:
        self.send_changed_state()
        if held.pin.is_valid():  # Otherwise the eviction is the cause, and is reported.
            held.phase, held.cause = PinPhase.FAILED, truncate_cause(str(error) or repr(error))
            logger.error(
                "the engine failed on version=%d: %s",
                held.pin.version,
                held.cause,
                exc_info=not isinstance(error, WeightcastError | OSError),
            )
