"""Upper estimates of the memory of requests and outputs. A test compares them with tracemalloc."""

from collections.abc import Sequence

import msgspec

from weightcast.config import KIB
from weightcast.engines.interface import Engine, GenerationRequest, PromptDetails, TopLogprobs

REQUEST_BYTES = 32 * KIB  # With its connection.
SAMPLE_BYTES = 4 * KIB
ROUTED_EXPERT_COPY_COUNT = 5  # The bytes, and their base64 as bytes, a string and JSON.
LISTED_TOKEN_BYTES = 44  # An `int` and its index in a list.
_COPIED_TOKEN_BYTES = 24  # Its index in another list, and its JSON in a request to a server.


def estimate_body_bytes(data: bytes) -> int:
    """A chat has its text twice, and one wide character gives each of a string's 4 bytes."""
    copy_count = 3 if data.isascii() and b"\\u" not in data else 10
    container_count = data.count(b"{") + data.count(b"[")
    value_count = data.count(b",") + data.count(b":")
    return copy_count * len(data) + 200 * container_count + 56 * value_count


def estimate_attempt_bytes(request: GenerationRequest) -> int:
    """Of a request as a worker decodes it from a link. Each choice has its own prompt."""
    byte_count = SAMPLE_BYTES + estimate_body_bytes(msgspec.json.encode(request.parameters))
    if isinstance(prompt := request.prompt, str):
        byte_count += len(prompt) * (1 if prompt.isascii() else 4)
    else:
        byte_count += LISTED_TOKEN_BYTES * len(prompt)
    return byte_count + LISTED_TOKEN_BYTES * len(request.token_ids)


def estimate_engine_bytes(engine: Engine, request: GenerationRequest) -> int:
    """Of the engine's copies of the token IDs. Its KV cache has a limit of its own."""
    if not engine.copies_prompts:
        return 0
    byte_count = _COPIED_TOKEN_BYTES * len(request.token_ids)
    if not isinstance(prompt := request.prompt, str):
        return byte_count + _COPIED_TOKEN_BYTES * len(prompt)
    token_count = len(prompt) // engine.characters_per_token if prompt.isascii() else len(prompt)
    return byte_count + (_COPIED_TOKEN_BYTES + LISTED_TOKEN_BYTES) * token_count


def estimate_unread_bytes(
    token_count: int, text: str, logprobs: Sequence[float] | None, tops: Sequence[TopLogprobs]
) -> int:
    """Of one piece of an output, as a Trajectory holds it."""
    byte_count = 256 + 8 * token_count + len(text) * (1 if text.isascii() else 4)
    if logprobs:
        byte_count += 128 + 40 * len(logprobs) + 256 * len(tops) + 100 * sum(map(len, tops))
    return byte_count


def estimate_formatted_bytes(
    token_count: int, text: str, logprobs: Sequence[float] | None, tops: Sequence[TopLogprobs]
) -> int:
    """At the peak, while both the objects of a response and their JSON exist."""
    byte_count = 512 + 80 * token_count + 12 * len(text)
    return byte_count + 560 * (len(logprobs or ()) + sum(map(len, tops)))


def estimate_prompt_bytes(details: PromptDetails) -> int:
    token_count = len(details.token_ids)
    byte_count = estimate_unread_bytes(token_count, "", details.logprobs, details.top_logprobs)
    return byte_count + LISTED_TOKEN_BYTES * token_count


def estimate_formatted_prompt_bytes(details: PromptDetails) -> int:
    """For each choice. They share the list of token IDs, but not its JSON."""
    byte_count = estimate_formatted_bytes(0, "", details.logprobs, details.top_logprobs)
    return byte_count + 32 * len(details.token_ids)
