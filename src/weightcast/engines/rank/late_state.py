"""Finds the state that a model acquires after its traced load. No update reaches it.

A model can copy a parameter at any time, such as in a forward pass that is compiled and cannot be
traced. Every such state therefore counts as derived from the weights.
"""

import itertools
import operator
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch

from weightcast.engines.rank.tracing import get_storage_key

_MODULE_CONTAINERS = ("_modules", "_parameters", "_buffers")
# Each version has its own cache salt, and the slots for adapters hold none of its weights.
_SKIPPED_NAMES = {
    *_MODULE_CONTAINERS,
    *("kv_cache", "lora_a_stacked", "lora_b_stacked", "lora_a_stacked_2d", "adapter_enabled"),
    *("w13_lora_a_stacked", "w13_lora_b_stacked", "w2_lora_a_stacked", "w2_lora_b_stacked"),
    "sharded_to_full_mapping_gpu",  # A constant of vLLM's LoRA layers, which follow the load.
    # SGLang's slots, and its description of a batch's adapters.
    *("A_buffer", "B_buffer", "A_buffer_qkv", "B_buffer_qkv", "lora_a", "lora_b", "lora_backend"),
    *("embedding_A_buffer", "embedding_B_buffer", "lm_head_A_buffer", "lm_head_B_buffer"),
    *("gate_up_lora_a_weights", "gate_up_lora_b_weights"),
    *("down_lora_a_weights", "down_lora_b_weights"),
}
_SCALAR_TYPES = (str, int, float, type(None))
# Their objects hold settings, activations or communication buffers, and are shared by all layers.
_SHARED_PACKAGES = (
    *("builtins", "transformers", "weightcast."),
    *("vllm.compilation", "vllm.config", "vllm.distributed", "vllm.lora.punica_wrapper"),
    *("sglang.srt.configs", "sglang.srt.distributed", "sglang.srt.mem_cache"),
)


class _Observation(NamedTuple):
    tensor: torch.Tensor
    identity: tuple[object, int]  # Its storage and its number of in-place writes.


def _observe_tensor(tensor: torch.Tensor) -> _Observation:
    write_count = 0 if tensor.is_inference() else tensor._version
    return _Observation(tensor, (get_storage_key(tensor), write_count))


def _list_containers(value: object) -> list[Mapping[Any, object] | Sequence[object]]:
    if isinstance(value, Mapping | list | tuple):
        return [value]
    is_opaque = callable(value) or type(value).__module__.startswith(_SHARED_PACKAGES)
    if is_opaque and not isinstance(value, torch.nn.Module):
        return []
    attributes = getattr(value, "__dict__", {})
    return [attributes, *(attributes[name] for name in _MODULE_CONTAINERS if name in attributes)]


class _Snapshot:
    """Each tensor that the attributes of `models` lead to, by its path."""

    def __init__(self, models: Mapping[str, torch.nn.Module]) -> None:
        self.observations: dict[str, _Observation] = {}
        self._collections: list[Collection[object]] = []  # They follow later changes.
        visited_ids = set()
        pending: list[tuple[str, object]] = list(models.items())
        for path, value in pending:  # Breadth first, so that a path is the shortest one.
            if isinstance(value, torch.Tensor):
                self.observations[path.removeprefix(".")] = _observe_tensor(value)
            elif id(value) not in visited_ids:
                visited_ids.add(id(value))
                for container in _list_containers(value):
                    if isinstance(container, Mapping):
                        self._collections.append(container.values())
                        items: Iterable[tuple[object, object]] = container.items()
                    else:
                        self._collections.append(container)
                        items = enumerate(container)
                    pending += (
                        (f"{path}.{name}", member)
                        for name, member in items
                        if not isinstance(member, _SCALAR_TYPES) and name not in _SKIPPED_NAMES
                    )
        self._members = self._list_members()

    def is_current(self) -> bool:
        """Return whether a new snapshot would be equal. This takes a fraction of its time."""
        members, sizes = self._list_members()
        previous_members, previous_sizes = self._members
        is_replaced = map(operator.is_not, members, previous_members)
        return (
            sizes == previous_sizes
            and all(isinstance(m, _SCALAR_TYPES) for m in itertools.compress(members, is_replaced))
            and all(
                _observe_tensor(tensor).identity == identity
                for tensor, identity in self.observations.values()
            )
        )

    def _list_members(self) -> tuple[list[object], list[int]]:
        members = list(itertools.chain.from_iterable(self._collections))
        return members, list(map(len, self._collections))


class TensorInventory:
    """The tensors that `models` hold at the creation of this object."""

    def __init__(self, models: Mapping[str, torch.nn.Module]) -> None:
        """`models` are by the prefix of their tensors' paths."""
        self._models = models
        self._observations = _Snapshot(models).observations
        self._snapshot: _Snapshot | None = (
            None  # It holds references, so only once the engine serves.
        )
        self._changed_names: set[str] = set()
        self._identities = {item.identity for item in self._observations.values()}
        self._constant_names = {
            f"{path}.{name}".removeprefix(".")
            for prefix, model in models.items()
            for path, module in model.named_modules(prefix=prefix, remove_duplicate=False)
            for name in module._non_persistent_buffers_set
        }

    def list_tensors(self) -> dict[str, torch.Tensor]:
        """By path, the shortest first."""
        return {path: tensor for path, (tensor, _) in self._observations.items() if tensor.numel()}

    def find_changed_names(self, updated_keys: Container[object]) -> set[str]:
        """Return the paths of the tensors that any call has found created or overwritten.

        Those whose storage is among `updated_keys` do not count.
        """
        if self._snapshot is None or not self._snapshot.is_current():
            self._snapshot = _Snapshot(self._models)
            self._changed_names |= {
                path
                for path, (tensor, identity) in self._snapshot.observations.items()
                if identity[0] not in updated_keys
                and identity not in self._identities
                and tensor.numel()
                and not (tensor.is_meta or self._is_cast_constant(path, tensor))
            }
        return self._changed_names

    def _is_cast_constant(self, path: str, tensor: torch.Tensor) -> bool:
        """Rotary embeddings replace their table by one with the dtype of their input."""
        if path not in self._constant_names or path not in self._observations:
            return False
        previous = self._observations[path].tensor
        return previous.dtype != tensor.dtype and torch.equal(previous.to(tensor), tensor)
