"""The conventions of Hugging Face model directories that publishers and engines share."""

import json
import re
from collections.abc import Iterable
from typing import Any

import msgspec

from weightcast.errors import InvalidWeightsError

INDEX_SUFFIX = ".safetensors.index.json"
CONFIGURATION_NAME = "config.json"
ADAPTER_CONFIGURATION_NAME = "adapter_config.json"
GENERATION_CONFIGURATION_NAME = "generation_config.json"
QUANTIZATION_FILE_NAMES = (
    "hf_quant_config.json",
    "quant_config.json",
    "quantization_config.json",
    "quantize_config.json",
)
ADAPTER_STEM = "adapter_model"
BASE_MODEL_NAME = "base_model.json"  # The publisher adds it to an adapter.
# Older checkpoints store these constants. Loaders compute them, and a `state_dict` omits them.
COMPUTED_BUFFER_NAME = re.compile(r"\.(masked_bias|rotary_emb\.inv_freq|position_ids)$")
CAUSAL_MASK_NAME = re.compile(r"\.(attn|attention)\.(bias|causal_mask)$")
_MAX_LISTED_COUNT = 8


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


def format_names(names: Iterable[str]) -> str:
    """Return the first few names in ascending order, and the number of the others."""
    sorted_names = sorted(names)
    listed = ", ".join(sorted_names[:_MAX_LISTED_COUNT])
    hidden_count = len(sorted_names) - _MAX_LISTED_COUNT
    return f"{listed} and {hidden_count} more" if hidden_count > 0 else listed


def is_legacy_buffer(tensor_name: str) -> bool:
    return bool(COMPUTED_BUFFER_NAME.search(tensor_name) or CAUSAL_MASK_NAME.search(tensor_name))


def decode_configuration(content: bytes | bytearray, file_name: str) -> dict[str, Any]:
    """Parse JSON as transformers does: UTF-8 without a byte order mark; Infinity is allowed.

    A value that is not an object has no settings.
    """
    try:
        value = json.loads(content.decode())
    except (ValueError, RecursionError) as error:
        raise InvalidWeightsError(f"{file_name} is not valid JSON: {error}") from error
    return value if isinstance(value, dict) else {}


def decode_shard_index(content: bytes | bytearray, file_name: str) -> dict[str, str]:
    """Return the name of each tensor's file."""
    try:
        return msgspec.json.decode(content, type=_ShardIndex).weight_map
    except (ValueError, RecursionError) as error:
        raise InvalidWeightsError(f"{file_name} is not a valid shard index: {error}") from error
