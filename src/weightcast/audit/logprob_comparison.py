"""Compares an external server's logprobs with the version's, within a tolerance. It is not exact.

Such a server's results depend on its kernels and batches, so its samples cannot be reproduced.
"""

from typing import TYPE_CHECKING

from weightcast.audit.comparison import compare_candidates, find_contradiction
from weightcast.audit.records import Claim, InvalidRecordError
from weightcast.engines.fields import select_active_fields
from weightcast.engines.interface import TopLogprobs

if TYPE_CHECKING:
    from weightcast.audit.scoring import TokenScorer

# One difference may be this multiple of the tolerance. The mean allows for one such difference.
OUTLIER_FACTOR = 20.0
# A server's rounding errors may be these multiples of the audit's own in bfloat16, on the same
# tokens. See journal/logprob-audit.md.
MEAN_ROUNDING_FACTOR = 3.0
LARGEST_ROUNDING_FACTOR = 5.0
# Earlier releases returned vLLM's logprobs for these, which are renormalized over a mask.
_MASKING_FIELDS = frozenset({"response_format", "structured_outputs"})


def find_logprob_difference(claim: Claim, scorer: "TokenScorer", tolerance: float) -> str | None:
    """Describe the first way in which `claim` differs from the version of `scorer`."""
    if not claim.logprobs:
        raise InvalidRecordError("an external server's output needs logprobs: request them")
    if claim.first_token_index > len(claim.resumed_token_ids):
        raise InvalidRecordError(f"the record lacks the tokens before {claim.first_token_index=}")
    request = claim.request
    # A server renders a chat with its own clock, so only it knows those token IDs.
    prompt_ids = claim.prompt_token_ids if "messages" in request.parameters else None
    if not (prompt_ids := prompt_ids or scorer.tokenize_prompt(request)):
        raise InvalidRecordError("the prompt has no tokens")
    if claim.prompt_token_ids not in (None, prompt_ids):
        return "the prompt_token_ids do not match the prompt"
    if contradiction := find_contradiction(claim):
        return contradiction
    if names := sorted(_MASKING_FIELDS.intersection(select_active_fields(request.parameters))):
        raise InvalidRecordError(f"with {names[0]!r}, the server's logprobs are not the model's")
    difference = _find_difference_beyond_rounding(claim, prompt_ids, scorer, tolerance)
    # Servers reorder and complete the keys of a tool before they render it.
    is_prompt_unknown = (
        "messages" in request.parameters
        and not claim.prompt_token_ids
        and (
            request.parameters.get("tools")
            or claim.prompt_token_count not in (None, len(prompt_ids))
        )
    )
    if difference and is_prompt_unknown:
        raise InvalidRecordError(
            "the server may have rendered another prompt, so this chat needs prompt_token_ids: "
            f"request return_token_ids ({difference})"
        )
    return difference


def _find_difference_beyond_rounding(
    claim: Claim, prompt_ids: list[int], scorer: "TokenScorer", tolerance: float
) -> str | None:
    context_ids = [*prompt_ids, *claim.resumed_token_ids[: claim.first_token_index]]
    token_ids, start = context_ids + claim.token_ids, len(context_ids)
    candidates = [{token_id} for token_id in token_ids]
    for first_index, positions in ((0, claim.prompt_logprobs), (start, claim.top_logprobs)):
        for candidate_ids, position in zip(candidates[first_index:], positions, strict=False):
            candidate_ids.update(position)
    expected = [{}, *scorer.compute_logprobs(token_ids[:-1], candidates[1:])]
    mean_limit = tolerance * (1 + OUTLIER_FACTOR / len(claim.token_ids))
    largest_limit = OUTLIER_FACTOR * tolerance
    difference = _compare_logprobs(claim, expected, len(prompt_ids), mean_limit, largest_limit)
    if difference is None:
        return None
    rounded = [{}, *scorer.compute_rounded_logprobs(token_ids[:-1], candidates[1:])]
    first_index = 1 if claim.prompt_logprobs else start
    largest_error = max(
        abs(logprob - expected[index][token_id])
        for index in range(first_index, len(token_ids))
        for token_id, logprob in rounded[index].items()
    )
    logprobs = [rounded[index][token_ids[index]] for index in range(start, len(token_ids))]
    mean_error = _compute_mean_difference(claim.token_ids, logprobs, expected[start:])
    outlier = LARGEST_ROUNDING_FACTOR * largest_error
    mean_limit = max(mean_limit, MEAN_ROUNDING_FACTOR * mean_error + outlier / len(logprobs))
    if _compare_logprobs(claim, expected, len(prompt_ids), mean_limit, max(largest_limit, outlier)):
        return difference
    raise InvalidRecordError(
        f"{difference}, but rounding to bfloat16 alone changes these logprobs by "
        f"{mean_error=:.4f} and {largest_error=:.4f}, so the audit cannot decide"
    )


def _compute_mean_difference(
    token_ids: list[int], logprobs: list[float], expected: list[TopLogprobs]
) -> float:
    rows = zip(token_ids, logprobs, expected, strict=True)
    return sum(abs(logprob - row[token_id]) for token_id, logprob, row in rows) / len(token_ids)


def _compare_logprobs(
    claim: Claim,
    expected: list[TopLogprobs],
    prompt_token_count: int,
    mean_limit: float,
    largest_limit: float,
) -> str | None:
    """`expected` has a position for each token of the prompt and the output."""
    start = len(expected) - len(claim.token_ids)
    sampled = [dict([item]) for item in zip(claim.token_ids, claim.logprobs, strict=True)]
    mean_difference = _compute_mean_difference(claim.token_ids, claim.logprobs, expected[start:])
    if not mean_difference <= mean_limit:
        return f"the logprobs have {mean_difference=:.4f}, expected at most {mean_limit:.4f}"
    return (
        compare_candidates("logprobs", sampled, expected[start:], largest_limit)
        or compare_candidates("top_logprobs", claim.top_logprobs, expected[start:], largest_limit)
        or compare_candidates(
            "prompt_logprobs", claim.prompt_logprobs, expected[:prompt_token_count], largest_limit
        )
    )
