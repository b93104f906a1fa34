"""Connections that redial whenever they are lost."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterator
from typing import Self

import msgspec

from weightcast.config import ClusterConfig
from weightcast.errors import (
    ArchiveTakenOverError,
    AuthenticationError,
    ConnectionFailedError,
    LimitExceededError,
    ModelNotFoundError,
    NotReadyError,
    WeightcastError,
)
from weightcast.system.idle import get_idle_gate
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import create_logged_task
from weightcast.transport.connection import Connection, ReplyT, dial
from weightcast.transport.handshake import get_token
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)
# In a client that configures no logging, the exception alone reports each origin's dial error.
logger.addHandler(logging.NullHandler())

MIN_REDIAL_DELAY_SECONDS = 0.05
MAX_REDIAL_DELAY_SECONDS = 1.0
MAX_ABSENT_MODEL_DELAY_SECONDS = 10.0  # Or a full peer's. Each attempt costs it a handshake.


class PersistentConnection:
    """Create it on a running event loop; it starts to dial in the next iteration.

    In the context of an IdleGate, it stays closed while the gate's model is unused.
    """

    def __init__(
        self,
        address: str,
        config: ClusterConfig,
        role: Role,
        router: Router | None = None,
        is_planner: bool = False,
    ) -> None:
        get_token(config, role)
        if config.tls:
            config.tls.client_context  # noqa: B018  Raises now if the CA file is unreadable.
        self.address = address
        self._is_planner = is_planner
        # Waiting for the next dial would not help. Only a host follows the next cluster.
        self._final_error_types: tuple[type[WeightcastError], ...] = (
            AuthenticationError,
            *([ArchiveTakenOverError] if role is Role.PUBLISH else []),
        )
        self.last_error: WeightcastError | None = None  # Of the last dial, if it failed.
        self._disconnection_seconds = time.monotonic()
        self._connection: Connection | None = None
        self._connect_callbacks: list[Callable[[Connection], object]] = []
        self._dial_finished = asyncio.Event()
        self._dial_count = self._failed_dial_count = 0  # As of the last start, and failure.
        self._dial_requested = asyncio.Event()
        self._idle_gate = get_idle_gate()
        if self._idle_gate is not None:
            self._idle_gate.disconnect_callbacks.add(self._disconnect)
            self._idle_gate.resume()
        self._task = create_logged_task(self._dial_forever(config, role, router))

    @property
    def connection(self) -> Connection | None:
        connection = self._connection
        return None if connection is None or connection.is_closed else connection

    def get_lasting_error(self, min_seconds: float) -> WeightcastError | None:
        """Return `last_error` if there has been no connection for `min_seconds`."""
        is_lasting = time.monotonic() - self._disconnection_seconds >= min_seconds
        return self.last_error if is_lasting else None

    def add_connect_callback(self, callback: Callable[[Connection], object]) -> None:
        """Call `callback` with each new connection, and now if one is open."""
        self._connect_callbacks.append(callback)
        if self.connection is not None:
            callback(self.connection)

    async def wait_connected(self, timeout_seconds: float) -> Connection:
        """Raises ModelNotFoundError only from a dial that has started during the call."""
        deadline, earlier_dial_count = time.monotonic() + timeout_seconds, self._dial_count
        if self.connection is None and isinstance(self.last_error, NotReadyError):
            self._dial_requested.set()  # The origin was opening the model.
        while self.connection is None:
            # An origin's peers may learn of a new model later than it does.
            if isinstance(self.last_error, ModelNotFoundError) and self._idle_gate is None:
                if self._failed_dial_count > earlier_dial_count:
                    raise ModelNotFoundError(str(self.last_error))
                self._dial_requested.set()
            if isinstance(self.last_error, self._final_error_types):
                raise type(self.last_error)(str(self.last_error))
            if not await wait_for_event(self._dial_finished, deadline - time.monotonic()):
                raise ConnectionFailedError(
                    str(self.last_error or f"cannot connect to {self.address}: timed out")
                )
        return self.connection

    async def call(
        self, message: msgspec.Struct, reply_type: type[ReplyT], *, timeout_seconds: float
    ) -> ReplyT:
        """Wait for a connection, then call once. A lost connection raises; nothing is resent."""
        deadline = time.monotonic() + timeout_seconds
        connection = self.connection or await self.wait_connected(timeout_seconds)
        remaining_seconds = max(deadline - time.monotonic(), 0)
        return await connection.call(message, reply_type, timeout_seconds=remaining_seconds)

    def send(self, message: msgspec.Struct) -> None:
        """Send a one-way message if a connection is open."""
        if self.connection is not None:
            self.connection.send(message)

    def close(self) -> None:
        self._task.cancel()
        if self._idle_gate is not None:
            self._idle_gate.disconnect_callbacks.discard(self._disconnect)
        self._disconnect()

    def _disconnect(self) -> None:
        if self.connection is not None:
            self.connection.close()

    def _record_error(self, error: Exception) -> None:
        is_routine = type(error) in (ConnectionFailedError, ModelNotFoundError, NotReadyError)
        if not isinstance(error, WeightcastError):
            error = ConnectionFailedError(f"cannot connect to {self.address}: {error!r}")
        if str(error) != str(self.last_error):
            level = logging.INFO if is_routine else logging.WARNING
            logger.log(level, "dial failed, retrying: error=%r", str(error))
        self.last_error = error

    async def _dial_forever(self, config: ClusterConfig, role: Role, router: Router | None) -> None:
        delay_seconds = MIN_REDIAL_DELAY_SECONDS
        while True:
            if (gate := self._idle_gate) is not None and not gate.connecting.is_set():
                await gate.connecting.wait()
                delay_seconds = MIN_REDIAL_DELAY_SECONDS
            self._dial_requested.clear()
            self._dial_count += 1
            try:
                self._connection = await dial(self.address, config, role, router, self._is_planner)
                self.last_error = None
            except Exception as error:
                self._record_error(error)
                self._failed_dial_count = self._dial_count
            self._dial_finished.set()
            self._dial_finished = asyncio.Event()
            if (connection := self.connection) is not None:
                closed = asyncio.Event()
                connection.add_close_callback(closed.set)
                try:
                    for callback in list(self._connect_callbacks):
                        callback(connection)
                except Exception as error:  # The next connection runs every callback again.
                    logger.exception("connect callback failed: address=%s", self.address)
                    self._record_error(error)
                    connection.close()
                if gate is not None and not gate.connecting.is_set():
                    connection.close()
                connect_time = time.monotonic()
                await closed.wait()
                self._disconnection_seconds = time.monotonic()
                if time.monotonic() - connect_time > MAX_REDIAL_DELAY_SECONDS:
                    delay_seconds = MIN_REDIAL_DELAY_SECONDS
            seconds = delay_seconds * private_random.uniform(0.5, 1.0)
            is_refused = isinstance(self.last_error, ModelNotFoundError | LimitExceededError)
            max_seconds = MAX_ABSENT_MODEL_DELAY_SECONDS if is_refused else MAX_REDIAL_DELAY_SECONDS
            is_requested = await wait_for_event(self._dial_requested, min(seconds, max_seconds))
            delay_seconds = (
                MIN_REDIAL_DELAY_SECONDS if is_requested else min(2 * delay_seconds, max_seconds)
            )


class OriginConnections:
    """One PersistentConnection per origin, in the order of `config.origins`."""

    def __init__(
        self,
        config: ClusterConfig,
        role: Role,
        router: Router | None = None,
        is_planner: bool = False,
    ) -> None:
        self.config = config
        self.role = role
        self.router = router or Router()
        self._connections = [
            PersistentConnection(address, config, role, self.router, is_planner)
            for address in config.require_origins()
        ]

    def __iter__(self) -> Iterator[PersistentConnection]:
        return iter(self._connections)

    def __len__(self) -> int:
        return len(self._connections)

    def __getitem__(self, index: int) -> PersistentConnection:
        return self._connections[index]

    def dial_planners(self) -> "OriginConnections":
        """Return new connections to the planners of the same origins. The caller closes them."""
        return OriginConnections(self.config, self.role, is_planner=True)

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()
