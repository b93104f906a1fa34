"""What the configuration files of a Hugging Face model or adapter imply for its tensors.

Without these files, tensor names have no meaning and are published as they are.
"""

import json
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_CONFIGURATION_NAME,
    ADAPTER_STEM,
    CAUSAL_MASK_NAME,
    COMPUTED_BUFFER_NAME,
    CONFIGURATION_NAME,
)
from weightcast.format.safetensors import Schema
from weightcast.tensors.checkpoint_layout import (
    CheckpointLayout,
    Shape,
    TensorConversion,
    load_checkpoint_layout,
)
from weightcast.tensors.flat_tensor import FlatTensor
from weightcast.tensors.loaded_schema import align_loaded_schemas
from weightcast.tensors.partitioning import Partitioning
from weightcast.tensors.source import SourceFile
from weightcast.tensors.tensor_files import (
    build_shard_files,
    iterate_named_tensors,
    split_into_shards,
)
from weightcast.tensors.tied_tensors import is_embedding_name, is_output_head_name
from weightcast.tensors.validation import ADAPTER_PREFIX, WRAPPER_NAME, read_configuration


@dataclass(frozen=True)
class ModelFormat:
    configuration: str | None = None  # config.json, as JSON text.
    has_adapter_configuration: bool = False
    ties_output_head: bool | None = None  # None if the configuration does not say.

    @classmethod
    def from_files(cls, files: Iterable[SourceFile]) -> Self:
        local_files = {file.name: file for file in files if file.is_local}
        has_adapter_configuration = ADAPTER_CONFIGURATION_NAME in local_files
        if CONFIGURATION_NAME not in local_files:
            return cls(None, has_adapter_configuration)
        fields = read_configuration(local_files[CONFIGURATION_NAME])
        is_tied = fields.get("tie_word_embeddings")
        is_tied = is_tied if isinstance(is_tied, bool) else None
        return cls(json.dumps(fields), has_adapter_configuration, is_tied)

    def convert_tensors(self, weights: Any) -> Any:
        """Return `weights` with the names and shapes that `save_pretrained` would write."""
        return weights if self == ModelFormat() else self._iterate_converted_tensors(weights)

    def find_conversion(self, name: str, shape: Shape) -> TensorConversion:
        if self.configuration is not None or self.has_adapter_configuration:
            name = _remove_wrapper_names(name)
        return self._load_layout().find_conversion(name, shape)

    def may_tie(self, name: str) -> bool:
        """Return false if loaders need the tensor under `name` even if it shares its memory."""
        if self.has_adapter_configuration and name.startswith(ADAPTER_PREFIX):
            return False
        return not is_output_head_name(name) or self._is_output_head_tied() is not False

    def is_adapter(self, names: Iterable[str]) -> bool:
        return self.has_adapter_configuration and (
            self.configuration is None
            or any(name.startswith(ADAPTER_PREFIX) or ".lora_" in name for name in names)
        )

    def lay_out_tensors(
        self,
        tensors: Sequence[FlatTensor],
        aliases: Mapping[str, str],
        max_shard_size: int,
        partitioning: Partitioning,
    ) -> tuple[list[list[FlatTensor]], list[SourceFile]]:
        """Return the tensors of each shard, and the files. Loaders read an adapter from one."""
        if self.is_adapter(tensor.name for tensor in tensors):
            if partitioning.is_enabled:
                raise InvalidWeightsError("an adapter is one file, and cannot be partitioned")
            shards = split_into_shards(tensors, sys.maxsize)
            return shards, build_shard_files(shards, aliases, ADAPTER_STEM)
        tensors, aliases = partitioning.partition_tensors(tensors, aliases)
        shards = split_into_shards(tensors, max_shard_size)
        return shards, build_shard_files(shards, aliases)

    def align_schemas(self, schema: Schema, head_schema: Schema) -> tuple[Schema, Schema]:
        """Remove the differences between two ways of saving the same model."""
        if self.configuration is None:
            return schema, head_schema
        schema, head_schema = map(self._normalize_schema, (schema, head_schema))
        if loaded_schemas := align_loaded_schemas(self.configuration, schema, head_schema):
            return loaded_schemas
        # transformers 4 exposes no loading rules, and none has them for a custom architecture.
        prefix = self._load_layout().base_model_prefix
        schema = _add_prefix(prefix, schema, head_schema)
        head_schema = _add_prefix(prefix, head_schema, schema)
        if self._is_output_head_tied():
            schema, head_schema = (
                _remove_tied_head(schema, head_schema),
                _remove_tied_head(head_schema, schema),
            )
        return schema, head_schema

    def _is_output_head_tied(self) -> bool | None:
        if self.ties_output_head is None:
            return self._load_layout().ties_output_head
        return self.ties_output_head

    def _load_layout(self) -> CheckpointLayout:
        # Without torch the caller has no `state_dict`, and importing it takes seconds.
        if self.configuration is None or "torch" not in sys.modules:
            return CheckpointLayout({})
        return load_checkpoint_layout(self.configuration)

    def _iterate_converted_tensors(self, weights: Any) -> Iterator[tuple[str, Any]]:
        for name, value in iterate_named_tensors(weights):
            yield from self.find_conversion(name, get_shape(value)).convert_rows(value)

    def _normalize_schema(self, schema: Schema) -> Schema:
        return {
            view.name: (dtype, view.shape)
            for name, (dtype, shape) in schema.items()
            if not COMPUTED_BUFFER_NAME.search(name)
            and not (len(shape) == 4 and CAUSAL_MASK_NAME.search(name))
            for view in self.find_conversion(name, shape).views
        }


def get_shape(value: Any) -> Shape:
    """Anything that is not a tensor is left for `flatten_tensor` to refuse."""
    shape = getattr(value, "shape", ())
    return tuple(shape) if isinstance(shape, tuple) else ()


def _remove_wrapper_names(name: str) -> str:
    replacement_count = 1
    while replacement_count:  # Wrappers nest in any order.
        name, replacement_count = WRAPPER_NAME.subn("", name)
    return name


def _remove_tied_head(schema: Schema, other_schema: Schema) -> Schema:
    """Remove an output head that `other_schema` omits, if it has an embedding's type."""
    types = [item for name, item in other_schema.items() if is_embedding_name(name)]
    return {
        name: item
        for name, item in schema.items()
        if name in other_schema or not (is_output_head_name(name) and item in types)
    }


def _add_prefix(prefix: str, schema: Schema, other_schema: Schema) -> Schema:
    if any(name.startswith(prefix) for name in schema):
        return schema
    return {
        prefix + name if prefix + name in other_schema else name: item
        for name, item in schema.items()
    }
