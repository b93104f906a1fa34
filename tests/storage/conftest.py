import contextlib
import os
import secrets

import pytest

import weightcast
from tests.support import s3
from tests.support.storage import StoredArchive


@pytest.fixture(scope="session")
def s3_address():
    if s3.MINIO is None:
        pytest.skip("minio is neither on PATH nor named by $MINIO_SERVER")
    with s3.start_server() as address:
        yield address


@pytest.fixture
def proxy(s3_address, monkeypatch):
    """The endpoint of this process and of the commands that it runs."""
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    with s3.FaultProxy(s3_address) as proxy:
        for name, value in proxy.environment.items():
            monkeypatch.setenv(name, value)
        yield proxy


@pytest.fixture
def origin_proxy(s3_address, proxy):
    with s3.FaultProxy(s3_address) as origin_proxy:
        yield origin_proxy


@pytest.fixture
def archive_url():
    return f"s3://{s3.BUCKET}/{secrets.token_hex(4)}/run"


@pytest.fixture
def start_archive(origin_proxy, start_cluster, archive_url, tmp_path):
    """Start origins on `archive_url`, and a publisher."""
    with contextlib.ExitStack() as stack:

        def start(*init_arguments, **spec_fields) -> StoredArchive:
            cluster = start_cluster(
                **{"agent_count": 0, "gateway_count": 0} | spec_fields,
                archive_url=archive_url,
                init_arguments=init_arguments,
                environment=origin_proxy.environment,
            )
            return StoredArchive(cluster, stack.enter_context(weightcast.Publisher()), tmp_path)

        yield start
