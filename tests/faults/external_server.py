"""The mock server as a program that, like a real one, exits if its checkpoint lacks a tensor.

Usage: python -m tests.faults.external_server DIRECTORY [the mock server's options]
"""

import runpy
import sys
from pathlib import Path

from tests.faults.models import REQUIRED_TENSOR_NAME, MockServerModel
from tests.faults.reference import Content, read_directory_tensors


def write_initial_checkpoint(directory: Path) -> None:
    """Write weights that no version has, so that any token computed from them is wrong."""
    from safetensors.numpy import save_file

    model = MockServerModel()
    model.select_content(Content(0))
    directory.mkdir()
    save_file(model.tensors, model.write_extra_files(directory) / "model.safetensors")


if __name__ == "__main__":
    if REQUIRED_TENSOR_NAME not in read_directory_tensors(Path(sys.argv[1])):
        sys.exit(f"the checkpoint lacks {REQUIRED_TENSOR_NAME}")
    runpy.run_module("tests.support.mock_server", run_name="__main__")
