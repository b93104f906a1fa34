"""Forwards a server's tokens only up to points from which another server can continue.

A continuation gets the forwarded token IDs as part of its prompt and reports only new text. So a
token is held while its text is incomplete, or may be the start of a stop string. For the same
reason stop strings are matched here: a server would report a token and withhold its text.
"""

import re
from array import array
from collections.abc import Awaitable, Callable

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.generation.request import ParsedRequest
from weightcast.engines.external.server_api import Delta
from weightcast.engines.interface import GenerationSink, PromptDetails, TopLogprobs
from weightcast.engines.logprobs import select_top_logprobs
from weightcast.errors import InvalidRequestError

# vLLM and SGLang also abort with status 200. Only repetition_detection gives "repetition".
_FINISH_REASONS = {"length": "length", "repetition": "stop", "stop": "stop"}


def _find_occurrences(stop_text: str, text: str) -> list[int]:
    """Return each start index, also of occurrences that overlap."""
    return [match.start() for match in re.finditer(f"(?={re.escape(stop_text)})", text)]


class OutputBuffer:
    def __init__(self, sink: GenerationSink, request: ParsedRequest, max_tokens: int) -> None:
        self.has_stop_text = False
        self._sink = sink
        self._request = request
        self._stop_prefixes = tuple(
            stop[:length] for stop in request.stop_texts for length in range(1, len(stop))
        )
        self._remaining_count = max_tokens
        # As in vLLM, a stop string counts only if it ends after the first min_tokens tokens.
        self._stoppable_count = max_tokens - request.parameters.get("min_tokens", 0)
        self._finish_reason: str | None = None
        self._token_ids: list[int] = []
        self._logprobs: list[float] = []
        self._top_logprobs: list[TopLogprobs] = []
        self._text = ""
        self._stop_text = ""
        self._last_delta_token_count = 0
        self._forwarded_ids = array("I")
        self._late_stop_counts: dict[str, int] = {}  # From `count_stops_after_min_tokens`.

    async def count_stops_after_min_tokens(
        self,
        deltas: list[Delta],
        context_ids: list[int],
        detokenize: Callable[[list[int]], Awaitable[str]],
    ) -> None:
        """Call it before `add_deltas`: a merged event may span the end of `min_tokens`."""
        early_count = self._remaining_count - self._stoppable_count
        if early_count <= 0 or not self._request.stop_texts:
            return
        token_ids, text = (
            (self._forwarded_ids[-1:].tolist() or context_ids[-1:]) + self._token_ids,
            self._text,
        )
        early_count += len(token_ids)
        for delta in deltas:
            if len(token_ids) < early_count:
                token_ids, text = token_ids + delta.token_ids, text + delta.text
        stop_texts = [stop for stop in self._request.stop_texts if stop in text]
        if stop_texts and len(token_ids) > early_count:
            may_withhold_text = not text.endswith("\ufffd")
            text = await detokenize(token_ids)
            # The stream lacks the text of last tokens that end inside a character.
            while may_withhold_text and text.endswith("\ufffd") and len(token_ids) > early_count:
                token_ids = token_ids[:-1]
                text = await detokenize(token_ids)
            early_text = await detokenize(token_ids[:early_count])
            self._late_stop_counts = {
                stop: len(_find_occurrences(stop, text)) - len(_find_occurrences(stop, early_text))
                for stop in stop_texts
            }

    def add_deltas(self, deltas: list[Delta]) -> None:
        """Forward what is final. The last tokens wait for `finish`, so that they travel with it."""
        final_count = final_length = 0
        for delta in deltas:
            previous_length = len(self._text)
            self._append_delta(delta)
            if self._request.stop_texts and self._apply_stop_texts(previous_length):
                return
            is_held = self._finish_reason or self._text.endswith(self._stop_prefixes)
            if delta.text and not (is_held or delta.may_end_inside_character):
                final_count, final_length = len(self._token_ids), len(self._text)
        if final_count and not self._request.required_calls:
            self._forward_tokens(final_count, final_length)

    async def remove_tokens_after_stop(
        self, context_ids: list[int], detokenize: Callable[[list[int]], Awaitable[str]]
    ) -> None:
        """A merged event may continue past the stop string. `context_ids` precede the output."""
        if self._last_delta_token_count < 2:
            return
        # A tokenizer may strip the leading space of a text, so one more token precedes it.
        previous_ids = self._forwarded_ids[-1:].tolist() or context_ids[-1:]

        async def count_stops(token_count: int) -> int:
            text = await detokenize(previous_ids + self._token_ids[:token_count])
            return len(_find_occurrences(self._stop_text, text))

        late_count = self._stoppable_count - self._remaining_count
        start = len(self._token_ids) - min(self._last_delta_token_count, late_count)
        previous_stop_count, end = await count_stops(start), len(self._token_ids)
        while end - 1 > start and await count_stops(end - 1) > previous_stop_count:
            end -= 1
        del self._token_ids[end:], self._logprobs[end:], self._top_logprobs[end:]

    def list_token_ids(self) -> list[int]:
        return [*self._forwarded_ids, *self._token_ids]

    def set_logprobs(self, details: PromptDetails) -> None:
        """`details` describes a prompt that ends with this output, which is withheld."""
        start = len(details.token_ids) - 1 - len(self._token_ids)
        self._logprobs = (details.logprobs or [])[start:]
        self._top_logprobs = details.top_logprobs[start:]

    def check_end(self) -> str:
        """Return the finish reason, or raise unless the output has ended validly."""
        if self._finish_reason is None:
            raise ServerError("the stream ended without a finish_reason")
        missing_count = self._remaining_count - self._stoppable_count
        if self._finish_reason == "stop" and missing_count > 0:
            raise InvalidRequestError(
                f"a grammar or stop_regex has ended the output {missing_count} tokens before "
                "min_tokens: lower min_tokens, or let the pattern require that length"
            )
        if self._finish_reason == "stop" and self._request.required_calls:
            self._request.required_calls.check_output(self._text)
        return self._finish_reason

    def finish(self, prompt_token_count: int, routed_experts: bytes = b"") -> None:
        finish_reason = self.check_end()
        if self._token_ids or self._text:
            self._forward_tokens(len(self._token_ids), len(self._text))
        self._sink.finish(finish_reason, prompt_token_count, routed_experts)

    def _append_delta(self, delta: Delta) -> None:
        if (finish_reason := delta.finish_reason) is not None:
            if finish_reason not in _FINISH_REASONS:
                raise ServerError(f"the server ended the request with {finish_reason=}")
            self._finish_reason = _FINISH_REASONS[finish_reason]
        self._token_ids += delta.token_ids
        self._last_delta_token_count = len(delta.token_ids)
        self._text += delta.text
        self._remaining_count -= len(delta.token_ids)
        if self._remaining_count < 0:
            raise ServerError("the server produced more than max_tokens tokens")
        if self._request.required_calls:
            return
        if self._request.has_logprobs:
            self._logprobs += delta.logprobs or ()
            if len(self._logprobs) != len(self._token_ids):
                raise ServerError("the server did not report one logprob per token")
        if count := self._request.top_logprob_count:
            self._top_logprobs += [
                select_top_logprobs(t.items(), count) for t in delta.top_logprobs
            ]
            if len(self._top_logprobs) != len(self._token_ids):
                raise ServerError("the server did not report top_logprobs for each token")

    def _apply_stop_texts(self, previous_length: int) -> bool:
        if self._remaining_count >= self._stoppable_count:
            return False
        text = self._text
        if matches := [
            (index, len(stop))
            for stop in self._request.stop_texts
            if (index := self._find_stop_text(stop, previous_length)) >= 0
        ]:
            index, length = min(matches)
            self._stop_text = text[index : index + length]
            self._text = text[: index + length * self._request.includes_stop_text]
            self._finish_reason, self.has_stop_text = "stop", True
        return self.has_stop_text

    def _find_stop_text(self, stop_text: str, previous_length: int) -> int:
        """Return the index of its first occurrence that ends in the last delta's stoppable part."""
        start = max(0, previous_length - len(stop_text) + 1)
        if self._remaining_count + self._last_delta_token_count <= self._stoppable_count:
            return self._text.find(stop_text, start)
        indexes = [index for index in _find_occurrences(stop_text, self._text) if index >= start]
        late_count = min(len(indexes), self._late_stop_counts.get(stop_text, 0))
        return indexes[-late_count] if late_count > 0 else -1

    def _forward_tokens(self, token_count: int, text_length: int) -> None:
        token_ids, self._token_ids = self._token_ids[:token_count], self._token_ids[token_count:]
        logprobs, self._logprobs = self._logprobs[:token_count], self._logprobs[token_count:]
        text, self._text = self._text[:text_length], self._text[text_length:]
        top_logprobs = self._top_logprobs[:token_count]
        del self._top_logprobs[:token_count]
        self._forwarded_ids.extend(token_ids)
        self._sink.add_tokens(token_ids, text, logprobs or None, top_logprobs)
