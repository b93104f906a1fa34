"""A group pin: one version, with one digest, pinned on every host of a replica."""

import asyncio
import secrets
from collections.abc import Callable, Mapping
from pathlib import Path

from weightcast.errors import ErrorCode, PinRevokedError, RequestRefusedError, WeightcastError
from weightcast.log.lease_table import exceeds_lag
from weightcast.replica.leader import Leader, MemberLink
from weightcast.replica.link import KEEPALIVE_SECONDS, PinPhase, PinStatus
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.pin import Eviction, VersionPin


class GroupPin(VersionPin):
    """The leader's own pin, which also asks every member for one. Its files are this host's.

    It is complete once they all hold theirs. From then on it is bound to those members' links: it
    is revoked for good if one of them closes, and evicted if any host evicts the version.

    `is_valid` tells only what the leader knows. A result that members have computed is certain
    once `call_members` has returned from them.
    """

    def __init__(
        self,
        agent_directory: Path,
        version: int,
        on_release: Callable[[VersionPin], None],
        leader: Leader,
    ) -> None:
        super().__init__(agent_directory, version, on_release)
        self.pin_id = secrets.randbits(63)  # Not reused by a later leader; fits an int64 tensor.
        self.has_changed = asyncio.Event()
        record = leader.versions.read_admission_record()
        self.host_count = record.partition.count
        self._leader = leader
        self._members: dict[int, MemberLink] = {}  # Set when the pin becomes complete.
        # The lowest of the members.
        self._phase = PinPhase.LOADED if self.host_count == 1 else PinPhase.WAITING
        self._failure_cause = ""
        self._is_revoked = False
        self._member_eviction: Eviction | None = None
        self._member_eviction_cause: tuple[str, str] | None = None
        # Members are about to receive the current version, but not an older one.
        self._was_current = version == record.current_version
        self.is_awaiting_admission = False  # The host's lease then covers its version.
        self.may_admit = False
        self.is_recorded = False  # Every member's host has had a floor of at least this version.

    @property
    def is_complete(self) -> bool:
        return len(self._members) == self.host_count - 1 and not self._is_revoked

    def is_valid(self) -> bool:
        return not self._is_revoked and super().is_valid()

    def check(self) -> None:
        self._check_known_state()

    def check_available(self) -> None:
        if not self.is_complete and (cause := self.describe_wait()):
            raise RequestRefusedError(cause, ErrorCode.VERSION_UNAVAILABLE)

    def check_version_order(self) -> None:
        if not self.is_recorded:
            raise RequestRefusedError(f"not every host has recorded version={self.version} yet")
        self._leader.check_version_order(self.version, self._members.values())

    def describe_wait(self) -> str:
        return self._leader.describe_wait(self.version, self.host_count, self.pin_id)

    def get_eviction(self) -> Eviction | None:
        evictions = [item for item in (super().get_eviction(), self._member_eviction) if item]
        if not evictions:
            return None
        deadline = min(item.deadline_boot_seconds for item in evictions)
        return Eviction(self.version, deadline, any(item.is_urgent for item in evictions))

    def describe_eviction(self) -> tuple[str, str]:
        return self._member_eviction_cause or super().describe_eviction()

    def release(self) -> None:
        self._leader.remove_pin(self)
        super().release()

    async def wait_for_phase(self, phase: PinPhase | None) -> None:
        """Wait for every member to reach `phase`; with None, only for the end of the pin.

        Raises PinRevokedError, or WeightcastError if a member's engine has failed.
        """
        await self._wait_until(lambda: phase is not None and self._phase >= phase)

    async def prepare_admission(self) -> None:
        """Raise the members' floors to this version. Raises as `wait_for_phase` does.

        Call it once the engine runs the version: no later group can return to an older one.
        """
        self.may_admit = True
        self._leader.send_changed_state()
        await self._wait_until(lambda: self.is_recorded)

    async def call_members(self, payloads: Mapping[int, bytes]) -> dict[int, bytes]:
        """Pass a payload to the engine of each partition index, and return the replies.

        A member replies only if its pin is still valid afterward. Raises as `wait_for_phase` does.
        """
        self._check_known_state()
        assert self.is_complete, f"the pin on version={self.version} is not complete"
        calls = {
            index: self._members[index].send_call(self.pin_id, payload)
            for index, payload in payloads.items()
        }
        replies = {}
        for index, call in calls.items():
            if (reply := await call) is None:
                self._check_engines()
                self._revoke(ErrorCode.VERSION_EVICTED, f"partition {index} has lost its pin")
                raise self._create_revocation_error()
            replies[index] = reply
        return replies

    async def check_members(self) -> None:
        """Require that every member's pin is still valid. Raises as `wait_for_phase` does."""
        await self.call_members(dict.fromkeys(range(1, self.host_count), b""))

    def apply_member_states(self, newest_version: int) -> bool:
        """Called on the event loop. Return whether the pin has changed."""
        previous = self._get_observed_state()
        members, phases = self._members or self._leader.members, []
        for index, member in members.items():
            if member.close_cause:
                cause = f"partition {index} was lost: {member.close_cause}"
                self._revoke(ErrorCode.WORKER_LOST, cause)
            elif status := member.state.pins.get(self.pin_id):
                phases.append(status.phase)
                self._apply_status(index, status)
        phases += [PinPhase.WAITING] * (self.host_count - 1 - len(phases))
        self._phase = min(phases, default=PinPhase.LOADED)
        if self._phase >= PinPhase.PINNED:
            self._members = dict(members)
            self.is_recorded |= all(
                member.state.recorded_version >= self.version for member in members.values()
            )
        elif not self._failure_cause and self._should_abandon(newest_version):
            self._revoke(ErrorCode.VERSION_EVICTED, self.describe_wait())
        has_changed = previous != self._get_observed_state()
        if has_changed:
            self.has_changed.set()
        return has_changed

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while True:
            self.has_changed.clear()
            self._check_known_state()
            self._check_engines()
            if predicate():
                return
            await self.has_changed.wait()

    def _get_observed_state(self) -> tuple[object, ...]:
        return self._phase, self.is_recorded, self._failure_cause, self._member_eviction

    def _apply_status(self, index: int, status: PinStatus) -> None:
        if status.phase is PinPhase.FAILED:
            self._failure_cause = f"partition {index}: {status.cause}"
        if status.eviction_remaining_seconds is None or self._is_revoked:
            return
        deadline = get_boot_seconds() + status.eviction_remaining_seconds
        known = self._member_eviction
        if (
            known is None
            or status.is_eviction_urgent > known.is_urgent
            or deadline < known.deadline_boot_seconds - KEEPALIVE_SECONDS  # Not network jitter.
        ):
            message = f"the host of partition {index} needs the slot of version={self.version}"
            self._member_eviction_cause = ErrorCode.VERSION_EVICTED, message
            self._member_eviction = Eviction(self.version, deadline, status.is_eviction_urgent)

    def _should_abandon(self, newest_version: int) -> bool:
        """A member that is behind is waited for, so a slow one cannot prevent every version."""
        if newest_version <= self.version or not self.describe_wait():
            return False
        members = self._leader.members.values()
        return (
            not self._was_current
            or exceeds_lag(self.version, newest_version)
            or len(members) < self.host_count - 1
            or any(
                member.state.current_version >= self.version
                and member.lacks_version(self.version, self.pin_id)
                for member in members
            )
        )

    def _revoke(self, code: str, cause: str) -> None:
        if not self._is_revoked:
            message = f"the replica's pin on version={self.version} has ended: {cause}"
            self._member_eviction_cause = code, message
            self._member_eviction = Eviction(self.version, 0.0, is_urgent=True)
            self._is_revoked = True
            self.has_changed.set()
            self._leader.versions.announce_changes()

    def _check_engines(self) -> None:
        if self._failure_cause:
            raise WeightcastError(self._failure_cause)

    def _check_known_state(self) -> None:
        if self._is_revoked:
            raise self._create_revocation_error()
        super().check()

    def _create_revocation_error(self) -> PinRevokedError:
        code, message = self.describe_eviction()
        return PinRevokedError(message, code)
