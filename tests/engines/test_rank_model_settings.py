"""Windows and query scaling that a server would apply differently from transformers."""

import pytest
import torch
import transformers

from weightcast.engines.rank.model_settings import check_query_scaling, check_window
from weightcast.engines.sglang_plugin.windows import align_layer_windows
from weightcast.errors import ConfigurationError


class RadixAttention(torch.nn.Module):
    def __init__(self, sliding_window_size: int) -> None:
        super().__init__()
        self.sliding_window_size = sliding_window_size


@pytest.mark.parametrize("window", [None, 17, 1000])
def test_other_window_is_refused_if_a_sequence_can_exceed_it(window):
    check_window("layer", 16, 16, 512, "--length")
    check_window("layer", window, 16, 16, "--length")
    with pytest.raises(ConfigurationError, match=r"--length of at most 16$"):
        check_window("layer", window, 16, 17, "--length")


def test_sglang_layers_get_the_window_that_their_model_declares():
    model = torch.nn.ModuleList(map(RadixAttention, (16, 15, -1, 64)))
    model.get_attention_sliding_window_size = lambda: 15
    align_layer_windows(model)
    assert [layer.sliding_window_size for layer in model] == [15, 15, -1, 64]


@pytest.mark.parametrize(("beta", "interval"), [(None, None), (0.1, 16384), (0.2, 64)])
def test_other_query_scaling_is_refused_if_a_sequence_can_reach_it(beta, interval):
    parameters = {"llama_4_scaling_beta": 0.1, "original_max_position_embeddings": 64}
    config = transformers.Ministral3Config()
    config.rope_parameters |= parameters
    check_query_scaling(config, 0.1, 64, 512, "--length")
    check_query_scaling(config, beta, interval, 64, "--length")
    with pytest.raises(ConfigurationError, match=r'at most 64, or add "llama_4_scaling"'):
        check_query_scaling(config, beta, interval, 65, "--length")
