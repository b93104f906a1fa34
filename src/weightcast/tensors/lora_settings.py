"""The PEFT adapters that engines apply. The publisher refuses the others by the same rules."""

import math
import re
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, format_names

FACTOR_NAME = re.compile(r"(.+)\.lora_(?:([AB])\.weight|embedding_([AB]))")
# PEFT's settings that change what an adapter computes. It adds variants as `use_*` or `*_config`.
_VARIANT_SETTING = re.compile(
    r"alora_invocation_tokens|ensure_weight_tying|layer_replication|lora_bias"
    r"|use_(?!rslora$).*|(?!(eva|lora_ga|megatron|runtime)_config$).*_config"
)
# Others, such as PiSSA and LoRA-GA, also change the learner's base model.
_PLAIN_INITIALIZATIONS = ("true", "false", "gaussian", "eva", "orthogonal", "mica")
# PEFT names the factors of fused experts by their container, and its patterns by the parameter.
_EXPERT_PARAMETERS = {"experts.base_layer": "experts.gate_up_proj", "experts": "experts.down_proj"}
_FUSED_EXPERTS = re.compile(r"\bexperts(\.base_layer)?$")

_Rank = Annotated[int, msgspec.Meta(gt=0)]


class LoraSettings(msgspec.Struct):
    """The defaults are PEFT's."""

    r: _Rank = 8
    lora_alpha: float = 8
    use_rslora: bool = False
    fan_in_fan_out: bool = False
    rank_pattern: dict[str, _Rank] | None = None
    alpha_pattern: dict[str, float] | None = None

    def __post_init__(self) -> None:
        for pattern in [*(self.rank_pattern or ()), *(self.alpha_pattern or ())]:
            _compile_pattern(pattern)

    def find_rank_and_scale(self, module: str) -> tuple[int, float]:
        module = _FUSED_EXPERTS.sub(lambda match: _EXPERT_PARAMETERS[match[0]], module)

        def find_value(patterns: dict[str, Any] | None, default: float) -> Any:
            items = (patterns or {}).items()
            return next((v for key, v in items if _compile_pattern(key).match(module)), default)

        rank = find_value(self.rank_pattern, self.r)
        alpha = find_value(self.alpha_pattern, self.lora_alpha)
        return rank, alpha / (math.sqrt(rank) if self.use_rslora else rank)

    def check_rank(self, module: str, row_count: int) -> None:
        """`row_count` is that of `lora_A`, in which fused experts have one rank each."""
        rank = self.find_rank_and_scale(module)[0]
        if row_count % rank if is_fused_experts(module) else row_count != rank:
            raise InvalidWeightsError(
                f"{module} has rank {row_count}, but {ADAPTER_CONFIGURATION_NAME} has {rank=}"
            )


def is_fused_experts(module: str) -> bool:
    return _FUSED_EXPERTS.search(module) is not None


def refuse_other_tensors(names: Sequence[str]) -> None:
    if names:
        raise InvalidWeightsError(
            f"the engine applies only pairs of LoRA factors, not {format_names(names)}: train "
            "without modules_to_save, bias and trainable_token_indices, save with "
            "save_embedding_layers=False, or publish the merged model"
        )


def _compile_pattern(key: str) -> re.Pattern[str]:
    return re.compile(rf"(.*\.)?({key})$")


def parse_lora_settings(configuration: dict[str, Any]) -> LoraSettings:
    """Raise InvalidWeightsError unless the content of adapter_config.json describes plain LoRA."""
    settings = {name: value for name, value in configuration.items() if value is not None}
    names = [name for name in settings if settings[name] and _VARIANT_SETTING.fullmatch(name)]
    for name, values in (("peft_type", ("lora",)), ("init_lora_weights", _PLAIN_INITIALIZATIONS)):
        if str(settings.get(name, values[0])).lower() not in values:
            names.append(f"{name}={settings[name]!r:.40}")
    if names:
        raise InvalidWeightsError(
            f"the engine does not apply {format_names(names)} of {ADAPTER_CONFIGURATION_NAME}: "
            "convert the adapter to plain LoRA, or publish the merged model"
        )
    try:
        return msgspec.convert(settings, LoraSettings)
    except (msgspec.ValidationError, re.error) as error:
        raise InvalidWeightsError(f"{ADAPTER_CONFIGURATION_NAME} is invalid: {error}") from error
