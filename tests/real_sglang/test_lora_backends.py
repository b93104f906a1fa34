"""The plugin's view of SGLang's LoRA backends. No server starts."""

import subprocess
import sys

# Importing SGLang changes global state, so it gets a process of its own.
SCRIPT = """
from types import SimpleNamespace
from unittest import mock

import torch
from sglang.srt.lora.backend.chunked_backend import ChunkedSgmvLoRABackend
from sglang.srt.lora.backend.torch_backend import TorchNativeLoRABackend
from sglang.srt.lora.backend.triton_backend import TritonLoRABackend
from sglang.srt.lora.layers import BaseLayerWithLoRA

from weightcast.engines.sglang_plugin.requests import SglangHandler, _list_padded_names

for backend_class, expected_names in (
    (TorchNativeLoRABackend, ["lm_head.weight"]),
    (TritonLoRABackend, []),
    (ChunkedSgmvLoRABackend, []),
):
    model, handler = torch.nn.Module(), SglangHandler(mock.Mock())
    model.lm_head = BaseLayerWithLoRA(torch.nn.Linear(2, 2), object.__new__(backend_class))
    handler._updater = mock.Mock(**{"tp_worker.model_runner.model": model})
    assert handler.list_unadapted_names() == expected_names, backend_class

layers = {name: torch.nn.Linear(2, 2, bias=False) for name in ("qkv_proj", "down_proj")}
for sizes, expected_names in (
    ({"original_num_attention_heads": 4}, []),
    ({"original_num_attention_heads": 2}, ["qkv_proj.weight"]),
    ({"original_intermediate_size": 200}, ["down_proj.weight"]),
):
    config = SimpleNamespace(num_attention_heads=4, **sizes)
    assert _list_padded_names(torch.nn.ModuleDict(layers), config) == expected_names, sizes
"""


def test_head_factors_are_refused_on_a_backend_that_gives_them_to_other_requests():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
