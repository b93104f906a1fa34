"""Maps message types to their handlers and to the role that may send them."""

from collections.abc import Awaitable, Callable
from enum import StrEnum
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import msgspec

if TYPE_CHECKING:
    from weightcast.transport.connection import Connection

MessageT = TypeVar("MessageT", bound=msgspec.Struct)
Reply = msgspec.Struct | None


class Role(StrEnum):
    """The token that a connection has proved. Each role includes those listed before it."""

    ANONYMOUS = "anonymous"
    FLEET = "fleet"
    PUBLISH = "publish"


_ROLES = list(Role)


class Route(NamedTuple):
    decoder: msgspec.msgpack.Decoder[Any]
    handler: Callable[["Connection", Any], Reply | Awaitable[Reply]]
    permitted_roles: tuple[Role, ...]


class Router:
    def __init__(self) -> None:
        self.routes: dict[str, Route] = {}

    def add(
        self,
        message_type: type[MessageT],
        handler: Callable[["Connection", MessageT], Reply | Awaitable[Reply]],
        role: Role = Role.FLEET,
    ) -> None:
        """Register `handler`. Synchronous handlers run in the order that messages arrive."""
        name = message_type.__name__
        assert name not in self.routes, f"message type {name} already has a handler"
        permitted_roles = tuple(_ROLES[_ROLES.index(role) :])
        self.routes[name] = Route(msgspec.msgpack.Decoder(message_type), handler, permitted_roles)
