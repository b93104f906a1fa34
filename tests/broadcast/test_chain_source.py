from weightcast.broadcast.state.chain_source import MIN_ORIGIN_CHUNK_COUNT, ChainSource


def test_origins_are_preferred_only_while_they_may_have_a_chain_that_relays_lack():
    source = ChainSource()
    source.add_payload(20, 100, is_from_origin=False)
    assert not source.prefers_origins
    source.add_payload(100, 100, is_from_origin=False)
    for _ in range(MIN_ORIGIN_CHUNK_COUNT):
        assert source.prefers_origins
        source.add_payload(100, 100, is_from_origin=True)
    assert not source.prefers_origins
