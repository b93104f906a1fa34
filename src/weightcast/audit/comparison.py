"""Compares the claim of a record with the recomputed output."""

import functools
from collections.abc import Sequence

from weightcast.api.responses import format_fingerprint
from weightcast.audit.records import Claim
from weightcast.engines.interface import Output, TopLogprobs
from weightcast.engines.tool_calls import extract_tool_calls, has_callable_tools


def find_difference(claim: Claim, output: Output, logprob_tolerance: float) -> str | None:
    """Describe the first way in which `claim` differs from the recomputed `output`."""
    return (
        _compare_tokens(claim, output)
        or _compare_message(claim, output)
        or _compare_logprobs(claim, output, logprob_tolerance)
        or _compare_prompt(claim, output, logprob_tolerance)
        or find_contradiction(claim)
    )


def find_contradiction(claim: Claim) -> str | None:
    """Describe a way in which `claim` is wrong whatever the weights compute."""
    expected = format_fingerprint(claim.version, claim.digest or "", claim.model)
    if claim.system_fingerprint in (None, expected):
        return claim.usage_difference
    return f"system_fingerprint={claim.system_fingerprint!r:.100}, {expected=}"


def _compare_tokens(claim: Claim, output: Output) -> str | None:
    start = claim.first_token_index
    end = start + len(claim.token_ids)
    for first_index, token_ids in ((0, claim.resumed_token_ids), (start, claim.token_ids)):
        pairs = zip(token_ids, output.token_ids[first_index:], strict=False)
        for token_index, (actual, expected) in enumerate(pairs, first_index):
            if actual != expected:
                return f"{token_index=} is {actual}, expected {expected}"
    if (token_count := max(end, len(claim.resumed_token_ids))) > len(output.token_ids):
        return f"{token_count=}, expected {len(output.token_ids)}"
    if claim.finish_reason is not None and end != len(output.token_ids):
        return f"token_count={end}, expected {len(output.token_ids)}"
    return None


def _compare_message(claim: Claim, output: Output) -> str | None:
    start, parameters = claim.first_token_index, claim.request.parameters
    text = "".join(output.token_texts[start : start + len(claim.token_ids)])
    finish_reason = output.finish_reason
    extract_calls = functools.partial(
        extract_tool_calls, is_whole=not start, call_format=output.tool_call_format
    )
    if claim.tool_calls:
        if finish_reason != "stop" or not has_callable_tools(parameters):
            return "the response has tool_calls that the engine does not produce"
        text, calls = extract_calls(text, parameters["tools"])
        if claim.tool_calls != calls:
            return "the tool_calls do not match the token IDs"
        finish_reason = "tool_calls"
    # With its text a record is complete, as from a release that did not parse that format.
    elif claim.text is None and claim.finish_reason == "stop" and has_callable_tools(parameters):
        _, calls = extract_calls(text, parameters["tools"])
        if calls:
            return "the response has neither the tool_calls of its token IDs nor their text"
    if claim.finish_reason not in (None, finish_reason):
        return f"finish_reason={claim.finish_reason!r}, expected {finish_reason!r}"
    return None if claim.text in (None, text) else "the text does not match the token IDs"


def _compare_logprobs(claim: Claim, output: Output, tolerance: float) -> str | None:
    if output.logprobs is None:
        has_logprobs = claim.logprobs or any(claim.top_logprobs)
        return (
            "the response has logprobs that the engine does not produce" if has_logprobs else None
        )
    start = claim.first_token_index
    for token_index, logprob in enumerate(claim.logprobs, start):
        if not abs(logprob - output.logprobs[token_index]) <= tolerance:
            return f"{token_index=} has {logprob=}, expected {output.logprobs[token_index]}"
    expected = _merge_candidates(output.token_ids, output.logprobs, output.top_logprobs)
    indexes = slice(start, start + len(claim.token_ids))
    return compare_candidates(
        "top_logprobs", claim.top_logprobs, expected[indexes], tolerance
    ) or _find_missing_candidate("top_logprobs", claim.top_logprobs, output.top_logprobs[indexes])


def _compare_prompt(claim: Claim, output: Output, tolerance: float) -> str | None:
    prompt = output.prompt_details
    if claim.prompt_token_ids not in (None, prompt.token_ids):
        return "the prompt_token_ids do not match the prompt"
    if claim.prompt_token_count not in (None, len(prompt.token_ids)):
        return (
            f"usage has prompt_tokens={claim.prompt_token_count}, expected {len(prompt.token_ids)}"
        )
    expected = _merge_candidates(prompt.token_ids[1:], prompt.logprobs or (), prompt.top_logprobs)
    arguments = "prompt_logprobs", claim.prompt_logprobs, [{}, *expected]
    return compare_candidates(*arguments, tolerance) or _find_missing_candidate(*arguments)


def _find_missing_candidate(
    name: str, claimed: Sequence[TopLogprobs], expected: Sequence[TopLogprobs]
) -> str | None:
    for index, (position, expected_position) in enumerate(zip(claimed, expected, strict=False)):
        if missing_ids := expected_position.keys() - position.keys():
            return f"{name}[{index}] lacks token_id={min(missing_ids)}"
    return None


def _merge_candidates(
    token_ids: Sequence[int], logprobs: Sequence[float], top_logprobs: Sequence[TopLogprobs]
) -> list[TopLogprobs]:
    positions = [{key: value} for key, value in zip(token_ids, logprobs, strict=False)]
    for position, top in zip(positions, top_logprobs, strict=False):
        position.update(top)
    return positions


def compare_candidates(
    name: str, claimed: Sequence[TopLogprobs], expected: Sequence[TopLogprobs], tolerance: float
) -> str | None:
    if claimed and len(claimed) != len(expected):
        return f"{name} has {len(claimed)} positions, expected {len(expected)}"
    for index, position in enumerate(claimed):
        for token_id, logprob in position.items():
            expected_logprob = expected[index].get(token_id)
            if expected_logprob is None or not abs(logprob - expected_logprob) <= tolerance:
                return f"{name}[{index}] has {token_id=} with {logprob=}, {expected_logprob=}"
    return None
