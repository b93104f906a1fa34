"""transformers loads a published fp8 checkpoint. It needs accelerate, which only this stage has."""

import pytest
import torch
import transformers

from tests.support.quantization import create_model, load_dequantized_model, publish_quantized_model


@pytest.mark.parametrize("model_type", ["llama", "qwen3_moe", "mixtral"])
def test_transformers_loads_every_fp8_value(start_cluster, tmp_path, model_type):
    learner = create_model(model_type, tie_word_embeddings=model_type == "llama")
    directory = publish_quantized_model(start_cluster, learner, "fp8-block", tmp_path)
    actual = transformers.AutoModelForCausalLM.from_pretrained(directory).state_dict()
    expected = load_dequantized_model(directory, tmp_path / "expected").state_dict()
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)
    torch.testing.assert_close(actual, learner.state_dict(), rtol=1 / 16, atol=1e-5)
