"""Polls how far the other origins' logs and archives have advanced."""

import contextlib
import heapq
import math
from collections import deque
from collections.abc import Callable

from weightcast.errors import WeightcastError
from weightcast.log.entry import get_version
from weightcast.log.messages import MAX_LOG_AGE_SECONDS
from weightcast.origin.log.service import LogService
from weightcast.origin.messages import OriginProgress, ReadProgress
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections, PersistentConnection

POLL_INTERVAL_SECONDS = 0.5
POLL_TIMEOUT_SECONDS = 5.0
_REPLY_COUNT = round(MAX_LOG_AGE_SECONDS / POLL_INTERVAL_SECONDS) + 1


class PeerProgress:
    """`on_progress` receives the replies of active peers, while this origin is active too."""

    def __init__(self, address: str, peers: OriginConnections, log: LogService) -> None:
        self.on_progress: Callable[[OriginProgress], None] = lambda progress: None
        self.on_peer_return: Callable[[], None] = lambda: None
        self._log = log
        self._required_peer_count = peers.config.majority_count - 1
        # Each peer's last replies while it was active, with the boot time of their requests.
        self._replies: dict[PersistentConnection, deque[tuple[float, OriginProgress]]] = {
            peer: deque(maxlen=_REPLY_COUNT) for peer in peers if peer.address != address
        }

    async def run(self) -> None:
        await run_all([self._poll_forever(peer) for peer in self._replies])

    def is_log_current(self) -> bool:
        """Return whether the log has everything that a majority had MAX_LOG_AGE_SECONDS ago."""
        start_seconds = get_boot_seconds() - MAX_LOG_AGE_SECONDS
        head_version = get_version(self._log.head)
        revoked_versions = set(self._log.saved_revoked_versions)
        peer_count = sum(
            any(
                seconds > start_seconds
                and p.head_version <= head_version
                and revoked_versions.issuperset(p.revoked_versions)
                and p.registry_ballot <= self._log.saved_registry_ballot
                for seconds, p in items
            )
            for items in self._replies.values()
        )
        return peer_count >= self._required_peer_count

    def find_checked_version(self) -> float:
        """Return a version before whose commit this origin has missed no change of a setting."""
        ballot = self._log.registry.chosen.ballot
        versions = (
            max((p.head_version for _, p in items if p.registry_ballot <= ballot), default=0)
            for items in self._replies.values()
        )
        return min(heapq.nlargest(self._required_peer_count, versions), default=math.inf)

    def list_first_stored_versions(self) -> list[int]:
        """A peer that has become silent still has its versions."""
        return [items[-1][1].first_stored_version for items in self._replies.values() if items]

    def list_stored_ranges(self) -> list[tuple[int, int]]:
        return [r for items in self._replies.values() if items for r in items[-1][1].stored_ranges]

    def has_every_peer_replied(self) -> bool:
        return all(self._replies.values())

    def count_peers_on(self, file_system_id: str) -> int:
        replies = (items[-1][1] for items in self._replies.values() if items)
        return sum(reply.file_system_id == file_system_id for reply in replies)

    def get_contact_seconds(self) -> float:
        """Return the boot time since which every peer has answered as an active one."""
        times = (items[-1][0] if items else -math.inf for items in self._replies.values())
        return min(times, default=math.inf)

    async def _poll_forever(self, peer: PersistentConnection) -> None:
        last_connection = None  # Of the last poll, if the peer was active.
        while True:
            active_connection = None
            with contextlib.suppress(WeightcastError):
                connection = await peer.wait_connected(POLL_TIMEOUT_SECONDS)
                is_new = connection is not last_connection
                if await self._poll_peer(peer, includes_head_ages=is_new):
                    active_connection = connection
                    if is_new:
                        self.on_peer_return()
            last_connection = active_connection
            await wait_for_poll(POLL_INTERVAL_SECONDS)

    async def _poll_peer(self, peer: PersistentConnection, *, includes_head_ages: bool) -> bool:
        """Return whether both origins are active members of one cluster."""
        request_seconds = get_boot_seconds()
        progress = await peer.call(
            ReadProgress(includes_head_ages), OriginProgress, timeout_seconds=POLL_TIMEOUT_SECONDS
        )
        settings = self._log.settings
        if settings is None or progress.cluster_id != settings.cluster_id:
            return False
        if progress.is_active:
            self._replies[peer].append((request_seconds, progress))
        if is_active := progress.is_active and self._log.is_active:
            self.on_progress(progress)
        return is_active
