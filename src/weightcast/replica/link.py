"""The link from a member of a replica to its leader, which is the host with partition 0.

Each end sends its whole state when that changes, and as a keepalive. A member's pins end with its
link, so a new link starts from nothing and no message is ever resent.
"""

import asyncio
from collections.abc import Callable
from enum import IntEnum
from typing import Generic, TypeVar

import msgspec

from weightcast.errors import ConnectionFailedError
from weightcast.format.partition import Partition
from weightcast.system.tasks import run_all
from weightcast.transport.websocket import LinkChannel
from weightcast.versions.state import WorkerState

REPLICA_LINK_PATH = "/internal/replica"
DEFAULT_HOST_TIMEOUT_SECONDS = 4.0
KEEPALIVE_SECONDS = 0.25

MessageT = TypeVar("MessageT")


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class PinRequest(msgspec.Struct, frozen=True, array_like=True):
    version: int
    digest: str
    request_count: int
    is_copied: bool
    may_admit: bool  # The leader waits for the host to record the version as its floor.


class LeaderState(_Message, frozen=True):
    """Members repeat the worker's state to their agents, which then evict as the leader's does."""

    pins: dict[int, PinRequest] = {}  # By pin ID.
    worker: WorkerState | None = None
    lease_version: int = 0
    target_version: int = 0
    has_admitted: bool = False  # With any members.


class PinPhase(IntEnum):
    WAITING = 0  # The host cannot pin the version yet.
    FAILED = 1  # It is pinned, but the engine cannot load it.
    PINNED = 2
    LOADED = 3


class PinStatus(msgspec.Struct, frozen=True, array_like=True):
    phase: PinPhase
    cause: str = ""  # Of WAITING and FAILED.
    eviction_remaining_seconds: float | None = None
    is_eviction_urgent: bool = False


class MemberState(_Message, frozen=True):
    replica: str
    partition: Partition
    current_version: int
    resident_versions: list[int]
    pins: dict[int, PinStatus]  # By pin ID.
    progress_boot_seconds: int = 0  # As in its `AdmissionRecord`, so only a change has a meaning.
    # No earlier group has admitted a newer version with this host. 0 while that is unknown.
    floor_version: int = 0
    has_served: bool = False  # With a leader that has admitted, and no rejection since.
    recorded_version: int = 0  # The floor that a new link from this host would have.


class Rejection(_Message, frozen=True):
    cause: str


class Call(_Message, frozen=True):
    call_id: int
    pin_id: int
    payload: bytes  # For the engine. An empty one only checks the pin.


class Reply(_Message, frozen=True):
    call_id: int
    payload: bytes | None  # None if the pin was not valid after the call.


LeaderMessage = LeaderState | Rejection | Call
MemberMessage = MemberState | Reply

leader_frame_decoder = msgspec.msgpack.Decoder(list[LeaderMessage])
member_frame_decoder = msgspec.msgpack.Decoder(list[MemberMessage])


class ReplicaLink(Generic[MessageT]):
    """One end. The messages of one loop iteration share a frame, after the state."""

    def __init__(
        self,
        channel: LinkChannel,
        decoder: msgspec.msgpack.Decoder[list[MessageT]],
        create_state: Callable[[], _Message],
        handle_message: Callable[[MessageT], None],
    ) -> None:
        self._channel = channel
        self._decoder = decoder
        self._create_state = create_state
        self._handle_message = handle_message
        self._outbox: list[_Message] = []
        self._send_event = asyncio.Event()
        self._sent_state: _Message | None = None
        self._is_state_due = False
        # Counted per keepalive, so that a pause of this process does not count against the peer.
        self._silent_seconds = 0.0

    def send_message(self, message: _Message) -> None:
        self._outbox.append(message)
        self._send_event.set()

    def send_changed_state(self) -> None:
        self._is_state_due = True
        self._send_event.set()

    async def run(self, timeout_seconds: float) -> None:
        """End only by raising one of CONNECTION_ERRORS, or what `handle_message` raises."""
        await run_all(
            [self._receive_frames(), self._send_frames(), self._monitor_peer(timeout_seconds)]
        )

    async def _receive_frames(self) -> None:
        while True:
            for message in await self._channel.receive_messages(self._decoder):
                self._handle_message(message)
            self._silent_seconds = 0.0

    async def _send_frames(self) -> None:
        while await self._send_event.wait():
            self._send_event.clear()
            messages, self._outbox = self._outbox, []
            is_state_due, self._is_state_due = self._is_state_due, False
            if is_state_due and (state := self._create_state()) != self._sent_state:
                self._sent_state = state
                messages.insert(0, state)
            if messages:
                await self._channel.send_messages(messages)

    async def _monitor_peer(self, timeout_seconds: float) -> None:
        while self._silent_seconds <= timeout_seconds:
            self._sent_state = None
            self.send_changed_state()
            await asyncio.sleep(KEEPALIVE_SECONDS)
            self._silent_seconds += KEEPALIVE_SECONDS
        raise ConnectionFailedError(f"no message for {timeout_seconds:g} s")
