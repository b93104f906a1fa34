"""Settings of config.json that a learner's forward pass ignores, but an engine would apply."""

from typing import Any


def has_unused_sliding_window(text_config: Any) -> bool:
    """A converted model can keep the `sliding_window` of its original, as Llama that of Mistral.

    Moshi declares the setting, but has no attention mask for it.
    """
    config_class = type(text_config)
    return bool(
        getattr(text_config, "sliding_window", None)
        and getattr(text_config, "layer_types", None) is None
        and config_class.__module__.startswith("transformers.models.")
        and (text_config.model_type == "moshi" or not hasattr(config_class(), "sliding_window"))
    )
