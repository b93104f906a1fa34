"""SGLang's own route. Its OpenAI route names alternative tokens only by their text."""

from typing import Any

import msgspec

from weightcast.engines.external.client import NAN_CAUSE, ServerError
from weightcast.engines.external.server_api import (
    NEUTRAL_SAMPLING,
    Delta,
    ServerRequest,
    create_stream_error,
)
from weightcast.engines.interface import PromptDetails, TopLogprobs

GENERATE_PATH = "/generate"


class _Entry(msgspec.Struct, array_like=True, gc=False):
    logprob: float | None  # None for a prompt's first token, and for negative infinity.
    token_id: int


class _FinishReason(msgspec.Struct):
    type: str
    status_code: int | None = None
    message: str | None = None


class _MetaInfo(msgspec.Struct):
    finish_reason: _FinishReason | None = None
    output_token_logprobs_length: int = 0
    output_token_logprobs: list[_Entry] = []
    output_top_logprobs: list[list[_Entry] | None] = []
    input_token_logprobs: list[_Entry] = []
    input_top_logprobs: list[list[_Entry] | None] = []
    routed_experts: bytes | None = None  # Flat, as int32.


class GenerateReply(msgspec.Struct):
    text: str = ""
    meta_info: _MetaInfo = msgspec.field(default_factory=_MetaInfo)
    error: Any = None

    def describe_prompt(self, prompt_ids: list[int]) -> PromptDetails:
        info = self.meta_info
        top_logprobs = list(map(_convert_entries, info.input_top_logprobs[1:]))
        logprobs = _list_logprobs(info.input_token_logprobs[1:])
        return PromptDetails(prompt_ids, logprobs, top_logprobs)


event_decoder = msgspec.json.Decoder(GenerateReply)


def _convert_entries(entries: list[_Entry] | None) -> TopLogprobs:
    return {entry.token_id: entry.logprob for entry in entries or () if entry.logprob is not None}


def _list_logprobs(entries: list[_Entry]) -> list[float]:
    logprobs = [entry.logprob for entry in entries if entry.logprob is not None]
    if len(logprobs) < len(entries):
        raise ServerError(f"{GENERATE_PATH} returned {NAN_CAUSE}")
    return logprobs


def create_generate_body(completion: ServerRequest) -> dict[str, Any]:
    """The fields that this route names differently cannot be combined with logprobs."""
    sampling = NEUTRAL_SAMPLING | completion.parameters
    sampling |= {"max_new_tokens": completion.max_tokens, "sampling_seed": completion.seed}
    return {
        "input_ids": completion.prompt_ids,
        "priority": sampling.pop("priority", None),
        "sampling_params": sampling,
        "lora_path": (completion.model_name or "").partition(":")[2] or None,
        "cache_salt": completion.cache_salt,
        "return_logprob": True,
        "top_logprobs_num": completion.top_logprob_count,
    }


class DeltaExtractor:
    """Each event repeats the whole output, unless the server has --incremental-streaming-output."""

    def __init__(self, is_incremental: bool) -> None:
        self._is_incremental = is_incremental
        self._token_count = self._text_length = 0

    def extract_delta(self, event: GenerateReply) -> Delta:
        info, reason = event.meta_info, event.meta_info.finish_reason
        if event.error is not None:
            raise create_stream_error(event.error)
        if reason is not None and reason.status_code is not None:
            raise create_stream_error({"code": reason.status_code, "message": reason.message})
        indexes, text = slice(None), event.text
        if not self._is_incremental:
            indexes = slice(self._token_count, info.output_token_logprobs_length)
            text = text[self._text_length :]
            self._token_count, self._text_length = indexes.stop, len(event.text)
        entries = info.output_token_logprobs[indexes]
        return Delta(
            [entry.token_id for entry in entries],
            text,
            _list_logprobs(entries),
            reason.type if reason else None,
            list(map(_convert_entries, info.output_top_logprobs[indexes])),
        )
