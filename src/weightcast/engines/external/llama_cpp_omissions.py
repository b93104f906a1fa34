"""Finds the tokens that llama.cpp's stream omits: those that end inside a UTF-8 character.

The next event has their bytes, their number and the token that completes the character, which
nearly always determine them. Generating them again would not: logits depend on the batch.
"""

import codecs
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.server_api import Delta, ServerRequest
from weightcast.engines.logprobs import select_top_logprobs

_ALL_CANDIDATES = 1 << 20  # The server clamps it to its vocabulary.
_CANDIDATE_COUNTS = (256, _ALL_CANDIDATES)
_MIN_TEMPERATURE = 1e-5
_LOGPROB_TOLERANCE = 0.02  # For one token. Logits depend on the batch.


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


class Omission(NamedTuple):
    token_count: int
    next_token_id: int
    data: bytes  # Of the omitted tokens and the next one.
    later_logprobs: Sequence[tuple[int, float]] = ()  # With token IDs, from the next token on.


def _ends_inside_character(data: bytes) -> bool:
    decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
    decoder.decode(data)
    return bool(decoder.getstate()[0])


class OmissionResolver:
    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._pieces: dict[int, bytes] = {}  # The bytes of each token that is no valid text.
        self._token_ids: dict[bytes, list[int]] = {}

    async def recover_tokens(
        self, completion: ServerRequest, context_ids: list[int], omission: Omission
    ) -> list[Delta]:
        """Return one delta for each omitted token."""
        await self._read_pieces(context_ids)
        data = omission.data.removesuffix(self._pieces.get(omission.next_token_id, b""))
        sequences = list(self._list_sequences(data, 0, omission.token_count))
        if not sequences:
            raise ServerError(f"the server omitted tokens that are not valid UTF-8: {omission}")
        if len(sequences) == 1 and not completion.has_logprobs:
            return [Delta([token_id], "") for token_id in sequences[0]]
        if len(sequences) == 1:
            return await self._score_tokens(completion, context_ids, sequences[0])
        outputs = await self._list_possible_outputs(completion, context_ids, omission, sequences)
        generator = random.Random(f"{completion.seed} {len(context_ids)}")
        return _select_output(completion, outputs, generator)[: omission.token_count]

    async def recover_ending(
        self, completion: ServerRequest, context_ids: list[int], bodies: Iterable[dict[str, Any]]
    ) -> list[Delta]:
        """Return the tokens of a last character that was cut, of which the stream has no byte.

        They come from the first of the requests `bodies` that follows `context_ids` with such
        tokens. If none does, the result is empty.
        """
        await self._read_pieces(context_ids)
        for body in bodies:
            try:
                reply = await self._client.post("/completion", body, _Reply, has_timeout=False)
            except ServerError as error:
                if error.status != 500:  # That status is for an output that is not valid UTF-8.
                    raise
                continue
            sequence = body["prompt"] + reply.tokens
            token_ids = sequence[len(context_ids) :]
            data = b"".join(self._pieces.get(token_id, b"") for token_id in token_ids)
            is_omitted = token_ids in self._list_sequences(data, 0, len(token_ids))
            if token_ids and is_omitted and sequence[: len(context_ids)] == context_ids:
                text = data.decode(errors="replace")
                if not completion.has_logprobs:
                    return [Delta(token_ids, text)]
                return [
                    *await self._score_tokens(completion, context_ids, token_ids),
                    Delta([], text),
                ]
        return []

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

    def _list_sequences(self, data: bytes, start: int, token_count: int) -> Iterator[list[int]]:
        """Yield each sequence of `token_count` omitted tokens with the bytes `data[start:]`."""
        if not token_count:
            yield from [[]] * (start == len(data))
            return
        for end in range(start + 1, len(data) + 1):
            token_ids = self._token_ids.get(data[start:end], ())
            for token_id in token_ids if token_ids and _ends_inside_character(data[:end]) else ():
                for rest in self._list_sequences(data, end, token_count - 1):
                    yield [token_id, *rest]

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
            piece = bytes(candidate.bytes)
            if piece.decode(errors="ignore").encode() != piece:
                pieces[candidate.id] = piece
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
    temperature = max(parameters.get("temperature", 1.0), _MIN_TEMPERATURE)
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
    temperature = max(completion.parameters.get("temperature", 1.0), _MIN_TEMPERATURE)
    biases = completion.parameters.get("logit_bias", {})
    scores = [
        sum(sum(item.logprobs or ()) + biases.get(str(item.token_ids[0]), 0) for item in output)
        for output in outputs
    ]
    max_score = max(scores)
    weights = [math.exp((score - max_score) / temperature) for score in scores]
    return generator.choices(outputs, weights)[0]
