"""Pins a request to one version of an adapter and to its base, and runs it on the base's fleet."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator
from weakref import WeakValueDictionary

from msgspec.structs import replace

from weightcast.api.requests import MIN_VERSION_TIMEOUT_SECONDS, SessionRequest, VersionConstraint
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.config import ClusterConfig
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    ModelNotFoundError,
    RequestAbortedError,
    RequestRefusedError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.fleet.adapter_hosts import create_revoked_base_error
from weightcast.format.version_key import VersionReference
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.model_sessions import ModelSessions
from weightcast.gateway.version_resolver import VersionResolver
from weightcast.gateway.wait_queue import WaitQueue
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry, get_version
from weightcast.log.head_watcher import READ_TIMEOUT_SECONDS, HeadWatcher
from weightcast.sessions.record import SessionRecord
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)

_MIN_VERSION_POLL_SECONDS = 1.0
_RESTORE_CHECK_INTERVAL_SECONDS = 1.0


class AdapterDispatcher:
    """It has the methods of `Dispatcher` that serve requests. `base` is that of its base model."""

    def __init__(self, config: ClusterConfig, base: Dispatcher) -> None:
        self.base = base
        self._model = config.model
        self._origins = origins = OriginConnections(config, Role.FLEET)
        self._head_changed = asyncio.Event()
        self._log = HeadWatcher(origins, self._announce_head)
        self.resolver = VersionResolver(origins, None)
        self.sessions = ModelSessions(origins, base.view, self._log.check_not_revoked)
        self._queues: WeakValueDictionary[int, WaitQueue] = WeakValueDictionary()  # By version.
        self._first_cluster_id = base.view.cluster_id
        self._cancel_functions: dict[Trajectory, Callable[[], object]] = {}

    async def run(self) -> None:
        """Close everything when cancelled."""
        async with self._origins:
            try:
                await run_all([self.sessions.archive_pins.run(), self._abort_lost_requests()])
            finally:
                await self.resolver.close()
                await self.sessions.close()
                await self._log.close()

    async def start(self, trajectory: Trajectory, session_id: str | None) -> Callable[[], object]:
        if session_id is not None:
            await self.sessions.join_session(trajectory, session_id)
        elif trajectory.pin is None:
            trajectory.pin = await self._select_version(trajectory.request.constraint)
            trajectory.needs_admission = True
        trajectory.pin = await self._add_base(trajectory.get_pin())
        cancel = await self.base.start(trajectory, session_id, self.sessions.archive_pins)
        self._cancel_functions[trajectory] = cancel
        return cancel

    async def create_session(self, request: SessionRequest) -> SessionRecord:
        if self.base.is_draining:
            raise self.base.describe_refusal()
        pin = await self._add_base(await self._select_version(request))
        session = await self.sessions.create_session(pin, request)
        if session.is_evaluation:  # The base of any other has its tag until the session's end.
            try:
                await self.base.sessions.write_base_pin(session, pin.version, is_deleted=False)
            except GenerationError:
                with contextlib.suppress(GenerationError):  # No client will learn the ID.
                    await self.delete_session(session.session_id)
                raise
        return session

    async def delete_session(self, session_id: str) -> None:
        session = await self.sessions.find_session(session_id)
        await self.sessions.delete_session(session_id)
        if session is not None and session.is_evaluation:
            with contextlib.suppress(WeightcastError):  # The pin then expires.
                if base := (await self._log.read_entry(session.version)).base:
                    await self.base.sessions.write_base_pin(session, base.version, is_deleted=True)

    async def _abort_lost_requests(self) -> None:
        """Hosts follow only the base's log, so they miss a restore that loses an adapter."""
        confirmations: set[tuple[str, VersionReference]] = set()  # With the cluster's ID.
        while True:
            await asyncio.sleep(_RESTORE_CHECK_INTERVAL_SECONDS)
            self._cancel_functions = {
                item: cancel for item, cancel in self._cancel_functions.items() if not item.is_done
            }
            if (cluster_id := self.base.view.cluster_id) in ("", self._first_cluster_id):
                continue
            adapters = filter(None, (item.get_pin().adapter for item in self._cancel_functions))
            keys = {(cluster_id, adapter) for adapter in adapters}
            confirmations &= keys
            for key in keys - confirmations:
                try:
                    await self._check_log_entry(key[1])
                except (VersionUnavailableError, ModelNotFoundError) as error:
                    self._abort_requests(key[1], str(error))
                except WeightcastError as error:
                    logger.info("cannot read the log: model=%s error=%r", self._model, str(error))
                    break
                else:
                    confirmations.add(key)

    async def _check_log_entry(self, adapter: VersionReference) -> None:
        """It reads from a majority, because `_log` may have the previous cluster's entries."""
        log = LogClient(self._origins)
        entry = await log.read_entry(adapter.version, timeout_seconds=READ_TIMEOUT_SECONDS)
        if entry.digest != adapter.digest:
            raise VersionUnavailableError(f"it now has digest={entry.digest}")

    def _abort_requests(self, adapter: VersionReference, cause: str) -> None:
        message = f"the log has lost version {adapter.version} of model {self._model!r}: {cause}"
        for trajectory, cancel in self._cancel_functions.items():
            if trajectory.get_pin().adapter == adapter:
                trajectory.fail(RequestAbortedError(message, ErrorCode.VERSION_UNAVAILABLE))
                cancel()

    def _announce_head(self, entry: LogEntry) -> None:
        self._head_changed.set()
        self._head_changed = asyncio.Event()

    async def _select_version(self, constraint: VersionConstraint) -> TrajectoryPin:
        if constraint.weight_version:
            return await self.resolver.create_pin(constraint.weight_version)
        min_weight_version = constraint.min_weight_version or 1
        state = self.base.table.shared_state
        with self._convert_log_errors():
            head = await self._log.read_head()
            if get_version(head) < state.get_adapter_version(self._model):
                head = await self._log.read_head(max_age_seconds=0.0)  # Another process is ahead.
            if head is None or head.version < min_weight_version:
                head = await self._wait_for_version(min_weight_version)
        state.record_adapter_version(self._model, head.version)
        return TrajectoryPin(head.version, head.digest, get_boot_seconds())

    async def _wait_for_version(self, min_weight_version: int) -> LogEntry:
        deadline_seconds = self.base.loop_clock.get_seconds() + MIN_VERSION_TIMEOUT_SECONDS
        async with self._queues.setdefault(min_weight_version, WaitQueue()).take_turn():
            while (
                head := await self._log.read_head()
            ) is None or head.version < min_weight_version:
                if self.base.loop_clock.get_seconds() > deadline_seconds or self.base.is_draining:
                    raise RequestRefusedError(
                        f"model {self._model!r} is at version {get_version(head)}, below "
                        f"{min_weight_version=}"
                    )
                await wait_for_event(self._head_changed, _MIN_VERSION_POLL_SECONDS)
        return head

    async def _add_base(self, pin: TrajectoryPin) -> TrajectoryPin:
        """`pin` names a version of the adapter, unless it is a result of this method."""
        if pin.adapter is not None:
            return pin
        with self._convert_log_errors():
            entry = await self._log.read_entry(pin.version)
            if entry.digest != pin.digest or entry.base is None:
                raise VersionUnavailableError(f"version {pin.version} has no digest={pin.digest}")
        base_model, version, digest = entry.base
        if version in self.base.view.revoked_versions:
            raise create_revoked_base_error(self._model, entry.version, entry.base)
        adapter = VersionReference(self._model, entry.version, entry.digest)
        return replace(pin, version=version, digest=digest, adapter=adapter, base_model=base_model)

    @contextlib.contextmanager
    def _convert_log_errors(self) -> Iterator[None]:
        try:
            yield
        except GenerationError:
            raise
        except VersionUnavailableError as error:
            message = f"model {self._model!r}: {error}"
            raise RequestAbortedError(message, ErrorCode.VERSION_UNAVAILABLE) from error
        except WeightcastError as error:
            raise RequestRefusedError(
                f"cannot confirm the version of model {self._model!r}: {error}"
            ) from error
