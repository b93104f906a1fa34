"""Gives a chat template the parts of a worker's request that vLLM reorders or drops."""

import contextlib
import functools
import inspect
from collections.abc import Callable
from typing import Any

from weightcast.engines.chat import join_content
from weightcast.engines.vllm_plugin.protocol import CHAT_ARGUMENT

# vLLM sets these itself, beside the parameters of the function that renders the template.
_RESERVED_NAMES = ("add_generation_prompt", "continue_final_message", "return_dict")


def _restore_string_contents(conversation: list[Any], render: Callable[..., Any]) -> list[Any]:
    """vLLM makes parts of a string if the template can take parts. A few can take nothing else."""
    messages = [
        item | {"content": join_content(item)} if isinstance(item.get("content"), list) else item
        for item in conversation
    ]
    if messages != conversation:
        with contextlib.suppress(ValueError):  # vLLM raises it for any error of the template.
            text = render(messages, tokenize=False)
            if all(item["content"].strip() in text for item in messages if item["role"] == "user"):
                return messages
    return conversation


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
            render = functools.partial(original, model_config, tokenizer, **options)
            conversation = _restore_string_contents(conversation, render)
        return original(model_config, tokenizer, conversation, *arguments, **options)

    return restore_chat
