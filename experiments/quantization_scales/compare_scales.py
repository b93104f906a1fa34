"""Compares precisions of the scales on real policy-gradient steps. See journal/quantization.md.

PYTHONPATH=benchmarks python experiments/quantization_scales/compare_scales.py 1e-6 3e-6 1e-5
"""

import dataclasses
import itertools
import sys
from collections import Counter, defaultdict

import torch
from real_deltas import MODEL_NAME, list_matrices, measure_delta_bytes, train_policy

from weightcast.tensors.quantization_schemes import SCHEMES

STEP_COUNT = 12
CASES = [
    (name, bits, source_dtype)
    for name, all_bits in (("fp8-block", (23, 0)), ("int8-channel", (23, 7, 3, 0)))
    for bits, source_dtype in itertools.product(all_bits, (torch.bfloat16, torch.float32))
    if source_dtype is torch.bfloat16 or bits in (23, SCHEMES[name].scale_mantissa_bits)
]


def measure_step(case, matrices, previous, totals):
    """Return the step's values and scales, and add its differences from `previous` to `totals`."""
    name, bits, source_dtype = case
    scheme = dataclasses.replace(SCHEMES[name], scale_mantissa_bits=bits)
    values, scales = [], []
    for matrix in matrices:
        scale = scheme.compute_scales(matrix.to(source_dtype))
        value = scheme.compute_values(matrix.to(source_dtype), scale)
        blocks = scheme._view_blocks(value).permute(0, 2, 1, 3).reshape(scale.numel(), -1)
        if previous is None:
            restored = scheme._view_blocks(value.float()) * scale[:, None, :, None]
            totals["error"] += float((restored.view_as(matrix) - matrix).square().sum())
            totals["norm"] += float(matrix.square().sum())
        else:
            changes = (blocks.view(torch.uint8) != previous[2][len(values)]).sum(1)
            is_rescaled = (scale != previous[1][len(values)]).view(-1)
            totals["changed"] += int(changes.sum())
            totals["changed_in_rescaled"] += int(changes[is_rescaled].sum())
            totals["rescaled"] += int(is_rescaled.sum())
            totals["scales"] += scale.numel()
            totals["values"] += matrix.numel()
        values.append((value, blocks.view(torch.uint8)))
        scales.append(scale)
    parts = [*scales, *(value for value, _ in values)]
    words = torch.cat([part.view(-1).view(torch.int16) for part in parts]).numpy().view("u2")
    if previous is not None:
        totals["delta_bytes"] += (delta_bytes := measure_delta_bytes(words, previous[0]))
        totals["max_delta_bytes"] = max(totals["max_delta_bytes"], delta_bytes)
    return words, scales, [blocks for _, blocks in values]


print("rate format bits source error_% changed_% rescaled_% changes_in_rescaled_% mean_MB max_MB")
for learning_rate in map(float, sys.argv[1:]):
    states, all_totals = {}, defaultdict(Counter)
    for model in train_policy(MODEL_NAME, learning_rate, STEP_COUNT):
        matrices = list_matrices(model)
        for case in CASES:
            states[case] = measure_step(case, matrices, states.get(case), all_totals[case])
    for (name, bits, source_dtype), totals in all_totals.items():
        print(
            f"{learning_rate:g} {name} {bits} {str(source_dtype).removeprefix('torch.')}",
            f"{100 * (totals['error'] / totals['norm']) ** 0.5:.3f}",
            f"{100 * totals['changed'] / totals['values']:.4f}",
            f"{100 * totals['rescaled'] / totals['scales']:.4f}",
            f"{100 * totals['changed_in_rescaled'] / totals['changed']:.1f}",
            f"{totals['delta_bytes'] / (STEP_COUNT - 1) / 1e6:.3f}",
            f"{totals['max_delta_bytes'] / 1e6:.3f}",
            flush=True,
        )
