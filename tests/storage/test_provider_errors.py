"""Errors that only some providers return, from a server that imitates them."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError

LAST_MODIFIED = "Mon, 01 Jan 2024 00:00:00 GMT"


def create_error(status: int, error_code: str) -> web.Response:
    return web.Response(status=status, text=f"<Error><Code>{error_code}</Code></Error>")


def create_success(content: bytes = b"") -> web.Response:
    return web.Response(body=content, headers={"ETag": "tag", "Last-Modified": LAST_MODIFIED})


@pytest.fixture
def call_bucket(monkeypatch):
    async def call(answer_request, operation):
        async with RawTestServer(answer_request) as server:
            monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.port}")
            for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
                monkeypatch.setenv(name, "test")
            return await asyncio.to_thread(operation, Bucket("s3://bucket/prefix"))

    return call


async def test_ceph_quota_is_a_lack_of_space(call_bucket):
    async def answer_request(request):
        await request.read()
        return create_error(403, "QuotaExceeded")

    with pytest.raises(InsufficientSpaceError):
        await call_bucket(answer_request, lambda bucket: bucket.create_object("name", b"content"))


async def test_cold_object_fails_only_its_own_read(call_bucket, monkeypatch):
    async def answer_request(request):
        is_cold = request.path.endswith("/cold")
        return create_error(403, "InvalidObjectState") if is_cold else create_success(b"1")

    monkeypatch.setattr(Bucket, "list_objects", lambda *_: {"cluster": 1})
    with pytest.raises(ChecksumMismatchError, match="InvalidObjectState"):
        await call_bucket(answer_request, lambda bucket: bucket.read_object("cold"))


@pytest.mark.parametrize("other_content", [b"other", None], ids=["succeeds", "fails"])
async def test_conditional_write_outlasts_a_concurrent_write(call_bucket, other_content):
    async def answer_request(request):
        nonlocal is_other_pending
        await request.read()
        if is_other_pending:
            if request.method == "PUT":
                return create_error(409, "ConditionalRequestConflict")
            is_other_pending = False
            return create_error(404, "NoSuchKey")
        if other_content and request.method == "PUT":
            return create_error(412, "PreconditionFailed")
        return create_success(other_content or b"")

    is_other_pending = True
    content = await call_bucket(answer_request, lambda bucket: bucket.create_object("name", b"own"))
    assert content == (other_content or b"own")
