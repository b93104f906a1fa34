"""Maps message types to their handlers and to the role that may send them."""

from collections.abc import Awaitable, Callable
from enum import StrEnum
from typing import Any, NamedTuple, TypeVar

import msgspec

from weightcast.system.idle import IdleGate
from weightcast.transport.fan_out import FanOut

MessageT = TypeVar("MessageT", bound=msgspec.Struct)
Reply = msgspec.Struct | None
Handler = Callable[[Any, MessageT], Reply | Awaitable[Reply]]  # It gets the Connection first.


class Role(StrEnum):
    """The token that a connection has proved. Each role includes those listed before it."""

    ANONYMOUS = "anonymous"
    FLEET = "fleet"
    PUBLISH = "publish"


_ROLES = list(Role)


class Route(NamedTuple):
    decoder: msgspec.msgpack.Decoder[Any]
    handler: Handler[Any]
    permitted_roles: tuple[Role, ...]


class Router:
    def __init__(self) -> None:
        self.routes: dict[str, Route] = {}
        self.fan_out = FanOut()  # For the notices to the connections that it serves.
        self.idle_gate: IdleGate | None = None  # Handlers run in its context, and resume it.

    def add(
        self, message_type: type[MessageT], handler: Handler[MessageT], role: Role = Role.FLEET
    ) -> None:
        """Register `handler`. Synchronous handlers run in the order that messages arrive."""
        name = message_type.__name__
        assert name not in self.routes, f"message type {name} already has a handler"
        permitted_roles = tuple(_ROLES[_ROLES.index(role) :])
        self.routes[name] = Route(msgspec.msgpack.Decoder(message_type), handler, permitted_roles)
