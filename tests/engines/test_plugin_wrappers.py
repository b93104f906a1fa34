"""The wrappers that the plugins put around functions of vLLM and SGLang, without a server."""

from array import array
from types import SimpleNamespace

import msgspec
import pytest
import torch

from weightcast.engines.sglang_plugin.prompts import align_prompt_tail
from weightcast.engines.vllm_plugin.chat import wrap_template_renderer
from weightcast.engines.vllm_plugin.protocol import CHAT_ARGUMENT
from weightcast.engines.vllm_plugin.seeds import rewind_generators_by_state

PARTS = [{"type": "text", "text": "question"}]


class Header(msgspec.Struct):
    prompt_tail_ids: array


@pytest.mark.parametrize(
    ("prompt", "expected"), [("a😀bc".encode(), "😀bc".encode()), (b"\x80" * 7 + b"ab", b"ab")]
)
def test_prompt_tail_starts_at_a_character(prompt, expected):
    backend = SimpleNamespace(id_to_token="<0x{:02X}>".format)
    request = SimpleNamespace(
        tokenizer=SimpleNamespace(backend_tokenizer=backend), origin_input_ids_unpadded=[*prompt]
    )
    header = align_prompt_tail(lambda _: Header(array("q", [*prompt[-5:]])), request)
    assert list(header.prompt_tail_ids) == [*expected]


@pytest.mark.parametrize("takes_strings", [True, False])
def test_template_gets_strings_unless_it_takes_only_parts(takes_strings):
    def apply_template(model_config, tokenizer, conversation, *, tokenize=True):
        content = conversation[0]["content"]
        return str(content) if takes_strings or isinstance(content, list) else ""

    options = {CHAT_ARGUMENT: {"variables": {}, "tool_calls": []}}
    render = wrap_template_renderer(apply_template)
    text = render(None, None, [{"role": "user", "content": PARTS}], **options)
    assert text == ("question" if takes_strings else str(PARTS))


def test_only_the_generator_of_an_unfinished_prefill_is_rewound():
    generators = {index: torch.Generator().manual_seed(0) for index in range(2)}
    runner = SimpleNamespace(
        device=torch.device("cpu"),
        input_batch=SimpleNamespace(generators=generators),
        discard_request_mask=SimpleNamespace(np=[True, False]),
        _sample=lambda: [torch.rand(1, generator=item) for item in generators.values()],
        _bookkeeping_sync=lambda: dict(runner.input_batch.generators),
    )
    rewind_generators_by_state(runner)

    first, second = runner._sample(), runner._sample()

    assert first[0] == second[0] and first[1] != second[1]
    assert not runner._bookkeeping_sync() and runner.input_batch.generators is generators
