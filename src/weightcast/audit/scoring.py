"""Computes a version's logprobs for recorded tokens, with transformers in float32."""

from collections.abc import Collection, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import torch
from torch.nn.utils.parametrize import register_parametrization

from weightcast.engines.interface import Adapter, GenerationRequest, TopLogprobs
from weightcast.engines.transformers.adapter import apply_adapter, cache_last_adapter
from weightcast.engines.transformers.config import has_padding_dependent_positions
from weightcast.engines.transformers.loader import ModelLoader
from weightcast.engines.transformers.text import tokenize_prompt
from weightcast.errors import InvalidRequestError

STEP_TOKEN_COUNT = 512  # Bounds the memory for logits.
_PROBE_TOKEN_COUNT = 16
_PROBE_TOLERANCE = 1e-3


class _WeightCast(torch.nn.Module):
    dtype = torch.float32

    def forward(self, weight: torch.Tensor) -> torch.Tensor:
        return weight.to(self.dtype)


class TokenScorer:
    """Weights stay in their files and are cast at each use, so processes share one copy."""

    def __init__(self, directory: Path) -> None:
        model = ModelLoader().load_model(directory)
        self._network, self._tokenizer = model.network, model.tokenizer
        self._get_adapter = cache_last_adapter(model)
        self._last_position = 0  # Of the sequence in progress.
        self._cast = _WeightCast()
        for module in list(self._network.modules()):
            if getattr(module, "rope_type", None) == "longrope":
                module.register_forward_hook(self._compute_rotary_embeddings, with_kwargs=True)
            for name, parameter in list(module.named_parameters(recurse=False)):
                if parameter.is_floating_point():
                    register_parametrization(module, name, self._cast, unsafe=True)

    def use_adapter(self, adapter: Adapter | None) -> AbstractContextManager[None]:
        """The logprobs are those of `adapter` within the context."""
        return apply_adapter(self._get_adapter(adapter))

    def tokenize_prompt(self, request: GenerationRequest) -> list[int]:
        return tokenize_prompt(self._tokenizer, request)

    def compute_rounded_logprobs(
        self, token_ids: Sequence[int], candidates: Sequence[Collection[int]]
    ) -> list[TopLogprobs]:
        """Like `compute_logprobs`, but in bfloat16, the coarsest dtype of activations."""
        uses_cache = self._should_use_cache(token_ids)
        self._cast.dtype = torch.bfloat16
        try:
            return self._score_steps(token_ids, candidates, uses_cache)
        finally:
            self._cast.dtype = torch.float32

    def compute_logprobs(
        self, token_ids: Sequence[int], candidates: Sequence[Collection[int]]
    ) -> list[TopLogprobs]:
        """Return the logprob of each of `candidates[i]` as the token after `token_ids[: i + 1]`."""
        vocabulary_size = self._network.get_input_embeddings().num_embeddings
        if (token_id := max(set(token_ids).union(*candidates))) >= vocabulary_size:
            raise InvalidRequestError(f"{token_id=} is not below {vocabulary_size=}")
        config = self._network.config.get_text_config()
        if len(token_ids) > (max_length := getattr(config, "max_position_embeddings", 1 << 20)):
            raise InvalidRequestError(f"token_count={len(token_ids)} exceeds {max_length=}")
        return self._score_steps(token_ids, candidates, self._should_use_cache(token_ids))

    @torch.inference_mode()
    def _score_steps(
        self, token_ids: Sequence[int], candidates: Sequence[Collection[int]], uses_cache: bool
    ) -> list[TopLogprobs]:
        logprobs, cache = [], None
        self._last_position = len(token_ids) - 1
        for start in range(0, len(token_ids), STEP_TOKEN_COUNT):
            end = min(start + STEP_TOKEN_COUNT, len(token_ids))
            input_ids = torch.tensor([token_ids[0 if cache is None else start : end]])
            output = self._network(
                input_ids, past_key_values=cache, use_cache=uses_cache, logits_to_keep=end - start
            )
            cache = output.get("past_key_values") if uses_cache else None
            step_logits = output.logits[0, start - end :]
            for logits, ids in zip(step_logits, map(list, candidates[start:end]), strict=True):
                values = logits.float().log_softmax(-1)[ids].tolist() if ids else []
                logprobs.append(dict(zip(ids, values, strict=True)))
        return logprobs

    @torch.inference_mode()
    def _should_use_cache(self, token_ids: Sequence[int]) -> bool:
        """A recurrent model may lack `past_key_values`, or continue from it for one token only."""
        if len(token_ids) <= STEP_TOKEN_COUNT or has_padding_dependent_positions(self._network):
            return False
        input_ids = torch.tensor([token_ids[:_PROBE_TOKEN_COUNT]])
        first_ids, second_ids = input_ids.chunk(2, dim=1)
        cache = self._network(first_ids, use_cache=True).get("past_key_values")
        logits = self._network(second_ids, past_key_values=cache, use_cache=True).logits
        expected_logits = self._network(input_ids, use_cache=False).logits.chunk(2, dim=1)[1]
        return torch.allclose(logits, expected_logits, atol=_PROBE_TOLERANCE)

    def _compute_rotary_embeddings(
        self, module: Any, arguments: Any, options: dict[str, Any], _output: Any
    ) -> tuple[torch.Tensor, ...]:
        """LongRoPE selects its factors by the last position, which each step must so include."""
        positions = options["position_ids"] if "position_ids" in options else arguments[1]
        positions = torch.nn.functional.pad(positions, (0, 1), value=self._last_position)
        return tuple(item[:, :-1] for item in module.forward(arguments[0], positions))
