"""Finds torch tensors that have several names, and selects the name under which each is stored."""

import re
import sys
import weakref
from collections.abc import Callable, Mapping, MutableMapping, Sequence
from typing import Any

import numpy

from weightcast.tensors.torch_tensors import collect_integers, is_torch_tensor

_EMBEDDING_NAME = re.compile(
    r"(^|\.)(embed(_tokens|_in)?|(tok_|token_|word_)?embeddings?|wte|shared)(\.weight)?$"
)
_OUTPUT_HEAD_NAME = re.compile(r"(head|embed_out|proj_out|(^|\.)output(_layer)?)(\.weight)?$")


def is_embedding_name(name: str) -> bool:
    return _EMBEDDING_NAME.search(name) is not None


def is_output_head_name(name: str) -> bool:
    return _OUTPUT_HEAD_NAME.search(name) is not None


def are_tied_by_convention(first_name: str, second_name: str) -> bool:
    """Return whether one name is a token embedding's, and the other also or an output head's."""
    names = (first_name, second_name)
    return any(map(is_embedding_name, names)) and all(
        is_embedding_name(name) or is_output_head_name(name) for name in names
    )


def select_stored_names(first_names: Mapping[str, str]) -> dict[str, str]:
    """Turn a map from alias to the name that came first into one that is independent of order.

    Loaders read a tied output head from the embedding, so the embedding's name is preferred.
    """
    groups: dict[str, list[str]] = {}
    for name, first_name in first_names.items():
        groups.setdefault(first_name, [first_name]).append(name)
    aliases = {}
    for names in groups.values():
        stored_name = min(
            names, key=lambda n: (not is_embedding_name(n), is_output_head_name(n), len(n), n)
        )
        aliases.update({name: stored_name for name in names if name != stored_name})
    return aliases


class TiedTensorIndex:
    """Recognizes a tensor that is the same view of the same memory as an earlier one.

    A generator may free a tensor, whose address is then reused, or refill one buffer. So the
    storage must still be alive, and must not have been written in between.
    """

    def __init__(self, *, may_keep_tensors: bool) -> None:
        self._first_names: dict[object, str] = {}
        self._storages: MutableMapping[object, Any] = (
            {} if may_keep_tensors else weakref.WeakValueDictionary()
        )

    def find_stored_name(self, name: str, tensor: Any) -> str:
        """Return the name under which the tensor was first seen; `name` if it is new."""
        # "format" has another meaning in a header's metadata.
        if not is_torch_tensor(tensor) or tensor.numel() == 0 or name == "format":
            return name
        storage = tensor.untyped_storage()
        write_count = None if tensor.is_inference() else tensor._version
        view = (tensor.storage_offset(), *tensor.shape, *tensor.stride(), id(tensor.dtype))
        key = (id(storage), write_count, tensor.is_conj(), tensor.is_neg(), *view)
        if key not in self._storages:
            self._storages[key] = storage
            self._first_names[key] = name
        return self._first_names[key]


def find_aliases(
    names: Sequence[str], values: Sequence[Any], may_tie: Callable[[str], bool]
) -> dict[str, str]:
    """Return the stored name for each other name of a tied tensor among valid `values`."""
    torch = sys.modules.get("torch")
    types = set(map(type, values))
    torch_types = {item for item in types if torch and issubclass(item, torch.Tensor)}
    if torch is None or not torch_types:
        return {}
    if torch_types != types:
        names = [name for name, item in zip(names, values, strict=True) if is_torch_tensor(item)]
        values = list(filter(is_torch_tensor, values))
    try:  # Only tensors that share their address can be tied.
        addresses = collect_integers(map(torch.Tensor.data_ptr, values))
    except RuntimeError:  # A device may hide its addresses.
        addresses = numpy.zeros(len(values), numpy.int64)
    sorted_addresses = numpy.sort(addresses)
    shared_addresses = sorted_addresses[1:][sorted_addresses[1:] == sorted_addresses[:-1]]
    tied_tensors = TiedTensorIndex(may_keep_tensors=True)
    stored_names = {
        names[index]: tied_tensors.find_stored_name(names[index], values[index])
        for index in numpy.isin(addresses, shared_addresses).nonzero()[0].tolist()
        if may_tie(names[index])
    }
    return select_stored_names({n: first for n, first in stored_names.items() if n != first})
