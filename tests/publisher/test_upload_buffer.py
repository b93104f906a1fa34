"""The publisher's flow control, and its test for a slow link."""

import socket
import struct

import pytest

from tests.support.weights import create_version_data
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.encoding import Encoding
from weightcast.publisher import upload_buffer
from weightcast.publisher.link_speed import LinkSpeed, read_network_use
from weightcast.publisher.window_encoder import ChunkResult

BASE_UPDATE_ID = "1" * 32


@pytest.fixture
def buffer(monkeypatch):
    monkeypatch.setattr(upload_buffer, "MAX_BACKLOG_SIZES", (4 * MIB, 4 * MIB))
    data = create_version_data({"w": bytes(32 * MIB)}, 2 * MIB, base_update_id=BASE_UPDATE_ID)
    return upload_buffer.UploadBuffer(data, is_spooled=False)


def fill_backlog(buffer, first_index):
    """Add deltas of 1 MiB until the buffer refuses, and return their indexes."""
    index = first_index
    while buffer.reserve(2 * MIB, timeout_seconds=0):
        result = ChunkResult(ChunkRow(bytes(32)), Encoding.DELTA, bytes(MIB), False)
        buffer.add_chunks(range(index, index + 1), [result], 2 * MIB)
        index += 1
    return range(first_index, index)


def test_backlog_grows_with_the_bytes_sent_and_old_payloads_become_raw(buffer):
    indexes, backlog_counts = range(0), []
    for _ in range(4):
        indexes = fill_backlog(buffer, indexes.stop)
        backlog_counts.append(len(indexes))
        for index in [*indexes, *indexes]:  # A second origin's read frees nothing.
            assert buffer.read_payload(index, BASE_UPDATE_ID)[0].encoding is Encoding.DELTA
    assert backlog_counts == [2, 2, 4, 4]
    assert sorted(buffer.payloads) == [8, 9, 10, 11]
    for index, base_update_id in [(0, BASE_UPDATE_ID), (11, None)]:
        header, payload = buffer.read_payload(index, base_update_id)
        assert (header.encoding, len(payload)) == (Encoding.RAW, 2 * MIB)


def test_payload_that_a_receiver_rejects_is_dropped_if_it_is_corrupt(buffer):
    fill_backlog(buffer, 0)
    buffer.check_chunk(0)
    assert buffer.read_payload(0, BASE_UPDATE_ID)[0].encoding is Encoding.RAW


class FakeSocket:
    counters = (0, 0, 0)  # Bytes, busy microseconds, and those limited by the receiver's window.

    def getsockopt(self, level, option, length):
        return struct.pack("=120xQ40xQQ", *self.counters)


@pytest.mark.parametrize(
    ("counters", "is_slow"),
    [
        ([(4_000_000, 100_000, 0)] * 3, True),  # 1 Gbit/s.
        ([(40_000_000, 100_000, 0)] * 3, False),  # 10 Gbit/s.
        ([(4_000_000, 100_000, 95_000)] * 3, False),  # Slow receivers.
        ([(4_000_000, 11_000, 0)] * 2 + [(0, 900_000, 0)], False),  # An unreachable origin.
        ([(1000, 4000, 0)] * 3, False),  # One timer tick.
    ],
)
def test_link_is_slow_only_if_the_network_delays_the_bytes(counters, is_slow):
    sockets = [FakeSocket() for _ in counters]
    for item in sockets:
        item.counters = (10**9, 10**6, 0)  # An earlier upload does not count.
    link_speed = LinkSpeed(lambda: sockets)
    for item, increments in zip(sockets, counters, strict=True):
        item.counters = tuple(map(sum, zip(item.counters, increments, strict=True)))
    assert link_speed.is_slow() == is_slow


def test_kernel_reports_the_delivered_bytes_and_a_closed_socket_none():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        initial_count = read_network_use(sender)[0]
        sender.sendall(bytes(1000))
        receiver.sendall(receiver.recv(1000)[:1])
        sender.recv(1)
        assert read_network_use(sender)[0] - initial_count == 1000
    assert read_network_use(sender) == (0, 0.0)
