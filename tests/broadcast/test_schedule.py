import random

from weightcast.broadcast.masks import SEGMENT_LENGTH, get_lowest_index, iterate_indexes, split_mask
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.schedule import MAX_WINDOW, MIN_WINDOW, ChunkSchedule

UNLIMITED = 1 << 20


def create_schedule(chunk_count, **offers):
    schedule = ChunkSchedule((1 << chunk_count) - 1, 0.0, random.Random(1))
    for source, mask in offers.items():
        schedule.handle_offer(source, mask, SourceRank.RELAY, 0.0)
    return schedule


def test_each_chunk_is_requested_once_from_a_source_that_offers_it():
    schedule = create_schedule(3, first=0b001, second=0b010)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"first": 0b001, "second": 0b010}
    schedule.handle_offer("third", 0b111, SourceRank.RELAY, 0.0)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"third": 0b100}
    assert schedule.plan_requests(0.0, UNLIMITED) == {}


def test_window_and_allowance_bound_the_requests():
    schedule = create_schedule(16, relay=0xFFFF)
    assert schedule.plan_requests(0.0, 0) == {}
    assert schedule.plan_requests(0.0, 1)["relay"].bit_count() == 1
    schedule.plan_requests(0.0, UNLIMITED)
    assert schedule.outstanding_count == MIN_WINDOW


def test_window_grows_to_its_limit_while_latency_is_constant():
    schedule = create_schedule(2000, relay=(1 << 2000) - 1)
    window_sizes = []
    for round_index in range(70):
        mask = schedule.plan_requests(round_index * 0.01, UNLIMITED)["relay"]
        window_sizes.append(mask.bit_count())
        for index in range(mask.bit_length()):
            if mask >> index & 1:
                schedule.handle_chunk("relay", index, (round_index + 1) * 0.01)
    assert window_sizes == sorted(window_sizes)
    assert (window_sizes[0], window_sizes[-1]) == (MIN_WINDOW, MAX_WINDOW)


def test_requests_of_a_closed_source_move_to_another_at_once():
    schedule = create_schedule(1, closed=0b1)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"closed": 0b1}
    schedule.handle_offer("other", 0b1, SourceRank.RELAY, 0.0)
    schedule.remove_source("closed")
    assert schedule.plan_requests(0.0, UNLIMITED) == {"other": 0b1}


def test_revoked_chunk_is_requested_only_after_a_new_offer():
    schedule = create_schedule(1, relay=0b1)
    schedule.plan_requests(0.0, UNLIMITED)
    schedule.handle_revocation("relay", 0b1)
    assert schedule.plan_requests(0.0, UNLIMITED) == {}
    schedule.handle_offer("relay", 0b1, SourceRank.RELAY, 0.0)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"relay": 0b1}


def test_overdue_request_is_duplicated_and_the_slower_one_cancelled():
    schedule = create_schedule(1, paused=0b1)
    schedule.plan_requests(0.0, UNLIMITED)
    schedule.handle_offer("other", 0b1, SourceRank.RELAY, 0.0)
    schedule.handle_tick(0.01)
    assert schedule.plan_requests(0.01, UNLIMITED) == {}
    schedule.handle_tick(1.0)
    assert schedule.plan_requests(1.0, UNLIMITED) == {"other": 0b1}
    assert schedule.handle_chunk("other", 0, 1.01) == ["paused"]
    assert (schedule.missing, schedule.outstanding_count) == (0, 0)


def test_only_source_is_asked_again_once_the_request_is_lost():
    schedule = create_schedule(1, relay=0b1)
    schedule.plan_requests(0.0, UNLIMITED)
    schedule.handle_tick(1.0)
    assert schedule.plan_requests(1.0, UNLIMITED) == {}
    schedule.handle_tick(10.0)
    assert schedule.plan_requests(10.0, UNLIMITED) == {"relay": 0b1}


def test_origin_is_asked_only_in_a_stall_and_the_publisher_only_for_the_remainder():
    schedule = create_schedule(3, relay=0b001)
    schedule.handle_offer("origin", 0b011, SourceRank.FALLBACK, 0.0)
    schedule.handle_offer("publisher", 0b111, SourceRank.PUBLISHER, 0.0)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"relay": 0b001}
    first_requests = schedule.plan_requests(3.0, UNLIMITED)
    ((source, mask),) = first_requests.items()  # The fallback window starts at one chunk.
    schedule.handle_chunk(source, mask.bit_length() - 1, 3.01)
    requests = first_requests | schedule.plan_requests(3.01, UNLIMITED)
    assert requests == {"origin": 0b010, "publisher": 0b100}


def test_masks_agree_with_sets_across_segments():
    generator = random.Random(1)
    for _ in range(200):
        start, length = generator.randrange(3 * SEGMENT_LENGTH), 2 ** generator.randrange(2, 14)
        indexes = sorted(generator.sample(range(start, start + length), generator.randint(1, 4)))
        mask = sum(1 << index for index in indexes)
        assert get_lowest_index(mask) == indexes[0]
        assert indexes == [
            segment * SEGMENT_LENGTH + offset
            for segment, segment_mask in split_mask(mask)
            for offset in iterate_indexes(segment_mask)
        ]


def test_every_chunk_of_several_segments_is_requested_once():
    generator, chunk_count = random.Random(1), 2 * SEGMENT_LENGTH + 5
    schedule = create_schedule(chunk_count)
    unoffered_indexes = generator.sample(range(chunk_count), chunk_count)
    offers, requested_indexes = set(), []
    for _ in range(chunk_count):
        if unoffered_indexes:
            index = unoffered_indexes.pop()
            for source in generator.sample(range(4), 2):
                schedule.handle_offer(source, 1 << index, SourceRank.RELAY, 0.0)
                offers.add((source, index))
        for source, mask in schedule.plan_requests(0.0, generator.choice([0, UNLIMITED])).items():
            for index in iterate_indexes(mask):
                assert (source, index) in offers
                requested_indexes.append(index)
                schedule.handle_chunk(source, index, 0.0)
    for _ in range(schedule.missing_count):
        for source, mask in schedule.plan_requests(0.0, 1).items():
            requested_indexes.append(get_lowest_index(mask))
            schedule.handle_chunk(source, requested_indexes[-1], 0.0)
    assert sorted(requested_indexes) == list(range(chunk_count))
    assert (schedule.missing, schedule.missing_count, schedule.outstanding_count) == (0, 0, 0)


def test_chunk_of_a_finished_segment_can_be_missing_again():
    first, last = 1, 1 << 3 * SEGMENT_LENGTH
    schedule = ChunkSchedule(first | last, 0.0, random.Random(1))
    for source in ("kept", "revoked"):
        schedule.handle_offer(source, first | last, SourceRank.RELAY, 0.0)
    schedule.handle_chunk("origin", 0, 0.0)
    schedule.handle_revocation("kept", last)
    schedule.handle_revocation("revoked", first)
    assert schedule.plan_requests(0.0, UNLIMITED) == {"revoked": last}
    schedule.missing |= first
    assert schedule.plan_requests(0.0, UNLIMITED) == {"kept": first}


def test_paced_download_does_not_count_as_stalled():
    schedule = create_schedule(1)
    schedule.handle_offer("origin", 0b1, SourceRank.FALLBACK, 0.0)
    assert schedule.plan_requests(3.0, 0) == {}
    assert schedule.plan_requests(3.01, UNLIMITED) == {}
