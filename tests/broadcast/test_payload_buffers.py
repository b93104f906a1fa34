import contextlib
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from weightcast.broadcast.payload_buffers import MIN_LIMITED_LENGTH, receive_payload

from weightcast.broadcast import payload_buffers

LARGE_LENGTH = MIN_LIMITED_LENGTH + 1


@pytest.fixture
def permits(monkeypatch):
    monkeypatch.setattr(payload_buffers, "_permits", semaphore := threading.BoundedSemaphore(1))
    monkeypatch.setattr(payload_buffers, "PERMIT_TIMEOUT_SECONDS", 0.01)
    return semaphore


@contextlib.contextmanager
def send_content(content):
    """Yield a socket that receives `content`, then the end of the stream."""
    sender, receiver = socket.socketpair()

    def send_and_close():
        with sender:
            sender.sendall(content)

    with ThreadPoolExecutor(1) as executor, receiver:
        executor.submit(send_and_close)
        yield receiver


@pytest.mark.parametrize("length", [0, MIN_LIMITED_LENGTH, LARGE_LENGTH])
def test_only_a_large_payload_holds_a_permit(permits, length):
    content = random.Random(0).randbytes(length)
    with send_content(content) as receiver, receive_payload(receiver, length) as payload:
        assert permits.acquire(blocking=False) == (length < LARGE_LENGTH)
    assert bytes(payload) == content


def test_hung_source_does_not_block_the_others(permits):
    permits.acquire()
    content = bytes(LARGE_LENGTH)
    with send_content(content) as receiver, receive_payload(receiver, LARGE_LENGTH) as payload:
        assert bytes(payload) == content
    assert not permits.acquire(blocking=False)


def test_closed_connection_returns_its_permit(permits):
    with (
        send_content(b"x") as receiver,
        pytest.raises(ConnectionResetError),
        receive_payload(receiver, LARGE_LENGTH),
    ):
        pass
    assert permits.acquire(blocking=False)
