"""Replaces a replica's leader that still reports, but with which it cannot serve. No I/O."""

import math
from collections.abc import Collection, Mapping

from weightcast.fleet.messages import HostReport
from weightcast.log.lease_table import exceeds_lag

FAILOVER_TIMEOUT_SECONDS = 10.0


class LeaderFailover:
    """Names the standbys in turn, because each member may reach different ones."""

    def __init__(self) -> None:
        self.deadline_seconds = math.inf  # Finite while a standby should replace `_address`.
        self._address = ""

    def select_leader(
        self,
        ranked_address: str,
        candidates: Mapping[str, HostReport],
        members: Collection[HostReport],
        now_seconds: float,
    ) -> str:
        """Return `ranked_address`, or another key of `candidates` while that process is impaired.

        `candidates` has the host of each responsive process with partition 0, and of
        `ranked_address`. After the deadline, the first whose host has caught up with the members
        takes over.
        """
        min_version = max((member.state.current_version for member in members), default=0)
        is_impaired = bool(_list_standbys(ranked_address, candidates, members))
        eligible_addresses = {
            a for a, host in candidates.items() if host.state.current_version >= min_version
        }
        if not (is_impaired and self._address in eligible_addresses | {ranked_address}):
            self._address, self.deadline_seconds = ranked_address, math.inf
        if not (standbys := _list_standbys(self._address, candidates, members)):
            self.deadline_seconds = math.inf
        elif self.deadline_seconds == math.inf:
            self.deadline_seconds = now_seconds + FAILOVER_TIMEOUT_SECONDS
        standbys = [address for address in standbys if address in eligible_addresses]
        if standbys and now_seconds >= self.deadline_seconds:
            self._address = min(standbys, key=lambda address: (address < self._address, address))
            self.deadline_seconds = now_seconds + FAILOVER_TIMEOUT_SECONDS
        return self._address


def _list_standbys(
    leader_address: str, candidates: Mapping[str, HostReport], members: Collection[HostReport]
) -> list[str]:
    """Return the candidates with which the replica may serve, if it cannot with this leader."""
    leader = candidates[leader_address].state
    addresses = [address for address in candidates if address != leader_address]
    is_serving = leader_address in leader.linked_leader_addresses and any(
        worker.address == leader_address and not leader.get_worker_refusal_code(worker)
        for worker in leader.workers
    )
    if not all(leader_address in member.state.linked_leader_addresses for member in members):
        # While a member's agent is away, `members` has that member's standby instead.
        return [] if is_serving else addresses
    is_behind = any(leader.current_version < member.state.current_version for member in members)
    if is_behind and leader.workers and not is_serving:  # It may wait for a member's floor.
        return addresses
    member_version = min(member.state.current_version for member in members)
    return [
        address
        for address in addresses
        if exceeds_lag(
            leader.current_version, min(candidates[address].state.current_version, member_version)
        )
    ]
