"""A link joins a source to a receiver: a control connection, and a bulk socket with its thread."""

from collections.abc import Callable
from dataclasses import dataclass

from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.pipes import Arrival, ReceivingPipe, SendingPipe
from weightcast.transport.connection import Connection

ZONE_GROUP_PREFIX = "zone "  # Of the seed groups whose receivers are hosts.


class SourceLink:
    """The receiving end."""

    def __init__(
        self,
        connection: Connection,
        find_store: Callable[[str], ChunkStore | None],
        on_arrival: Callable[["SourceLink", Arrival], None],
        *,
        is_publisher: bool,
    ) -> None:
        self.connection = connection
        self.is_publisher = is_publisher
        self.pipe = ReceivingPipe(
            connection.close, find_store, lambda arrival: on_arrival(self, arrival)
        )
        connection.add_close_callback(self.pipe.interrupt)


@dataclass(slots=True)
class Interest:
    """A receiver's demand for one update, which this node may not have started yet."""

    base_update_id: str | None
    pending: int = 0  # Requested chunks that this node does not have yet.
    pending_raw: int = 0


class ReceiverLink:
    """The sending end."""

    def __init__(self, connection: Connection, *, rank: SourceRank, seed_group: str | None) -> None:
        self.connection = connection
        self.rank = rank  # Of this node among the receiver's sources.
        self.seed_group = seed_group  # One receiver of each group is pushed each fresh chunk.
        self.interests: dict[str, Interest] = {}
        self.pipe = SendingPipe(connection.close)
        connection.add_close_callback(self.pipe.interrupt)
