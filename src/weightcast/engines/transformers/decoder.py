"""Deterministic decoding with a Hugging Face model: one function of weights, request and position.

Logits depend on the shape of each forward pass, so every output is computed in the same way: the
prompt in one pass, then one token per pass, with a batch size of 1. A resumed request and an audit
repeat those passes, which makes them bit-identical on the same kernels.
"""

import copy
import hashlib
import inspect
import math
from collections.abc import Iterator
from typing import Annotated, Any, NamedTuple

import msgspec
import torch

from weightcast.engines.fields import parse_options
from weightcast.engines.interface import GenerationRequest, PromptDetails, TopLogprobs
from weightcast.engines.logprobs import check_prompt_logprob_count, parse_logprob_options
from weightcast.engines.stop_tokens import list_stop_token_ids
from weightcast.engines.transformers.config import has_padding_dependent_positions
from weightcast.engines.transformers.loader import LoadedModel
from weightcast.engines.transformers.text import (
    Detokenizer,
    PromptOptions,
    get_special_tokens,
    tokenize_prompt,
)
from weightcast.errors import InvalidRequestError, InvalidWeightsError

_MAX_STOP_COUNT = 16
_MAX_CHARACTERS_PER_TOKEN = 256  # Rejects an oversized prompt before it is tokenized.
_MAX_PROMPT_LOGIT_COUNT = 1 << 30  # One pass returns the logits of every position.
# Architectures and releases of transformers differ in the name of the state between passes.
_CACHE_NAMES = ("cache", "past_key_values", "cache_params", "state")

_StopText = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]


class Step(NamedTuple):
    token_id: int
    text: str
    logprob: float | None  # Under the model's own distribution, before temperature and truncation.
    finish_reason: str | None
    top_logprobs: TopLogprobs


class _SamplingOptions(msgspec.Struct, frozen=True):
    temperature: Annotated[float, msgspec.Meta(ge=0, le=100)] = 1.0
    top_p: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    top_k: Annotated[int, msgspec.Meta(ge=-1)] = 0  # 0 and -1 keep every token.
    stop: _StopText | Annotated[list[_StopText], msgspec.Meta(max_length=_MAX_STOP_COUNT)] = []
    stop_token_ids: list[int] = []
    ignore_eos: bool = False


APPLIED_FIELDS = frozenset(
    ("prompt_logprobs", *_SamplingOptions.__struct_fields__, *PromptOptions.__struct_fields__)
)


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


def _list_rope_switch_lengths(config: Any) -> list[int]:
    """Return the lengths above which LongRoPE rotates every position with other factors."""
    settings = getattr(config.get_text_config(), "rope_parameters", None) or {}
    return [
        item["original_max_position_embeddings"]
        for item in (settings, *settings.values())  # The latter are by layer type.
        if isinstance(item, dict) and item.get("rope_type") == "longrope"
    ]


class _SequenceState:
    """Computes each next token's logits, with whichever cache the architecture returns."""

    def __init__(self, network: Any) -> None:
        self._network, self._device = network, network.device
        arguments = inspect.signature(network.forward).parameters
        self._cache_name = next((name for name in _CACHE_NAMES if name in arguments), None)
        if has_padding_dependent_positions(network):
            self._cache_name = None
        # Bamba would restart at position 0 in each pass. Learned positions may have an offset.
        is_rotary = getattr(network.config, "rope_parameters", None) is not None
        self._needs_positions = is_rotary and "position_ids" in arguments
        self._needs_cache_position = "cache_position" in arguments  # In older releases.
        self._rope_switch_lengths = _list_rope_switch_lengths(network.config)
        self._cache: Any = None
        self._token_ids: list[int] = []

    def copy(self) -> "_SequenceState":
        return copy.deepcopy(self, {id(self._network): self._network})

    def compute_logits(self, new_token_ids: list[int]) -> torch.Tensor:
        if len(self._token_ids) in self._rope_switch_lengths:
            self._cache = None
        self._token_ids += new_token_ids
        # Without a cache that this object holds, only a pass over the whole sequence is correct.
        input_ids = self._token_ids if self._cache is None else new_token_ids
        options = {self._cache_name: self._cache} if self._cache_name else {}
        end, device = len(self._token_ids), self._device
        positions = torch.arange(end - len(input_ids), end, device=device)
        if self._needs_positions:
            options["position_ids"] = positions[None]
        if self._needs_cache_position and self._cache is not None:
            options["cache_position"] = positions
        output = self._network(
            torch.tensor([input_ids], device=device),
            use_cache=self._cache_name is not None,
            logits_to_keep=1,
            return_dict=True,
            **options,
        )
        self._cache = output.get(self._cache_name)
        logits: torch.Tensor = output.logits[0, -1].float().cpu()
        return logits


class SharedPrefill:
    """The pass over the prompt of a group of samples, each of which continues on a copy."""

    def __init__(self) -> None:
        self._result: tuple[_SequenceState, torch.Tensor] | None = None

    def run_prefill(
        self, network: Any, prompt_ids: list[int]
    ) -> tuple[_SequenceState, torch.Tensor]:
        state, logits = self._result = self._result or _run_prefill(network, prompt_ids)
        return state.copy(), logits


def _run_prefill(network: Any, prompt_ids: list[int]) -> tuple[_SequenceState, torch.Tensor]:
    state = _SequenceState(network)
    return state, state.compute_logits(prompt_ids)


def _compute_logprobs(
    logits: torch.Tensor, token_id: int, top_count: int
) -> tuple[float, TopLogprobs]:
    logprobs = torch.log_softmax(logits.float(), dim=-1)
    top = logprobs.topk(min(top_count, len(logprobs)))
    pairs = zip(top.indices.tolist(), top.values.tolist(), strict=True)
    return float(logprobs[token_id]), {key: value for key, value in pairs if math.isfinite(value)}


def describe_prompt(
    model: LoadedModel, request: GenerationRequest, prompt_ids: list[int]
) -> PromptDetails:
    """The prompt's logprobs take a pass of their own, so asking for them changes no output."""
    if (top_count := parse_logprob_options(request.parameters).prompt_top_count) is None:
        return PromptDetails(prompt_ids)
    check_prompt_logprob_count(len(prompt_ids), top_count)
    max_count = _MAX_PROMPT_LOGIT_COUNT // model.network.get_input_embeddings().num_embeddings
    if len(prompt_ids) > max_count:
        raise InvalidRequestError(
            f"prompt_logprobs needs a prompt of at most {max_count} tokens, not {len(prompt_ids)}"
        )
    with torch.inference_mode():
        input_ids = torch.tensor([prompt_ids], device=model.network.device)
        output = model.network(input_ids, use_cache=False, return_dict=True)
        positions = [
            _compute_logprobs(logits, token_id, top_count)
            for logits, token_id in zip(output.logits[0, :-1], prompt_ids[1:], strict=True)
        ]
    top_logprobs = [top for _, top in positions] if top_count else []
    return PromptDetails(prompt_ids, [logprob for logprob, _ in positions], top_logprobs)


def encode_prompt(model: LoadedModel, request: GenerationRequest) -> list[int]:
    """Return the prompt's token IDs, after checking that the model can run `request`."""
    config = model.network.config.get_text_config()
    max_length = getattr(config, "max_position_embeddings", None) or 1 << 20
    if len(request.prompt) > max_length * _MAX_CHARACTERS_PER_TOKEN:
        raise InvalidRequestError(f"the prompt exceeds the context length of {max_length} tokens")
    prompt_ids = tokenize_prompt(model.tokenizer, request)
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
    model: LoadedModel,
    request: GenerationRequest,
    prompt_ids: list[int],
    shared_prefill: SharedPrefill | None = None,
) -> Iterator[Step]:
    """Yield every step from the first. Those in `request.token_ids` are replayed, not sampled."""
    options = parse_options(request.parameters, _SamplingOptions)
    stop_texts = [options.stop] if isinstance(options.stop, str) else options.stop
    detokenizer = Detokenizer(model.tokenizer, prompt_ids, stop_texts)
    eos_ids = model.network.generation_config.eos_token_id
    end_ids = {model.tokenizer.eos_token_id, *(eos_ids if isinstance(eos_ids, list) else [eos_ids])}
    end_ids = {*options.stop_token_ids, *(() if options.ignore_eos else end_ids)}
    if stop_texts:
        end_ids.update(list_stop_token_ids(stop_texts, get_special_tokens(model.tokenizer)))
    random_key = hashlib.sha256(f"{request.seed} {prompt_ids}".encode()).digest()
    has_logprobs, top_count, _ = parse_logprob_options(request.parameters)
    with torch.inference_mode():
        run_prefill = shared_prefill.run_prefill if shared_prefill else _run_prefill
        state, logits = run_prefill(model.network, prompt_ids)
    for position in range(request.max_tokens):
        with torch.inference_mode():
            if not logits.max().isfinite():
                raise InvalidWeightsError(f"the logits at {position=} are not finite")
            if position < len(request.token_ids):
                token_id = request.token_ids[position]
            else:
                random_bytes = hashlib.sha256(random_key + position.to_bytes(8, "little")).digest()
                uniform = (int.from_bytes(random_bytes[:8], "little") >> 11) / (1 << 53)
                token_id = _sample_token(logits, options, uniform)
            logprob, top_logprobs = (
                _compute_logprobs(logits, token_id, top_count) if has_logprobs else (None, {})
            )
        is_end = token_id in end_ids
        is_last = is_end or position + 1 == request.max_tokens
        text, has_stopped = detokenizer.add_token(None if is_end else token_id, is_last)
        finish_reason = "stop" if is_end or has_stopped else "length" if is_last else None
        yield Step(token_id, text, logprob, finish_reason, top_logprobs)
        if finish_reason:
            return
        with torch.inference_mode():
            logits = state.compute_logits([token_id])
