"""Mutual challenge and response over a token, which also derives the frame keys. No I/O."""

import hmac
from typing import Literal

import msgspec

from weightcast.config import ClusterConfig
from weightcast.transport.router import Role

PROTOCOL_VERSION = 8
NONCE_SIZE = 16

# The first byte that a dialer sends. Neither starts an HTTP request or a TLS record.
CONTROL_MARKER = b"\xc1"
BULK_MARKER = b"\xc2"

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


def get_token(config: ClusterConfig, role: Role) -> str:
    return config.require_secret("publish_token" if role is Role.PUBLISH else "fleet_token")


def derive_key(token: str, hello: Hello, challenge: Challenge, purpose: Purpose) -> bytes:
    transcript = msgspec.msgpack.encode((purpose, hello.role, hello.nonce, challenge.nonce))
    return hmac.digest(token.encode(errors="surrogateescape"), transcript, "sha256")
