"""Overrides module constants in every process, to measure one design choice by itself.

    PYTHONPATH=experiments/override_constants \
    OVERRIDE_CONSTANTS='broadcast.state.pacing.BURST_SECONDS=0.2;agent.updater.POLL_SECONDS=0.1' \
    weightcast bench ...
"""

import ast
import importlib
import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

for assignment in filter(None, os.environ.get("OVERRIDE_CONSTANTS", "").split(";")):
    path, value = assignment.split("=")
    module_name, name = f"weightcast.{path}".rsplit(".", 1)
    module = importlib.import_module(module_name)
    assert hasattr(module, name), f"{module_name} has no constant {name}"
    setattr(module, name, ast.literal_eval(value))
