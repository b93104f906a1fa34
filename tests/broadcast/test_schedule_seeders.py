"""When a root takes a relay's chunks from a seeder, whose link also carries the archive's bytes."""

import pytest

from tests.broadcast.test_schedule import ALL, CHUNK_COUNT, EVEN, ODD, Receiver
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.state.schedule import TICK_SECONDS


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


def test_origin_shares_the_chunks_of_a_seeder_that_is_still_sending_after_10_seconds():
    """The relay is equally slow, because it has the same seeder."""
    receiver, requests = start_receiver(relay_offer=0), []
    for tick_index in range(round(11 / TICK_SECONDS)):
        deliveries = {"origin": requests[-1]} if requests else {}
        change = receiver.run_tick(seeder=0, relay=0, **deliveries).get("origin")
        if change and change.requested:
            assert tick_index * TICK_SECONDS > 9.9
            requests.append(change.requested)
    assert sum(requests) & ODD == 0
    assert sum(requests).bit_count() >= EVEN.bit_count() - 2
    assert max(mask.bit_count() for mask in requests) <= 2  # The origin may be even slower.


def test_overdue_seeder_finishes_although_the_origin_sends_nothing():
    receiver = start_receiver(relay_offer=ODD)
    receiver.run_tick(relay=ODD)
    for _ in range(round(11 / TICK_SECONDS)):
        receiver.run_tick(seeder=0)
    for _ in range(round(6 / TICK_SECONDS)):
        mask = receiver.pending["seeder"] & ~receiver.received
        receiver.run_tick(**({"seeder": mask} if mask else {}))
    assert receiver.received == ALL
