"""A storage error reaches `/health`, which needs no secret, so it must hold no credential."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import WeightcastError


@pytest.mark.parametrize("element", ["Token-0", "CanonicalRequest"])
async def test_error_omits_the_credentials_that_the_storage_repeats(monkeypatch, element):
    async def refuse_request(request):
        token = request.headers["x-amz-security-token"]
        details = f"<{element}>GET\n{token}</{element}><AWSAccessKeyId>secret-id</AWSAccessKeyId>"
        return web.Response(status=400, text=f"<Error><Code>InvalidToken</Code>{details}</Error>")

    async with RawTestServer(refuse_request) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
            monkeypatch.setenv(name, "secret-value")
        with pytest.raises(WeightcastError, match="InvalidToken") as raised:
            await asyncio.to_thread(Bucket("s3://bucket/prefix").read_object, "name")
    assert "secret" not in str(raised.value)
