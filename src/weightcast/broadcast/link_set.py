"""Opens, accepts and closes a node's links."""

import asyncio
import functools
import logging
from collections.abc import Iterable
from enum import Enum, auto
from typing import Protocol

from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.links import ZONE_GROUP_PREFIX, ReceiverLink, SourceLink
from weightcast.broadcast.messages import LinkPurpose, OpenLink, SourceRank
from weightcast.broadcast.pipes import Arrival, Pipe
from weightcast.config import ClusterConfig
from weightcast.errors import (
    AuthenticationError,
    LimitExceededError,
    ProtocolError,
    WeightcastError,
)
from weightcast.transport.bulk import BulkTicket, accept_bulk, dial_bulk
from weightcast.transport.connection import DIAL_TIMEOUT_SECONDS, Connection
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

MAX_LINK_COUNT = 2048
MAX_RESCUE_LINK_COUNT = 8  # Per origin, so that stalled hosts never fall back to it in a herd.


class NodeKind(Enum):
    PUBLISHER = auto()
    ORIGIN = auto()
    AGENT = auto()


class LinkListener(Protocol):
    def find_store(self, update_id: str) -> ChunkStore | None: ...
    def handle_arrival(self, link: SourceLink, arrival: Arrival) -> None: ...
    def handle_source_opened(self, link: SourceLink) -> None: ...
    def handle_source_closed(self, link: SourceLink) -> None: ...
    def handle_receiver_closed(self, link: ReceiverLink) -> None: ...


class LinkSet:
    def __init__(
        self, config: ClusterConfig, kind: NodeKind, zone: str, listener: LinkListener
    ) -> None:
        self.router = Router()  # For the connections that this node dials.
        self.sources: dict[Connection, SourceLink] = {}
        self.receivers: dict[Connection, ReceiverLink] = {}
        self._config = config
        self._kind = kind
        self._zone = zone
        self._listener = listener
        self._dialers: dict[tuple[LinkPurpose, str], PersistentConnection] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def set_dialed_addresses(self, purpose: LinkPurpose, addresses: Iterable[str]) -> None:
        """Keep a link of `purpose` open to each of `addresses`, and to no other."""
        keys = {(purpose, address) for address in addresses}
        for key in [key for key in self._dialers if key[0] is purpose and key not in keys]:
            self._dialers.pop(key).close()
        role = Role.FLEET if self._kind is NodeKind.AGENT else Role.PUBLISH
        for key in sorted(keys - self._dialers.keys(), key=lambda key: key[1]):
            dialer = PersistentConnection(key[1], self._config, role, self.router)
            dialer.add_connect_callback(functools.partial(self._start_link, purpose))
            self._dialers[key] = dialer

    def close(self) -> None:
        for dialer in self._dialers.values():
            dialer.close()
        for connection in [*self.sources, *self.receivers]:
            connection.close()

    def accept_link(self, server: Server, connection: Connection, message: OpenLink) -> BulkTicket:
        if connection in self.sources or connection in self.receivers:
            raise ProtocolError("this connection already carries a link")
        if len(self.sources) + len(self.receivers) >= MAX_LINK_COUNT:
            raise LimitExceededError(f"{server.address} already has {MAX_LINK_COUNT} links")
        pipe: Pipe
        if message.purpose is LinkPurpose.UPLOAD:
            if connection.role is not Role.PUBLISH:
                raise AuthenticationError("an upload needs the publish token")
            pipe = self._add_source(connection, is_publisher=True)
        elif self._kind is NodeKind.AGENT:
            pipe = self._add_receiver(connection, SourceRank.RELAY, None)
        elif connection.role is Role.PUBLISH:  # Every other origin gets every fresh chunk.
            pipe = self._add_receiver(connection, SourceRank.FALLBACK, f"origin {connection.peer}")
        elif message.purpose is LinkPurpose.PULL:
            pipe = self._add_receiver(
                connection, SourceRank.FALLBACK, ZONE_GROUP_PREFIX + message.zone
            )
        else:
            rescue_count = sum(link.seed_group is None for link in self.receivers.values())
            if rescue_count >= MAX_RESCUE_LINK_COUNT:
                raise LimitExceededError(f"{server.address} already has {rescue_count=} links")
            pipe = self._add_receiver(connection, SourceRank.FALLBACK, None)
        ticket, socket_future = server.issue_bulk_ticket()

        def start_pipe(_: object) -> None:
            if socket_future.cancelled():
                connection.close()
            else:
                pipe.start(
                    functools.partial(accept_bulk, socket_future.result(), self._config, ticket)
                )

        socket_future.add_done_callback(start_pipe)
        return ticket

    def _start_link(self, purpose: LinkPurpose, connection: Connection) -> None:
        task = asyncio.create_task(self._open_link(purpose, connection))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _open_link(self, purpose: LinkPurpose, connection: Connection) -> None:
        # The sending end must exist first: the receiving end speaks as soon as it does.
        pipe: Pipe | None = None
        if purpose is LinkPurpose.UPLOAD:
            pipe = self._add_receiver(connection, SourceRank.PUBLISHER, "origins")
        try:
            ticket = await connection.call(
                OpenLink(purpose, self._zone), BulkTicket, timeout_seconds=DIAL_TIMEOUT_SECONDS
            )
        except WeightcastError as error:
            logger.debug("link refused: peer=%s error=%r", connection.peer, str(error))
            connection.close()
            return
        pipe = pipe or self._add_source(connection, is_publisher=False)
        pipe.start(functools.partial(dial_bulk, connection.peer, self._config, ticket))

    def _add_source(self, connection: Connection, *, is_publisher: bool) -> Pipe:
        listener = self._listener
        link = self.sources[connection] = SourceLink(
            connection, listener.find_store, listener.handle_arrival, is_publisher=is_publisher
        )
        connection.add_close_callback(
            lambda: listener.handle_source_closed(self.sources.pop(connection))
        )
        listener.handle_source_opened(link)
        return link.pipe

    def _add_receiver(
        self, connection: Connection, rank: SourceRank, seed_group: str | None
    ) -> Pipe:
        link = ReceiverLink(connection, rank=rank, seed_group=seed_group)
        self.receivers[connection] = link
        connection.add_close_callback(
            lambda: self._listener.handle_receiver_closed(self.receivers.pop(connection))
        )
        return link.pipe
