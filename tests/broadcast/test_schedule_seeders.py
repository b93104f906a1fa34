"""When a root takes a relay's chunks from a seeder, whose link also carries the archive's bytes."""

import pytest

from tests.broadcast.test_schedule import ALL, CHUNK_COUNT, EVEN, ODD, Receiver
from weightcast.broadcast.messages import SourceRank


def start_receiver(relay_offer):
    assignments = {"seeder": EVEN, "relay": ODD, "origin": 0}
    receiver = Receiver(**assignments)
    receiver.schedule.set_sources(assignments, 0.0, ["origin"], {"seeder": ALL})
    receiver.offer("seeder", ALL, SourceRank.SEEDER)
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    receiver.offer("relay", relay_offer)
    return receiver


def receive_stripe(receiver, key, first_index, tick_count):
    """Each chunk takes `tick_count` ticks. Return the sources to which chunks have moved."""
    keys = set()
    for index in range(first_index, CHUNK_COUNT, 2):
        for mask in [0] * (tick_count - 1) + [1 << index]:
            changes = receiver.run_tick(**{"seeder": 0, key: mask})
            keys |= {other for other, change in changes.items() if change.requested}
    return keys


@pytest.mark.parametrize(("relay_tick_count", "expected_keys"), [(2, set()), (6, {"seeder"})])
def test_relay_that_has_its_chunks_keeps_them_unless_it_stays_slow(relay_tick_count, expected_keys):
    receiver = start_receiver(relay_offer=ODD)
    assert receive_stripe(receiver, "seeder", 0, tick_count=2) == set()
    assert receive_stripe(receiver, "relay", 1, relay_tick_count) == expected_keys


def test_seeder_replaces_a_relay_that_lacks_its_chunks():
    assert receive_stripe(start_receiver(relay_offer=0), "seeder", 0, tick_count=2) == {"seeder"}
