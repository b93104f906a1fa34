"""Gives a chat template the parts of a worker's request that vLLM reorders or drops."""

import functools
import inspect
from collections.abc import Callable
from typing import Any

from weightcast.engines.vllm_plugin.protocol import CHAT_ARGUMENT

# vLLM sets these itself, beside the parameters of the function that renders the template.
_RESERVED_NAMES = ("add_generation_prompt", "continue_final_message", "return_dict")


def wrap_template_renderer(original: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap `safe_apply_chat_template`. A call without CHAT_ARGUMENT is unchanged."""
    reserved_names = {*inspect.signature(original).parameters, *_RESERVED_NAMES}

    @functools.wraps(original)
    def restore_chat(
        model_config: Any, tokenizer: Any, conversation: list[Any], *arguments: Any, **options: Any
    ) -> Any:
        if chat := options.pop(CHAT_ARGUMENT, None):
            messages = [message for message in conversation if message.get("tool_calls")]
            for message, calls in zip(messages, chat["tool_calls"], strict=True):
                message["tool_calls"] = calls
            options |= {n: x for n, x in chat["variables"].items() if n not in reserved_names}
        return original(model_config, tokenizer, conversation, *arguments, **options)

    return restore_chat
