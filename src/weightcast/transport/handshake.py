"""Mutual challenge and response over a token, which also derives the frame keys. No I/O."""

import hmac
from typing import Literal

import msgspec

from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.transport.router import Role

PROTOCOL_VERSION = 10
NONCE_SIZE = 16

# The first byte that a dialer sends. None starts an HTTP request or a TLS record.
CONTROL_MARKER = b"\xc1"
BULK_MARKER = b"\xc2"
PLANNER_MARKER = b"\xc3"  # A whole control connection follows, TLS included.

Purpose = Literal["client proof", "server proof", "client frames", "server frames"]


class Hello(msgspec.Struct, frozen=True):
    """Its layout is the same in every protocol version, so a mismatch gets a clear refusal."""

    protocol_version: int
    role: Role
    nonce: bytes


class Challenge(msgspec.Struct, frozen=True):
    nonce: bytes


class Proof(msgspec.Struct, frozen=True):
    value: bytes
    model: str = DEFAULT_MODEL  # Whose services the connection reaches. Every key depends on it.
    is_background: bool = False  # Its messages do not keep an idle model from being suspended.


def get_token(config: ClusterConfig, role: Role) -> str:
    return config.require_secret("publish_token" if role is Role.PUBLISH else "fleet_token")


def derive_key(
    token: str, hello: Hello, challenge: Challenge, purpose: Purpose, model: str = DEFAULT_MODEL
) -> bytes:
    transcript = msgspec.msgpack.encode((purpose, hello.role, hello.nonce, challenge.nonce, model))
    return hmac.digest(token.encode(errors="surrogateescape"), transcript, "sha256")
