"""Follows the head of the log for an agent, and keeps the host's lag lease."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from operator import methodcaller

from msgspec.structs import replace

from weightcast.agent.log_witness import LogWitness, describe_contradiction
from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    ErrorCode,
    ModelNotFoundError,
    WeightcastError,
)
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.lease_duration import LeaseDurationPolicy, compute_spread_seconds
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.lease_table import MAX_HOLDER_ID_LENGTH, exceeds_lag
from weightcast.log.messages import (
    ConfirmNamedModels,
    ConfirmRevocations,
    LogNotice,
    PinLimit,
    ReleaseLease,
    RemoveHost,
    RequestWholeHead,
    WatchLog,
)
from weightcast.log.rounds import Quorum
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.system.tasks import run_all
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

READ_ATTEMPT_SECONDS = 10.0
RENEWALS_PER_LEASE = 4
MAX_RETRY_SECONDS = 1.0
WHOLE_HEAD_TIMEOUT_SECONDS = 2.0  # Then the host asks again, and a random origin.
MAX_SEQUENCE = 2**63 - 1  # A release with it ends any lease of its holder.


class LogDivergedError(WeightcastError):
    """The cluster has another identity, or its log has lost an entry that this host saw."""


class ModelLostError(LogDivergedError):
    """A majority of the origins lacks the model, so the log has none of this host's versions."""


class LogFollower:
    """`on_head` receives ascending committed heads, starting with a linearizable read.

    `on_admission(deadline_boot_seconds, refusal_code)` must take effect before it returns.
    `settings` is set before either is first called. `on_version` receives each chosen or requested
    version before the lease is checked against it. `address` names the host in its lease.
    `exchange_holder_id` receives this holder's ID, and returns that of an earlier one whose lease
    can no longer admit a request, or an empty string. `on_revocations(versions, is_complete)`
    must take effect before it returns; the set is complete once a majority has granted a lease.

    `settings.max_pin_seconds` is the limit that workers enforce. A change takes effect with the
    next lease, because `revoke` waits for a silent host as long as its lease request says.

    Followers with equal `host_id` write the same admission record. `try_disabling_generation` is
    called when `run` ends, and returns whether no worker generates before the host's next lease.
    While the log contradicts `witness`, the follower takes no lease, and passes the cause to
    `on_refusal`; an empty cause follows when that ends. `on_named_models` must take effect before
    it returns, and precedes every lease that is granted once the cluster has a named model.

    Entries form a hash chain, so a log that has `head` has every earlier entry too. An origin's log
    can lose entries only while it is stopped, and its notice precedes its votes on each connection.
    So each connection is confirmed once, by its notice or else by a read from a majority.
    """

    def __init__(
        self,
        origins: OriginConnections,
        on_head: Callable[[LogEntry], None],
        on_admission: Callable[[float, str], None],
        on_version: Callable[[int], None] = lambda version: None,
        address: str = "",
        exchange_holder_id: Callable[[str], str] = lambda holder_id: "",
        on_revocations: Callable[[set[int], bool], None] = lambda versions, is_complete: None,
        host_id: str = "",
        try_disabling_generation: Callable[[], bool] = lambda: False,
        witness: LogWitness | None = None,
        on_refusal: Callable[[str], None] = lambda cause: None,
        on_named_models: Callable[[], None] = lambda: None,
    ) -> None:
        self.settings: ClusterSettings | None = None
        self.head: LogEntry | None = None
        self.has_started = asyncio.Event()  # Set after the first read.
        self._origins = origins
        self._on_head = on_head
        self._on_admission = on_admission
        self._on_version = on_version
        self._on_revocations = on_revocations
        self._try_disabling_generation = try_disabling_generation
        self._witness = witness or LogWitness()
        self._on_refusal = on_refusal
        self._on_named_models = on_named_models
        self._revoked_versions: set[int] = set()
        random_id = secrets.token_hex(5)
        self._holder_id = f"{random_id}.{host_id or random_id}@{address}"[:MAX_HOLDER_ID_LENGTH]
        self._exchange_holder_id = exchange_holder_id
        self._previous_holder_id = ""
        self._durations: LeaseDurationPolicy | None = None
        self._serving_version = 0
        self._pin_limit = PinLimit()
        self._holder: LeaseHolder | None = None
        self._renewal_requested = asyncio.Event()
        self._confirmations: dict[Connection, bool] = {}  # The open ones that have sent a notice.
        self._confirmation_requested = asyncio.Event()
        self._revocation_counts: dict[Connection, int] = {}  # As last confirmed to each origin.
        self._head_digest = ""
        self._awaited_version = 0  # The highest whose whole entry has been requested.
        self._deadline_seconds = 0.0
        self._leased_version = 0
        self._renewal_timer: asyncio.TimerHandle | None = None
        origins.router.add(LogNotice, self._handle_notice)

    def set_serving_version(self, version: int, activated_version: int = 0) -> None:
        """Report the lowest version that new requests can get, and the highest activated one."""
        if version != self._serving_version:
            self._serving_version = version
            if self._holder is not None:
                self._holder.activated_version = activated_version
                self._send_release(self._holder.set_serving_version(version))
                self._schedule_renewal(compute_spread_seconds(self._holder.host_count))

    def _schedule_renewal(self, spread_seconds: float) -> None:
        """A large fleet renews at once only if its leases forbid the next version, or end soon.

        After one activation the periodic renewal is early enough, and after two a spread one.
        """
        lag = self._serving_version - self._leased_version
        has_slack = get_boot_seconds() + 2 * spread_seconds < self._deadline_seconds
        if not (spread_seconds and has_slack and 0 < lag < MAX_VERSION_LAG):
            self._renewal_requested.set()
        elif lag > 1:
            self._renewal_timer = asyncio.get_running_loop().call_later(
                private_random.uniform(0, spread_seconds), self._renewal_requested.set
            )

    async def run(self) -> None:
        """Follow the log until cancelled, or stop admission and raise LogDivergedError."""
        settings, head = await self._read_first_head()
        self.settings = replace(settings, max_pin_seconds=self._pin_limit.seconds)
        self._previous_holder_id = self._exchange_holder_id(self._holder_id)
        self._durations = LeaseDurationPolicy(settings, get_version(head), get_boot_seconds)
        self._holder = holder = LeaseHolder(
            Quorum(settings),
            self._holder_id,
            get_version(head),
            get_boot_seconds,
            self._set_admission,
            self._can_trust_votes,
            initial_sequence=int(1e6 * get_boot_seconds()),  # Above those of earlier agents.
        )
        holder.set_serving_version(self._serving_version)
        self._advance_head(head)
        self.has_started.set()
        primary_index = private_random.randrange(len(self._origins))
        for index, origin in enumerate(self._origins):
            origin.add_connect_callback(methodcaller("send", WatchLog(index == primary_index)))
        try:
            await run_all(
                [self._renew_forever(holder, self._durations), self._confirm_forever(settings)]
            )
        finally:
            self._holder = None
            self._send_release(release := holder.release_lease(ErrorCode.NOT_READY))
            if self._try_disabling_generation():
                self._send_release(
                    RemoveHost(settings.cluster_id, self._holder_id, release.sequence)
                )

    async def _read_first_head(self) -> tuple[ClusterSettings, LogEntry | None]:
        previous_cause = ""
        while True:
            client, settings = LogClient(self._origins), None
            try:
                settings = await client.read_settings(timeout_seconds=READ_ATTEMPT_SECONDS)
                head = await client.read_head(timeout_seconds=READ_ATTEMPT_SECONDS)
                self._pin_limit = await client.read_pin_limit(timeout_seconds=READ_ATTEMPT_SECONDS)
                cause = await describe_contradiction(self._witness.known, client, head)
                if cause != previous_cause:
                    self._on_refusal(previous_cause := cause)
                if not cause:
                    return settings, head
            except WeightcastError as error:
                # After the first reply, a ConfigurationError means a new cluster_id or a takeover.
                if settings is None and isinstance(error, AuthenticationError | ConfigurationError):
                    raise
                logger.info("waiting for the origins: error=%r", str(error))
            await asyncio.sleep(MAX_RETRY_SECONDS * private_random.uniform(0.5, 1))

    async def _renew_forever(self, holder: LeaseHolder, durations: LeaseDurationPolicy) -> None:
        while True:
            self._renewal_requested.clear()
            if self._renewal_timer is not None:
                self._renewal_timer.cancel()
            seconds = durations.compute_duration_seconds(holder.serving_version, holder.host_count)
            delay_seconds = interval_seconds = seconds / RENEWALS_PER_LEASE
            if not exceeds_lag(holder.serving_version, get_version(self.head)):
                start_seconds, version = get_boot_seconds(), holder.serving_version
                try:
                    is_renewed = await run_operation(
                        self._origins,
                        holder.renew_lease(seconds, self._pin_limit.seconds),
                        "renew the lease",
                        seconds,
                        round_timeout_seconds=interval_seconds,
                    )
                except ModelNotFoundError as error:
                    raise ModelLostError(f"the cluster has lost the model: {error}") from error
                except WeightcastError as error:
                    is_renewed = False
                    logger.warning("lease renewal failed: error=%r", str(error))
                durations.renewal_seconds = get_boot_seconds() - start_seconds
                if is_renewed:
                    self._leased_version = version
                else:
                    delay_seconds = min(MAX_RETRY_SECONDS, interval_seconds / 4)
            await wait_for_event(
                self._renewal_requested, delay_seconds * private_random.uniform(0.5, 1)
            )

    def _set_admission(self, deadline_boot_seconds: float, refusal_code: str) -> None:
        if deadline_boot_seconds:
            assert self.settings is not None and self._holder is not None
            self.settings = replace(self.settings, max_pin_seconds=self._holder.granted_pin_seconds)
            self._on_revocations(self._revoked_versions, True)
        self._on_admission(deadline_boot_seconds, refusal_code)
        self._deadline_seconds = deadline_boot_seconds

    def _can_trust_votes(self) -> bool:
        """Origins grant a lease on a number, so one of the voters must have this host's entries."""
        states = self._confirmations.values()
        return all(states) or sum(states) >= self._origins.config.majority_count

    async def _confirm_forever(self, settings: ClusterSettings) -> None:
        while await self._confirmation_requested.wait():
            self._confirmation_requested.clear()
            connections = list(self._confirmations)
            try:
                head = await self._read_confirming_head(settings)
            except LogDivergedError:
                raise
            except WeightcastError as error:
                logger.warning("cannot confirm the head, retrying: error=%r", str(error))
                self._confirmation_requested.set()
                await asyncio.sleep(MAX_RETRY_SECONDS * private_random.uniform(0.5, 1))
                continue
            self._confirmations |= {c: True for c in connections if c in self._confirmations}
            self._advance_head(head)
            self._renewal_requested.set()

    async def _read_confirming_head(self, settings: ClusterSettings) -> LogEntry | None:
        """Return the head if the log has this host's. One stale origin cannot decide that."""
        client = LogClient(self._origins)
        cluster_id = (await client.read_settings(timeout_seconds=READ_ATTEMPT_SECONDS)).cluster_id
        if cluster_id != settings.cluster_id:
            raise LogDivergedError(
                f"the cluster was recreated or restored: {cluster_id=}, "
                f"expected {settings.cluster_id}"
            )
        known = self._witness.known  # A notice may advance it beyond the head that is read.
        head = await client.read_head(timeout_seconds=READ_ATTEMPT_SECONDS)
        if cause := await describe_contradiction(known, client, head):
            raise LogDivergedError(cause)
        return head

    def _is_consistent(self, notice: LogNotice, is_confirmed: bool) -> bool:
        """Return whether the origin of `notice` is known to follow the same log as this host."""
        if self.head is None:
            return True
        if (head := notice.head) is not None and head.version == self.head.version + 1:
            return head.parent_entry_digest == self._head_digest
        if get_version(head) == self.head.version:
            return head == self.head or notice.head_digest == self._head_digest
        return is_confirmed

    def _handle_notice(self, connection: Connection, notice: LogNotice) -> None:
        # Any rollout host can connect to this agent, so only connections that it opened count.
        if not any(origin.connection is connection for origin in self._origins):
            raise AuthenticationError("a LogNotice must come from an origin")
        if self._holder is None or self.settings is None:
            return
        if notice.cluster_id != self.settings.cluster_id:
            logger.warning("notice from another cluster: origin=%s", connection.peer)
            self._confirmation_requested.set()
            return
        if notice.pin_limit > self._pin_limit:
            if notice.pin_limit.seconds != self._pin_limit.seconds:
                self._renewal_requested.set()
            self._pin_limit = notice.pin_limit
        if connection not in self._confirmations:
            self._confirmations[connection] = False
            self._revocation_counts[connection] = 0
            connection.add_close_callback(lambda: self._remove_connection(connection))
            if self._previous_holder_id:  # The notice shows that this origin is active.
                connection.send(
                    ReleaseLease(notice.cluster_id, self._previous_holder_id, MAX_SEQUENCE)
                )
        self._apply_revocations(connection, notice)
        if notice.has_named_models:
            self._on_named_models()
            if notice.awaits_model_confirmation:
                connection.send(ConfirmNamedModels(self._holder_id))
        is_confirmed = self._is_consistent(notice, self._confirmations[connection])
        self._confirmations[connection] = is_confirmed
        head_version = get_version(notice.head)
        newest_version = max(head_version, notice.requested_version)
        self._on_version(newest_version)  # It may raise the serving version, which keeps the lease.
        release = self._holder.observe_version(newest_version)
        self._send_release(release)
        if release is None and notice.requested_version > head_version:
            self._renewal_requested.set()  # That origin may have missed the last renewal.
        if not is_confirmed:
            self._confirmation_requested.set()
        elif not notice.head_digest:
            self._advance_head(notice.head)
        elif head_version > max(self._awaited_version, get_version(self.head)):
            self._awaited_version = head_version
            self._request_whole_head(head_version, WHOLE_HEAD_TIMEOUT_SECONDS, connection)

    def _apply_revocations(self, connection: Connection, notice: LogNotice) -> None:
        self._revoked_versions.update(notice.revoked_versions)
        if (count := notice.revocation_count) > self._revocation_counts[connection]:
            self._on_revocations(self._revoked_versions, False)
            connection.send(ConfirmRevocations(notice.cluster_id, self._holder_id, count))
            self._revocation_counts[connection] = count

    def _remove_connection(self, connection: Connection) -> None:
        del self._confirmations[connection], self._revocation_counts[connection]

    def _request_whole_head(
        self, version: int, timeout_seconds: float, connection: Connection | None = None
    ) -> None:
        if self._holder is not None and get_version(self.head) < version == self._awaited_version:
            if connections := [connection] if connection else list(self._confirmations):
                private_random.choice(connections).send(RequestWholeHead())
            next_seconds = min(2 * timeout_seconds, 4 * WHOLE_HEAD_TIMEOUT_SECONDS)
            asyncio.get_running_loop().call_later(
                timeout_seconds, self._request_whole_head, version, next_seconds
            )

    def _advance_head(self, head: LogEntry | None) -> None:
        if head is not None and head.version > get_version(self.head):
            assert self._durations is not None and self.settings is not None
            self._head_digest = self._witness.record_head(self.settings, head).entry_digest
            self._durations.observe_head(head.version)
            self.head = head
            self._on_head(head)

    def _send_release(self, release: ReleaseLease | RemoveHost | None) -> None:
        if release is not None:
            for origin in self._origins:
                origin.send(release)
