"""Omitted tokens in a vocabulary where a character has several tokenizations."""

import msgspec
import pytest

from weightcast.engines.external.llama_cpp_omissions import Omission, OmissionResolver
from weightcast.engines.external.server_api import ServerRequest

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
