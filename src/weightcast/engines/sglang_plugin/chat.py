"""Gives a chat template the tools of a worker's request as the client has sent them."""

from collections.abc import Callable
from typing import Any

from weightcast.engines.sglang_plugin.protocol import TOOLS_ARGUMENT


def select_prompt_tools(original: Callable[..., Any], serving: Any, request: Any) -> Any:
    """In SGLang's own copy, keys are reordered and added."""
    tools = (request.chat_template_kwargs or {}).pop(TOOLS_ARGUMENT, None)
    return tools or original(serving, request)
