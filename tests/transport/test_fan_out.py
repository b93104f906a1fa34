from unittest.mock import MagicMock

import msgspec

from tests.support.cluster import wait_until_async
from weightcast.transport.connection import MAX_DEFERRED_COUNT, Connection
from weightcast.transport.fan_out import BATCH_COUNT, FanOut
from weightcast.transport.router import Role, Router


class Notice(msgspec.Struct):
    number: int


def create_connections(count, deliveries):
    """Every third is primary. `deliveries` gets the index and the number of each notice."""
    connections = []
    for index in range(count):
        sender, receiver = Connection("", Router()), Connection("", Router())
        receiver.router.add(Notice, lambda _, m, i=index: deliveries.append((i, m.number)))
        receiver.role, sender.is_primary = Role.FLEET, index % 3 == 0
        sender.transport = MagicMock(write=receiver.data_received, is_closing=bool)
        sender.transport.get_write_buffer_size = int
        connections.append(sender)
    return connections


async def test_primary_connections_come_first_and_each_keeps_its_order():
    count, deliveries, fan_out = 6 * BATCH_COUNT, [], FanOut()
    connections = create_connections(count, deliveries)
    fan_out.send(connections, Notice(1))
    assert deliveries == [(3 * index, 1) for index in range(BATCH_COUNT)]
    fan_out.send(connections, Notice(2))
    connections[1].send(Notice(3))  # As a grant, which must follow the notices.
    assert deliveries[-3:] == [(1, 1), (1, 2), (1, 3)]
    del deliveries[-3:]
    await wait_until_async(lambda: len(deliveries) == 2 * (count - 1))
    assert {index for index, _ in deliveries[: 2 * count // 3]} == set(range(0, count, 3))
    assert sorted(deliveries, key=lambda item: item[0]) == [
        (index, number) for index in range(count) if index != 1 for number in (1, 2)
    ]


async def test_deferred_messages_are_bounded():
    deliveries, fan_out = [], FanOut()
    connections = create_connections(6 * BATCH_COUNT, deliveries)
    for number in range(MAX_DEFERRED_COUNT):
        fan_out.send(connections, Notice(number))
    assert sum(index == 1 for index, _ in deliveries) == MAX_DEFERRED_COUNT
