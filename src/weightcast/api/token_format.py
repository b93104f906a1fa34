"""The bytes of a resume token. `resume_token.py` signs and verifies them."""

import base64
import struct
from typing import NamedTuple

from weightcast.errors import InvalidRequestError

FORMAT_VERSION = 3
ENGINE_FINGERPRINT_BYTES = 8
PROMPT_DIGEST_BYTES = 8
SIGNATURE_BYTES = 16
_FORMAT_1_LAYOUT = f"<B?QI{ENGINE_FINGERPRINT_BYTES}sf8sd32s"
_LAYOUTS = {
    1: struct.Struct(_FORMAT_1_LAYOUT),
    2: struct.Struct(f"{_FORMAT_1_LAYOUT}QI"),
    3: struct.Struct(f"{_FORMAT_1_LAYOUT}QI?{PROMPT_DIGEST_BYTES}s"),
}
_CLOCK_READING = struct.Struct("<8sd")  # Any number of these follow the layout.
NO_PROMPT_DIGEST = bytes(PROMPT_DIGEST_BYTES)


class TokenFields(NamedTuple):
    format_version: int
    is_stopped: bool
    version: int
    token_count: int
    engine_fingerprint: bytes
    pin_age_seconds: float
    boot_id: bytes  # The signer's, like `signed_boot_seconds`.
    signed_boot_seconds: float
    digest: bytes
    seed: int = 0  # Format 1 has none; its requests without a seed used 0.
    created_unix_seconds: int = 0  # Format 1 has none.
    # Formats 1 and 2 have none of the rest.
    has_reached_max_tokens: bool | None = None
    prompt_digest: bytes = NO_PROMPT_DIGEST
    origin_clocks: tuple[tuple[bytes, float], ...] = ()  # ID and reading, at the time of signing.


def encode_payload(fields: TokenFields) -> bytes:
    readings = b"".join([_CLOCK_READING.pack(*reading) for reading in fields.origin_clocks])
    return _LAYOUTS[fields.format_version].pack(*fields[:-1]) + readings


def encode_token(payload: bytes, signature: bytes) -> str:
    return base64.urlsafe_b64encode(payload + signature).decode()


def decode_token(token: str) -> tuple[TokenFields, bytes, bytes]:
    """Return the unverified fields, the payload that encodes them, and its signature."""
    try:
        data = base64.urlsafe_b64decode(token)
        payload, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
        layout = _LAYOUTS[data[0]]
        fields = TokenFields(*layout.unpack_from(payload))
        origin_clocks = tuple(_CLOCK_READING.iter_unpack(payload[layout.size :]))
        return fields._replace(origin_clocks=origin_clocks), payload, signature
    except (ValueError, LookupError, struct.error) as error:
        reason = "is malformed; copy it unchanged from the last streamed event"
        raise create_token_error(reason) from error


def create_token_error(reason: str) -> InvalidRequestError:
    return InvalidRequestError(f"resume.resume_token {reason}", code="invalid_resume_token")
