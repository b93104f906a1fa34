"""Compares an external server's logprobs with the version's, within a tolerance. It is not exact.

Such a server's results depend on its kernels and batches, so its samples cannot be reproduced.
"""

from typing import TYPE_CHECKING

from weightcast.audit.comparison import compare_candidates, find_contradiction
from weightcast.audit.records import Claim, InvalidRecordError

if TYPE_CHECKING:
    from weightcast.audit.scoring import TokenScorer

# One difference may be this multiple of the tolerance. The mean allows for one such difference.
OUTLIER_FACTOR = 20.0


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
    difference = _compare_logprobs(claim, prompt_ids, scorer, tolerance)
    contradiction = find_contradiction(claim)
    # Servers reorder and complete the keys of a tool before they render it.
    is_prompt_unknown = (
        "messages" in request.parameters
        and not claim.prompt_token_ids
        and (
            request.parameters.get("tools")
            or claim.prompt_token_count not in (None, len(prompt_ids))
        )
    )
    if difference and is_prompt_unknown and not contradiction:
        raise InvalidRecordError(
            "the server may have rendered another prompt, so this chat needs prompt_token_ids: "
            f"request return_token_ids ({difference})"
        )
    return difference or contradiction


def _compare_logprobs(
    claim: Claim, prompt_ids: list[int], scorer: "TokenScorer", tolerance: float
) -> str | None:
    context_ids = [*prompt_ids, *claim.resumed_token_ids[: claim.first_token_index]]
    token_ids, start = context_ids + claim.token_ids, len(context_ids)
    candidates = [{token_id} for token_id in token_ids]
    for first_index, positions in ((0, claim.prompt_logprobs), (start, claim.top_logprobs)):
        for candidate_ids, position in zip(candidates[first_index:], positions, strict=False):
            candidate_ids.update(position)
    expected = [{}, *scorer.compute_logprobs(token_ids[:-1], candidates[1:])]
    sampled = [dict([item]) for item in zip(claim.token_ids, claim.logprobs, strict=True)]
    mean_difference = sum(
        abs(logprob - expected[index][token_ids[index]]) / len(sampled)
        for index, logprob in enumerate(claim.logprobs, start)
    )
    limit = tolerance * (1 + OUTLIER_FACTOR / len(sampled))
    if not mean_difference <= limit:
        return f"the logprobs have {mean_difference=:.4f}, expected at most {limit:.4f}"
    limit = OUTLIER_FACTOR * tolerance
    return (
        compare_candidates("logprobs", sampled, expected[start:], limit)
        or compare_candidates("top_logprobs", claim.top_logprobs, expected[start:], limit)
        or compare_candidates(
            "prompt_logprobs", claim.prompt_logprobs, expected[: len(prompt_ids)], limit
        )
    )
