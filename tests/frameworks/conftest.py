"""These tests need TRL and verl. scripts/test-frameworks installs them and runs the tests."""

import os

import pytest

from tests.support.tiny_model import write_tiny_model

os.environ.update(
    GLOO_SOCKET_IFNAME="lo",
    HF_HUB_DISABLE_TELEMETRY="1",
    HF_HUB_OFFLINE="1",
    OMP_NUM_THREADS="1",
    RAY_ENABLE_AUTO_CONNECT="0",
    WANDB_MODE="disabled",
)


@pytest.fixture
def model_directory(tmp_path):
    return write_tiny_model(tmp_path / "model", seed=1)
