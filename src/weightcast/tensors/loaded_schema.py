"""Compares two checkpoints by the parameters that `from_pretrained` would load from them.

Every rule comes from the installed transformers: renamings, fused experts, the base model's prefix,
ties, ignored tensors and dtypes. They run on tensors without storage.
"""

import copy
import json
import logging
import math
import re
from collections import Counter
from typing import Any

from weightcast.format.safetensors import DTYPE_NAMES, Schema
from weightcast.tensors.empty_model import create_empty_model, create_model_config, find_model_class
from weightcast.tensors.flat_tensor import get_safetensors_dtype

logger = logging.getLogger(__name__)

_COMPUTE_DTYPES = ("BF16", "F16", "F32")


def align_loaded_schemas(
    configuration: str, schema: Schema, head_schema: Schema
) -> tuple[Schema, Schema] | None:
    """Return both schemas as loaded, or None if transformers has no rules for `configuration`.

    They are equal if `schema` is that of a model that was loaded from `head_schema`.
    """
    fields = json.loads(configuration)
    # A quantized model has other tensors than the one that its configuration creates.
    if "model_type" not in fields or fields.get("quantization_config"):
        return None
    if schema == head_schema:
        return schema, head_schema
    try:
        import transformers

        config = create_model_config(fields)
        saved_class = _find_loading_class(config)
        schemas = _align_for_class(saved_class, config, schema, head_schema)
        text_class = transformers.MODEL_FOR_CAUSAL_LM_MAPPING.get(type(config), saved_class)
        if schemas[0] != schemas[1] and text_class is not saved_class and config.sub_configs:
            # AutoModelForCausalLM loads only the text model of a multimodal checkpoint.
            text_schemas = _align_for_class(text_class, config, schema, head_schema)
            return text_schemas if text_schemas[0] == text_schemas[1] else schemas
    except Exception as error:  # The errors of transformers have no base class.
        logger.info("tensors are compared as stored: error=%r", error)
        return None
    return schemas


def _find_loading_class(config: Any) -> Any:
    import transformers

    try:
        return find_model_class(config)
    except (AttributeError, KeyError):  # The auto classes ignore a name such as T5WithLMHeadModel.
        if config.is_encoder_decoder:
            return transformers.MODEL_FOR_SEQ_TO_SEQ_CAUSAL_LM_MAPPING[type(config)]
        return transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)]


def _align_for_class(
    model_class: Any, config: Any, schema: Schema, head_schema: Schema
) -> tuple[Schema, Schema]:
    import transformers

    model = create_empty_model(model_class, config)
    loaded, unused, ignored = _load_schema(model, schema)
    head_loaded, head_unused, head_ignored = _load_schema(model, head_schema)
    # A checkpoint may have the parts of related classes, such as BERT's pooler.
    for mapping in (transformers.MODEL_FOR_PRETRAINING_MAPPING, transformers.MODEL_MAPPING):
        if head_unused.keys() - unused.keys() and isinstance(mapping.get(type(config), None), type):
            related_model = create_empty_model(mapping[type(config)], config)
            _, foreign, _ = _load_schema(related_model, head_schema)
            head_unused = {n: t for n, t in head_unused.items() if n in foreign or n in unused}
    for name in loaded.keys() - head_loaded.keys():
        if any(re.search(pattern, name) for pattern in model._keys_to_ignore_on_load_missing or ()):
            del loaded[name]
    for name, dtype in _predict_dtypes(model, head_loaded).items():
        if loaded.get(name) == (dtype, head_loaded[name][1]):
            head_loaded[name] = loaded[name]
    if ignored and head_ignored:  # A loaded model has none of them. Other engines may read them.
        unused, head_unused = unused | ignored, head_unused | head_ignored
    return loaded | unused, head_loaded | head_unused


def _load_schema(model: Any, schema: Schema) -> tuple[Schema, Schema, Schema]:
    """Return the parameters that `model` gets, the unused tensors, and those that it ignores.

    A tensor also counts as unused if loading would overwrite it, or hide its dtype or its index.
    """
    import torch
    from transformers import conversion_mapping
    from transformers import core_model_loading as loading

    transforms = conversion_mapping.get_model_conversion_mapping(model)
    renamings = [item for item in transforms if isinstance(item, loading.WeightRenaming)]
    converters = [item for item in transforms if isinstance(item, loading.WeightConverter)]
    converters_by_pattern = {key: item for item in converters for key in item.source_patterns}
    state, prefix = model.state_dict(), model.base_model_prefix
    ignored_patterns = model._keys_to_ignore_on_load_unexpected or ()
    loaded: Schema = {}
    unused: Schema = {}
    ignored: Schema = {}
    pending_converters: dict[str, Any] = {}
    source_counts: Counter[tuple[str, str]] = Counter()
    for name in sorted(schema, key=loading.dot_natural_key):
        target, pattern = loading.rename_source_key(name, renamings, converters, prefix, state)
        if target not in state and name in state:
            target, pattern = name, None
        if target not in state:
            is_ignored = any(re.search(item, target) for item in ignored_patterns)
            (ignored if is_ignored else unused)[name] = schema[name]
        elif target in loaded:
            unused[name] = schema[name]
        elif pattern is None:
            loaded[target] = schema[name]
        else:
            dtype, shape = schema[name]
            # A converter stacks the experts in order, and promotes their dtypes.
            indexes = re.findall(r"\.(\d+)(?=\.)", name) if "*" in pattern else []
            has_other_index = bool(indexes) and int(indexes[-1]) != source_counts[target, pattern]
            if has_other_index or dtype not in _COMPUTE_DTYPES:
                unused[name] = schema[name]
            source_counts[target, pattern] += 1
            tensor = torch.empty(shape, dtype=getattr(torch, DTYPE_NAMES[dtype]), device="meta")
            if target not in pending_converters:
                pending_converters[target] = copy.deepcopy(converters_by_pattern[pattern])
            pending_converters[target].add_tensor(target, name, pattern, tensor)
    for target, converter in pending_converters.items():
        for name, value in converter.convert(target, model=model, config=model.config).items():
            tensor = value[0] if isinstance(value, list) else value
            loaded[name] = get_safetensors_dtype(tensor.dtype), tuple(tensor.shape)
    ties = list(model.all_tied_weights_keys.items())
    for alias, source in [*((second, first) for first, second in ties), *ties]:
        if source in loaded:  # A checkpoint may have any one of a tied tensor's names.
            loaded.setdefault(alias, loaded[source])
    return loaded, unused, ignored


def _predict_dtypes(model: Any, stored: Schema) -> dict[str, str]:
    """Return each floating-point parameter's dtype in a model of the main stored dtype."""
    import torch

    names = [name for name, (dtype, _) in stored.items() if dtype in _COMPUTE_DTYPES]
    element_counts: Counter[str] = Counter()
    for name in names:
        element_counts[stored[name][0]] += math.prod(stored[name][1])
    if not names:
        return {}
    main_dtype = element_counts.most_common(1)[0][0]
    plan = model._get_dtype_plan(getattr(torch, DTYPE_NAMES[main_dtype]))
    patterns = [pattern.replace("*", ".*") for pattern in plan]
    return {n: "F32" if any(re.search(p, n) for p in patterns) else main_dtype for n in names}
