"""The bytes of a resume token. `resume_token.py` signs and verifies them."""

import base64
import struct
from typing import NamedTuple

from weightcast.errors import InvalidRequestError

FORMAT_VERSION = 2
ENGINE_FINGERPRINT_BYTES = 8
SIGNATURE_BYTES = 16
_FORMAT_1_LAYOUT = f"<B?QI{ENGINE_FINGERPRINT_BYTES}sf8sd32s"
_LAYOUTS = {1: struct.Struct(_FORMAT_1_LAYOUT), 2: struct.Struct(_FORMAT_1_LAYOUT + "QI")}


class TokenFields(NamedTuple):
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


def encode_payload(fields: TokenFields) -> bytes:
    return _LAYOUTS[FORMAT_VERSION].pack(FORMAT_VERSION, *fields)


def encode_token(payload: bytes, signature: bytes) -> str:
    return base64.urlsafe_b64encode(payload + signature).decode()


def decode_token(token: str) -> tuple[TokenFields, bytes, bytes]:
    """Return the unverified fields, the payload that encodes them, and its signature."""
    try:
        data = base64.urlsafe_b64decode(token)
        payload, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
        return TokenFields(*_LAYOUTS[data[0]].unpack(payload)[1:]), payload, signature
    except (ValueError, LookupError, struct.error) as error:
        reason = "is malformed; copy it unchanged from the last streamed event"
        raise create_token_error(reason) from error


def create_token_error(reason: str) -> InvalidRequestError:
    return InvalidRequestError(f"resume.resume_token {reason}", code="invalid_resume_token")
