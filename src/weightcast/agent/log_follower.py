"""Follows the head of the log for an agent, and keeps the host's lag lease."""

import asyncio
import logging
import random
import secrets
from collections.abc import Callable

from weightcast.errors import AuthenticationError, ConfigurationError, WeightcastError
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.lease_holder import NOT_READY, LeaseHolder
from weightcast.log.lease_table import MAX_HOLDER_ID_LENGTH, exceeds_lag
from weightcast.log.messages import LogNotice, ReleaseLease, WatchLog
from weightcast.log.rounds import Quorum
from weightcast.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

FIRST_READ_ATTEMPT_SECONDS = 10.0
RENEWALS_PER_LEASE = 4
MAX_RETRY_SECONDS = 1.0


class LogFollower:
    """`on_head` receives ascending committed heads, starting with a linearizable read.

    `on_admission(deadline_boot_seconds, refusal_code)` must take effect before it returns.
    `settings` is set before either is first called. `on_version` receives each chosen or requested
    version before the lease is checked against it. `address` names the host in its lease.
    """

    def __init__(
        self,
        origins: OriginConnections,
        on_head: Callable[[LogEntry], None],
        on_admission: Callable[[float, str], None],
        on_version: Callable[[int], None] = lambda version: None,
        address: str = "",
    ) -> None:
        self.settings: ClusterSettings | None = None
        self.head: LogEntry | None = None
        self._origins = origins
        self._on_head = on_head
        self._on_admission = on_admission
        self._on_version = on_version
        self._address = address
        self._serving_version = 0
        self._holder: LeaseHolder | None = None
        self._renewal_requested = asyncio.Event()
        origins.router.add(LogNotice, self._handle_notice)

    def set_serving_version(self, version: int) -> None:
        """Report the lowest version that new requests can get, after it is activated."""
        if version != self._serving_version:
            self._serving_version = version
            if self._holder is not None:
                self._send_release(self._holder.set_serving_version(version))
                self._renewal_requested.set()

    async def run(self) -> None:
        settings, head = await self._read_first_head()
        self.settings = settings
        self._holder = holder = LeaseHolder(
            Quorum(settings),
            f"{secrets.token_hex(8)}@{self._address}"[:MAX_HOLDER_ID_LENGTH],
            get_version(head),
            get_boot_seconds,
            self._on_admission,
        )
        holder.set_serving_version(self._serving_version)
        self._advance_head(head)
        for origin in self._origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchLog()))
        try:
            await self._renew_forever(holder, settings.lease_seconds)
        finally:
            self._holder = None
            self._send_release(holder.release_lease(NOT_READY))

    async def _read_first_head(self) -> tuple[ClusterSettings, LogEntry | None]:
        while True:
            client = LogClient(self._origins)
            try:
                head = await client.read_head(timeout_seconds=FIRST_READ_ATTEMPT_SECONDS)
                return await client.read_settings(), head
            except (AuthenticationError, ConfigurationError):
                raise
            except WeightcastError as error:
                logger.info("waiting for the origins: error=%r", str(error))

    async def _renew_forever(self, holder: LeaseHolder, lease_seconds: float) -> None:
        interval_seconds = lease_seconds / RENEWALS_PER_LEASE
        while True:
            self._renewal_requested.clear()
            delay_seconds = interval_seconds
            if not exceeds_lag(holder.serving_version, get_version(self.head)):
                try:
                    is_renewed = await run_operation(
                        self._origins, holder.renew_lease(), "renew the lease", lease_seconds
                    )
                except WeightcastError as error:
                    is_renewed = False
                    logger.warning("lease renewal failed: error=%r", str(error))
                if not is_renewed:
                    delay_seconds = min(MAX_RETRY_SECONDS, interval_seconds / 4)
            await wait_for_event(self._renewal_requested, delay_seconds * random.uniform(0.5, 1))

    def _handle_notice(self, connection: Connection, notice: LogNotice) -> None:
        # Any rollout host can connect to this agent, so only connections that it opened count.
        if not any(origin.connection is connection for origin in self._origins):
            raise AuthenticationError("a LogNotice must come from an origin")
        if self._holder is None or self.settings is None:
            return
        if notice.cluster_id != self.settings.cluster_id:
            raise ConfigurationError(
                f"the origin belongs to cluster_id={notice.cluster_id}, not "
                f"{self.settings.cluster_id}; restart this agent if the cluster was recreated"
            )
        head_version = get_version(notice.head)
        newest_version = max(head_version, notice.requested_version)
        self._on_version(newest_version)  # It may raise the serving version, which keeps the lease.
        release = self._holder.observe_version(newest_version)
        self._send_release(release)
        if release is None and notice.requested_version > head_version:
            self._renewal_requested.set()  # That origin may have missed the last renewal.
        self._advance_head(notice.head)

    def _advance_head(self, head: LogEntry | None) -> None:
        if head is not None and head.version > get_version(self.head):
            self.head = head
            self._on_head(head)

    def _send_release(self, release: ReleaseLease | None) -> None:
        if release is not None:
            for origin in self._origins:
                origin.send(release)
