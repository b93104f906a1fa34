"""Deterministic decoding with a Hugging Face model: one function of weights, request and position.

Logits depend on the shape of each forward pass, so every output is computed in the same way: the
prompt in one pass, then one token per pass, with a batch size of 1. A resumed request and an audit
repeat those passes, which makes them bit-identical on the same kernels.
"""

import hashlib
import inspect
from collections.abc import Iterator, Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
import torch

from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError, InvalidWeightsError

_MAX_STOP_COUNT = 16
_MAX_CHARACTERS_PER_TOKEN = 256  # Rejects an oversized prompt before it is tokenized.
_DETOKENIZER_CONTEXT_COUNT = 5
# Fields that would change the output but are not implemented, with the values that change nothing.
_UNSUPPORTED_FIELDS: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "logit_bias": ({},),
    "min_p": (0,),
    "min_tokens": (0,),
    "presence_penalty": (0,),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "suffix": ("",),
}

_StopText = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]


class LoadedModel(NamedTuple):
    network: Any
    tokenizer: Any


class Step(NamedTuple):
    token_id: int
    text: str
    logprob: float | None  # Under the model's own distribution, before temperature and truncation.
    finish_reason: str | None


class _SamplingOptions(msgspec.Struct, frozen=True):
    temperature: Annotated[float, msgspec.Meta(ge=0, le=100)] = 1.0
    top_p: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    top_k: Annotated[int, msgspec.Meta(ge=-1)] = 0  # 0 and -1 keep every token.
    stop: _StopText | Annotated[list[_StopText], msgspec.Meta(max_length=_MAX_STOP_COUNT)] = []
    ignore_eos: bool = False
    logprobs: bool | int = False  # Any integer asks for the sampled tokens' logprobs.


def _parse_options(parameters: dict[str, Any]) -> _SamplingOptions:
    for name, neutral_values in _UNSUPPORTED_FIELDS.items():
        if name in parameters and parameters[name] not in neutral_values:
            raise InvalidRequestError(f"the transformers engine does not support `{name}`")
    try:
        return msgspec.convert(parameters, _SamplingOptions)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid sampling parameter: {error}") from error


def _sample_token(logits: torch.Tensor, options: _SamplingOptions, uniform: float) -> int:
    """Invert the cumulative distribution at `uniform`, which is in [0, 1)."""
    if options.temperature < 1e-5:
        return int(logits.argmax())
    probabilities = torch.softmax(logits.double() / options.temperature, dim=-1)
    token_ids = None
    if options.top_k > 0 or options.top_p < 1:
        probabilities, token_ids = probabilities.sort(descending=True, stable=True)
        if options.top_k > 0:
            probabilities = probabilities[: options.top_k]
    cumulative = probabilities.cumsum(dim=-1)
    if options.top_p < 1:
        last_index = int(torch.searchsorted(cumulative, options.top_p * cumulative[-1]))
        cumulative = cumulative[: last_index + 1]
    index = int(torch.searchsorted(cumulative, uniform * cumulative[-1], right=True))
    index = min(index, len(cumulative) - 1)
    return index if token_ids is None else int(token_ids[index])


class _Detokenizer:
    """Turns tokens into text, holding back incomplete characters and possible stop strings."""

    def __init__(self, tokenizer: Any, prompt_ids: list[int], stop_texts: Sequence[str]) -> None:
        self._tokenizer = tokenizer
        self._stop_texts = stop_texts
        # A token's text can depend on its predecessors, so some are decoded again with it.
        self._context_ids = prompt_ids[-_DETOKENIZER_CONTEXT_COUNT:]
        self._pending_ids: list[int] = []
        self._held_text = ""

    def add_token(self, token_id: int, is_last: bool) -> tuple[str, bool]:
        """Return the text that is now final, and whether a stop string has ended the output."""
        self._pending_ids.append(token_id)
        full_text = self._decode(self._context_ids + self._pending_ids)
        if full_text.endswith("\ufffd") and not is_last:
            return "", False
        text = self._held_text + full_text[len(self._decode(self._context_ids)) :]
        self._context_ids = (self._context_ids + self._pending_ids)[-_DETOKENIZER_CONTEXT_COUNT:]
        self._pending_ids = []
        if stop_indexes := [text.index(stop) for stop in self._stop_texts if stop in text]:
            return text[: min(stop_indexes)], True
        held_indexes = (
            index
            for index in range(0 if is_last else len(text))
            if any(stop.startswith(text[index:]) for stop in self._stop_texts)
        )
        held_index = next(held_indexes, len(text))
        self._held_text = text[held_index:]
        return text[:held_index], False

    def _decode(self, token_ids: list[int]) -> str:
        return str(
            self._tokenizer.decode(
                token_ids, skip_special_tokens=True, clean_up_tokenization_spaces=False
            )
        )


def encode_prompt(model: LoadedModel, request: GenerationRequest) -> list[int]:
    """Return the prompt's token IDs, after checking that the model can run `request`."""
    config = model.network.config.get_text_config()
    max_length = getattr(config, "max_position_embeddings", None) or 1 << 20
    if len(request.prompt) > max_length * _MAX_CHARACTERS_PER_TOKEN:
        raise InvalidRequestError(f"the prompt exceeds the context length of {max_length} tokens")
    prompt_ids: list[int]
    if (messages := request.parameters.get("messages")) is not None:
        try:
            text = model.tokenizer.apply_chat_template(
                messages,
                tools=request.parameters.get("tools"),
                add_generation_prompt=True,
                tokenize=False,
            )
        except Exception as error:  # A template can raise any exception.
            raise InvalidRequestError(f"cannot apply the chat template: {error}") from error
        prompt_ids = model.tokenizer.encode(text, add_special_tokens=False)
    elif isinstance(request.prompt, str):
        prompt_ids = model.tokenizer.encode(request.prompt)
    else:
        prompt_ids = list(request.prompt)
    if not 0 < len(prompt_ids) <= max_length - request.max_tokens:
        raise InvalidRequestError(
            f"the prompt has {len(prompt_ids)} tokens: it needs at least one, and with "
            f"max_tokens={request.max_tokens} must fit the context length of {max_length}"
        )
    vocabulary_size = model.network.get_input_embeddings().num_embeddings
    if (token_id := max([*prompt_ids, *request.token_ids])) >= vocabulary_size:
        raise InvalidRequestError(f"{token_id=} is not below {vocabulary_size=}")
    return prompt_ids


def generate_steps(
    model: LoadedModel, request: GenerationRequest, prompt_ids: list[int]
) -> Iterator[Step]:
    """Yield every step from the first. Those in `request.token_ids` are replayed, not sampled."""
    options = _parse_options(request.parameters)
    stop_texts = [options.stop] if isinstance(options.stop, str) else options.stop
    detokenizer = _Detokenizer(model.tokenizer, prompt_ids, stop_texts)
    eos_ids = model.network.generation_config.eos_token_id
    end_ids = {model.tokenizer.eos_token_id, *(eos_ids if isinstance(eos_ids, list) else [eos_ids])}
    random_key = hashlib.sha256(f"{request.seed} {prompt_ids}".encode()).digest()
    # Older releases of transformers use the second name.
    has_cache_argument = "cache" in inspect.signature(model.network.forward).parameters
    cache_name = "cache" if has_cache_argument else "past_key_values"
    input_ids, cache = prompt_ids, None
    for position in range(request.max_tokens):
        with torch.inference_mode():
            output = model.network(
                torch.tensor([input_ids]), use_cache=True, logits_to_keep=1, **{cache_name: cache}
            )
            cache, logits = output[cache_name], output.logits[0, -1].float()
            if not logits.max().isfinite():
                raise InvalidWeightsError(f"the logits at {position=} are not finite")
            if position < len(request.token_ids):
                token_id = request.token_ids[position]
            else:
                random_bytes = hashlib.sha256(random_key + position.to_bytes(8, "little")).digest()
                uniform = (int.from_bytes(random_bytes[:8], "little") >> 11) / (1 << 53)
                token_id = _sample_token(logits, options, uniform)
            logprob = None
            if options.logprobs is not False:
                logprob = float(torch.log_softmax(logits, dim=-1)[token_id])
        is_end = token_id in end_ids and not options.ignore_eos
        is_last = is_end or position + 1 == request.max_tokens
        text, has_stopped = detokenizer.add_token(token_id, is_last)
        finish_reason = "stop" if is_end or has_stopped else "length" if is_last else None
        yield Step(token_id, text, logprob, finish_reason)
        if finish_reason:
            return
        input_ids = [token_id]
