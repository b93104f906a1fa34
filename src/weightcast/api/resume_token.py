"""Signed tokens that bind a request's inputs, version, engine and output so far.

A token is a fixed header, the version's digest and a keyed hash. The hash covers the inputs and
every token ID, and is extended as the output grows, so signing costs the same at any length.
"""

import base64
import hashlib
import hmac
import struct
from collections.abc import Sequence
from functools import cache

from weightcast.api.requests import CompletionRequest
from weightcast.api.trajectory import (
    ENGINE_FINGERPRINT_BYTES,
    TokenBatch,
    Trajectory,
    TrajectoryPin,
)
from weightcast.config import ClusterConfig
from weightcast.errors import InvalidRequestError
from weightcast.runtime import get_boot_seconds, read_boot_id

FORMAT_VERSION = 1
# Format version, is_stopped, version, token count, engine fingerprint, pin age in seconds, and the
# signer's boot ID and boot clock.
_HEADER = struct.Struct(f"<B?QI{ENGINE_FINGERPRINT_BYTES}sf8sd")
_DIGEST_BYTES = 32
_SIGNATURE_BYTES = 16


def derive_signing_key(config: ClusterConfig) -> bytes:
    """HTTP clients lack the fleet token, so they cannot forge a pin."""
    fleet_token = config.require_secret("fleet_token").encode(errors="surrogateescape")
    return hmac.digest(fleet_token, b"resume token", "sha256")


@cache
def _hash_boot_id() -> bytes:
    return hashlib.sha256(read_boot_id().encode()).digest()[:8]


class _OutputHash:
    def __init__(self, key: bytes, request: CompletionRequest) -> None:
        self._hash = hashlib.blake2b(request.encode_inputs(), key=key, digest_size=_SIGNATURE_BYTES)
        if request.resume is not None:
            self.add_tokens(request.resume.token_ids)

    def add_tokens(self, token_ids: Sequence[int]) -> None:
        self._hash.update(struct.pack(f"<{len(token_ids)}I", *token_ids))

    def compute_signature(self, payload: bytes) -> bytes:
        final_hash = self._hash.copy()
        final_hash.update(payload)
        return final_hash.digest()


class ResumeTokenSigner:
    """Signs the batches of one trajectory, which must be passed in order."""

    def __init__(self, key: bytes, trajectory: Trajectory) -> None:
        self._trajectory = trajectory
        self._output_hash = _OutputHash(key, trajectory.request)

    def sign_batch(self, batch: TokenBatch) -> str:
        pin = self._trajectory.get_pin()
        self._output_hash.add_tokens(batch.token_ids)
        payload = _HEADER.pack(
            FORMAT_VERSION,
            batch.finish_reason not in (None, "length"),
            pin.version,
            batch.first_token_index + len(batch.token_ids),
            pin.engine_fingerprint,
            pin.age_seconds,
            _hash_boot_id(),
            get_boot_seconds(),
        ) + bytes.fromhex(pin.digest)
        signature = self._output_hash.compute_signature(payload)
        return base64.urlsafe_b64encode(payload + signature).decode()


def verify_resume_token(key: bytes, request: CompletionRequest) -> TrajectoryPin | None:
    """Return the pin that `request.resume` continues, or None if the request is new."""
    if request.resume is None:
        return None
    try:
        data = base64.urlsafe_b64decode(request.resume.resume_token)
    except ValueError:
        data = b""
    if len(data) != _HEADER.size + _DIGEST_BYTES + _SIGNATURE_BYTES or data[0] != FORMAT_VERSION:
        raise _create_error("is malformed; copy it unchanged from the last streamed event")
    payload, signature = data[:-_SIGNATURE_BYTES], data[-_SIGNATURE_BYTES:]
    _, is_stopped, version, token_count, fingerprint, age_seconds, boot_id, signed_seconds = (
        _HEADER.unpack_from(payload)
    )
    if token_count != len(request.resume.token_ids):
        raise _create_error(
            f"follows {token_count} tokens, "
            f"but resume.token_ids has {len(request.resume.token_ids)}"
        )
    if not hmac.compare_digest(signature, _OutputHash(key, request).compute_signature(payload)):
        raise _create_error(
            "was issued for another prompt, seed, sampling parameters, token_ids or cluster"
        )
    if is_stopped:
        raise _create_error("belongs to an output that has already stopped")
    digest = payload[_HEADER.size :].hex()
    # Machines share no trusted clock, so the time since signing counts only on the same machine.
    now = get_boot_seconds()
    signed_seconds = min(signed_seconds, now) if boot_id == _hash_boot_id() else now
    return TrajectoryPin(version, digest, signed_seconds - age_seconds, fingerprint)


def _create_error(reason: str) -> InvalidRequestError:
    return InvalidRequestError(f"resume.resume_token {reason}", code="invalid_resume_token")
