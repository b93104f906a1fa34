"""Gives a transformers `state_dict` the names and shapes that `save_pretrained` writes.

The two differ for many architectures: a `state_dict` holds all experts of a layer in one tensor,
for example, which SGLang does not read. The installed transformers converts a model without
weights once, and the result is recorded as views, so that a publish copies nothing more.
"""

import json
import logging
import math
from functools import lru_cache
from typing import Any, NamedTuple

from weightcast.errors import InvalidWeightsError
from weightcast.tensors.empty_model import create_empty_model, create_model_config, find_model_class
from weightcast.tensors.torch_tensors import is_torch_tensor

logger = logging.getLogger(__name__)

Shape = tuple[int, ...]


class _View(NamedTuple):
    """A tensor of the checkpoint, in elements of a contiguous tensor of the `state_dict`."""

    name: str
    shape: Shape
    strides: Shape | None  # None: the same tensor, renamed.
    offset: int

    def get_last_offset(self) -> int:
        steps = zip(self.shape, self.strides or (), strict=True)
        return self.offset + sum((size - 1) * stride for size, stride in steps)


class TensorConversion(NamedTuple):
    """The tensors that a checkpoint stores for one tensor of `shape`."""

    shape: Shape
    views: list[_View]

    @property
    def is_split(self) -> bool:
        return self.views[0].strides is not None

    def has_view_across_rows(self) -> bool:
        """Return whether a view needs several indexes of the first dimension."""
        row_size = math.prod(self.shape[1:])
        return self.is_split and any(
            view.offset // row_size != view.get_last_offset() // row_size for view in self.views
        )

    def convert_rows(self, value: Any, first_row: int = 0) -> list[tuple[str, Any]]:
        """Return the views that lie in `value`, which has the tensor's rows from `first_row` on."""
        if not self.is_split:
            return [(self.views[0].name, value)]
        try:
            if not is_torch_tensor(value) or hasattr(value, "device_mesh"):
                raise TypeError(f"it has type {type(value).__name__}, expected a torch.Tensor")
            rows = value.detach().contiguous()
            first_offset = first_row * math.prod(self.shape[1:])
            shift = rows.storage_offset() - first_offset
            return [
                (view.name, rows.as_strided(view.shape, view.strides, shift + view.offset))
                for view in self.views
                if 0 <= view.offset - first_offset < rows.numel()
            ]
        except (TypeError, RuntimeError) as error:
            raise InvalidWeightsError(
                f"cannot split the tensor that holds {self.views[0].name!r}: {error}"
            ) from error


class CheckpointLayout(NamedTuple):
    # By the name and shape of each tensor that a checkpoint stores differently.
    views: dict[tuple[str, Shape], list[_View]]
    # Loaders add it to the names of a checkpoint that was saved without its output head.
    base_model_prefix: str = ""
    ties_output_head: bool | None = None  # With the architecture's default applied.

    def find_conversion(self, name: str, shape: Shape) -> TensorConversion:
        views = self.views.get((name, shape)) or [_View(name, shape, None, 0)]
        return TensorConversion(shape, views)


@lru_cache(maxsize=2)
def load_checkpoint_layout(configuration: str) -> CheckpointLayout:
    """`configuration` is the text of config.json. An unknown architecture keeps its names."""
    fields = json.loads(configuration)
    # A quantized model has other tensors than the one that its configuration creates.
    if "model_type" not in fields or fields.get("quantization_config"):
        return CheckpointLayout({})
    try:
        config = create_model_config(fields)
        model = create_empty_model(find_model_class(config), config)
        is_tied = getattr(model.config, "tie_word_embeddings", None)
        return CheckpointLayout(_trace_conversion(model), f"{model.base_model_prefix}.", is_tied)
    except Exception as error:  # The errors of transformers have no base class.
        logger.log(
            logging.INFO if isinstance(error, ImportError | KeyError) else logging.WARNING,
            "tensor names are published unchanged: model_type=%r error=%r",
            fields["model_type"],
            error,
        )
        return CheckpointLayout({})


def _trace_conversion(model: Any) -> dict[tuple[str, Shape], list[_View]]:
    """Raise ValueError if the conversion is more than renaming, slicing and transposing."""
    import torch
    import transformers

    if transformers.__version__.startswith("4."):  # Its state_dict has the checkpoint's layout.
        return {}
    from transformers.core_model_loading import revert_weight_conversion

    class ViewMode(torch.overrides.TorchFunctionMode):
        def __torch_function__(
            self, function: Any, types: Any, arguments: Any = (), options: Any = None
        ) -> Any:
            if function is torch.Tensor.contiguous:
                return arguments[0]
            return function(*arguments, **(options or {}))

    with torch.inference_mode(False), ViewMode():  # Inference tensors do not record their base.
        inputs = {
            name: torch.empty(tensor.shape, device="meta")
            for name, tensor in model.state_dict().items()
        }
        outputs = revert_weight_conversion(model, dict(inputs))
    input_names = {id(tensor): name for name, tensor in inputs.items()}
    views: dict[tuple[str, Shape], list[_View]] = {}
    for name, output in outputs.items():
        base = output if output._base is None else output._base
        if id(base) not in input_names:
            raise ValueError(f"tensor {name!r} is not a view of one tensor of the state_dict")
        input_name = input_names[id(base)]
        is_whole = (output.shape, output.stride()) == (base.shape, base.stride())
        if is_whole and name == input_name:
            continue
        if input_name in outputs and outputs[input_name].shape == base.shape:
            raise ValueError(f"tensor {input_name!r} has that name and shape in both layouts")
        strides = None if is_whole else output.stride()
        view = _View(name, tuple(output.shape), strides, int(output.storage_offset()))
        views.setdefault((input_name, tuple(base.shape)), []).append(view)
    return views
