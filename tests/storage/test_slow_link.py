"""A transfer that makes progress completes, however long it takes. A stalled one times out."""

import socket
from datetime import timedelta
from types import SimpleNamespace

import pytest
from obstore.exceptions import GenericError

from tests.support.s3 import CREDENTIALS
from weightcast.archive.objects import bucket as bucket_module
from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import StorageUnavailableError

TIMEOUT_SECONDS = 60.0
CONTENT = bytes(1 << 20)


class SlowStorage:
    """Applies the library's two timeouts on a simulated clock."""

    def __init__(self) -> None:
        self.now_seconds = 0.0
        self.transfer_seconds = 0.0
        self.is_stalled = False
        self.write_timeouts = []

    def open_store(self, url, client_options, retry_config):
        total_seconds = client_options["timeout"].total_seconds()
        idle_seconds = client_options.get("read_timeout", timedelta.max).total_seconds()
        response_seconds = min(total_seconds, idle_seconds)

        def transfer(duration_seconds, timeout_seconds):
            if self.is_stalled or duration_seconds >= timeout_seconds:
                self.now_seconds += response_seconds if self.is_stalled else timeout_seconds
                raise GenericError("operation timed out")
            self.now_seconds += duration_seconds

        def write_object(*_, **__):
            self.write_timeouts.append(response_seconds)
            transfer(self.transfer_seconds, response_seconds)

        return SimpleNamespace(
            put=write_object,
            get_range=lambda *_, **__: transfer(self.transfer_seconds, total_seconds) or CONTENT,
            list=lambda *_, **__: transfer(0.0, response_seconds) or [],
        )


@pytest.fixture
def storage(monkeypatch):
    storage = SlowStorage()
    monkeypatch.setattr("obstore.store.from_url", storage.open_store)
    clock = SimpleNamespace(monotonic=lambda: storage.now_seconds)
    monkeypatch.setattr(bucket_module, "time", clock)
    return storage


@pytest.fixture
def bucket():
    return Bucket("s3://bucket/prefix", TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_conditional", [False, True])
def test_slow_write_completes_and_later_ones_need_no_retry(storage, bucket, is_conditional):
    def write_object():
        if is_conditional:
            return bucket.create_object("name", CONTENT)
        return bucket.write_object("name", [CONTENT])

    storage.transfer_seconds = 3 * TIMEOUT_SECONDS
    for _ in range(2):
        with pytest.raises(StorageUnavailableError):
            write_object()
    for _ in range(100):
        write_object()


def test_writes_of_another_size_do_not_lower_the_timeout(storage, bucket):
    storage.transfer_seconds = 1.5 * TIMEOUT_SECONDS
    with pytest.raises(StorageUnavailableError):
        bucket.write_object("dense", [CONTENT] * 16)
    storage.transfer_seconds = 1.0
    for _ in range(100):
        bucket.write_object("sparse", [CONTENT])
    storage.transfer_seconds = 1.5 * TIMEOUT_SECONDS
    bucket.write_object("dense", [CONTENT] * 16)


def test_write_timeout_returns_to_its_default_on_a_fast_link(storage, bucket):
    storage.transfer_seconds = 1.5 * TIMEOUT_SECONDS
    with pytest.raises(StorageUnavailableError):
        bucket.write_object("name", [CONTENT])
    storage.transfer_seconds = 1.0
    for _ in range(100):
        bucket.write_object("name", [CONTENT])
    assert storage.write_timeouts[-1] == TIMEOUT_SECONDS


def test_outage_does_not_raise_the_write_timeout(storage, bucket):
    storage.is_stalled = True
    for _ in range(5):
        with pytest.raises(StorageUnavailableError):
            bucket.write_object("name", [CONTENT])
    assert set(storage.write_timeouts) == {TIMEOUT_SECONDS}


def test_slow_read_completes_in_its_first_attempt(storage, bucket):
    storage.transfer_seconds = 10 * TIMEOUT_SECONDS
    assert bucket.read_range("name", 0, len(CONTENT)) == CONTENT


def test_library_ends_stalled_requests_at_the_read_timeout(monkeypatch):
    monkeypatch.setattr(bucket_module, "MAX_TIMEOUT_MULTIPLE", 1_000_000)
    monkeypatch.setattr(bucket_module, "LIBRARY_RETRY_COUNT", 0)
    with socket.create_server(("127.0.0.1", 0)) as listener:  # It accepts no connection.
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        for name, value in (CREDENTIALS | {"AWS_ENDPOINT": endpoint}).items():
            monkeypatch.setenv(name, value)
        bucket = Bucket("s3://bucket/prefix", 0.1)
        with pytest.raises(StorageUnavailableError):
            bucket.read_object("name")
        with pytest.raises(StorageUnavailableError):
            bucket.write_object("name", [CONTENT] * 32)
