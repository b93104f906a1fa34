"""The request fields that ask for log probabilities, which mean the same on every engine."""

import heapq
from collections.abc import Iterable, Mapping
from operator import itemgetter
from typing import Any, NamedTuple

from weightcast.engines.interface import TopLogprobs
from weightcast.errors import InvalidRequestError

MAX_TOP_LOGPROB_COUNT = 20
MAX_PROMPT_LOGPROB_COUNT = 1 << 22  # They cross a link as one message.


class LogprobOptions(NamedTuple):
    has_logprobs: bool
    top_count: int
    prompt_top_count: int | None  # None: no logprobs of the prompt.


def parse_logprob_options(parameters: Mapping[str, Any]) -> LogprobOptions:
    has_logprobs = (logprobs := parameters.get("logprobs", False)) is not False
    top_count = _parse_count(parameters, "top_logprobs") or 0
    if top_count and not has_logprobs:
        raise InvalidRequestError(f"top_logprobs={top_count} needs logprobs=true")
    if not isinstance(logprobs, bool):
        top_count = max(top_count, _parse_count(parameters, "logprobs") or 0)
    return LogprobOptions(has_logprobs, top_count, _parse_count(parameters, "prompt_logprobs"))


def _parse_count(parameters: Mapping[str, Any], name: str) -> int | None:
    count = parameters.get(name)
    if count is None or (type(count) is int and 0 <= count <= MAX_TOP_LOGPROB_COUNT):
        return count
    raise InvalidRequestError(
        f"{name}={count!r:.40} is not an integer from 0 to {MAX_TOP_LOGPROB_COUNT}"
    )


def check_prompt_logprob_count(token_count: int, top_count: int) -> None:
    if token_count * (1 + top_count) > MAX_PROMPT_LOGPROB_COUNT:
        raise InvalidRequestError(
            f"prompt_logprobs={top_count} for a prompt with {token_count=} exceeds the limit of "
            f"{MAX_PROMPT_LOGPROB_COUNT} values"
        )


def select_top_logprobs(candidates: Iterable[tuple[int, float]], count: int) -> TopLogprobs:
    return dict(heapq.nlargest(count, candidates, key=itemgetter(1)))
