"""Turns the messages of the OpenAI protocol into the form that chat templates are written for."""

from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from weightcast.engines.fields import MESSAGE_FIELDS
from weightcast.errors import InvalidRequestError

Message = dict[str, Any]


def normalize_messages(messages: Iterable[Mapping[str, Any]]) -> list[Message]:
    """Return messages with string content, no empty fields, and `system` for `developer`.

    The result is still valid in the OpenAI protocol, so a server can take it.
    """
    return [
        {name: message[name] for name in message if name in MESSAGE_FIELDS and message[name]}
        | {
            "role": "system" if message["role"] == "developer" else message["role"],
            "content": join_content(message),
        }
        for message in messages
    ]


def join_content(message: Mapping[str, Any]) -> str:
    content = message.get("content") or ""
    if isinstance(content, str):
        return content
    return "".join(part.get("text", "") for part in content)


def check_tools_rendered(prompt: object, prompt_without_tools: object) -> None:
    if prompt == prompt_without_tools:
        raise InvalidRequestError(
            "the chat template does not support 'tools': it renders the same prompt without them"
        )


def decode_tool_arguments(message: Message) -> Message:
    """Return `message` with each tool call's arguments as a mapping instead of a JSON string."""
    if "tool_calls" not in message:
        return message
    try:
        calls = msgspec.convert(message["tool_calls"], list[dict[str, Any]])
        return message | {"tool_calls": [_decode_call(call) for call in calls]}
    except (msgspec.MsgspecError, RecursionError) as error:
        raise InvalidRequestError(
            f"each of `tool_calls` needs a `function` whose `arguments` are JSON: {error}"
        ) from error


def _decode_call(call: dict[str, Any]) -> dict[str, Any]:
    function = msgspec.convert(call.get("function"), dict[str, Any])
    if isinstance(arguments := function.get("arguments") or {}, str):
        arguments = msgspec.json.decode(arguments)
    return call | {"function": function | {"arguments": arguments}}
