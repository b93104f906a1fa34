"""Reads a request's JSON body within the limits on its time, size and memory."""

import asyncio
from typing import Any

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from weightcast.api.memory_budget import MemoryAccount
from weightcast.api.memory_estimates import REQUEST_BYTES, estimate_body_bytes
from weightcast.api.requests import MAX_BODY_BYTES, decode_request_body
from weightcast.errors import InvalidRequestError

BODY_TIMEOUT_SECONDS = 60.0


async def read_json_body(
    request: web.Request, account: MemoryAccount, *, is_optional: bool = False
) -> dict[str, Any]:
    account.add_input_bytes(REQUEST_BYTES)
    try:
        if request.content.is_eof():  # Most bodies arrive with the headers, and need no timer.
            data = await _read_chunks(request, account)
        else:
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                data = await _read_chunks(request, account)
    except TimeoutError as error:
        raise InvalidRequestError(
            f"the request body did not arrive within {BODY_TIMEOUT_SECONDS} s",
            code="request_timeout",
        ) from error
    except (web.RequestPayloadError, HttpProcessingError) as error:
        raise InvalidRequestError(f"cannot read the request body: {error}") from error
    account.add_input_bytes(estimate_body_bytes(data) - len(data))
    return {} if is_optional and not data.strip() else decode_request_body(data)


async def _read_chunks(request: web.Request, account: MemoryAccount) -> bytes:
    data = bytearray()
    while chunk := await request.content.readany():
        if len(data) + len(chunk) > MAX_BODY_BYTES:
            raise InvalidRequestError(
                f"the request body is over the limit of {MAX_BODY_BYTES} bytes",
                code="request_too_large",
            )
        account.add_input_bytes(len(chunk))
        data += chunk
    return bytes(data)
