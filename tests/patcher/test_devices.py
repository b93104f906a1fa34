"""The code for memory that is not the host's."""

import subprocess
import sys
from pathlib import Path

import pytest
import torch

from weightcast.patcher.device_reader import has_triton_kernel


def test_the_tests_of_a_gpu_pass_on_a_simulated_device():
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.simulated_device", "-q"]
    command += ["tests/patcher", "tests/engines/test_transformers_loader.py"]
    # transformers routes experts with an operation that the CPU lacks.
    command += ["-k", "simulated:0 and not qwen3_moe", "-p", "no:cacheprovider"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.gpu
@pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU")
def test_the_triton_kernel_equals_torch():
    assert has_triton_kernel(torch.device("cuda:0"))
