"""Selects the model of a request, and runs one `Dispatcher` for each model that is in use."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightcast.api.requests import (
    MIN_VERSION_TIMEOUT_SECONDS,
    CompletionRequest,
    SessionRequest,
    VersionConstraint,
)
from weightcast.api.trajectory import Trajectory
from weightcast.catalog.client import ModelCatalog
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import (
    ErrorCode,
    InvalidRequestError,
    ModelNotFoundError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.gateway.adapter_dispatcher import AdapterDispatcher
from weightcast.gateway.dispatcher import Dispatcher, open_dispatcher
from weightcast.gateway.limits import RoutingLimits
from weightcast.gateway.model_resolver import ModelResolver
from weightcast.gateway.shared_state import SharedState
from weightcast.sessions.record import SessionRecord
from weightcast.system.diagnostics import logged_model
from weightcast.system.tasks import cancel_tasks, run_all

logger = logging.getLogger(__name__)

IDLE_CHECK_SECONDS = 10.0
# A dispatcher closes after this time plus `max_pin_seconds` without a request. By then every
# session that it has created has expired.
IDLE_MARGIN_SECONDS = 120.0
FIRST_ROSTER_TIMEOUT_SECONDS = 3.0
_FIRST_ROSTER_POLL_SECONDS = 0.002
_SESSION_ID_SEPARATOR = ":"


@dataclass
class _Entry:
    task: asyncio.Task[None] = field(init=False)
    is_ready: asyncio.Event = field(default_factory=asyncio.Event)
    last_use_seconds: float = field(default_factory=time.monotonic)


def _is_idle(entry: _Entry, dispatcher: Dispatcher) -> bool:
    settings = dispatcher.view.settings
    timeout_seconds = IDLE_MARGIN_SECONDS + (settings.enforced_pin_seconds if settings else 0)
    return time.monotonic() - entry.last_use_seconds > timeout_seconds


def split_session_id(session_id: str) -> tuple[str, str]:
    """Return the session's model, and its ID within that model."""
    model, _, local_id = session_id.rpartition(_SESSION_ID_SEPARATOR)
    return model or DEFAULT_MODEL, local_id


def _qualify_session(model: str, session: SessionRecord) -> SessionRecord:
    prefix = "" if model == DEFAULT_MODEL else model + _SESSION_ID_SEPARATOR
    return replace(session, session_id=prefix + session.session_id)


class DispatcherPool:
    """The caller runs `run`. With `dials_workers`, links are opened ahead of their first use."""

    def __init__(
        self,
        config: ClusterConfig,
        limits: RoutingLimits,
        shared_state: SharedState | None = None,
        *,
        dials_workers: bool = False,
    ) -> None:
        config.require_secret("api_key")
        self.models = ModelResolver(ModelCatalog(config))
        self.dispatchers: dict[str, Dispatcher] = {}  # The open ones, by model.
        self.shared_state = shared_state or SharedState()
        # The counters of the dispatchers that have been closed.
        self.closed_resume_counts: Counter[str] = Counter()
        self.closed_affinity_counts: Counter[str] = Counter()
        self.closed_token_count = 0
        self.is_draining = False
        self._config = config
        self._limits = limits
        self._dials_workers = dials_workers
        self._entries: dict[str, _Entry] = {}
        self._adapters: dict[str, tuple[AdapterDispatcher, _Entry]] = {}
        self._error: Exception | None = None
        self._failed_tasks: asyncio.Queue[asyncio.Task[None]] = asyncio.Queue()

    @property
    def worker_count(self) -> int:
        return sum(dispatcher.table.worker_count for dispatcher in self.dispatchers.values())

    async def run(self) -> None:
        """Route until cancelled or a dispatcher fails, then end every request."""
        try:
            if self._config.model == DEFAULT_MODEL:
                self._open_entry(DEFAULT_MODEL)
            steps = [self._raise_first_failure(), self._close_idle_dispatchers()]
            await run_all([*steps, self.models.loop_clock.run()])
        finally:
            self.begin_drain()
            await self.models.close()
            await cancel_tasks(entry.task for entry in self._entries.values())
            await cancel_tasks(entry.task for _, entry in self._adapters.values())

    def begin_drain(self) -> None:
        self.is_draining = True
        for dispatcher in self.dispatchers.values():
            dispatcher.is_draining = True

    async def resolve_model(self, name: str, session_id: str | None = None) -> str:
        """Return the model that serves a request whose `model` is `name`, or is absent if empty."""
        if session_id is None:
            return await self.models.find_model(name or DEFAULT_MODEL, accepts_any_name=True)
        session_model = await self._find_session_model(session_id)
        if name and await self.models.find_model(name, accepts_any_name=True) != session_model:
            raise InvalidRequestError(
                f"the session belongs to model {session_model!r}, but the request has "
                f"model={name!r}"
            )
        return session_model

    async def get_dispatcher(self, model: str) -> Dispatcher:
        """`model` is a result of `resolve_model`."""
        if (entry := self._entries.get(model)) is None and not self.is_draining:
            entry = self._open_entry(model)
        if entry is not None:
            entry.last_use_seconds = time.monotonic()
            await entry.is_ready.wait()
        if self._error is not None:
            message = f"the routing has failed; open a new Client: {self._error!r}"
            raise RequestRefusedError(message, ErrorCode.GATEWAY_LOST) from self._error
        if (dispatcher := self.dispatchers.get(model)) is None:
            raise RequestRefusedError("this gateway is shutting down")
        return dispatcher

    async def resolve_tags(self, request: CompletionRequest) -> CompletionRequest:
        resolver = (await self._select_dispatcher(request.model)).resolver
        return replace(request, constraint=await resolver.resolve_tags(request.constraint))

    async def start(self, trajectory: Trajectory, session_id: str | None) -> Callable[[], object]:
        await self._wait_for_first_version(trajectory.request.model, trajectory.request.constraint)
        dispatcher = await self._select_dispatcher(trajectory.request.model)
        return await dispatcher.start(trajectory, session_id and split_session_id(session_id)[1])

    async def create_session(self, name: str, constraint: SessionRequest) -> SessionRecord:
        if name not in ("", model := await self.resolve_model(name)):
            await self.models.refresh_catalog(name)  # The session's requests may omit the name.
            model = await self.resolve_model(name)
        await self._wait_for_first_version(model, constraint)
        dispatcher = await self._select_dispatcher(model)
        constraint = await dispatcher.resolver.resolve_tags(constraint)
        return _qualify_session(model, await dispatcher.create_session(constraint))

    async def get_session(self, session_id: str) -> SessionRecord:
        model = await self._find_session_model(session_id)
        dispatcher = await self._select_dispatcher(model)
        return _qualify_session(
            model, await dispatcher.sessions.get_session(split_session_id(session_id)[1])
        )

    async def delete_session(self, session_id: str) -> None:
        dispatcher = await self._select_dispatcher(await self._find_session_model(session_id))
        await dispatcher.delete_session(split_session_id(session_id)[1])

    async def _wait_for_first_version(self, model: str, constraint: VersionConstraint) -> None:
        timeout_seconds = self._limits.admission_timeout_seconds
        if constraint.min_weight_version:
            timeout_seconds = MIN_VERSION_TIMEOUT_SECONDS
        await self.models.wait_for_first_version(model, timeout_seconds)

    async def _select_dispatcher(self, model: str) -> Dispatcher | AdapterDispatcher:
        if (base_model := await self.models.find_base_model(model)) is None:
            return await self.get_dispatcher(model)
        base = await self.get_dispatcher(base_model)
        if model not in self._adapters:
            if self.is_draining:
                raise base.describe_refusal()
            adapter, entry = AdapterDispatcher(self._config.select_model(model), base), _Entry()
            entry.task = asyncio.create_task(adapter.run())
            entry.task.add_done_callback(self._record_failure)
            self._adapters[model] = adapter, entry
        adapter, entry = self._adapters[model]
        entry.last_use_seconds = time.monotonic()
        return adapter

    async def _find_session_model(self, session_id: str) -> str:
        try:
            return await self.models.find_model(split_session_id(session_id)[0])
        except ModelNotFoundError:
            message = f"session {session_id[:128]!r} is unknown, deleted or expired"
            raise RequestAbortedError(message, ErrorCode.SESSION_EXPIRED) from None

    def _open_entry(self, model: str) -> _Entry:
        if (entry := self._entries.get(model)) is None:
            entry = self._entries[model] = _Entry()
            entry.task = asyncio.create_task(self._run_dispatcher(model, entry))
            entry.task.add_done_callback(lambda _: entry.is_ready.set())
            entry.task.add_done_callback(self._record_failure)
        return entry

    async def _run_dispatcher(self, model: str, entry: _Entry) -> None:
        logged_model.set(model)
        config, state = self._config.select_model(model), self.shared_state.select_model(model)
        async with open_dispatcher(config, self._limits, state) as dispatcher:
            dispatcher.is_draining = self.is_draining
            self.dispatchers[model] = dispatcher
            steps = [dispatcher.run(), self._announce_first_roster(model, dispatcher, entry)]
            if self._dials_workers:
                steps.append(dispatcher.links.dial_workers())
            try:
                await run_all(steps)
            except Exception as error:  # The roster would freeze, and hung workers go unnoticed.
                self._error = error
                raise

    async def _announce_first_roster(
        self, model: str, dispatcher: Dispatcher, entry: _Entry
    ) -> None:
        """The request that opens a dispatcher does not spend its admission timeout on that."""
        deadline_seconds = time.monotonic() + FIRST_ROSTER_TIMEOUT_SECONDS
        while model != DEFAULT_MODEL and time.monotonic() < deadline_seconds:
            if dispatcher.view.settings is not None:
                break
            await asyncio.sleep(_FIRST_ROSTER_POLL_SECONDS)
        entry.is_ready.set()

    def _record_failure(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            self._failed_tasks.put_nowait(task)

    async def _raise_first_failure(self) -> None:
        (await self._failed_tasks.get()).result()

    async def _close_idle_dispatchers(self) -> None:
        while True:
            await asyncio.sleep(IDLE_CHECK_SECONDS)
            for model, (adapter, entry) in list(self._adapters.items()):
                if _is_idle(entry, adapter.base):
                    del self._adapters[model]
                    await cancel_tasks([entry.task])
            bases = [adapter.base for adapter, _ in self._adapters.values()]
            for model in self.dispatchers.keys() - {DEFAULT_MODEL}:
                dispatcher, entry = self.dispatchers[model], self._entries[model]
                if dispatcher.table.shared_state.own_request_count:
                    entry.last_use_seconds = time.monotonic()
                if _is_idle(entry, dispatcher) and dispatcher not in bases:
                    logger.info("closing an idle model's routing: model=%s", model)
                    del self.dispatchers[model], self._entries[model]
                    self.closed_resume_counts.update(dispatcher.resume_counts)
                    self.closed_affinity_counts.update(dispatcher.affinity.outcome_counts)
                    self.closed_token_count += dispatcher.links.token_count
                    await cancel_tasks([entry.task])
