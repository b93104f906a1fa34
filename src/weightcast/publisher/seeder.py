"""Keeps one rank linked to the hosts that take its files from it, instead of from the origins.

The rank dials, so a learner needs no port, address or certificate. See journal/partitions.md.
"""

import asyncio
import logging
import time
from collections import defaultdict, deque

from weightcast.broadcast.node import BroadcastNode
from weightcast.broadcast.state.schedule import SEEDER_TIMEOUT_SECONDS
from weightcast.fleet.messages import TreeRoots, WatchTreeRoots
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.store.deltas import MAX_CHAIN_LENGTH
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

MAX_WAIT_SECONDS = 30.0  # P4's bound.
SUBSCRIPTION_SECONDS = 0.5  # From an upload's start until new links are open and hosts subscribe.
POLL_SECONDS = 0.02


def interleave_partitions(manifest: Manifest, windows: list[ChunkRange]) -> list[ChunkRange]:
    """Order `windows` so that all partitions advance together, and every host's link is in use."""
    groups: defaultdict[int | None, list[ChunkRange]] = defaultdict(list)
    for window in windows:
        groups[manifest.files[window.file_index].partition].append(window)
    shares = {item: i / len(group) for group in groups.values() for i, item in enumerate(group)}
    return sorted(windows, key=shares.__getitem__)


class Seeder:
    """Use it on the event loop. Its links stay open between uploads, and close with `node`."""

    def __init__(self, origins: OriginConnections, node: BroadcastNode, rank: int) -> None:
        self._origins = origins
        self._node = node
        self._rank = rank
        self._manifest: Manifest | None = None
        self._start_seconds = 0.0
        self._has_hosts = False
        self._notices: dict[Connection, TreeRoots] = {}
        self._sparse_base_ids: deque[str] = deque(maxlen=MAX_CHAIN_LENGTH)  # Of the last uploads.
        origins.router.add(TreeRoots, self._handle_roots)

    def seed_upload(self, manifest: Manifest, *, is_sparse: bool) -> None:
        """`node` must already serve the upload."""
        if self._manifest is None:
            self._watch_roots()
        self._manifest, self._start_seconds = manifest, time.monotonic()
        if not is_sparse or manifest.base_update_id is None:
            self._sparse_base_ids.clear()
        elif transfer := self._node.find_transfer(manifest.update_id):
            self._sparse_base_ids.append(manifest.base_update_id)
            transfer.older_base_ids = set(self._sparse_base_ids) - {manifest.base_update_id}
        self._update_links(manifest)

    async def wait_for_hosts(self) -> None:
        """Return once the seeded hosts have the last upload, or have stopped taking its chunks."""
        if self._manifest is None or not self._node.has_version(self._manifest.update_id):
            return
        start_seconds = progress_seconds = now_seconds = time.monotonic()
        uploaded_bytes = self._node.uploaded_bytes
        while self._node.is_seeding(self._manifest.update_id) or (
            self._has_hosts and now_seconds < self._start_seconds + SUBSCRIPTION_SECONDS
        ):
            await asyncio.sleep(POLL_SECONDS)
            now_seconds = time.monotonic()
            if self._node.uploaded_bytes != uploaded_bytes:
                uploaded_bytes, progress_seconds = self._node.uploaded_bytes, now_seconds
            is_stalled = now_seconds - progress_seconds > SEEDER_TIMEOUT_SECONDS
            if is_stalled or now_seconds - start_seconds > MAX_WAIT_SECONDS:
                logger.info(
                    "leaving the rest to the origins: update_id=%s", self._manifest.update_id
                )
                return

    def _watch_roots(self) -> None:
        if self._origins.config.fleet_token is None:
            logger.warning(
                "hosts download through the origins, which is slower: "
                "set WEIGHTCAST_FLEET_TOKEN so that this publisher can send to them directly"
            )
            return
        for origin in self._origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchTreeRoots()))

    def _handle_roots(self, connection: Connection, notice: TreeRoots) -> None:
        self._notices = {key: item for key, item in self._notices.items() if not key.is_closed}
        self._notices[connection] = notice
        if self._manifest is not None:
            self._update_links(self._manifest)

    def _update_links(self, manifest: Manifest) -> None:
        """Hosts may follow different origins, so the roots of every origin count."""
        files = [file for file in manifest.files if file.rank == self._rank]
        roots = {root for notice in self._notices.values() for root in notice.partitions.items()}
        addresses = {
            address
            for address, partition in roots
            if partition.count in (1, manifest.partition_count)
            and any(file.is_in_partition(partition) for file in files)
        }
        self._has_hosts = bool(addresses)
        self._node.set_seeded_addresses(addresses, self._rank)
