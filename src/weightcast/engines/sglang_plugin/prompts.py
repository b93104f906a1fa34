"""Lets any prefix of a sequence be a prompt, as in a request that resumes."""

import re
from array import array
from collections.abc import Callable
from typing import Any

import msgspec

_CONTINUATION_BYTE = re.compile("<0x[89AB][0-9A-F]>")
_MAX_CONTINUATION_COUNT = 3  # Of one character.
_INPUT_MARGIN_TOKEN_COUNT = 5


def align_prompt_tail(original: Callable[..., Any], req: Any, **options: Any) -> Any:
    """Start the tokens that SGLang decodes before the output at the first byte of a character.

    A byte-fallback tokenizer replaces each byte of an invalid run of byte tokens with U+FFFD.
    """
    header = original(req, **options)
    # The vocabulary of `tokenizers` also accepts the IDs of a padded embedding.
    if (backend := getattr(req.tokenizer, "backend_tokenizer", None)) is None:
        return header

    def is_continuation(token_id: int) -> bool:
        token = backend.id_to_token(token_id) if 0 <= token_id < 2**32 else None
        return bool(_CONTINUATION_BYTE.fullmatch(token or ""))

    tail_ids, prompt_ids = header.prompt_tail_ids, req.origin_input_ids_unpadded
    start = max(0, len(prompt_ids) + options.get("output_prefix_len", 0) - len(tail_ids))
    for token_id in reversed(prompt_ids[max(0, start - _MAX_CONTINUATION_COUNT) : start]):
        if tail_ids and is_continuation(tail_ids[0]):
            tail_ids = array("q", [token_id, *tail_ids])
    while tail_ids and is_continuation(tail_ids[0]):  # The prompt itself is invalid.
        tail_ids = tail_ids[1:]
    return msgspec.structs.replace(header, prompt_tail_ids=tail_ids)


def extend_input_limit(
    original: Callable[..., tuple[int, int]], context_len: int, kv_capacity: int, **options: Any
) -> tuple[int, int]:
    """Accept each prompt that leaves room for one token. The KV cache keeps SGLang's margin."""
    max_length, max_input_length = original(context_len, kv_capacity, **options)
    if not options.get("single_token_read"):
        context_len += _INPUT_MARGIN_TOKEN_COUNT
        _, max_input_length = original(context_len, kv_capacity, **options)
    return max_length, max_input_length
