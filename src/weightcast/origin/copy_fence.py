"""Keeps a cluster and its backup at other addresses, which share a cluster_id, apart."""

import asyncio
from collections.abc import Sequence

from weightcast.archive.objects import ownership
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.errors import ConfigurationError, InsufficientSpaceError


class CopyFence:
    def __init__(self, catalog: ObjectCatalog, cluster_id: str, origins: Sequence[str]) -> None:
        self.addresses = ",".join(origins)
        self._catalog = catalog
        self._bucket = catalog.bucket
        self._cluster_id = cluster_id
        self._origins = frozenset(origins)
        self._owner_addresses = ""  # As of the last read.
        self._is_takeover_due = False
        self._has_seen_running_copy = False

    @property
    def is_fenced(self) -> bool:
        return self._is_copy(self._owner_addresses) and not self._is_takeover_due

    def raise_if_fenced(self) -> None:
        """Not PublisherFencedError: the copy imports an entry whose record was in flight."""
        if self.is_fenced:
            raise ConfigurationError(
                f"a copy of this cluster at {self._owner_addresses!r:.300} has taken over the "
                f"archive {self._bucket.url}, so these origins can change nothing more"
            )

    async def take_ownership(self) -> None:
        """Call it at each start. Raises ConfigurationError while any origin of a copy runs."""
        heartbeats = await self._read_copy_heartbeats()
        for _ in range(ownership.HEARTBEAT_TIMEOUT_SECONDS if heartbeats else 0):
            await asyncio.sleep(1)  # In steps, so that a stall of the storage does not count.
            if new_heartbeats := await self._read_copy_heartbeats() - heartbeats:
                self._has_seen_running_copy = True
                raise ConfigurationError(
                    f"the origins {new_heartbeats.pop().addresses!r:.300} run a copy of this "
                    f"cluster on the archive {self._bucket.url}: stop one of the two"
                )
        await self._read_owner()
        self._is_takeover_due = bool(heartbeats) or self._is_copy(self._owner_addresses)
        await self.confirm_ownership()

    async def confirm_ownership(self) -> None:
        if not self._is_takeover_due:
            await self._read_owner()
            return self.raise_if_fenced()
        try:
            await self._catalog.call_storage(
                ownership.write_owner_addresses, self._bucket, self._cluster_id, self.addresses
            )
            self._owner_addresses, self._is_takeover_due = self.addresses, False
        except InsufficientSpaceError:  # Only an active origin frees space, so it retries later.
            if self._has_seen_running_copy:  # The full storage may have stopped its heartbeats.
                raise

    async def _read_owner(self) -> None:
        self._owner_addresses = await self._catalog.call_storage(
            ownership.read_owner_addresses, self._bucket, self._cluster_id
        )

    async def _read_copy_heartbeats(self) -> set[ownership.Heartbeat]:
        heartbeats = [
            await self._catalog.call_storage(ownership.read_heartbeat, self._bucket, index)
            for index in range(len(self._origins))
        ]
        return {
            heartbeat
            for heartbeat in heartbeats
            if heartbeat.cluster_id == self._cluster_id and self._is_copy(heartbeat.addresses)
        }

    def _is_copy(self, addresses: str) -> bool:
        """Two origin lists with a common address belong to one cluster, whose list is changing."""
        return bool(addresses) and self._origins.isdisjoint(addresses.split(","))
