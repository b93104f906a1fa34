"""Compares a server's rotary embeddings with those that transformers builds from config.json."""

import functools
import logging
from typing import Any, NamedTuple

import torch
import transformers
from transformers.models.auto import configuration_auto

from weightcast.errors import ConfigurationError

logger = logging.getLogger(__name__)

_VALUE_TOLERANCE = 0.01  # A server may store its cosines and sines as bfloat16.
_ANGLE_TOLERANCE_PER_POSITION = 5e-7  # Frequencies and angles are float32.


class _Embedding(NamedTuple):
    layer_type: str  # Empty if it does not depend on the layer's type.
    frequencies: torch.Tensor
    scale: float


class RotaryReference(NamedTuple):
    text_config: Any
    embeddings: list[_Embedding]


@functools.lru_cache(maxsize=1)
def load_rotary_reference(model_path: str, revision: str | None) -> RotaryReference:
    """It has no embeddings if transformers cannot build the model without remote code."""
    try:
        settings, _ = transformers.PretrainedConfig.get_config_dict(model_path, revision=revision)
        # A server registers its own classes with AutoConfig.
        type_names = vars(configuration_auto)["CONFIG_MAPPING_NAMES"]
        config_type = getattr(transformers, type_names[settings["model_type"]])
        config = config_type.from_dict(settings).get_text_config()
        with torch.device("meta"):
            network = transformers.AutoModel.from_config(  # type: ignore[no-untyped-call]
                config, trust_remote_code=False, attn_implementation="eager"
            )
        with torch.device("cpu"):
            return RotaryReference(config, _list_embeddings(network))
    except Exception as error:
        logger.warning("rotary reference unavailable: path=%r error=%r", model_path, str(error))
        return RotaryReference(None, [])


def _list_embeddings(network: torch.nn.Module) -> list[_Embedding]:
    embeddings = []
    for meta_module in network.modules():
        names = [name for name in vars(meta_module) if name.endswith("attention_scaling")]
        if names and type(meta_module).__name__.endswith("RotaryEmbedding"):
            module = type(meta_module)(meta_module.config)
            for name in names:
                prefix = name.removesuffix("attention_scaling")
                frequencies = getattr(module, f"{prefix}inv_freq").float()
                embeddings.append(_Embedding(prefix[:-1], frequencies, getattr(module, name)))
    return embeddings


def check_rotary_cache(
    name: str, cache: torch.Tensor, layer_index: int, reference: RotaryReference, max_length: int
) -> None:
    """Each row of `cache` has the cosines and then the sines of one position."""
    layer_types = getattr(reference.text_config, "layer_types", None) or []
    applicable_types = ["", *layer_types[layer_index : layer_index + 1]]
    embeddings = [x for x in reference.embeddings if x.layer_type in applicable_types]
    last_position = min(max_length, len(cache)) - 1
    positions = [last_position >> shift for shift in range(last_position.bit_length() + 1)]
    rows = cache[positions].float().cpu()
    if embeddings and not any(_has_embedding(rows, positions, x) for x in embeddings):
        settings = getattr(reference.text_config, "rope_parameters", None)
        raise ConfigurationError(
            f"the server's rotary embedding in {name} differs from that of transformers for "
            f"rope_parameters={settings}, so it computes another model: use another engine"
        )


def _has_embedding(rows: torch.Tensor, positions: list[int], embedding: _Embedding) -> bool:
    """Ignores the order of the frequencies, which multimodal models permute."""
    if rows.shape[1:] != (2 * len(embedding.frequencies),):
        return False
    column = torch.tensor(positions, dtype=torch.float32, device="cpu")[:, None]
    angles = column * embedding.frequencies
    expected = embedding.scale * torch.stack([angles.cos(), angles.sin()], dim=1)
    errors = (rows.view_as(expected).sort().values - expected.sort().values).abs().flatten(1)
    return bool((errors <= _VALUE_TOLERANCE + _ANGLE_TOLERANCE_PER_POSITION * column).all())
