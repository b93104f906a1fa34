"""Creates the transformers model of a config.json without weights. It imports both lazily.

Only classes of transformers itself are used, never code that the configuration names.
"""

import copy
import json
from typing import Any

from weightcast.system.memory_files import create_anonymous_file


def create_model_config(fields: dict[str, Any]) -> Any:
    import transformers

    # `from_dict` does not decode infinities, and no directory need be writable.
    with open(create_anonymous_file("config"), "w") as file:
        json.dump(fields, file)
        file.flush()
        config_class = transformers.CONFIG_MAPPING[fields["model_type"]]
        return config_class.from_json_file(f"/proc/self/fd/{file.fileno()}")


def find_model_class(config: Any) -> Any:
    """Return the class that saved the checkpoint, or else the causal language model."""
    import transformers

    if not config.architectures:
        return transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)]
    model_class = getattr(transformers, config.architectures[0].removeprefix("FSDP"))
    if not issubclass(model_class, transformers.PreTrainedModel):
        raise TypeError(f"architectures={config.architectures} names no model")
    return model_class


def create_empty_model(model_class: Any, config: Any) -> Any:
    """The parameters are on the meta device. The text model of a multimodal `config` is valid."""
    import torch

    if model_class.config_class is config.sub_configs.get("text_config"):
        config = config.get_text_config()
    with torch.device("meta"):
        return model_class(copy.deepcopy(config))
