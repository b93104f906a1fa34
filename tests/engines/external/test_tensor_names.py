"""An adapter's modules against the names that a server gives the same tensors."""

import pytest

from weightcast.engines.external.adapters.files import check_adapter_modules
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.errors import InvalidWeightsError


@pytest.mark.parametrize(
    ("prefix", "module"), [("model.", "embed_tokens"), ("transformer.", "h.0.attn.c_attn")]
)
def test_vllm_adapter_needs_the_prefix_of_a_module_outside_layers(prefix, module):
    server_names = [f"{prefix}{module}.weight"]
    check_adapter_modules([prefix + module], server_names, VllmApi)
    with pytest.raises(InvalidWeightsError, match=module):
        check_adapter_modules([module], server_names, VllmApi)


def test_vllm_adapter_may_have_the_input_projections_of_latent_attention():
    path = "model.layers.0.self_attn"
    modules = [f"{path}.q_a_proj", f"{path}.kv_a_proj_with_mqa"]
    check_adapter_modules(modules, [f"{path}.fused_qkv_a_proj.weight"], VllmApi)
