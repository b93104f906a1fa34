"""What a worker and `weightcast vllm` know of the plugin, without importing vLLM."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

PLUGIN_NAME = "weightcast"
PLUGIN_ARGUMENTS = ("--load-format", PLUGIN_NAME, "--weight-transfer-config.backend", PLUGIN_NAME)
CHAT_ARGUMENT = "weightcast_chat"  # Of `chat_template_kwargs`. vLLM alone ignores it.


def create_vllm_variables(arguments: Collection[str]) -> dict[str, str]:
    """Return those that add the routes for weights and adapters.

    vLLM refuses the second with several API servers, so only a server with LoRA gets it.
    """
    has_lora = "--enable-lora" in arguments or "--enable_lora" in arguments
    lora_variables = {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"} if has_lora else {}
    return {"VLLM_SERVER_DEV_MODE": "1"} | lora_variables


@dataclass
class PluginRequest:
    """As `update_info` it is an update, and as `init_info` a query."""

    hosts: list[Any]  # An encoded `RankRequest` for each `--node-rank`.
