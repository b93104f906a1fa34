"""Turns the text of tool calls in an output's batches into `tool_calls`."""

from itertools import chain

import msgspec

from weightcast.api.trajectory import TokenBatch
from weightcast.engines.tool_calls import OPENING_TAG, extract_tool_calls

_TAG_PREFIXES = tuple(OPENING_TAG[:length] for length in range(1, len(OPENING_TAG)))


class ToolCallBuffer:
    """Withholds batches from the possible start of a call until the output ends.

    Their tokens are withheld too, so a client never resumes in the middle of a call.
    """

    def __init__(self, tools: object) -> None:
        self._tools = tools
        self._batches: list[TokenBatch] = []
        self._text_suffix = ""
        self._has_text = False  # Other than whitespace.
        self._has_call = False

    def add_batch(self, batch: TokenBatch) -> TokenBatch | None:
        """Return the batches that are now final as one, or None."""
        self._batches.append(batch)
        if batch.finish_reason is None and self._may_contain_call(batch.text):
            return None
        batches, self._batches = self._batches, []
        first_token_index = batches[0].first_token_index
        batch = msgspec.structs.replace(
            batch,
            first_token_index=first_token_index,
            token_ids=[*chain.from_iterable(item.token_ids for item in batches)],
            text="".join(item.text for item in batches),
            logprobs=[*chain.from_iterable(item.logprobs or () for item in batches)] or None,
            top_logprobs=[*chain.from_iterable(item.top_logprobs for item in batches)],
        )
        if batch.finish_reason != "stop":
            return batch
        text, calls = extract_tool_calls(
            batch.text,
            self._tools,
            is_whole=not first_token_index,
            call_format=batch.tool_call_format,
        )
        reason = "tool_calls" if calls else "stop"
        return msgspec.structs.replace(batch, text=text, tool_calls=calls, finish_reason=reason)

    def _may_contain_call(self, new_text: str) -> bool:
        if not self._has_text and self._batches[0].first_token_index == 0:
            if not new_text.strip():
                return True
            self._has_text, self._has_call = True, new_text.lstrip().startswith("{")
        self._text_suffix = self._text_suffix[-len(OPENING_TAG) :] + new_text
        self._has_call |= OPENING_TAG in self._text_suffix
        return self._has_call or self._text_suffix.endswith(_TAG_PREFIXES)
