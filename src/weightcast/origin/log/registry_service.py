"""The changes of the registry that the origins make themselves. While none is due, it sleeps."""

import asyncio
import logging
import secrets
from functools import partial

from msgspec.structs import replace

from weightcast.errors import WeightcastError
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import MAX_LOG_AGE_SECONDS
from weightcast.log.registry import Registry
from weightcast.log.registry_consensus import RegistryChange, RegistryProposer
from weightcast.log.replica import Replica
from weightcast.log.rounds import Quorum
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

ATTEMPT_SECONDS = 30.0
RETRY_DELAY_SECONDS = 1.0


class RegistryService:
    def __init__(self, replica: Replica, peers: OriginConnections) -> None:
        self.changed = asyncio.Event()  # The caller sets it when another value is chosen.
        self._replica = replica
        self._peers = peers

    async def run(self, settings: ClusterSettings) -> None:
        """Call it once the replica is active."""

        def store_keep_every(registry: Registry) -> Registry:
            """A later cluster on the same archive URL must keep the same versions."""
            return replace(registry, keep_every=registry.apply_settings(settings).keep_every)

        change_count, end_seconds = 0, 0.0
        while True:
            self.changed.clear()
            registry = self._replica.acceptor.registry.chosen.registry
            if registry.pin_change_count != change_count:
                change_count = registry.pin_change_count
                duration_seconds = registry.previous_pin_seconds + MAX_LOG_AGE_SECONDS
                end_seconds = get_boot_seconds() + duration_seconds
            if settings.archive_url and settings.keep_every and registry.keep_every is None:
                await self._try_updating(settings, store_keep_every)
            elif not registry.previous_pin_seconds:
                await self.changed.wait()
            elif (remaining_seconds := end_seconds - get_boot_seconds()) > 0:
                await wait_for_event(self.changed, remaining_seconds)
            else:
                change = partial(Registry.end_previous_pins, pin_change_count=change_count)
                await self._try_updating(settings, change)

    async def _try_updating(self, settings: ClusterSettings, change: RegistryChange) -> None:
        await wait_for_poll(0)  # An idle model has no connection to its peers.
        update = RegistryProposer(Quorum(settings), secrets.token_hex(16), change).update_registry()
        try:
            await run_operation(self._peers, update, "update the settings", ATTEMPT_SECONDS)
        except WeightcastError as error:
            logger.warning("the settings are not updated: error=%r", str(error))
        await wait_for_event(self.changed, RETRY_DELAY_SECONDS)
