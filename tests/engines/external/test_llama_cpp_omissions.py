"""Omitted tokens in a vocabulary where a character has several tokenizations."""

import msgspec
import pytest

from weightcast.engines.external.server_api import ServerRequest
from weightcast.engines.external.servers.llama_cpp.omissions import Omission, OmissionResolver

EMOJI = b"\xf0\x9f\x98\x80"
PIECES = [b"a", b" \xf0", b"\xf0", b"\x9f", b"\x98", b"\x80", b"\xf0\x9f", b"\x9f\x98"]


class Client:
    """A token with a higher ID is more probable."""

    async def post(self, path, body, reply_type, has_timeout):
        candidates = [
            {"id": index, "logprob": index - 8.0, "bytes": list(piece)}
            for index, piece in enumerate(PIECES)
        ]
        reply = {"completion_probabilities": [{"top_logprobs": candidates}]}
        return msgspec.convert(reply, reply_type)


@pytest.mark.parametrize(
    ("omission", "expected_ids"),
    [
        (Omission(3, 5, EMOJI), [2, 3, 4]),
        (Omission(2, 5, EMOJI), [6, 4]),  # It is more probable than [2, 7].
        (Omission(2, 5, b" " + EMOJI), [1, 7]),
    ],
)
async def test_tokens_follow_from_their_bytes_and_their_number(omission, expected_ids):
    completion = ServerRequest(None, [0], 9, 0, False, "", {"temperature": 0})
    deltas = await OmissionResolver(Client()).recover_tokens(completion, [0], omission)
    assert [token_id for delta in deltas for token_id in delta.token_ids] == expected_ids


@pytest.mark.parametrize("parameters", [{"top_k": 4}, {"min_p": 0.02}, {"top_p": 0.98}])
async def test_tokens_that_the_request_excludes_are_not_drawn(parameters):
    for seed in range(20):
        completion = ServerRequest(None, [0], 9, seed, False, "", parameters)
        resolver = OmissionResolver(Client())
        deltas = await resolver.recover_tokens(completion, [0], Omission(2, 5, EMOJI))
        assert [delta.token_ids for delta in deltas] == [[6], [4]]


async def test_logprobs_of_later_tokens_identify_the_servers_sequence():
    class ContextClient(Client):
        async def post(self, path, body, reply_type, has_timeout):
            reply = await super().post(path, body, reply_type, has_timeout)
            if body["prompt"] == [0, 2, 7, 5]:
                reply.completion_probabilities[0].top_logprobs[0].logprob = -3.0
            return reply

    omission = Omission(2, 5, EMOJI, [(5, -3.0), (0, -3.0)])
    for seed in range(20):
        completion = ServerRequest(None, [0], 9, seed, True, "", {})
        deltas = await OmissionResolver(ContextClient()).recover_tokens(completion, [0], omission)
        assert [delta.token_ids for delta in deltas] == [[2], [7]]
