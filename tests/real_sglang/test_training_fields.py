"""Routed experts and required tool calls on one server with a mixture of experts."""

import base64
import io

import numpy
import pytest
import torch
import transformers

from tests.support.learner import PROMPT, SETTINGS, Learner
from tests.support.required_calls import TOOL_TEMPLATE, check_required_calls

EXPERTS = {"num_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 64, "head_dim": 32}


async def check_routed_experts(api, model) -> None:
    fields = {"prompt": PROMPT, "max_tokens": 40, "ignore_eos": True, "return_routed_experts": True}
    for start in (0, 150):
        status, response = await api.complete(routed_experts_prompt_start=start, **fields)
        assert status == 200, response
        (choice,) = response["choices"]
        experts = numpy.load(io.BytesIO(base64.b64decode(choice["routed_experts"])))
        assert (experts.shape, experts.dtype) == ((len(PROMPT) + 39 - start, 2, 2), numpy.uint8)
        token_ids = torch.tensor([PROMPT + choice["token_ids"][:-1]])
        logits = torch.stack(model(token_ids, output_router_logits=True).router_logits, dim=1)
        expected = logits[start:].topk(2).indices.sort().values.numpy()
        is_equal = (numpy.sort(experts) == expected).all(axis=-1)
        assert min(is_equal[:-39].mean(), is_equal[-39:].mean()) > 0.85  # Rounding decides ties.


@pytest.mark.timeout(560)
async def test_routed_experts_and_required_calls(fleet, tmp_path):
    learner = Learner(tmp_path / "model", transformers.Qwen3MoeConfig(**SETTINGS, **EXPERTS))
    (learner.directory / "chat_template.jinja").write_text(TOOL_TEMPLATE)
    await fleet.add_process_worker("--enable-return-routed-experts")
    await fleet.serve_directory(learner.save_step(0))
    await check_routed_experts(fleet.api, learner.model)
    tokenizer = transformers.AutoTokenizer.from_pretrained(learner.directory)
    await check_required_calls(fleet.api, tokenizer.decode)
