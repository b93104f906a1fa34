from weightcast.broadcast.seeding import GROUP_WINDOW, Seeder


def create_seeder(fresh_indexes, *receivers):
    seeder = Seeder(fresh_indexes)
    for receiver in receivers:
        seeder.add_receiver(receiver)
    return seeder


def test_each_fresh_chunk_is_pushed_to_one_receiver_in_turn():
    fresh_indexes = [5, 6]
    seeder = create_seeder(fresh_indexes, "first", "second")
    assert list(seeder.plan_pushes(0.0)) == [("first", 5), ("second", 6)]
    assert list(seeder.plan_pushes(0.0)) == []
    fresh_indexes.append(7)
    assert list(seeder.plan_pushes(0.0)) == [("first", 7)]


def test_full_window_opens_only_for_the_receiver_that_acknowledges():
    seeder = create_seeder(range(2 * GROUP_WINDOW), "slow", "fast")
    assert len(list(seeder.plan_pushes(0.0))) == GROUP_WINDOW
    seeder.handle_acknowledgement("fast", 1, 0.01)
    assert list(seeder.plan_pushes(0.01)) == [("fast", GROUP_WINDOW)]


def test_unacknowledged_chunks_of_a_closed_receiver_are_pushed_again():
    seeder = create_seeder(range(3), "closed", "other")
    assert list(seeder.plan_pushes(0.0)) == [("closed", 0), ("other", 1), ("closed", 2)]
    seeder.handle_acknowledgement("closed", 0, 0.01)
    seeder.remove_receiver("closed")
    assert list(seeder.plan_pushes(0.01)) == [("other", 2)]


def test_silent_receiver_is_skipped_until_it_acknowledges():
    fresh_indexes = [0, 1]
    seeder = create_seeder(fresh_indexes, "paused", "other")
    list(seeder.plan_pushes(0.0))
    seeder.handle_acknowledgement("other", 1, 0.01)
    seeder.handle_tick(0.05)
    assert list(seeder.plan_pushes(0.05)) == []
    seeder.handle_tick(5.0)
    fresh_indexes.append(2)
    assert list(seeder.plan_pushes(5.0)) == [("other", 0), ("other", 2)]
    seeder.handle_acknowledgement("paused", 0, 5.1)
    fresh_indexes.append(3)
    assert list(seeder.plan_pushes(5.1)) == [("paused", 3)]


def test_only_receiver_is_never_pushed_a_chunk_twice():
    seeder = create_seeder(range(2), "only")
    list(seeder.plan_pushes(0.0))
    seeder.handle_acknowledgement("only", 0, 0.01)
    seeder.handle_tick(60.0)
    assert list(seeder.plan_pushes(60.0)) == []
    assert seeder.is_waiting


def test_paused_receiver_is_skipped_and_keeps_its_chunks_unless_it_hangs():
    fresh_indexes = [0, 1]
    seeder = create_seeder(fresh_indexes, "paused", "other")
    list(seeder.plan_pushes(0.0))
    seeder.handle_acknowledgement("other", 1, 0.01)
    seeder.handle_pause("paused", True, 0.02)
    fresh_indexes += [2, 3]
    seeder.handle_tick(1.0)
    assert list(seeder.plan_pushes(1.0)) == [("other", 2), ("other", 3)]
    for index in (2, 3):
        seeder.handle_acknowledgement("other", index, 1.01)
    seeder.handle_tick(60.0)
    assert list(seeder.plan_pushes(60.0)) == [("other", 0)]
