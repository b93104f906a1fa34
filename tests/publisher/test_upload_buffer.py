"""The publisher's flow control, and its test for a slow link."""

import socket
import struct
from types import SimpleNamespace

import pytest

from tests.support.weights import create_version_data
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.encoding import Encoding
from weightcast.publisher import upload_buffer
from weightcast.publisher.link_speed import LinkSpeed, SocketStatistics, read_statistics
from weightcast.publisher.window_encoder import ChunkResult

BASE_UPDATE_ID = "1" * 32


@pytest.fixture
def buffer(monkeypatch):
    monkeypatch.setattr(upload_buffer, "MAX_BACKLOG_SIZES", (4 * MIB, 4 * MIB))
    data = create_version_data({"w": bytes(64 * MIB)}, 2 * MIB, base_update_id=BASE_UPDATE_ID)
    return upload_buffer.UploadBuffer(data, LinkSpeed(list), is_spooled=False)


def fill_backlog(buffer, first_index):
    """Add deltas of 1 MiB until the buffer refuses, and return their indexes."""
    index = first_index
    while buffer.reserve(2 * MIB, timeout_seconds=0):
        result = ChunkResult(ChunkRow(bytes(32)), Encoding.DELTA, bytes(MIB))
        buffer.add_chunks(range(index, index + 1), [result], 2 * MIB)
        index += 1
    return range(first_index, index)


def test_backlog_grows_with_the_bytes_sent_and_old_payloads_become_raw(buffer):
    indexes, backlog_counts = range(0), []
    for _ in range(9):
        indexes = fill_backlog(buffer, indexes.stop)
        backlog_counts.append(len(indexes))
        for index in [*indexes, *indexes]:  # A second origin's read frees nothing.
            assert buffer.read_payload(index, BASE_UPDATE_ID)[0].encoding is Encoding.DELTA
    assert backlog_counts == [2, 2, 2, 2, 2, 3, 4, 4, 4]
    assert sorted(buffer.payloads) == [21, 22, 23, 24]
    for index, base_update_id in [(0, BASE_UPDATE_ID), (24, None)]:
        header, payload = buffer.read_payload(index, base_update_id)
        assert (header.encoding, len(payload)) == (Encoding.RAW, 2 * MIB)


def test_stalled_origin_delays_the_encoders_only_once_its_payloads_fill_the_buffer(buffer):
    indexes, backlog_counts = range(0), []
    for _ in range(4):
        indexes = fill_backlog(buffer, indexes.stop)
        backlog_counts.append(len(indexes))
        buffer.read_payload(indexes[-1], BASE_UPDATE_ID)  # The other one is the stalled origin's.
    assert backlog_counts == [2, 2, 2, 1]


def test_payload_that_a_receiver_rejects_is_dropped_if_it_is_corrupt(buffer):
    fill_backlog(buffer, 0)
    buffer.read_payload(0, BASE_UPDATE_ID)
    buffer.check_chunk(0)
    assert buffer.read_payload(0, BASE_UPDATE_ID)[0].encoding is Encoding.RAW


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize("is_slow", [False, True])
def test_only_the_start_of_a_dense_upload_is_compressed_without_a_backlog(is_slow, is_sparse):
    data = create_version_data({"w": bytes(32 * MIB)}, 2 * MIB, is_sparse=is_sparse)
    link_speed = SimpleNamespace(is_slow=is_slow, take_sample=lambda: None)
    buffer, decisions = upload_buffer.UploadBuffer(data, link_speed, is_spooled=False), []
    for index in range(14):
        decisions.append(buffer.is_limited_by_link())
        result = ChunkResult(ChunkRow(bytes(32)), Encoding.RAW, b"")
        buffer.add_chunks(range(index, index + 1), [result], 0)
        assert buffer.is_limited_by_link() == is_slow
        buffer.read_payload(index, None)
    assert decisions == [is_slow and not is_sparse] * 12 + [False] * 2


class FakeSocket:
    statistics = SocketStatistics(10**9, 0, 10**6, 0)  # An earlier upload does not count.

    def getsockopt(self, level, option, length):
        return struct.pack("=120xQ32xQQQ", *self.statistics)


@pytest.mark.parametrize(
    ("increments", "is_slow"),
    [
        ([(4 * MIB, 40 * MIB, 100_000, 0)] * 3, True),  # 1 Gbit/s.
        ([(40 * MIB, 200 * MIB, 100_000, 0)] * 3, False),  # 5 Gbit/s.
        ([(4 * MIB, 40 * MIB, 100_000, 95_000)] * 3, False),  # Receivers with slow disks.
        ([(4 * MIB, 900 * MIB, 100_000, 0)] * 3, False),  # Endpoints without CPU time.
        ([(4 * MIB, 0, 11_000, 0)] * 2 + [(0, 0, 900_000, 0)], False),  # An unreachable origin.
    ],
)
def test_link_is_slow_only_if_the_network_delays_the_bytes(increments, is_slow):
    sockets = [FakeSocket() for _ in increments]
    link_speed = LinkSpeed(lambda: sockets)
    link_speed.start_upload()
    for item, increment in zip(sockets, increments, strict=True):
        item.statistics = tuple(map(sum, zip(item.statistics, increment, strict=True)))
    for _ in range(3):
        assert not link_speed.is_slow
        link_speed.take_sample()
    assert link_speed.is_slow == is_slow


def test_a_few_samples_do_not_reverse_a_long_measurement():
    def take_samples(count, delivery_rate):
        for _ in range(count):
            increment = (2 * MIB, 0, 20_000, 0)
            totals = map(sum, zip(fake_socket.statistics, increment, strict=True))
            fake_socket.statistics = SocketStatistics(*totals)._replace(delivery_rate=delivery_rate)
            link_speed.take_sample()
        return link_speed.is_slow

    fake_socket = FakeSocket()
    link_speed = LinkSpeed(lambda: [fake_socket])
    link_speed.start_upload()
    assert not take_samples(40, 900 * MIB)
    assert not take_samples(8, 100 * MIB)
    assert take_samples(40, 100 * MIB)
    link_speed.start_upload()
    assert take_samples(8, 900 * MIB)
    assert not take_samples(8, 900 * MIB)


def test_kernel_reports_the_delivered_bytes_and_a_closed_socket_none():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        initial_count = read_statistics(sender).acknowledged_bytes
        sender.sendall(bytes(1000))
        receiver.sendall(receiver.recv(1000)[:1])
        sender.recv(1)
        assert read_statistics(sender).acknowledged_bytes - initial_count == 1000
    assert read_statistics(sender) == SocketStatistics()
