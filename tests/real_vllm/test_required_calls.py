"""A required or named `tool_choice` on vLLM's CPU build, through a gateway."""

import shlex

import pytest
import transformers

from tests.support.learner import SETTINGS, Learner
from tests.support.required_calls import TOOL_TEMPLATE, check_required_calls
from tests.support.vllm_fleet import VLLM_ARGUMENTS, VLLM_COMMAND, open_vllm_fleet
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS

FULL_TOOLS_TEMPLATE = "{% if prints_tools and tools %}{{ tools | tojson }}{% endif %}"
FULL_CALLS_TEMPLATE = (
    "{% if prints_calls %}{{ mode }}{{ limit }}{{ messages[1].tool_calls | tojson }}{% endif %}"
)


@pytest.mark.timeout(560)
async def test_required_calls_follow_the_format_of_the_template(tmp_path):
    learner = Learner(tmp_path, transformers.LlamaConfig(**SETTINGS))
    template = TOOL_TEMPLATE + FULL_TOOLS_TEMPLATE + FULL_CALLS_TEMPLATE
    (tmp_path / "chat_template.jinja").write_text(template)
    async with open_vllm_fleet() as fleet:
        arguments = ("--model={directory}", "--served-model-name={name}", "--uds={socket}")
        command = [*VLLM_COMMAND, *VLLM_ARGUMENTS, *PLUGIN_ARGUMENTS, *arguments]
        await fleet.add_worker("--server-command", shlex.join(command))
        await fleet.serve_directory(learner.save_step(0))
        tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path)
        await check_required_calls(fleet.api, tokenizer.decode)

        parameters = {"type": "object", "properties": {"b": {"type": "string"}, "a": {}}}
        for function in (
            {"name": "f", "return": {"type": "integer"}},  # As from `get_json_schema`.
            {"name": "f"},
            {"parameters": parameters, "strict": True, "description": "d", "name": "f"},
        ):
            chat = {"tools": [{"function": function, "type": "function"}]}
            messages = [{"role": "user", "content": "q"}]
            arguments = {"instruction": "<tool_call>", "prints_tools": True}
            body = {"messages": messages, "chat_template_kwargs": arguments, **chat}
            body |= {"max_tokens": 1, "return_token_ids": True}
            status, response = await fleet.api.call("POST", "/v1/chat/completions", json=body)
            assert status == 200, response
            assert response["prompt_token_ids"] == tokenizer.apply_chat_template(
                messages, add_generation_prompt=True, return_dict=False, **chat, **arguments
            )

        call = {"id": "c", "type": "function", "function": {"name": "f", "arguments": "{}"}}
        messages = [{"role": "user", "content": "q"}, {"role": "assistant", "tool_calls": [call]}]
        arguments = {"prints_calls": True, "mode": "auto", "limit": None}
        body = {"messages": messages, "chat_template_kwargs": arguments}
        status, response = await fleet.api.call("POST", "/tokenize", json=body)
        assert status == 200, response
        assert tokenizer.decode(response["tokens"]).endswith(
            'autoNone[{"id": "c", "type": "function", "function": {"name": "f", "arguments": {}}}]'
        )
