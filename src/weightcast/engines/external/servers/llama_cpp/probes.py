"""Learns from one-token requests what llama.cpp reports on no route."""

import asyncio
import hashlib
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.server_api import TokenizeReply
from weightcast.engines.external.servers.llama_cpp.grammars import check_grammar_syntax
from weightcast.errors import InvalidRequestError

COMMON_FIELDS = {
    # The server parses every output as a chat message. Its default parser fails on invalid UTF-8.
    "chat_parser": '{"parsers": [{"type": "epsilon"}], "rules": {}, "root": 0}',
    "n_cache_reuse": 0,  # It would reuse keys and values that another context has produced.
}
_MAX_CHECKED_GRAMMAR_COUNT = 4096
_ALL_CANDIDATES = 1 << 20  # The server clamps it to its vocabulary.
_CANDIDATE_COUNTS = (256, _ALL_CANDIDATES)


class Candidate(msgspec.Struct, gc=False):
    id: int
    logprob: float
    bytes: list[int] = []


class Position(Candidate, gc=False):
    top_logprobs: list[Candidate] = []

    def get_logprobs(self) -> dict[int, float]:
        """Return those of the most probable tokens and of the sampled one, by token ID."""
        return {item.id: item.logprob for item in (*self.top_logprobs, self)}


class _Reply(msgspec.Struct):
    content: str
    tokens: list[int] = []
    completion_probabilities: list[Position] = []


class _Piece(msgspec.Struct):
    id: int
    piece: str | list[int]


class _PiecesReply(msgspec.Struct):
    tokens: list[_Piece]


class ServerProbes:
    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._grammar_digests: set[bytes] = set()
        self._forbidden_ids: list[int] = []  # At most one.
        self._has_nul_token = False

    async def select_forbidden_token(self, pieces: dict[int, bytes], eos_text: str) -> None:
        """Call it before `check_grammar`.

        No grammar permits a token that starts with NUL. Without one, the EOS token verifies the
        grammars that forbid an empty output.
        """
        token_ids = [token_id for token_id, piece in pieces.items() if piece.startswith(b"\0")]
        self._has_nul_token = bool(token_ids)
        if not token_ids:
            body = {"content": eos_text}
            token_ids = (await self._client.post("/tokenize", body, TokenizeReply)).tokens
        self._forbidden_ids = token_ids[-1:]

    async def check_grammar(self, prompt_ids: list[int], name: str, value: Any) -> None:
        """Require that the field `name` constrains the output.

        The server silently drops a grammar that it cannot parse.
        """
        digest = hashlib.sha256(msgspec.json.encode([name, value])).digest()
        if digest in self._grammar_digests:
            return
        await asyncio.to_thread(check_grammar_syntax, name, value)  # It can have 16 MiB.
        if not self._forbidden_ids:
            raise InvalidRequestError(f"llama.cpp needs a NUL or EOS token to verify {name!r}")
        biases = [[token_id, 1e6] for token_id in self._forbidden_ids]
        fields = {name: value, "logit_bias": biases, "return_tokens": True}
        if (await self._sample_token(prompt_ids[:1], fields)).tokens == self._forbidden_ids:
            message = (
                f"llama.cpp cannot parse the grammar of {name!r}. It needs a `root` rule, defined "
                "rules and no left recursion, and has no classes such as \\d: write [0-9]"
            )
            if not self._has_nul_token:
                message += ". This vocabulary has no NUL token, so it must forbid an empty output"
            raise InvalidRequestError(message)
        if len(self._grammar_digests) >= _MAX_CHECKED_GRAMMAR_COUNT:
            self._grammar_digests.pop()
        self._grammar_digests.add(digest)

    async def read_pieces(self) -> dict[int, bytes]:
        """Return the bytes that each token adds to an output's text. A special one has none."""
        candidates = await self._read_candidates([0], _ALL_CANDIDATES)
        return {candidate.id: bytes(candidate.bytes) for candidate in candidates}

    async def read_token_texts(self, token_ids: list[int]) -> dict[str, int]:
        """Return the special tokens `token_ids` by their text in a prompt."""
        text = (await self._client.post("/detokenize", {"tokens": token_ids}, _Reply)).content
        body = {"content": text, "with_pieces": True}
        pieces = (await self._client.post("/tokenize", body, _PiecesReply)).tokens
        expected_ids = set(token_ids)
        return {p.piece: p.id for p in pieces if p.id in expected_ids and isinstance(p.piece, str)}

    async def read_logprobs(self, context_ids: list[int], token_id: int) -> dict[int, float]:
        """Return the logprobs of the most probable next tokens, and that of `token_id`."""
        for candidate_count in _CANDIDATE_COUNTS:
            candidates = await self._read_candidates(context_ids, candidate_count)
            if token_id in (logprobs := {item.id: item.logprob for item in candidates}):
                return logprobs
        raise ServerError(f"the server reports no logprob for {token_id=}")

    async def _read_candidates(self, context_ids: list[int], count: int) -> list[Candidate]:
        """The grammar forces a token that the server reports, along with the alternatives."""
        reply = await self._sample_token(context_ids, {"n_probs": count, "grammar": 'root ::= "a"'})
        if not reply.completion_probabilities:
            raise ServerError("the server reports no completion_probabilities")
        return reply.completion_probabilities[0].top_logprobs

    async def _sample_token(self, prompt_ids: list[int], fields: dict[str, Any]) -> _Reply:
        body = {"prompt": prompt_ids, "n_predict": 1, "temperature": 0, **COMMON_FIELDS, **fields}
        return await self._client.post("/completion", body, _Reply, has_timeout=False)
