"""Rotary settings and a tokenizer that SGLang handles correctly only with the plugin."""

import pytest
import tokenizers
import transformers
from tokenizers import decoders

from tests.support.learner import SETTINGS, Learner

pytestmark = pytest.mark.timeout(560)

BYTE_TOKENS = ["<eos>", *(f"<0x{value:02X}>" for value in range(256))]


def save_byte_fallback_tokenizer(directory) -> None:
    vocabulary = {token: index for index, token in enumerate(BYTE_TOKENS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.ByteFallback(), decoders.Fuse()])
    wrapper = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="<eos>")
    wrapper.save_pretrained(directory)


async def test_rope_parameters_by_layer_type_and_byte_fallback_text(fleet, tmp_path):
    yarn = {"rope_type": "yarn", "factor": 8.0, "original_max_position_embeddings": 256}
    config = transformers.Olmo3Config(
        **SETTINGS, layer_types=["sliding_attention", "full_attention"], rope_scaling=yarn
    )
    learner = Learner(tmp_path / "model", config)
    save_byte_fallback_tokenizer(learner.directory)
    await fleet.add_reloading_worker()
    await fleet.serve_directory(learner.save_step(0.02))
    await learner.check_logprobs(fleet)
    newline_bias = {str(BYTE_TOKENS.index("<0x0A>")): 100}
    for prompt in ("ascii", "日本", "😀😀", "😀ab"):
        status, response = await fleet.api.complete(
            prompt=prompt, max_tokens=3, temperature=0, logit_bias=newline_bias
        )
        assert status == 200, response
        assert response["choices"][0]["text"] == "\n\n\n", prompt
