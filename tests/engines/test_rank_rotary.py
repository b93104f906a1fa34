"""A server's table of cosines and sines is compared with the rotary embedding of transformers."""

import pytest
import torch
import transformers

from tests.support.learner import SETTINGS
from weightcast.engines.rank.rotary import check_rotary_cache, load_rotary_reference
from weightcast.errors import ConfigurationError

LENGTH = 2**17


def create_cache(theta: float, divisor: float = 1.0, scale: float = 1.0) -> torch.Tensor:
    angles = torch.outer(torch.arange(LENGTH) / divisor, theta ** -(torch.arange(16) / 16))
    return (scale * torch.cat([angles.cos(), angles.sin()], dim=1)).bfloat16()


def create_reference(directory, model_type, **settings):
    config = transformers.AutoConfig.for_model(model_type, **SETTINGS, **settings, head_dim=32)
    config.save_pretrained(directory)
    return load_rotary_reference(str(directory), None)


@pytest.mark.parametrize(
    ("parameters", "correct_cache", "wrong_cache"),
    [
        ({"rope_type": "default"}, {}, {"theta": 1e4}),
        ({"rope_type": "linear", "factor": 3.0}, {"divisor": 3.0}, {}),
        ({"rope_type": "dynamic", "factor": 2.0}, {}, {"theta": 5e5 * 3 ** (32 / 30)}),
        ({"rope_type": "yarn", "factor": 1.0, "attention_factor": 1.1}, {"scale": 1.1}, {}),
    ],
)
def test_other_frequencies_or_scale_are_refused(tmp_path, parameters, correct_cache, wrong_cache):
    theta = {"theta": 5e5}
    reference = create_reference(
        tmp_path, "llama", rope_parameters=parameters | {"rope_theta": 5e5}
    )
    check_rotary_cache("layer", create_cache(**theta | correct_cache), 0, reference, LENGTH)
    with pytest.raises(ConfigurationError, match=f"in layer .*{parameters['rope_type']}"):
        check_rotary_cache("layer", create_cache(**theta | wrong_cache), 0, reference, LENGTH)


def test_each_layer_needs_the_embedding_of_its_type(tmp_path):
    layer_types = ["sliding_attention", "full_attention"]
    reference = create_reference(tmp_path, "gemma3_text", layer_types=layer_types)
    for layer_index, theta in enumerate((1e4, 1e6)):
        check_rotary_cache("layer", create_cache(theta), layer_index, reference, LENGTH)
        with pytest.raises(ConfigurationError, match="rope_parameters"):
            check_rotary_cache("layer", create_cache(theta), 1 - layer_index, reference, LENGTH)


def test_model_that_transformers_lacks_is_accepted(tmp_path):
    (tmp_path / "config.json").write_text('{"model_type": "remote"}')
    reference = load_rotary_reference(str(tmp_path), None)
    check_rotary_cache("layer", create_cache(1e4), 0, reference, LENGTH)
