"""A storage error reaches `/health`, which needs no secret, so it must hold no credential."""

import asyncio
import traceback
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import WeightcastError
from weightcast.transport.plaintext import check_http_host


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


@pytest.fixture
def static_credentials(monkeypatch):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "test-key")


@pytest.mark.parametrize("variable", ["AWS_ENDPOINT", "AWS_PROXY_URL"])
@pytest.mark.parametrize("password", ["hidden", "hid@den", "hid/den", "hid#den", "hid den", "hidé"])
async def test_error_omits_the_password_of_a_url(
    monkeypatch, capfd, static_credentials, variable, password
):
    async def refuse_request(request):
        return web.Response(status=403)

    async with RawTestServer(refuse_request) as server:
        monkeypatch.setenv("AWS_ENDPOINT", f"http://127.0.0.1:{server.port}")
        monkeypatch.setenv(variable, f"http://localhost:{password}@127.0.0.1:{server.port}")
        with pytest.raises(WeightcastError) as raised:
            await asyncio.to_thread(Bucket("s3://bucket/prefix").read_object, "name")
    text = "".join(traceback.format_exception(raised.value)) + capfd.readouterr().err
    assert ":hid" not in text and "den@" not in text


def test_refusal_of_an_archive_url_omits_its_password():
    with pytest.raises(WeightcastError) as raised:
        Bucket("s3://key:hid/den@bucket/prefix")
    assert "hid" not in str(raised.value)


def test_refusal_of_a_plaintext_url_omits_its_password():
    with pytest.raises(WeightcastError, match=r"http://192\.0\.2\.1") as raised:
        check_http_host(
            SimpleNamespace(allows_plaintext=False), "http://a:hid@192.0.2.1", "192.0.2.1"
        )
    assert "hid" not in str(raised.value)
