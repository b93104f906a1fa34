"""Renders a chat as transformers does, so that the prompt is the learner's.

llama.cpp's own Jinja engine defines other variables, rewrites messages and rounds numbers.
"""

import functools
import json
from datetime import datetime
from typing import Any, NamedTuple, NoReturn

from weightcast.engines.chat import decode_tool_arguments
from weightcast.engines.fields import refuse_fields
from weightcast.errors import InvalidRequestError

_RESERVED_VARIABLES = ("add_generation_prompt", "messages", "tools")
_END_MARKER = "CONTINUE_FINAL_MESSAGE_TAG "  # Its space shows whether the template trims content.
# The server reports it for a file without a template, and for `--chat-template chatml`.
_FALLBACK_TEMPLATE = """{%- for message in messages -%}
  {{- '<|im_start|>' + message.role + '\n' + message.content + '<|im_end|>\n' -}}
{%- endfor -%}
{%- if add_generation_prompt -%}
  {{- '<|im_start|>assistant\n' -}}
{%- endif -%}"""


class ChatTemplates(NamedTuple):
    default: str
    tool_use: str  # May be empty.
    variables: dict[str, str]  # The texts of special tokens.

    def render_chat(self, chat: dict[str, Any]) -> str:
        """`chat` is the result of `ServerApi.adapt_chat`. This blocks."""
        variables = chat.get("chat_template_kwargs", {})
        names = [f"chat_template_kwargs.{n}" for n in _RESERVED_VARIABLES if n in variables]
        refuse_fields(names, "llama.cpp")
        messages = [decode_tool_arguments(message) for message in chat["messages"]]
        if is_continued := chat.get("continue_final_message"):
            messages[-1] = messages[-1] | {"content": messages[-1]["content"] + _END_MARKER}
        source = self.tool_use if self.tool_use and "tools" in chat else self.default
        if "messages" not in source:
            raise InvalidRequestError(f"the chat template {source!r:.80} is no Jinja template")
        if source == _FALLBACK_TEMPLATE:
            raise InvalidRequestError(
                "the model has no chat template, and llama.cpp substitutes ChatML: add "
                "tokenizer.chat_template to the GGUF file, or pass --chat-template-file"
            )
        try:
            text: str = _compile_template(source).render(
                {"documents": None, **self.variables, **variables},
                messages=messages,
                tools=chat.get("tools"),
                add_generation_prompt=chat.get("add_generation_prompt", True),
            )
        except Exception as error:  # A template can raise any exception.
            raise InvalidRequestError(f"cannot apply the chat template: {error}") from error
        if not is_continued:
            return text
        text, marker, remainder = text.rpartition(_END_MARKER.strip())
        if not marker:
            raise InvalidRequestError("continue_final_message: the template omits that message")
        return text if remainder.startswith(" ") else text.rstrip()


@functools.lru_cache(maxsize=8)
def _compile_template(source: str) -> Any:
    from jinja2.ext import Extension, loopcontrols
    from jinja2.sandbox import ImmutableSandboxedEnvironment

    class GenerationBlock(Extension):
        """It only marks the assistant's tokens for a trainer."""

        tags = {"generation"}  # noqa: RUF012

        def parse(self, parser: Any) -> Any:
            next(parser.stream)
            return parser.parse_statements(("name:endgeneration",), drop_needle=True)

    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True,
        lstrip_blocks=True,
        keep_trailing_newline=True,  # The server has removed it already.
        extensions=[GenerationBlock, loopcontrols],
    )
    environment.filters["tojson"] = _encode_json
    functions = {"raise_exception": _raise_exception, "strftime_now": _format_current_time}
    return environment.from_string(source, functions)


def _encode_json(
    value: Any,
    ensure_ascii: bool = False,
    indent: int | None = None,
    separators: tuple[str, str] | None = None,
    sort_keys: bool = False,
) -> str:
    return json.dumps(
        value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, sort_keys=sort_keys
    )


def _raise_exception(message: str) -> NoReturn:
    raise ValueError(message)


def _format_current_time(time_format: str) -> str:
    return datetime.now().astimezone().strftime(time_format)
