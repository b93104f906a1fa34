"""The storage client obeys its provider's variables for HTTP."""

import asyncio
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightcast.archive.objects import bucket
from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import WeightcastError

VARIABLE_PREFIXES = {"s3": "AWS", "az": "AZURE", "gs": "GOOGLE"}


def create_server(content):
    async def send_object(request):
        headers = {"ETag": "1", "Last-Modified": "Wed, 01 Jan 2025 00:00:00 GMT"}
        return web.Response(body=content, headers=headers)

    return RawTestServer(send_object)


@pytest.fixture
async def storage(monkeypatch):
    async with create_server(b"direct") as server:
        url = f"http://127.0.0.1:{server.port}"
        account = {"private_key": "", "private_key_id": "", "client_email": ""}
        account |= {"disable_oauth": True, "gcs_base_url": url}
        variables = {
            "AWS_ENDPOINT": url,
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-key",
            "AZURE_STORAGE_ENDPOINT": url,
            "AZURE_STORAGE_ACCOUNT_NAME": "account",
            "AZURE_STORAGE_ACCOUNT_KEY": "dGVzdA==",
            "GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(account),
        }
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        for name in ("NO_PROXY", "HTTP_PROXY", "ALL_PROXY", "no_proxy", "http_proxy", "all_proxy"):
            monkeypatch.delenv(name, raising=False)
        yield


async def read_object(scheme):
    return await asyncio.to_thread(Bucket(f"{scheme}://bucket/prefix").read_object, "name")


@pytest.mark.parametrize("scheme", VARIABLE_PREFIXES)
async def test_proxy_variable_applies_to_its_provider(monkeypatch, storage, scheme):
    async with create_server(b"proxied") as proxy:
        url = f"http://127.0.0.1:{proxy.port}"
        monkeypatch.setenv(f"{VARIABLE_PREFIXES[scheme]}_PROXY_URL", url)
        for other in VARIABLE_PREFIXES:
            assert await read_object(other) == (b"proxied" if other == scheme else b"direct")


async def test_variable_forbids_plaintext(monkeypatch, storage):
    monkeypatch.setattr(bucket, "LIBRARY_RETRY_COUNT", 0)
    monkeypatch.setenv("AWS_ALLOW_HTTP", "false")
    with pytest.raises(WeightcastError):
        await read_object("s3")
