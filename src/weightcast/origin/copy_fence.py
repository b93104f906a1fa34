"""Keeps a cluster and its backup, which share a cluster_id, apart."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from blake3 import blake3

from weightcast.archive.objects import ownership
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.errors import ConfigurationError, InsufficientSpaceError
from weightcast.log.lease_file import get_directory_id
from weightcast.log.rounds import get_majority_count
from weightcast.system.runtime import get_boot_seconds


class CopyFence:
    def __init__(
        self,
        catalog: ObjectCatalog,
        cluster_id: str,
        origins: Sequence[str],
        lease_table_id: str | None = None,
        origin_index: int = 0,
    ) -> None:
        """A heartbeat with `lease_table_id` is this origin's own, even with another origin list."""
        self.addresses = ",".join(origins)
        self._catalog = catalog
        self._bucket = catalog.bucket
        self._cluster_id = cluster_id
        self._origins = frozenset(origins)
        self._lease_table_id = lease_table_id
        self._own_address = origins[origin_index]
        self._stopped_heartbeats: set[ownership.Heartbeat] = set()  # With this origin's address.
        self._predecessors: set[frozenset[str]] = set()  # The origin lists that this one replaces.
        self._owner_addresses = ""  # As of the last read.
        self._read_seconds = -math.inf  # The boot time at the start of that read.
        self._is_takeover_due = False
        self._has_seen_running_copy = False
        self._has_copy_run = False  # Since the lease table was saved, if it was.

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

    async def take_ownership(self, *, has_active_quorum: bool = False) -> bool:
        """Call it at each start. Return whether a copy has run since this cluster last did.

        Raises ConfigurationError while any origin of a copy runs. With `has_active_quorum`, the
        peers have already found that none has the same addresses.
        """
        if self._has_seen_running_copy and await self._read_addresses(
            self._get_replacement_marker_name(self._origins)
        ):  # An owner that has replaced these origins stays one.
            await self._read_owner()
            self.raise_if_fenced()
        if heartbeats := await self._read_copy_heartbeats():
            # A peer may overwrite the owner during the watch.
            self._record_predecessors(await self._read_addresses(self._cluster_id), heartbeats)
            await self._watch_heartbeats(heartbeats, self._read_copy_heartbeats, needs_writes=True)
        if not has_active_quorum:
            await self._watch_own_address()
        await self._read_owner()
        self._record_predecessors(self._owner_addresses, heartbeats)
        self._is_takeover_due = bool(self._predecessors)
        await self.confirm_ownership()
        return self._has_copy_run

    async def confirm_ownership(self, max_age_seconds: float = 0.0) -> None:
        if not self._is_takeover_due:
            if get_boot_seconds() - self._read_seconds >= max_age_seconds:
                await self._read_owner()
            self.raise_if_fenced()
            return
        for name in [*map(self._get_replacement_marker_name, self._predecessors), self._cluster_id]:
            if not await self._try_writing_addresses(name):
                return
        self._owner_addresses, self._is_takeover_due = self.addresses, False

    def _record_predecessors(self, owner: str, heartbeats: set[ownership.Heartbeat]) -> None:
        # Those of an earlier release name no origins, and after an upgrade are this cluster's own.
        heartbeats = {heartbeat for heartbeat in heartbeats if heartbeat.addresses}
        lists = [owner] if owner else [heartbeat.addresses for heartbeat in heartbeats]
        self._predecessors = {frozenset(item.split(",")) for item in lists} - {self._origins}
        own_lists = {
            frozenset(heartbeat.addresses.split(","))
            for heartbeat in heartbeats
            if heartbeat.lease_table_id == self._lease_table_id
        }
        # Origins that stopped after writing the owner have replaced none of the heartbeats.
        is_interrupted = not own_lists and len(heartbeats) >= get_majority_count(len(self._origins))
        self._has_copy_run |= is_interrupted or bool(self._predecessors - own_lists)

    def _get_replacement_marker_name(self, origins: frozenset[str]) -> str:
        """The object exists once another origin list has taken over from `origins`."""
        return f"{self._cluster_id}.{blake3(','.join(sorted(origins)).encode()).hexdigest(16)}"

    async def _watch_own_address(self) -> None:
        """A copy in another network can have the same origin list."""
        if heartbeats := await self._read_same_address_heartbeats() - self._stopped_heartbeats:
            await self._watch_heartbeats(  # After a mere reboot, a full storage must delay nothing.
                heartbeats, self._read_same_address_heartbeats, needs_writes=self._has_copy_run
            )
            self._stopped_heartbeats = heartbeats

    async def _read_same_address_heartbeats(self) -> set[ownership.Heartbeat]:
        """Omit one from this origin's data directory: the lock shows that its writer has ended."""
        own_directory_id = get_directory_id(self._lease_table_id or "")
        return {
            heartbeat
            for index, heartbeat in enumerate(await self._read_heartbeats())
            if heartbeat.cluster_id == self._cluster_id
            and not self._is_copy(heartbeat.addresses)
            # Its list may have another order.
            and heartbeat.addresses.split(",")[index : index + 1] == [self._own_address]
            and get_directory_id(heartbeat.lease_table_id) != own_directory_id
        }

    async def _watch_heartbeats(
        self,
        heartbeats: set[ownership.Heartbeat],
        read_heartbeats: Callable[[], Awaitable[set[ownership.Heartbeat]]],
        *,
        needs_writes: bool,
    ) -> None:
        """With `needs_writes`, a storage that refuses the heartbeats does not count as a stop."""
        # After an outage, a running origin needs some seconds to repeat its write.
        for _ in range(ownership.HEARTBEAT_TIMEOUT_SECONDS * (1 + self._has_seen_running_copy)):
            if needs_writes:
                await self._try_writing_addresses(f"{self._cluster_id}.probe")
            await asyncio.sleep(1)
            if new_heartbeats := await read_heartbeats() - heartbeats:
                self._has_seen_running_copy = self._has_copy_run = True
                self._is_takeover_due = False
                addresses = new_heartbeats.pop().addresses
                names = f"{addresses!r:.300}" if addresses else "of an earlier release"
                raise ConfigurationError(
                    f"the origins {names} run a copy of this "
                    f"cluster on the archive {self._bucket.url}: stop one of the two"
                )

    async def _try_writing_addresses(self, name: str) -> bool:
        try:
            await self._catalog.call_storage(
                ownership.write_owner_addresses, self._bucket, name, self.addresses
            )
        except InsufficientSpaceError:  # Only an active origin frees space, so it retries later.
            if self._has_copy_run:  # The full storage may have stopped its heartbeats.
                raise
            return False
        return True

    async def _read_addresses(self, name: str) -> str:
        return await self._catalog.call_storage(ownership.read_owner_addresses, self._bucket, name)

    async def _read_owner(self) -> None:
        start_seconds = get_boot_seconds()
        addresses = await self._read_addresses(self._cluster_id)
        if start_seconds >= self._read_seconds:
            self._owner_addresses, self._read_seconds = addresses, start_seconds

    async def _read_heartbeats(self) -> list[ownership.Heartbeat]:
        return [
            await self._catalog.call_storage(ownership.read_heartbeat, self._bucket, index)
            for index in range(len(self._origins))
        ]

    async def _read_copy_heartbeats(self) -> set[ownership.Heartbeat]:
        return {
            heartbeat
            for heartbeat in await self._read_heartbeats()
            if (heartbeat.cluster_id == self._cluster_id and self._is_copy(heartbeat.addresses))
            or (heartbeat.nonce and not heartbeat.cluster_id)  # Of an earlier release.
        }

    def _is_copy(self, addresses: str) -> bool:
        return bool(addresses) and self._origins != set(addresses.split(","))
