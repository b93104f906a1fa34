"""Corrects the sliding windows of a model's layers before its first forward pass."""

from typing import Any


def align_layer_windows(model: Any) -> None:
    """A size excludes the current token. Gemma 3n subtracts it for the model, but not in layers."""
    if not hasattr(model, "get_attention_sliding_window_size"):
        return
    layers = [
        module
        for module in model.modules()
        if type(module).__name__ == "RadixAttention" and module.sliding_window_size > 0
    ]
    size = model.get_attention_sliding_window_size() if layers else None
    for layer in layers:
        if layer.sliding_window_size - 1 == size:
            layer.sliding_window_size = size
