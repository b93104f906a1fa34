"""A pytest plugin that adds a torch device whose tensors do not mix with the host's, like a GPU's.

It changes torch for the whole process, so only a process of its own may load it.
"""

import functools

import torch
from torch.utils._pytree import tree_leaves, tree_map_only
from torch.utils.backend_registration import _setup_privateuseone_for_python_backend

_setup_privateuseone_for_python_backend("simulated")
torch.accelerator.synchronize = lambda device: None  # Nothing is asynchronous.

DEVICE = torch.device("simulated:0")
aten = torch.ops.aten
_TRANSFERS = aten.copy_.default, aten.index.Tensor  # CUDA accepts host tensors in these.


class SimulatedTensor(torch.Tensor):
    __torch_function__ = torch._C._disabled_torch_function_impl

    @staticmethod
    def __new__(cls, content):
        with torch.inference_mode(content.is_inference()):
            tensor = torch.Tensor._make_wrapper_subclass(
                cls,
                content.shape,
                content.stride(),
                content.storage_offset(),
                dtype=content.dtype,
                device=DEVICE,
            )
        tensor.content = content
        return tensor

    def data_ptr(self):
        return self.content.data_ptr()

    def tolist(self):
        return self.content.tolist()

    @classmethod
    def __torch_dispatch__(cls, function, types, arguments=(), options=None):
        if function.overloadpacket is aten.to:  # Inference mode leaves it whole.
            return function.decompose(*arguments, **options or {})
        return run_on_host(function, *arguments, **options or {})


def run_on_host(function, *arguments, **options):
    tensors = [item for item in tree_leaves((arguments, options)) if torch.is_tensor(item)]
    if function not in _TRANSFERS and any(item.is_cpu and item.ndim for item in tensors):
        raise RuntimeError(f"{function} has tensors on the host and on {DEVICE}")
    device = options.get("device") or DEVICE
    if "device" in options:
        options["device"] = "cpu"
    contents = tree_map_only(SimulatedTensor, lambda item: item.content, (arguments, options))
    result = function(*contents[0], **contents[1])
    if function._schema.is_mutable:
        return options.get("out", arguments[0])
    return result if device.type == "cpu" else tree_map_only(torch.Tensor, SimulatedTensor, result)


_library = torch.library.Library("aten", "IMPL")
for _function in (aten.empty.memory_format, aten.empty_strided.default):
    _library.impl(_function, functools.partial(run_on_host, _function), "PrivateUse1")
_library.impl(
    aten.arange.start_step, functools.partial(run_on_host, aten.arange.start_step), "PrivateUse1"
)
_library.impl(
    aten._copy_from.default, lambda source, output, *_: output.content.copy_(source), "PrivateUse1"
)
