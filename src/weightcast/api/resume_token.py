"""Signed tokens that bind a request's inputs, version, engine and output so far.

A token is a fixed payload and a keyed hash. The hash covers the inputs and every token ID, and is
extended as the output grows, so signing costs the same at any length.
"""

import hashlib
import hmac
import struct
from collections.abc import Sequence
from functools import cache

import msgspec

from weightcast.api.requests import CompletionRequest
from weightcast.api.token_format import (
    FORMAT_VERSION,
    SIGNATURE_BYTES,
    TokenFields,
    create_token_error,
    decode_token,
    encode_payload,
    encode_token,
)
from weightcast.api.trajectory import TokenBatch, Trajectory, TrajectoryPin
from weightcast.config import ClusterConfig
from weightcast.errors import RequestRefusedError
from weightcast.sessions.origin_clocks import compute_clock_id
from weightcast.system.runtime import get_boot_seconds, read_boot_id

_MIN_SALTED_FORMAT_VERSION = 3


def derive_signing_key(config: ClusterConfig) -> bytes:
    """HTTP clients lack the fleet token, so they cannot forge a pin."""
    fleet_token = config.require_secret("fleet_token").encode(errors="surrogateescape")
    return hmac.digest(fleet_token, b"resume token", "sha256")


@cache
def _hash_boot_id() -> bytes:
    return compute_clock_id(read_boot_id())


def _hash_key_order(request: CompletionRequest) -> bytes:
    """`encode_inputs` sorts keys, but a template prints these objects in the request's order."""
    parameters = request.parameters
    values = [parameters.get("tools"), parameters.get("chat_template_kwargs")]
    values += (message.get("tool_calls") for message in parameters.get("messages", ()))
    if not any(values):
        return b""
    encoded = msgspec.msgpack.encode(values)
    return hashlib.blake2b(encoded, digest_size=hashlib.blake2b.SALT_SIZE).digest()


class _OutputHash:
    def __init__(self, key: bytes, request: CompletionRequest, salt: bytes) -> None:
        self._hash = hashlib.blake2b(
            request.encode_inputs(), key=key, salt=salt, digest_size=SIGNATURE_BYTES
        )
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
        self._output_hash = _OutputHash(
            key, trajectory.request, _hash_key_order(trajectory.request)
        )

    def sign_batch(self, batch: TokenBatch) -> str:
        trajectory, now_seconds = self._trajectory, get_boot_seconds()
        pin = trajectory.get_pin()
        token_count = batch.first_token_index + len(batch.token_ids)
        self._output_hash.add_tokens(batch.token_ids)
        fields = TokenFields(
            FORMAT_VERSION,
            batch.finish_reason not in (None, "length"),
            pin.model_version,
            token_count,
            pin.engine_fingerprint,
            pin.age_seconds,
            _hash_boot_id(),
            now_seconds,
            bytes.fromhex(pin.model_digest),
            trajectory.request.seed,
            trajectory.request.created_unix_seconds,
            token_count == trajectory.request.max_tokens,
            pin.prompt_digest,
            tuple((key, now_seconds + offset) for key, offset in trajectory.clock_offsets.items()),
        )
        payload = encode_payload(fields)
        return encode_token(payload, self._output_hash.compute_signature(payload))


def verify_resume_token(key: bytes, request: CompletionRequest) -> TrajectoryPin | None:
    """Return the pin that `request.resume` continues, or None if the request is new.

    An adapter's token has the adapter's version, whose log entry names the base.
    """
    if request.resume is None:
        return None
    fields, payload, signature = decode_token(request.resume.resume_token)
    if fields.token_count != len(request.resume.token_ids):
        raise create_token_error(
            f"follows {fields.token_count} tokens, "
            f"but resume.token_ids has {len(request.resume.token_ids)}"
        )
    salt = _hash_key_order(request) if fields.format_version >= _MIN_SALTED_FORMAT_VERSION else b""

    def is_signed_for(model: str) -> bool:
        output_hash = _OutputHash(key, msgspec.structs.replace(request, model=model), salt)
        return hmac.compare_digest(signature, output_hash.compute_signature(payload))

    if not is_signed_for(request.model):
        if request.has_substitute_model and is_signed_for(name := request.requested_model):
            raise RequestRefusedError(f"this server has not heard of model {name!r} yet")
        raise create_token_error(
            "was issued for another model, prompt, seed, sampling parameters, token_ids or "
            "cluster, or for another key order in tools, tool_calls or chat_template_kwargs"
        )
    if fields.is_stopped:
        raise create_token_error("belongs to an output that has already stopped")
    _check_output_end(fields, request.max_tokens)
    # For a token of another machine, `Trajectory.update_pin_age` adds the time since signing.
    signed_seconds, origin_clocks = get_boot_seconds(), fields.origin_clocks
    if fields.boot_id == _hash_boot_id():
        signed_seconds, origin_clocks = min(fields.signed_boot_seconds, signed_seconds), ()
    return TrajectoryPin(
        fields.version,
        fields.digest.hex(),
        signed_seconds - fields.pin_age_seconds,
        fields.engine_fingerprint,
        fields.prompt_digest,
        {clock_id: seconds - fields.pin_age_seconds for clock_id, seconds in origin_clocks},
    )


def _check_output_end(fields: TokenFields, max_tokens: int) -> None:
    """The last token releases withheld text, such as the start of a stop string or a tool call.

    That text would be repeated or lost if the end moved past, or onto, the last received token.
    """
    if fields.has_reached_max_tokens and max_tokens > fields.token_count:
        raise create_token_error(
            f"belongs to an output that has ended at max_tokens={fields.token_count}, "
            f"so it cannot continue to {max_tokens=}"
        )
    if fields.has_reached_max_tokens is False and max_tokens == fields.token_count:
        raise create_token_error(
            f"belongs to an unfinished output, so {max_tokens=} must exceed its token count"
        )
