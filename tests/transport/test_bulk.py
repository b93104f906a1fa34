"""Large transfers on TLS sockets, of which only a few run at a time."""

import contextlib
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from weightcast.config import MIB
from weightcast.transport.bulk import (
    interrupt_socket,
    receive_available,
    receive_exactly,
    send_exactly,
    wait_for_bytes,
)
from weightcast.transport.certificates import create_certificates

ADDRESS = "127.0.0.1"
STALLED_COUNT = 4  # More than the permits.
CONTENT = random.Random(0).randbytes(48 * MIB + 1)  # More than the sockets' buffers.


def receive_content(receiver):
    remaining = buffer = memoryview(bytearray(len(CONTENT)))
    while remaining:
        wait_for_bytes(receiver, min(len(remaining), MIB))
        remaining = remaining[receive_available(receiver, remaining) :]
    return bytes(buffer)


def test_stalled_peers_delay_no_other_stream_and_an_interrupt_ends_their_calls(tmp_path):
    tls = create_certificates(tmp_path, [ADDRESS], "server", 1)
    with ThreadPoolExecutor(2 * STALLED_COUNT + 2) as pool, contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server((ADDRESS, 0)))

        def connect_sockets():
            client = socket.create_connection(listener.getsockname())
            wrapped = pool.submit(tls.client_context.wrap_socket, client, server_hostname=ADDRESS)
            server = tls.server_context.wrap_socket(listener.accept()[0], server_side=True)
            for end in (ends := (server, wrapped.result(60))):
                stack.callback(interrupt_socket, stack.enter_context(end))
            return ends

        stalled_sockets = [connect_sockets()[0] for _ in range(2 * STALLED_COUNT)]
        calls = [pool.submit(send_exactly, item, CONTENT) for item in stalled_sockets[::2]]
        calls += [pool.submit(receive_content, item) for item in stalled_sockets[1::2]]
        sender, receiver = connect_sockets()
        pool.submit(send_exactly, sender, CONTENT)
        assert pool.submit(receive_content, receiver).result(120) == CONTENT
        assert not any(call.done() for call in calls)
        for item in stalled_sockets:
            interrupt_socket(item)
        for call in calls:
            with pytest.raises(OSError):
                call.result(60)


@pytest.mark.parametrize(("length", "is_corked"), [(100, False), (100_001, True)])
def test_records_share_packets_and_the_last_one_is_not_delayed(
    tmp_path, monkeypatch, length, is_corked
):
    def read_cork():
        return bool(sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_CORK))

    def record_write(content):
        cork_states.add(read_cork())
        return write(content)

    tls = create_certificates(tmp_path, [ADDRESS], "server", 1)
    with ThreadPoolExecutor(1) as pool, socket.create_server((ADDRESS, 0)) as listener:
        client = socket.create_connection(listener.getsockname(), timeout=60)
        wrapped = pool.submit(tls.client_context.wrap_socket, client, server_hostname=ADDRESS)
        sender = tls.server_context.wrap_socket(listener.accept()[0], server_side=True)
        with sender, wrapped.result(60) as receiver:
            cork_states, write = set(), sender.write
            monkeypatch.setattr(sender, "write", record_write)
            sending = pool.submit(send_exactly, sender, CONTENT[:length])
            receive_exactly(receiver, buffer := memoryview(bytearray(length)))
            sending.result(60)
            assert buffer == CONTENT[:length]
            assert (cork_states, read_cork()) == ({is_corked}, False)
