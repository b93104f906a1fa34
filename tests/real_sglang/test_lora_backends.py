"""The plugin's view of SGLang's LoRA backends. No server starts."""

import subprocess
import sys

# Importing SGLang changes global state, so it gets a process of its own.
SCRIPT = """
from unittest import mock

import torch
from sglang.srt.lora.backend.chunked_backend import ChunkedSgmvLoRABackend
from sglang.srt.lora.backend.torch_backend import TorchNativeLoRABackend
from sglang.srt.lora.backend.triton_backend import TritonLoRABackend
from sglang.srt.lora.layers import BaseLayerWithLoRA

from weightcast.engines.sglang_plugin.requests import SglangHandler

for backend_class, expected_names in (
    (TorchNativeLoRABackend, ["lm_head.weight"]),
    (TritonLoRABackend, []),
    (ChunkedSgmvLoRABackend, []),
):
    model, handler = torch.nn.Module(), SglangHandler(mock.Mock())
    model.lm_head = BaseLayerWithLoRA(torch.nn.Linear(2, 2), object.__new__(backend_class))
    handler._updater = mock.Mock(**{"tp_worker.model_runner.model": model})
    assert handler.list_unadapted_names() == expected_names, backend_class
"""


def test_head_factors_are_refused_on_a_backend_that_gives_them_to_other_requests():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
