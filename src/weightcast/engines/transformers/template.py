"""Creates the next version's network without `from_pretrained`, which stops every request."""

import copy
import gc
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import torch
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.modeling_utils import LoadStateDictConfig

from weightcast.patcher.placement import Tensors
from weightcast.patcher.tensor_copy import identify_view


class NetworkTemplate(NamedTuple):
    """A network that has never run, and whose state has no values."""

    network: Any
    published_names: dict[str, str]  # By name in its state. Empty for a converted tensor.
    schema: object

    def create_network(self, published: Tensors) -> Any:
        """Return None if `published` has another schema, or its conversion is incomplete."""
        if _get_schema(published) != self.schema:
            return None
        tensors = {key: published[name] for key, name in self.published_names.items() if name}
        if len(tensors) < len(self.published_names):
            converted = self._convert_tensors(published)
            tensors |= {key: converted[key] for key in self.published_names.keys() - tensors.keys()}
        if any(tensor.is_meta for tensor in tensors.values()):
            return None
        network = copy.deepcopy(self.network)
        assign_tensors(network, tensors)
        return network

    def _convert_tensors(self, published: Tensors) -> Tensors:
        """Run only the step of `from_pretrained` that fuses tensors. It changes no global state."""
        network = copy.deepcopy(self.network)
        mapping: Any = get_model_conversion_mapping(network)
        config = LoadStateDictConfig(dtype=network.dtype, weight_mapping=mapping)
        network._load_pretrained_model(network, dict(published), None, config)
        return dict(network.state_dict())


def create_template(network: Any, published: Tensors) -> NetworkTemplate | None:
    """Return None unless the network's structure is independent of the published values."""
    names = {identify_view(tensor): name for name, tensor in published.items()}
    state = network.state_dict(keep_vars=True)
    published_names = {name: names.get(identify_view(item), "") for name, item in state.items()}
    # `from_pretrained` unties what the configuration ties, if the values differ.
    ties = network.get_expanded_tied_weights_keys(all_submodels=True).items()
    is_untied = any(state.get(target) is not state.get(source) for target, source in ties)
    is_renamed = not state.keys() <= list_network_tensors(network).keys()
    if is_untied or is_renamed:
        return None
    replacements = {id(item): _wrap_like(item, item.to("meta")) for item in state.values()}
    empty_network = copy.deepcopy(network, replacements)
    if _refers_to_any(empty_network, {*map(id, network.modules()), *map(id, state.values())}):
        return None
    return NetworkTemplate(empty_network, published_names, _get_schema(published))


def list_network_tensors(network: torch.nn.Module) -> dict[str, torch.Tensor]:
    parameters = network.named_parameters(remove_duplicate=False)
    return dict(parameters) | dict(network.named_buffers(remove_duplicate=False))


def assign_tensors(network: torch.nn.Module, tensors: Tensors) -> None:
    """Replace parameters and buffers by name. Those that were tied stay tied."""
    old_tensors, replacements = list_network_tensors(network), dict[int, torch.Tensor]()
    for name, tensor in tensors.items():
        path, _, attribute = name.rpartition(".")
        old = old_tensors[name]
        new = replacements.setdefault(id(old), _wrap_like(old, tensor))
        setattr(network.get_submodule(path), attribute, new)


def _wrap_like(old: torch.Tensor, new: torch.Tensor) -> torch.Tensor:
    is_parameter = isinstance(old, torch.nn.Parameter)
    return torch.nn.Parameter(new.detach(), old.requires_grad) if is_parameter else new.detach()


def _get_schema(tensors: Tensors) -> object:
    """It includes which names are aliases."""
    first_names: dict[object, str] = {}
    return [
        (name, tensor.dtype, tensor.shape, first_names.setdefault(identify_view(tensor), name))
        for name, tensor in tensors.items()
    ]


def _refers_to_any(root: object, object_ids: set[int]) -> bool:
    """A deep copy shares functions, so a closure would keep computing with the old weights."""
    visited, pending = dict[int, object](), [root]
    while pending:
        if id(item := pending.pop()) in visited or isinstance(item, type | ModuleType):
            continue
        visited[id(item)] = item
        if isinstance(item, FunctionType):
            pending += item.__closure__, item.__defaults__, item.__kwdefaults__
        else:
            pending += gc.get_referents(item)
    return not object_ids.isdisjoint(visited)
