"""One Schedule, as events and the subscriptions that they must cause."""

import math
import random

import pytest

from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.state.masks import create_stripe, take_highest
from weightcast.broadcast.state.schedule import (
    IN_TRANSIT_CHUNK_COUNT,
    LATE_SECONDS,
    ORIGIN_TIMEOUT_MULTIPLE,
    PACED_LATE_SECONDS,
    PACED_TICK_SECONDS,
    RESUBSCRIBE_SECONDS,
    TICK_SECONDS,
    Schedule,
    SubscriptionChange,
)

CHUNK_COUNT = 64
ALL = create_stripe(CHUNK_COUNT)
EVEN, ODD = (create_stripe(CHUNK_COUNT, index, 2) for index in range(2))
LAST = 1 << CHUNK_COUNT - 1
LATE_TICK_COUNT = math.ceil(LATE_SECONDS / TICK_SECONDS) + 1


def change(assigned=0, requested=0, raw=0, cancelled=0, is_query=False):
    return SubscriptionChange(assigned, requested, raw, cancelled, is_query)


class Receiver:
    """Keeps the clock, and the chunks that each source has been told to send."""

    def __init__(self, prefers_relays=False, **assignments):
        self.now_seconds, self.received, self.is_paced = 0.0, 0, False
        self.schedule = Schedule(create_stripe(CHUNK_COUNT), 0.0, random.Random(1))
        self.schedule.prefers_relays = prefers_relays
        self.schedule.set_sources(assignments, 0.0, ["origin"] if prefers_relays else [])
        self.pending = dict.fromkeys(assignments, 0)
        self.first_changes = self.run_tick()

    def offer(self, key, mask=ALL, rank=SourceRank.RELAY, is_declined=False, sent=0):
        self.schedule.handle_offer(key, mask, rank, is_declined, sent)

    def run_tick(self, **arrivals):
        """A source with the mask 0 has sent a part of a chunk."""
        self.now_seconds += TICK_SECONDS
        for key, mask in arrivals.items():
            self.received |= mask
            self.pending[key] &= ~mask
        changes = self.schedule.plan_subscriptions(
            self.now_seconds, self.received, arrivals, self.is_paced
        )
        for key, item in changes.items():
            self.pending[key] = self.pending[key] & ~item.cancelled | item.assigned | item.requested
        return changes

    def run_ticks(self, count, *healthy_keys):
        """`healthy_keys` send all that is pending. Return the changes that are not empty."""
        changes = [
            self.run_tick(**{key: self.pending[key] for key in healthy_keys if self.pending[key]})
            for _ in range(count)
        ]
        return [item for item in changes if item]


def test_healthy_parents_get_one_subscription_each():
    receiver = Receiver(even=EVEN, odd=ODD, other=0)
    assert receiver.first_changes == {"even": change(assigned=EVEN), "odd": change(assigned=ODD)}
    for index in range(0, CHUNK_COUNT, 2):
        assert receiver.run_tick(even=1 << index, odd=2 << index) == {}


def test_stall_queries_every_source_once():
    receiver = Receiver(even=EVEN, odd=ODD, other=0)
    expected = dict.fromkeys(["even", "odd", "other"], change(is_query=True))
    assert receiver.run_ticks(2 * LATE_TICK_COUNT) == [expected]
    receiver.offer("other", 0)
    assert receiver.run_tick() == {"other": change(is_query=True)}


def test_paced_receiver_waits_longer_before_it_queries():
    receiver = Receiver(parent=ALL)
    receiver.is_paced = True
    assert receiver.run_ticks(int(PACED_LATE_SECONDS / TICK_SECONDS) - 2) == []
    assert receiver.run_ticks(4) == [{"parent": change(is_query=True)}]


def test_late_chunks_move_from_the_end_and_are_cancelled_at_the_parent():
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.run_ticks(LATE_TICK_COUNT + 1, "even")
    receiver.offer("even")
    changes = receiver.run_tick()
    assert changes == {"even": change(requested=LAST, is_query=True), "odd": change(cancelled=LAST)}


def test_window_doubles_each_time_that_its_chunks_have_arrived():
    receiver = Receiver(source=0)
    receiver.offer("source")
    changes = receiver.run_ticks(20, "source")
    assert [item["source"].requested.bit_count() for item in changes] == [1, 2, 4, 8, 16, 32, 1]
    assert receiver.received == ALL


@pytest.mark.parametrize("sent_count", [0, 10])
def test_chunks_that_a_slow_parent_is_sending_stay_there(sent_count):
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.offer("odd", sent=create_stripe(2 * sent_count, 1, 2))
    receiver.offer("even")
    for _ in range(40):
        receiver.run_tick(even=receiver.pending["even"], odd=0)
    expected = create_stripe(2 * (sent_count + IN_TRANSIT_CHUNK_COUNT), 1, 2)
    assert receiver.pending["odd"] == ALL & ~receiver.received == expected
    receiver.run_ticks(2 * LATE_TICK_COUNT, "even")
    assert receiver.received == ALL


def test_only_offered_chunks_are_requested_and_a_new_offer_replaces_the_old():
    receiver = Receiver(source=0)
    receiver.offer("source", 0b100)
    assert receiver.run_tick() == {"source": change(requested=0b100, is_query=True)}
    receiver.offer("source", 0b001)
    assert receiver.run_tick() == {"source": change(requested=1, cancelled=0b100, is_query=True)}


def test_chunks_of_a_closed_parent_move_at_once():
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.offer("even")
    receiver.schedule.set_sources({"even": EVEN}, receiver.now_seconds)
    assert receiver.run_tick() == {"even": change(requested=LAST, is_query=True)}


def test_new_parent_is_assigned_only_the_missing_chunks():
    receiver = Receiver(old=ALL, new=0)
    receiver.schedule.set_sources({"old": 0, "new": ALL}, receiver.now_seconds)
    assert receiver.run_tick(old=EVEN) == {"old": change(cancelled=ODD), "new": change(ODD)}


def test_each_chunk_comes_from_the_lowest_rank_that_offers_it():
    receiver = Receiver(relay=0, origin=0, publisher=0)
    receiver.offer("relay", EVEN)
    receiver.offer("origin", ALL ^ LAST, SourceRank.FALLBACK)
    receiver.offer("publisher", ALL, SourceRank.PUBLISHER)
    requested = dict.fromkeys(receiver.pending, 0)
    for changes in receiver.run_ticks(20, *requested):
        for key, item in changes.items():
            requested[key] |= item.requested
    assert requested == {"relay": EVEN, "origin": ODD ^ LAST, "publisher": LAST}


def test_parent_without_the_deltas_is_the_last_choice():
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.offer("odd", ALL, SourceRank.FALLBACK, is_declined=True)
    receiver.offer("even", ALL ^ LAST)
    changes = receiver.run_tick(even=EVEN)
    assert changes["even"].requested == take_highest(ODD ^ LAST, 1)
    assert changes["odd"].requested == LAST


def test_parent_without_the_deltas_is_asked_again_if_no_other_source_has_the_chunks():
    """A source sends only requested chunks once it has declined, so an assignment is not enough."""
    receiver = Receiver(parent=ALL)
    receiver.offer("parent", ALL, SourceRank.FALLBACK, is_declined=True)
    assert receiver.run_tick()["parent"].requested == LAST


def test_ranks_of_a_publisher_share_one_assignment():
    receiver = Receiver(first=ALL, second=ALL)
    assert receiver.first_changes == dict.fromkeys(["first", "second"], change(assigned=ALL))
    assert receiver.run_tick(first=EVEN) == receiver.run_tick(second=ODD) == {}


@pytest.mark.parametrize("expected_key", ["other", "parent"])
def test_damaged_chunk_comes_from_another_source_if_there_is_one(expected_key):
    receiver = Receiver(parent=ALL, other=0)
    receiver.run_tick(parent=ALL ^ 1)
    receiver.offer("parent")
    receiver.offer("other", ALL if expected_key == "other" else 0, SourceRank.PUBLISHER)
    receiver.schedule.handle_failure("parent", 1, is_raw_required=False)
    requests = {key: item[:3] for key, item in receiver.run_tick().items() if item.requested}
    assert requests == {expected_key: (0, 1, 0)}


def test_chunk_that_did_not_rebuild_is_requested_raw():
    receiver = Receiver(parent=ALL)
    receiver.run_tick(parent=ALL)
    receiver.received ^= 0b10
    receiver.schedule.handle_failure(None, 0b10, is_raw_required=True)
    assert receiver.run_tick() == {"parent": change(is_query=True)}
    receiver.offer("parent")
    assert receiver.run_tick() == {"parent": change(requested=0b10, raw=0b10, is_query=True)}


def test_refused_chunk_comes_from_another_source_until_all_have_refused():
    receiver = Receiver(first=ALL, second=0, relay=0)
    receiver.offer("first")
    receiver.offer("second")
    receiver.schedule.handle_refusal("first", 1)
    assert receiver.run_tick(first=ALL ^ 1)["second"].requested == 1
    assert not receiver.schedule.is_refused_by_all(0, ["first", "second"])
    receiver.schedule.handle_refusal("second", 1)
    assert receiver.schedule.is_refused_by_all(0, ["first", "second"])
    receiver.offer("relay", 1)
    assert not receiver.schedule.is_refused_by_all(0, ["first", "second"])


def test_only_source_is_asked_again_after_a_long_silence():
    receiver = Receiver(parent=ALL)
    receiver.run_tick(parent=EVEN)
    changes = receiver.run_ticks(int(RESUBSCRIBE_SECONDS / TICK_SECONDS) + 2)
    assert changes == [{"parent": change(is_query=True)}, {"parent": change(ODD, is_query=True)}]


@pytest.mark.parametrize("assigned", [0, ALL], ids=["other", "parent"])
@pytest.mark.parametrize("rank", [SourceRank.RELAY, SourceRank.FALLBACK])
def test_source_that_offers_chunks_and_sends_none_does_not_block_a_higher_rank(assigned, rank):
    receiver = Receiver(hung=assigned, healthy=0)
    receiver.offer("hung", ALL, rank)
    receiver.offer("healthy", ALL, SourceRank(rank + 1))
    receiver.run_ticks(int(RESUBSCRIBE_SECONDS / TICK_SECONDS), "healthy")
    assert receiver.received == ALL


def test_source_whose_raw_chunk_does_not_rebuild_does_not_block_a_higher_rank():
    receiver = Receiver(lying=ALL, origin=0)
    receiver.run_tick(lying=ALL ^ 1)
    receiver.offer("lying")
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    for _ in range(3):
        if receiver.pending["lying"]:
            receiver.pending["lying"] = 0
            receiver.schedule.handle_failure(None, 1, is_raw_required=True)
        receiver.run_tick()
    assert receiver.pending["origin"] == 1


@pytest.mark.parametrize("has_other_source", [False, True])
def test_download_is_unsupplied_while_no_source_offers_its_late_chunks(has_other_source):
    receiver = Receiver(even=EVEN, slow=0)  # The parent of the odd chunks is gone.
    receiver.offer("slow", ALL if has_other_source else 0)
    for index in range(0, CHUNK_COUNT, 2):
        receiver.run_tick(even=1 << index, slow=0)
    assert receiver.schedule.supplied_seconds == (receiver.now_seconds if has_other_source else 0)


def start_behind_slow_origin(tick_count):
    """The origin has taken `tick_count` ticks for its first chunks, and the relay is late."""
    receiver = Receiver(origin=EVEN, relay=ODD)
    receiver.schedule.set_sources({"origin": EVEN, "relay": ODD}, 0.0, ["origin"])
    receiver.offer("origin", ALL, SourceRank.FALLBACK, sent=EVEN)
    receiver.run_ticks(tick_count - 2)
    receiver.run_tick(origin=create_stripe(10, 0, 2))
    return receiver


def test_slow_origin_replaces_a_silent_relay_only_after_its_own_time_per_chunk():
    receiver = start_behind_slow_origin(20)
    for _ in range((ORIGIN_TIMEOUT_MULTIPLE - 1) * 20 - 2):
        receiver.run_tick(origin=0)
    assert receiver.pending["relay"] == ODD
    for _ in range(4):
        receiver.run_tick(origin=0)
    assert receiver.pending["origin"] & ODD == LAST


def test_origin_replaces_no_relay_before_it_has_sent_a_chunk_of_its_own():
    receiver = Receiver(origin=EVEN, relay=ODD)
    receiver.schedule.set_sources({"origin": EVEN, "relay": ODD}, 0.0, ["origin"])
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    receiver.run_ticks(20)
    assert receiver.pending == {"origin": EVEN, "relay": ODD}
    receiver.run_tick(origin=EVEN)
    receiver.run_ticks(LATE_TICK_COUNT)
    assert receiver.pending["origin"] == LAST


def test_slow_origin_replaces_a_relay_that_is_far_behind_it():
    receiver = start_behind_slow_origin(20)
    receiver.run_tick(origin=EVEN, relay=2)
    receiver.run_ticks(LATE_TICK_COUNT)
    assert receiver.pending["origin"] & ODD == LAST


def test_origin_that_lacks_its_chunks_is_replaced_by_another_origin():
    receiver = Receiver(fast=EVEN, slow=ODD)
    receiver.schedule.set_sources({"fast": EVEN, "slow": ODD}, 0.0, ["fast", "slow"])
    receiver.offer("fast", ALL, SourceRank.FALLBACK)
    receiver.run_tick(fast=EVEN)
    for _ in range(LATE_TICK_COUNT):
        receiver.run_tick(slow=0)
    assert receiver.pending["fast"] == LAST


@pytest.mark.parametrize("is_paused", [True, False])
def test_origin_without_an_offer_loses_every_chunk_although_the_relays_are_late_too(is_paused):
    stripes = [create_stripe(CHUNK_COUNT, index, 8) for index in range(2)]
    assignments = {"origin": stripes[0], "silent": stripes[1], "relay": ALL & ~sum(stripes)}
    receiver = Receiver(**assignments)
    receiver.schedule.set_sources(assignments, 0.0, ["origin", "silent"])
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    if not is_paused:
        receiver.offer("silent", ALL, SourceRank.FALLBACK)
    for _ in range(LATE_TICK_COUNT + stripes[1].bit_count().bit_length()):
        receiver.run_tick(origin=receiver.pending["origin"], relay=0)
    assert receiver.pending["silent"] == (0 if is_paused else stripes[1])
    assert receiver.pending["relay"] == assignments["relay"]


@pytest.mark.parametrize(("ticks_per_chunk", "is_replaced"), [(3, False), (8, True)])
def test_higher_rank_replaces_a_parent_below_half_the_typical_rate(ticks_per_chunk, is_replaced):
    receiver = Receiver(publisher=EVEN, peer=ODD)
    receiver.offer("publisher", ALL, SourceRank.PUBLISHER)
    receiver.offer("peer", ALL, SourceRank.FALLBACK)
    requested = 0
    for tick in range(CHUNK_COUNT * 2):
        periods = {"publisher": 2, "peer": ticks_per_chunk}
        arrivals = {
            key: 0 if tick % periods[key] else mask & -mask
            for key, mask in receiver.pending.items()
        }
        requested |= receiver.run_tick(**arrivals).get("publisher", change()).requested
    assert (receiver.received, bool(requested)) == (ALL, is_replaced)


def receive_at_rate(chunks_per_tick, first_tick_index=0):
    """Return a receiver that has half of the chunks. Its parents have taken turns."""
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.run_ticks(first_tick_index)
    for index in range(0, CHUNK_COUNT // 2, chunks_per_tick):
        mask = ((1 << chunks_per_tick) - 1) << index
        arrivals = {"even": mask & EVEN, "odd": mask & ODD}
        receiver.run_tick(**{key: chunks for key, chunks in arrivals.items() if chunks})
    return receiver


@pytest.mark.parametrize(
    ("chunks_per_tick", "first_tick_index", "late_seconds"),
    [(8, 0, LATE_SECONDS), (8, 20, LATE_SECONDS), (1, 0, CHUNK_COUNT / 8 * TICK_SECONDS)],
)
def test_stall_timeout_follows_the_rate_since_the_first_chunk(
    chunks_per_tick, first_tick_index, late_seconds
):
    receiver = receive_at_rate(chunks_per_tick, first_tick_index)
    for key, mask in (("even", EVEN), ("odd", ODD)):
        receiver.offer(key, mask)
    tick_seconds = max(TICK_SECONDS, late_seconds / 4)
    assert receiver.schedule.get_tick_seconds(is_paced=False) == pytest.approx(tick_seconds)
    assert not receiver.run_ticks(math.ceil(late_seconds / TICK_SECONDS) - 2)
    assert receiver.run_ticks(3) == [dict.fromkeys(["even", "odd"], change(is_query=True))]


def test_slow_download_waits_no_longer_than_a_paced_one():
    receiver = Receiver(even=EVEN, odd=ODD)
    receiver.run_tick(even=1)
    receiver.run_ticks(40)
    receiver.run_tick(odd=2)
    tick_seconds = map(receiver.schedule.get_tick_seconds, (False, True))
    assert list(tick_seconds) == [PACED_TICK_SECONDS] * 2


def test_slow_origin_replaces_a_relay_that_has_evicted_the_version_at_once():
    receiver = start_behind_slow_origin(20)
    receiver.offer("relay", 0, sent=2)
    receiver.run_tick(origin=0, relay=2)
    assert (receiver.pending["relay"], receiver.pending["origin"] & ODD) == (0, LAST)


def test_origin_does_not_replace_a_parent_that_is_being_dialed():
    receiver = Receiver(origin=EVEN)
    receiver.schedule.set_sources({"origin": EVEN}, 0.0, ["origin"])
    receiver.schedule.dialing_mask = ODD
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    receiver.run_tick(origin=1)
    assert not receiver.pending["origin"] & ODD
    receiver.schedule.dialing_mask = 0
    receiver.run_tick(origin=4)
    assert receiver.pending["origin"] & ODD == LAST


@pytest.mark.parametrize("offered", [ALL, ODD])
def test_new_host_takes_from_the_origins_only_what_no_relay_offers(offered):
    receiver = Receiver(prefers_relays=True, origin=EVEN, relay=ODD)
    receiver.offer("relay", offered)
    receiver.offer("origin", ALL, SourceRank.FALLBACK)
    changes = [receiver.first_changes, *receiver.run_ticks(30, "origin", "relay")]
    subscriptions = [item["origin"] for item in changes if "origin" in item]
    assert sum(item.assigned | item.requested for item in subscriptions) == ALL & ~offered
    assert receiver.received == ALL
