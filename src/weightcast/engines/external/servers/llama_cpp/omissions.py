"""Finds the tokens that llama.cpp's stream omits: those that end inside a UTF-8 character.

The next event has their bytes, their number and the token that completes the character, which
nearly always determine them. Generating them again would not: logits depend on the batch.
"""

import math
import random
import re
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.server_api import Delta, ServerRequest
from weightcast.engines.logprobs import select_top_logprobs
from weightcast.errors import GenerationFailedError

_ALL_CANDIDATES = 1 << 20  # The server clamps it to its vocabulary.
_CANDIDATE_COUNTS = (256, _ALL_CANDIDATES)
MIN_TEMPERATURE = 1e-5
_LOGPROB_TOLERANCE = 0.02  # For one token. Logits depend on the batch.
_MAX_SEQUENCE_COUNT = 64  # Comparing them takes requests for each token of each one.
_MAX_CHARACTER_BYTES = 4
# As in the server, a lead byte with too few bytes after it, even if those are no continuation.
_INCOMPLETE_ENDING = re.compile(rb"(?s)([\xc0-\xdf]|[\xe0-\xef].?|[\xf0-\xf7].{0,2})\Z")


class _Candidate(msgspec.Struct, gc=False):
    id: int
    logprob: float
    bytes: list[int]


class _Position(msgspec.Struct, gc=False):
    top_logprobs: list[_Candidate]


class _CandidateReply(msgspec.Struct):
    completion_probabilities: tuple[_Position]


class _Reply(msgspec.Struct):
    tokens: list[int]
    stop_type: str


class Omission(NamedTuple):
    token_count: int
    next_token_id: int
    data: bytes  # Of the omitted tokens and the next one.
    later_logprobs: Sequence[tuple[int, float]] = ()  # With token IDs, from the next token on.


def _ends_inside_character(data: bytes) -> bool:
    return bool(_INCOMPLETE_ENDING.search(data[-_MAX_CHARACTER_BYTES:]))


class OmissionResolver:
    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._pieces: dict[int, bytes] = {}  # The bytes of each token. A special one has none.
        self._token_ids: dict[bytes, list[int]] = {}  # Of the pieces that can be omitted.

    async def recover_tokens(
        self,
        completion: ServerRequest,
        context_ids: list[int],
        omission: Omission,
        bodies: Iterable[dict[str, Any]] = (),
    ) -> list[Delta]:
        """Return one delta for each omitted token.

        If the bytes do not identify them, they come from the first of the requests `bodies` that
        has the same omission.
        """
        await self._read_pieces(context_ids)
        data = omission.data.removesuffix(self._pieces[omission.next_token_id])
        sequences = self._list_sequences(data, omission.token_count)

        def is_expected(token_ids: list[int], _stop_type: str) -> bool:
            has_next_token = token_ids[omission.token_count :] == [omission.next_token_id]
            return has_next_token and self._join_omitted_pieces(token_ids[:-1]) == data

        if not 0 < len(sequences) <= _MAX_SEQUENCE_COUNT:
            if not (token_ids := await self._sample_tokens(context_ids, bodies, is_expected)):
                raise GenerationFailedError(
                    f"cannot identify the tokens that the server omitted: {omission}"
                )
            sequences = [token_ids[:-1]]
        if len(sequences) == 1 and not completion.has_logprobs:
            return [Delta([token_id], "") for token_id in sequences[0]]
        if len(sequences) == 1:
            return await self._score_tokens(completion, context_ids, sequences[0])
        outputs = await self._list_possible_outputs(completion, context_ids, omission, sequences)
        generator = random.Random(f"{completion.seed} {len(context_ids)}")
        return _select_output(completion, outputs, generator)[: omission.token_count]

    async def recover_ending(
        self,
        completion: ServerRequest,
        context_ids: list[int],
        token_count: int,
        stop_type: str,
        bodies: Iterable[dict[str, Any]],
    ) -> list[Delta]:
        """Return the `token_count` last tokens of an output, of which the stream has no byte.

        They come from the first of the requests `bodies` that ends in the same way. If none does,
        the result is empty.
        """
        await self._read_pieces(context_ids)

        def is_expected(token_ids: list[int], sampled_stop_type: str) -> bool:
            is_omitted = bool(self._join_omitted_pieces(token_ids))
            return is_omitted and (len(token_ids), sampled_stop_type) == (token_count, stop_type)

        if not (token_ids := await self._sample_tokens(context_ids, bodies, is_expected)):
            return []
        text = self._join_omitted_pieces(token_ids).decode(errors="replace")
        if not completion.has_logprobs:
            return [Delta(token_ids, text)]
        return [*await self._score_tokens(completion, context_ids, token_ids), Delta([], text)]

    async def _sample_tokens(
        self,
        context_ids: list[int],
        bodies: Iterable[dict[str, Any]],
        is_expected: Callable[[list[int], str], bool],
    ) -> list[int]:
        """Return the first expected continuation of `context_ids`, or an empty list."""
        for body in bodies:
            try:
                reply = await self._client.post("/completion", body, _Reply, has_timeout=False)
            except ServerError as error:
                if error.status != 500:  # Only this sample has failed, as in a full context.
                    raise
                continue
            sequence = body["prompt"] + reply.tokens
            token_ids: list[int] = sequence[len(context_ids) :]
            if sequence == context_ids + token_ids and is_expected(token_ids, reply.stop_type):
                return token_ids
        return []

    def _join_omitted_pieces(self, token_ids: list[int]) -> bytes:
        """Return the bytes of `token_ids`, or none if a stream would report one of them."""
        data = b""
        for token_id in token_ids:
            data += self._pieces[token_id]
            if not _ends_inside_character(data):
                return b""
        return data

    async def _list_possible_outputs(
        self,
        completion: ServerRequest,
        context_ids: list[int],
        omission: Omission,
        sequences: list[list[int]],
    ) -> list[list[Delta]]:
        """Return those that fit `later_logprobs` and the truncation best, with the next token."""
        later_ids = [token_id for token_id, _ in omission.later_logprobs]
        candidates = []
        for sequence in sequences:
            token_ids = sequence + (later_ids or [omission.next_token_id])
            positions = [
                (token_id, await self._read_logprobs(context_ids + token_ids[:index], token_id))
                for index, token_id in enumerate(token_ids)
            ]
            pairs = zip(positions[len(sequence) :], omission.later_logprobs, strict=False)
            error = max((abs(row[key] - value) for (_, row), (key, value) in pairs), default=0.0)
            del positions[len(sequence) + 1 :]
            is_truncated = any(_is_truncated(completion, *position) for position in positions)
            deltas = [_create_delta(completion, *position) for position in positions]
            candidates.append((error, is_truncated, deltas))
        max_error = min(error for error, _, _ in candidates) + _LOGPROB_TOLERANCE
        candidates = [candidate for candidate in candidates if candidate[0] <= max_error]
        outputs = [deltas for _, is_truncated, deltas in candidates if not is_truncated]
        return outputs or [deltas for _, _, deltas in candidates]

    def _list_sequences(self, data: bytes, token_count: int) -> list[list[int]]:
        """Return the sequences of `token_count` omitted tokens with the bytes `data`.

        None has a special token. The list ends once it exceeds _MAX_SEQUENCE_COUNT.
        """
        max_length = max(map(len, self._token_ids), default=0)
        sequences: dict[int, list[list[int]]] = {0: [[]]}  # By their length in bytes.
        for _ in range(token_count):
            previous_sequences, sequences = sequences, {}
            for start, prefixes in previous_sequences.items():
                for end in range(start + 1, min(start + max_length, len(data)) + 1):
                    token_ids = self._token_ids.get(data[start:end], ())
                    if token_ids and _ends_inside_character(data[:end]):
                        extended = sequences.setdefault(end, [])
                        extended += ([*prefix, item] for prefix in prefixes for item in token_ids)
                        del extended[_MAX_SEQUENCE_COUNT + 1 :]
        return sequences.get(len(data), [])

    async def _score_tokens(
        self, completion: ServerRequest, context_ids: list[int], token_ids: list[int]
    ) -> list[Delta]:
        deltas = []
        for index, token_id in enumerate(token_ids):
            logprobs = await self._read_logprobs(context_ids + token_ids[:index], token_id)
            deltas.append(_create_delta(completion, token_id, logprobs))
        return deltas

    async def _read_pieces(self, context_ids: list[int]) -> None:
        if self._pieces:
            return
        pieces, token_ids = {}, dict[bytes, list[int]]()
        for candidate in await self._read_candidates(context_ids, _ALL_CANDIDATES):
            piece = pieces[candidate.id] = bytes(candidate.bytes)
            if _ends_inside_character(b"\xf0" + piece):  # The lead byte of the longest character.
                token_ids.setdefault(piece, []).append(candidate.id)
        self._pieces, self._token_ids = pieces, token_ids

    async def _read_logprobs(self, context_ids: list[int], token_id: int) -> dict[int, float]:
        """Return the logprobs of the most probable next tokens, and that of `token_id`."""
        for candidate_count in _CANDIDATE_COUNTS:
            candidates = await self._read_candidates(context_ids, candidate_count)
            if token_id in (logprobs := {item.id: item.logprob for item in candidates}):
                return logprobs
        raise ServerError(f"the server reports no logprob for {token_id=}")

    async def _read_candidates(self, context_ids: list[int], count: int) -> list[_Candidate]:
        """The grammar forces a token that the server reports, along with the alternatives."""
        body = {"prompt": context_ids, "n_predict": 1, "n_probs": count, "grammar": 'root ::= "a"'}
        reply = await self._client.post("/completion", body, _CandidateReply, has_timeout=False)
        return reply.completion_probabilities[0].top_logprobs


def _create_delta(completion: ServerRequest, token_id: int, logprobs: dict[int, float]) -> Delta:
    top_logprobs = select_top_logprobs(logprobs.items(), completion.top_logprob_count)
    return Delta([token_id], "", [logprobs[token_id]], None, [top_logprobs])


def _is_truncated(completion: ServerRequest, token_id: int, logprobs: dict[int, float]) -> bool:
    """Return whether `min_p`, `top_k` or `top_p` excludes it, without penalties and grammars."""
    parameters = completion.parameters
    temperature = max(parameters.get("temperature", 1.0), MIN_TEMPERATURE)
    biases = parameters.get("logit_bias", {})
    scores = {key: value + biases.get(str(key), 0) for key, value in logprobs.items()}
    max_score = max(scores.values())
    weights = {key: math.exp((score - max_score) / temperature) for key, score in scores.items()}
    kept_weights = sorted(
        (weight for weight in weights.values() if weight >= parameters.get("min_p", 0)),
        reverse=True,
    )[: parameters.get("top_k")]
    preceding_weight = sum(weight for weight in kept_weights if weight > weights[token_id])
    max_weight: float = parameters.get("top_p", math.inf) * sum(kept_weights)
    return weights[token_id] < kept_weights[-1] or preceding_weight >= max_weight


def _select_output(
    completion: ServerRequest, outputs: list[list[Delta]], generator: random.Random
) -> list[Delta]:
    """Draw one by its probability under the request's temperature and `logit_bias`."""
    temperature = max(completion.parameters.get("temperature", 1.0), MIN_TEMPERATURE)
    biases = completion.parameters.get("logit_bias", {})
    scores = [
        sum(sum(item.logprobs or ()) + biases.get(str(item.token_ids[0]), 0) for item in output)
        for output in outputs
    ]
    max_score = max(scores)
    weights = [math.exp((score - max_score) / temperature) for score in scores]
    return generator.choices(outputs, weights)[0]
