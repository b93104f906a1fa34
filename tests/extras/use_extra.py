"""Uses one extra as its documentation does. scripts/test-extras installs nothing else for it."""

import asyncio
import importlib
import os
import sys
from pathlib import Path

import weightcast
from tests.support.tiny_model import write_tiny_model
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster


def use_torch(cluster):
    import torch

    with weightcast.Publisher() as publisher:
        version = publisher.publish(torch.nn.Linear(4, 4).state_dict(), dtype="bfloat16").version
        publisher.wait_for_fleet(version)


def use_transformers(cluster):
    async def generate():
        async with weightcast.Client() as client:
            return await client.generate("hello", max_tokens=2)

    with weightcast.Publisher() as publisher:
        version = publisher.publish(write_tiny_model(Path("model"), seed=0)).version
        publisher.wait_for_fleet(version, timeout_seconds=200)
    assert asyncio.run(generate()).weight_version == version


def use_trl(cluster):
    """The tutorial: one optimizer step, then the audit."""
    import argparse

    import trl_grpo

    model = str(write_tiny_model(Path("model"), seed=0))
    options = {"step_count": 1, "learning_rate": 1e-5, "output_directory": Path("run")}
    trl_grpo.train_model(argparse.Namespace(model=model, **options))
    result = cluster.run_command("audit", "run/trajectories.jsonl")
    assert result.returncode == 0, result


def use_verl(cluster):
    from verl.checkpoint_engine import CheckpointEngineRegistry

    importlib.import_module("weightcast.frameworks.verl")  # As `custom_backend_module` does.
    options = {"agent_directory": str(cluster.agents[0].data_directory), "bucket_size": 1}
    engine = CheckpointEngineRegistry.new("weightcast", allow_mixed_versions=True, **options)
    assert type(engine).__name__ == "WeightcastCheckpointEngine"


def use_benchmarks(cluster):
    for name in ("libtorrent", "torch.distributed", "benchmarks.plot"):
        importlib.import_module(name)


if __name__ == "__main__":
    extra = sys.argv[1]
    assert weightcast.__file__.startswith(sys.prefix), f"{weightcast.__file__} is not the wheel's"
    engine = "transformers" if extra in ("transformers", "trl") else "standin"
    spec = ClusterSpec(origin_count=1, agent_count=1, worker_arguments=("--engine", engine))
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables, WEIGHTCAST_GATEWAY_URL=cluster.gateway_url)
        globals()[f"use_{extra}"](cluster)
