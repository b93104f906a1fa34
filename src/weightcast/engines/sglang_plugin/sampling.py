"""Gives sampling fields the meaning that they have in transformers and vLLM."""

from collections.abc import Callable, Sequence
from typing import Any

import torch


def penalize_prompt_tokens(original: Callable[..., None], pool: Any, reqs: Sequence[Any]) -> None:
    """Add the prompt's tokens to the history that `repetition_penalty` reads.

    The other penalties read the same history, so a worker refuses to combine them with it.
    """
    original(pool, reqs)
    for req in reqs:
        options, index = req.sampling_params, req.penalty_index
        if options.repetition_penalty == 1 or index not in pool.pending_init:
            continue
        if options.frequency_penalty or options.presence_penalty:
            continue
        prompt_ids = [x for x in set(req.origin_input_ids) if 0 <= x < pool.vocab_size]
        pool.pending_init[index] += prompt_ids
        # It is compared with the history's length. Only a request's first admission writes it.
        if options.min_new_tokens and index in pool.pending_params:
            pool.pending_params[index] = pool.pending_params[index]._replace(
                min_new_tokens=options.min_new_tokens + len(prompt_ids)
            )


def renormalize_before_top_p(
    original: Callable[..., None],
    probs_sort: torch.Tensor,
    top_ks: torch.Tensor,
    top_ps: torch.Tensor | None,
    min_ps: torch.Tensor,
    need_min_p_sampling: bool,
) -> None:
    """Make `top_p` a share of the probability that `top_k` and `min_p` leave."""
    if top_ps is not None:
        original(probs_sort, top_ks, None, min_ps, need_min_p_sampling)
        top_ps = torch.where(top_ps < 1, top_ps * probs_sort.sum(-1).view_as(top_ps), top_ps)
    original(probs_sort, top_ks, top_ps, min_ps, need_min_p_sampling)
