"""The relation between a checkpoint's tensors and one rank's parameters. It needs only torch."""

import contextlib
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import torch

from weightcast.engines.external.expected_weights import map_stored_tensors
from weightcast.engines.external.tensor_names import is_inert, remove_wrappers
from weightcast.engines.vllm_plugin.forward_copies import find_forward_copied_names
from weightcast.engines.vllm_plugin.patches import RegionUpdate, compute_checksums
from weightcast.engines.vllm_plugin.tracing import LoadTracer, RegionCopy, get_region
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names

Tensors = Mapping[str, torch.Tensor]
ModelUpdate = list[Future[RegionUpdate]]

# The persistent buffers that vLLM fills itself, as `PYTHON_MODULE:ATTRIBUTE`.
_COMPUTED_BUFFER = re.compile(r":_|:zero_bias$|\.layers\.(activation|fusion\.mm_input_norm):")


def map_torch_tensors(directory: str | Path) -> dict[str, torch.Tensor]:
    views = map_stored_tensors(Path(directory), is_copy_on_write=True)
    return {name: view.to_torch() for name, view in sorted(views.items())}


def _list_parameters(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Includes buffers, which a checkpoint may also fill."""
    return {**dict(model.named_buffers()), **dict(model.named_parameters())}


def _count_required_buffer_elements(model: torch.nn.Module) -> dict[str, int]:
    """By persistent buffer that a checkpoint must fill, such as `layer_scalar` in Gemma 4."""
    element_counts = {}
    for name, buffer in model.named_buffers():
        path, _, attribute = name.rpartition(".")
        module = model.get_submodule(path)
        is_persistent = attribute not in module._non_persistent_buffers_set
        is_computed = _COMPUTED_BUFFER.search(f"{type(module).__module__}:{attribute}")
        if is_persistent and buffer.is_floating_point() and not (is_computed or is_inert(name)):
            element_counts[name] = buffer.numel()
    return element_counts


def _get_layout(tensor: torch.Tensor | None) -> object:
    return None if tensor is None else (tensor.dtype, get_region(tensor))


def _select_source(copy: RegionCopy, tensors: Tensors) -> torch.Tensor:
    return copy.source.select_view(tensors[copy.tensor_name])


class WeightMapping:
    """Creating it loads `tensors` into `model`, with the model's `load_weights`."""

    def __init__(
        self,
        model: torch.nn.Module,
        load_weights: Callable[[Iterable[tuple[str, torch.Tensor]]], object],
        tensors: Tensors,
        thread_count: int = 1,
    ) -> None:
        self._executor = ThreadPoolExecutor(thread_count, "weightcast-patches")
        # LoRA later wraps modules, which changes their paths in the model.
        self._modules = dict(model.named_modules())
        self._layouts = {name: _get_layout(p) for name, p in _list_parameters(model).items()}
        element_counts = {
            name: getattr(parameter, "weight_loader_numel", parameter.numel())  # Without padding.
            for name, parameter in model.named_parameters()
        }
        self.parameter_names = list(element_counts)
        element_counts |= _count_required_buffer_elements(model)
        tracer = LoadTracer(tensors, _list_parameters(model))
        with tracer, torch.no_grad():
            load_weights((name, tensor) for name, tensor in tensors.items() if "/" not in name)
        regions = tracer.written_regions
        self.incomplete_names = {
            name
            for name, element_count in element_counts.items()
            if sum(math.prod(region.shape) for region in regions.get(name, ())) < element_count
        }
        self.unverified_names = tracer.computed_names | (tracer.read_parameter_names & set(regions))
        self._forward_copied_names = find_forward_copied_names(model)
        self.unverified_names |= self._forward_copied_names
        self._shapes = {name: tensors[name].shape for name in sorted(tracer.read_tensor_names)}
        self.is_reload_checked = self._is_processing_traced = False
        self._copies = list(tracer.copies.values())
        copy_counts = Counter((c.tensor_name, c.source, c.parameter_name) for c in self._copies)
        self.duplicated_tensor_names = [  # Matrices that fill several parts of a fused parameter.
            name
            for (name, *_), count in copy_counts.items()
            if count > 1 and tensors[name].ndim > 1
        ]
        self._exclude_parameters(tracer.computed_names | self._find_replaced_names())
        if names := self.find_different_names(self.prepare_update(tensors)):
            raise InvalidWeightsError(f"the loader left other values in {format_names(names)}")

    @property
    def verified_bytes(self) -> int:
        return sum(self._select_destination(copy).nbytes for copy in self._copies)

    @property
    def is_patchable(self) -> bool:
        """Whether the plain copies are all the state that depends on the checkpoint."""
        return self._is_processing_traced and not self.unverified_names

    @contextlib.contextmanager
    def trace_processing(self) -> Iterator[None]:
        """Mark the parameters from which the enclosed code derives state, such as a packed copy."""
        tracer = LoadTracer({}, {name: self._get_parameter(name) for name in self._list_copied()})
        with tracer:
            yield
        self._is_processing_traced = True
        self.unverified_names |= tracer.read_parameter_names
        self._exclude_parameters(tracer.computed_names)

    def finish_processing(self, tensors: Tensors) -> None:
        """Exclude the parameters that the engine has tied, repacked or quantized after the load."""
        self._exclude_parameters(self._find_replaced_names())
        first_names: dict[int, str] = {}
        for name in filter(self._list_copied().__contains__, self.parameter_names):
            if first_names.setdefault(id(self._get_parameter(name)), name) != name:
                for copy in [copy for copy in self._copies if copy.parameter_name == name]:
                    self._copies.remove(copy)
                    self._shapes.pop(copy.tensor_name, None)
        self._exclude_parameters(self.find_different_names(self.prepare_update(tensors)))

    def check_reload(self, reload_model: Callable[[], None]) -> None:
        """Require that a reload of the initial tensors restores the bits of every parameter."""
        expected = self._compute_all_checksums()
        for name in self.unverified_names:
            if (parameter := self._find_parameter(name)) is not None:
                parameter.detach().zero_()
        reload_model()
        actual = self._compute_all_checksums()
        if names := [name for name in expected if actual.get(name) != expected[name]]:
            raise InvalidWeightsError(
                f"vLLM's reload gives other values than its first load in {format_names(names)}: "
                "use --server-command"
            )
        self.is_reload_checked = True

    def match_tensors(self, tensors: Tensors) -> tuple[Tensors, list[str], list[str]]:
        """Return `tensors` under their names at the start, the missing names and the unused ones.

        A checkpoint and the `state_dict` of its model can differ in a prefix.
        """
        new_names = {remove_wrappers(name): name for name in tensors if name not in self._shapes}
        matched, unused_names = {}, set(tensors)
        for name, shape in self._shapes.items():
            new_name = name if name in tensors else new_names.get(remove_wrappers(name), name)
            if new_name in unused_names and tensors[new_name].shape == shape:
                matched[name] = tensors[new_name]
            unused_names.discard(new_name)
        return matched, sorted(self._shapes.keys() - matched), sorted(unused_names)

    def prepare_update(self, tensors: Tensors, base_tensors: Tensors | None = None) -> ModelUpdate:
        """Start computing checksums and patches in other threads, and return at once."""
        return [
            self._executor.submit(
                RegionUpdate,
                _select_source(copy, tensors),
                None if base_tensors is None else _select_source(copy, base_tensors),
                self._get_parameter(copy.parameter_name).dtype,
            )
            for copy in self._copies
        ]

    def apply_update(self, update: ModelUpdate) -> int:
        """Return the bytes sent to the device."""
        return sum(
            future.result().write_values(self._select_destination(copy))
            for copy, future in zip(self._copies, update, strict=True)
        )

    def find_different_names(self, update: ModelUpdate) -> set[str]:
        return {
            copy.parameter_name
            for copy, future in zip(self._copies, update, strict=True)
            if future.result().find_differences(self._select_destination(copy))
        }

    def check_forward_copies(self, update: ModelUpdate) -> None:
        """Require that `update` keeps the values of the parameters that a forward pass copies."""
        if not self._forward_copied_names:
            return
        unchanged_names = self._list_copied() - self.find_different_names(update)
        if names := self._forward_copied_names - unchanged_names:
            raise InvalidWeightsError(
                f"vLLM would keep using its first copy of {format_names(names)}: "
                "use --server-command"
            )

    def _compute_all_checksums(self) -> dict[str, list[int]]:
        parameters = self._modules[""].named_parameters()
        return {name: compute_checksums(p.detach()) for name, p in parameters if p.numel()}

    def _list_copied(self) -> set[str]:
        return {copy.parameter_name for copy in self._copies}

    def _find_parameter(self, name: str) -> torch.Tensor | None:
        path, _, attribute = name.rpartition(".")
        return getattr(self._modules[path], attribute, None)

    def _get_parameter(self, name: str) -> torch.Tensor:
        if (parameter := self._find_parameter(name)) is None or self._is_replaced(name):
            raise InvalidWeightsError(f"the engine has changed the layout of parameter {name}")
        return parameter

    def _is_replaced(self, name: str) -> bool:
        return _get_layout(self._find_parameter(name)) != self._layouts[name]

    def _find_replaced_names(self) -> set[str]:
        return set(filter(self._is_replaced, self._list_copied()))

    def _select_destination(self, copy: RegionCopy) -> torch.Tensor:
        return copy.destination.select_view(self._get_parameter(copy.parameter_name))

    def _exclude_parameters(self, names: set[str]) -> None:
        self.unverified_names |= names
        self._copies = [copy for copy in self._copies if copy.parameter_name not in names]
