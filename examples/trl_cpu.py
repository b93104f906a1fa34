"""Replaces the two functions for which TRL's asynchronous GRPO trainer needs a GPU."""

import itertools

import torch
from trl.trainer import async_grpo_trainer


def compute_tree_attention(module, query, key, value, attention_mask, scaling=None, **tree):
    """TRL's attention over packed prefix trees, for models without a sliding window or a soft cap.

    The queries of each chain attend causally to the keys on its path from the root.
    """
    mask = torch.zeros(query.shape[2], key.shape[2], dtype=torch.bool)
    paths = tree["tree_kv_index"].split(tree["tree_cu_chains_k"].diff().tolist())
    chains = itertools.pairwise(tree["tree_cu_chains_q"].tolist())
    for (start, end), path in zip(chains, paths, strict=True):
        is_visible = torch.ones(end - start, len(path), dtype=torch.bool)
        mask[start:end, path] = is_visible.tril(len(path) - (end - start))
    output = torch.nn.functional.scaled_dot_product_attention(
        query, key, value, mask, scale=scaling, enable_gqa=True
    )
    return output.transpose(1, 2), None


def enable_cpu_training():
    """Call this before creating the trainer."""
    async_grpo_trainer.tree_attention = compute_tree_attention
    async_grpo_trainer.get_peak_flops_per_device = lambda accelerator, dtype: None
