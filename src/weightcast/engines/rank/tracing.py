"""Records every torch operation whose result depends on a checkpoint's tensors.

This covers renaming, sharding, fusion, repacking and derived tensors, with no knowledge of an
architecture or a kernel. An engine's plugin names only the functions that bypass the dispatcher.
"""

import contextlib
import functools
import gc
import itertools
import math
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils import _python_dispatch
from torch.utils._pytree import tree_leaves, tree_map_only

from weightcast.engines.rank.program import (
    Buffer,
    Constant,
    Guard,
    Operation,
    View,
    list_result_tensors,
    summarize_result,
    view_storage,
)
from weightcast.patcher.bits import view_bits
from weightcast.patcher.placement import Tensors, get_region

_EMPTY_NAMES = {"empty", "empty_like", "empty_strided", "new_empty", "new_empty_strided"}
_ZERO_NAMES = {"zeros", "zeros_like", "new_zeros"}
# These read no value of their arguments.
_METADATA_NAMES = {*_EMPTY_NAMES, *_ZERO_NAMES, "ones_like", "new_ones", "full_like", "new_full"}
_METADATA_NAMES |= {"is_pinned", "record_stream", "is_same_size", "is_set_to"}
_OVERWRITING_NAMES = {"copy_", "fill_", "zero_"}  # These do not read what they write.
# These read values where no dispatch mode sees it, as in `torch.tensor([scale, scale])`.
_UNDISPATCHED_FUNCTIONS = (
    *((torch.Tensor, name) for name in ("tolist", "numpy", "new_tensor")),
    *((torch.Tensor, name) for name in ("__float__", "__index__", "__int__", "__reduce_ex__")),
    *((torch, name) for name in ("tensor", "as_tensor", "asarray", "from_dlpack")),
)


def get_storage_key(tensor: torch.Tensor) -> Any:
    if tensor.layout != torch.strided:  # It has no storage.
        return id(tensor)
    return StorageWeakRef(tensor.untyped_storage())  # type: ignore[no-untyped-call]


def _list_tensors(value: object) -> list[torch.Tensor]:
    leaves = [value] if isinstance(value, torch.Tensor) else tree_leaves(value)
    return [v for v in leaves if isinstance(v, torch.Tensor) and v.layout == torch.strided]


def _identify_view(tensor: torch.Tensor) -> object:
    return get_storage_key(tensor), get_region(tensor), tensor.dtype


@contextlib.contextmanager
def replace_attribute(owner: object, name: str, value: object) -> Iterator[None]:
    previous, is_inherited = getattr(owner, name), name not in vars(owner)
    setattr(owner, name, value)
    try:
        yield
    finally:
        delattr(owner, name) if is_inherited else setattr(owner, name, previous)


def suspend_tracing() -> contextlib.AbstractContextManager[Any]:
    return _python_dispatch._disable_current_modes()


class LoadTracer(_python_dispatch.TorchDispatchMode):
    """It is active from `start` to `stop`, in that thread, its new threads and its pools' tasks."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.guards: list[Guard] = []
        self.read_tensor_names: set[str] = set()
        # The memory that code outside the dispatcher has written before an operation read it.
        self.untraced_inputs: set[Operation] = set()
        self._buffers: dict[StorageWeakRef, Buffer] = {}
        self._overwrites: dict[StorageWeakRef, set[tuple[Any, Any]]] = defaultdict(set)
        self._unread_buffers: set[Buffer] = set()  # Their background is not known yet.
        self._blank_keys: set[StorageWeakRef] = set()  # Zeros, as far as the dispatcher knows.
        self._constant_keys: set[StorageWeakRef] | None = None  # Only during a forward pass.
        self._inner_namespaces: Collection[str] = ()
        self._indexes, self._lock = itertools.count(), threading.RLock()
        self._scope = contextlib.ExitStack()
        self._is_stopped = False  # A thread may outlive the load with this mode on its stack.

    def start(self) -> None:
        submit, start_thread = ThreadPoolExecutor.submit, threading.Thread.start

        def start_traced_thread(thread: Any) -> None:
            if self._is_active():
                thread.run = self._push_mode()(thread.run)
            start_thread(thread)

        def submit_traced(executor: Any, task: Any, /, *arguments: Any, **options: Any) -> Any:
            traced_task = self._push_mode()(task) if self._is_active() else task
            with suspend_tracing():  # The pool's threads also run other callers' tasks.
                return submit(executor, traced_task, *arguments, **options)

        self._scope.enter_context(replace_attribute(threading.Thread, "start", start_traced_thread))
        self._scope.enter_context(replace_attribute(ThreadPoolExecutor, "submit", submit_traced))
        self._scope.enter_context(torch.compiler.set_stance("force_eager"))
        for owner, name in _UNDISPATCHED_FUNCTIONS:
            self.record_function(owner, name)
        self._scope.enter_context(self)

    def stop(self) -> None:
        self._is_stopped = True
        self._scope.close()

    def add_sources(self, tensors: Tensors) -> None:
        """Each of `tensors` must have a storage of its own."""
        for name, tensor in tensors.items():
            buffer = Buffer(tensor.nbytes, tensor.device, name, tensor.dtype)
            self._buffers[get_storage_key(tensor)] = buffer

    def record_function(self, owner: object, name: str, *, is_in_place: bool = False) -> None:
        """Until `stop`, record each call of `owner.name` as one operation.

        It must depend only on its arguments. With `is_in_place` it may write any of them, and its
        result is ignored.
        """
        function = getattr(owner, name)

        def run_function(*arguments: Any, **options: Any) -> Any:
            if not self._is_active():
                return function(*arguments, **options)
            with suspend_tracing():
                tensors = _list_tensors((arguments, options))
                outputs = tensors if is_in_place else []
                return self._run_operation(function, name, arguments, options, tensors, outputs)

        self._scope.enter_context(replace_attribute(owner, name, run_function))

    @contextlib.contextmanager
    def trace_forward_pass(
        self, constants: Iterable[torch.Tensor], inner_namespaces: Collection[str]
    ) -> Iterator[None]:
        """Record only what follows from the weights and `constants`. The rest are activations.

        The operators in `inner_namespaces` are Python functions, which are traced on the inside.
        """
        self._constant_keys = set(map(get_storage_key, constants))
        self._inner_namespaces = inner_namespaces
        try:
            yield
        finally:
            self._constant_keys, self._inner_namespaces = None, ()

    def find_view(self, tensor: torch.Tensor) -> View | None:
        if (buffer := self._buffers.get(get_storage_key(tensor))) is None:
            return None
        # `resize_` and an `out` argument enlarge a storage in place.
        buffer.byte_count = max(buffer.byte_count, tensor.untyped_storage().nbytes())
        return View(buffer, tensor.dtype, get_region(tensor))

    def count_written_elements(self, tensor: torch.Tensor) -> int:
        overwrites = self._overwrites.get(get_storage_key(tensor), ())
        byte_count = sum(dtype.itemsize * math.prod(region.shape) for dtype, region in overwrites)
        return int(byte_count // tensor.element_size())

    def has_untraced_content(self, tensor: torch.Tensor) -> bool:
        """Return whether only code outside the dispatcher has written the storage of `tensor`."""
        is_blank = get_storage_key(tensor) in self._blank_keys
        return is_blank and bool(view_storage(tensor.untyped_storage()).any())

    def find_live_buffers(self) -> dict[Buffer, torch.Tensor]:
        """After `stop`, return the bytes of each buffer that anything in the process still uses."""
        gc.collect()
        contents = {}
        for key, buffer in self._buffers.items():
            storage = torch.UntypedStorage._new_with_weak_ptr(key.cdata)
            if storage is not None and storage.nbytes():
                contents[buffer] = content = view_storage(storage)
                self._record_background(content)
        return contents

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, func.overloadpacket.__name__
        if self._is_stopped:
            return func(*args, **kwargs)
        if func.namespace in self._inner_namespaces and (tensors := _list_tensors((args, kwargs))):
            key_names = (tensors[0].device.type.upper(), "CompositeExplicitAutograd")
            for key in map(torch._C._dispatch_key_parse, key_names):
                if func.has_kernel_for_dispatch_key(key):
                    with self._push_mode():
                        return func._op_dk(key, *args, **kwargs)
        if name in _METADATA_NAMES or torch.Tag.inplace_view in func.tags:
            result = func(*args, **kwargs)
            if name in _EMPTY_NAMES | _ZERO_NAMES and _list_tensors(result) and not result.is_meta:
                view_storage(result.untyped_storage()).zero_()
                self._blank_keys.add(get_storage_key(result))
            return result
        inputs: list[torch.Tensor] = []
        outputs: list[torch.Tensor] = []
        for index, argument in enumerate(func._schema.arguments):
            tensors = _list_tensors(args[index] if index < len(args) else kwargs.get(argument.name))
            is_output = argument.alias_info is not None and argument.alias_info.is_write
            if not (is_output and (name in _OVERWRITING_NAMES or argument.is_out)):
                inputs += tensors
            # An extension's schema may fail to declare its output.
            is_blank = func.namespace != "aten" and self._blank_keys.__contains__
            outputs += (
                t for t in tensors if is_output or (is_blank and is_blank(get_storage_key(t)))
            )
        if name == "copy_" and inputs and _identify_view(outputs[0]) == _identify_view(inputs[0]):
            return func(*args, **kwargs)
        return self._run_operation(func, name, args, kwargs, inputs, outputs)

    def _is_active(self) -> bool:
        return self in _python_dispatch._get_current_dispatch_mode_stack()

    @contextlib.contextmanager
    def _push_mode(self) -> Iterator[None]:
        """Unlike `with self`, this changes only the state of the calling thread."""
        _python_dispatch._push_mode(self)
        try:
            yield
        finally:
            _python_dispatch._pop_mode()

    def _run_operation(
        self,
        function: Callable[..., Any],
        name: str,
        arguments: Any,
        options: Any,
        inputs: list[torch.Tensor],
        outputs: list[torch.Tensor],
    ) -> Any:
        run_function = functools.partial(function, *arguments, **options)
        input_keys, output_keys = ({*map(get_storage_key, ts)} for ts in (inputs, outputs))
        result = None
        if is_view := getattr(function, "is_view", False):  # `reshape` and `to` may copy.
            result = run_function()
            if input_keys.issuperset(map(get_storage_key, list_result_tensors(result))):
                return result
        with self._lock:
            is_constant = self._constant_keys is None or all(
                key in self._buffers
                or key in self._constant_keys
                or (key in self._blank_keys and key in output_keys)
                for key in input_keys
            )
            is_recorded = (
                is_constant
                and not (input_keys | output_keys).isdisjoint(self._buffers)
                and not any(tensor.is_meta for tensor in outputs)
            )
            if is_recorded:
                operation = self._create_operation(function, (arguments, options), inputs, outputs)
            elif self._constant_keys is not None and not is_constant:
                self._constant_keys -= output_keys
            self._blank_keys -= output_keys
            if name in _OVERWRITING_NAMES:
                for tensor in outputs:
                    overwrite = (tensor.dtype, get_region(tensor))
                    self._overwrites[get_storage_key(tensor)].add(overwrite)
        if not is_view:
            result = run_function()
        with self._lock:
            if is_recorded:
                self._record_result(operation, result, input_keys | output_keys)
            elif is_constant and self._constant_keys is not None and not outputs:
                self._constant_keys.update(map(get_storage_key, list_result_tensors(result)))
        return result

    def _create_operation(
        self,
        function: Callable[..., Any],
        arguments: tuple[Any, Any],
        inputs: list[torch.Tensor],
        outputs: list[torch.Tensor],
    ) -> Operation:
        """Call it before the operation runs."""
        has_untraced_input = any(map(self.has_untraced_content, inputs))
        for tensor in outputs:
            if get_storage_key(tensor) not in self._buffers:
                self._unread_buffers.add(self._add_buffer(tensor))
        is_copy = function is torch.ops.aten.copy_.default
        for tensor in inputs if is_copy or not inputs else (*inputs, *outputs):
            self._record_background(tensor)
        input_views = [view for view in map(self.find_view, inputs) if view is not None]
        output_views = [view for view in map(self.find_view, outputs) if view is not None]
        self.read_tensor_names.update(filter(None, (v.buffer.tensor_name for v in input_views)))
        recorded = tree_map_only(torch.Tensor, self._record_argument, arguments)
        operation = Operation(next(self._indexes), function, recorded, input_views, output_views)
        for buffer in {view.buffer for view in output_views}:
            buffer.writes.append(operation)
        if has_untraced_input:
            self.untraced_inputs.add(operation)
        return operation

    def _record_result(
        self, operation: Operation, result: object, argument_keys: set[StorageWeakRef]
    ) -> None:
        for tensor in list_result_tensors(result):
            key = get_storage_key(tensor)
            is_new = key not in argument_keys and not tensor.is_meta
            if is_new and key not in self._buffers:
                self._add_buffer(tensor).writes.append(operation)
            operation.results.append(self.find_view(tensor) if is_new else None)
        tags = getattr(operation.function, "tags", ())
        has_dynamic_shape = torch.Tag.dynamic_output_shape in tags
        is_python_value = not (result is None or operation.results or operation.outputs)
        if is_python_value or (has_dynamic_shape and not _has_constant_indexes(operation)):
            self.guards.append(Guard(operation, summarize_result(result)))

    def _add_buffer(self, tensor: torch.Tensor) -> Buffer:
        buffer = Buffer(tensor.untyped_storage().nbytes(), tensor.device)
        self._buffers[get_storage_key(tensor)] = buffer
        return buffer

    def _record_argument(self, tensor: torch.Tensor) -> View | Constant:
        return self.find_view(tensor) or Constant(tensor.to("cpu", copy=True), tensor.device)

    def _record_background(self, tensor: torch.Tensor) -> None:
        """Keep the bytes in the storage of `tensor` that no recorded operation has written."""
        if (found := self.find_view(tensor)) is None or found.buffer not in self._unread_buffers:
            return
        buffer = found.buffer
        self._unread_buffers.remove(buffer)
        views = {view for operation in buffer.writes for view in operation.outputs}
        if sum(view.byte_count for view in views) != buffer.byte_count:
            background = view_storage(tensor.untyped_storage()).to("cpu", copy=True)
            for view in views:
                view_bits(view.select_tensor(background)).zero_()
            buffer.background = background if background.any() else None


def _has_constant_indexes(operation: Operation) -> bool:
    """The shape of `weight[indexes]` does not depend on the values of `weight`."""
    return operation.function is torch.ops.aten.index.Tensor and all(
        index.dtype not in (torch.bool, torch.uint8)
        for index in operation.arguments[0][1]
        if isinstance(index, View)
    )
