"""Gives a chat template a worker's request as the client has sent it."""

from collections.abc import Callable
from typing import Any

from sglang.srt.entrypoints.openai.protocol import ChatCompletionMessageGenericParam

from weightcast.engines.sglang_plugin.protocol import CHAT_ARGUMENT, TOOLS_ARGUMENT


class _MessageWithCalls(ChatCompletionMessageGenericParam):  # type: ignore[misc]
    """In SGLang's own copy of `tool_calls`, keys are reordered and added."""

    original_calls: Any = None

    def model_dump(self, **options: Any) -> Any:
        message = super().model_dump(**options)
        message["tool_calls"] = message.pop("original_calls")
        return message


def select_prompt_tools(original: Callable[..., Any], serving: Any, request: Any) -> Any:
    """In SGLang's own copy, keys are reordered and added."""
    tools = (request.chat_template_kwargs or {}).pop(TOOLS_ARGUMENT, None)
    return tools or original(serving, request)


def restore_chat(
    original: Callable[..., Any], serving: Any, request: Any, *arguments: Any, **options: Any
) -> Any:
    """SGLang drops a user's name, adds variables for an effort, and continues a message itself."""
    variables = request.chat_template_kwargs or {}
    chat = variables.pop(CHAT_ARGUMENT, None)
    if chat and _has_jinja_template(serving):
        for index, name in enumerate(chat["user_names"]):
            if name:
                request.messages[index] = ChatCompletionMessageGenericParam.model_construct(
                    role="user", content=request.messages[index].content, name=name
                )
        for index, calls in enumerate(chat.get("tool_calls", ())):
            if calls:
                request.messages[index] = _MessageWithCalls.model_construct(
                    **dict(request.messages[index]), original_calls=calls
                )
        for name in {"enable_thinking", "thinking"}.difference(chat["variable_names"]):
            variables.pop(name, None)
            if name in (defaults := serving.default_chat_template_kwargs or {}):
                variables[name] = defaults[name]
        if request.continue_final_message:
            request.continue_final_message = request._format_add_generation_prompt = False
            variables["continue_final_message"] = True  # An option of `apply_chat_template`.
        request.chat_template_kwargs = variables
    return original(serving, request, *arguments, **options)


def _has_jinja_template(serving: Any) -> bool:
    """Return False for the models whose prompt SGLang builds with code of its own."""
    return not (
        serving.chat_encoding_spec
        or serving.template_manager.python_chat_template
        or serving.is_qwen4_tokenizer
        or serving.uses_qwen4_thinking_kwargs
        or serving._uses_mistral_common_tokenizer
    )
