"""Applies a LoRA adapter to a Hugging Face model with PEFT's arithmetic, and changes no weight."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import torch
from transformers.pytorch_utils import Conv1D

from weightcast.engines.checkpoint_settings import check_adapter_settings
from weightcast.engines.interface import Adapter
from weightcast.engines.lora import Factors, read_lora_weights
from weightcast.engines.tensor_names import remove_wrappers
from weightcast.engines.transformers.loader import LoadedModel
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.tensors.lora_settings import refuse_other_tensors


class _LoraHook(NamedTuple):
    first: torch.Tensor
    second: torch.Tensor
    scale: float

    def __call__(self, module: Any, inputs: Any, output: torch.Tensor) -> torch.Tensor:
        if isinstance(module, torch.nn.Embedding):
            change = torch.nn.functional.embedding(inputs[0], self.first.T) @ self.second.T
            embedding_scale = torch.as_tensor(getattr(module, "embed_scale", 1)).to(output)
            change = change * self.scale * embedding_scale
        else:
            linear = torch.nn.functional.linear
            change = linear(linear(inputs[0].float(), self.first), self.second) * self.scale
        return (output + change).to(output.dtype)


LoadedAdapter = dict[Any, _LoraHook]  # By module.


def _create_hook(name: str, factors: Factors, module: Any) -> _LoraHook:
    weight = module.weight
    is_transposed = not isinstance(module, torch.nn.Linear)
    factors.check_sizes(name, *(weight.shape if is_transposed else reversed(weight.shape)))
    first, second = (t.to_torch().to(weight.device, torch.float32, copy=True) for t in factors[:2])
    return _LoraHook(first, second, factors.scale)


def load_adapter(model: LoadedModel, directory: Path) -> LoadedAdapter:
    """Copy the factors. Raises InvalidWeightsError unless every tensor can be applied."""
    factors, others = read_lora_weights(directory)
    check_adapter_settings(directory, model.settings)
    linear_types = (torch.nn.Linear, Conv1D)
    modules = {
        remove_wrappers(path): module
        for path, module in model.network.named_modules()
        if isinstance(module, (*linear_types, torch.nn.Embedding))
    }
    refuse_other_tensors(list(others))
    hooks, unknown_names = LoadedAdapter(), []
    for name, item in factors.items():
        module: Any = modules.get(remove_wrappers(name))
        module_types = torch.nn.Embedding if item.is_embedding else linear_types
        if isinstance(module, module_types) and module not in hooks:
            hooks[module] = _create_hook(name, item, module)
        else:
            unknown_names.append(name)
    if unknown_names:
        raise InvalidWeightsError(
            f"{type(model.network).__name__} has no linear or embedding layer for the factors of "
            f"{format_names(unknown_names)}"
        )
    return hooks


def cache_last_adapter(model: LoadedModel) -> Callable[[Adapter | None], LoadedAdapter]:
    """Return a function that loads an adapter unless its previous call did."""
    return functools.lru_cache(1)(lambda item: load_adapter(model, item.directory) if item else {})


@contextlib.contextmanager
def apply_adapter(adapter: LoadedAdapter) -> Iterator[None]:
    """Every forward pass of the model has `adapter` within the context, on any thread."""
    with contextlib.ExitStack() as scope:
        for module, hook in adapter.items():
            scope.enter_context(module.register_forward_hook(hook))
        yield
