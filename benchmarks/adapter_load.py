"""Times the check and the rewrite of an adapter for a server, with 32 layers of width 4,096.

python -m benchmarks.adapter_load
"""

import statistics
import tempfile
import time
from pathlib import Path

import torch
from safetensors.torch import save_file

from weightcast.engines.external.adapters.files import write_server_adapter
from weightcast.engines.external.ranks.weights import ServerTensors
from weightcast.engines.external.servers.vllm.api import VllmApi

WIDTH = 4096
MODULES = [f"model.layers.{i}.self_attn.{part}_proj" for i in range(32) for part in "qkvo"]
RUN_COUNT = 5


def measure_rewrite(directory: Path, rank: int) -> None:
    tensors = {
        f"base_model.model.{module}.lora_{factor}.weight": torch.randn(shape).bfloat16()
        for module in MODULES
        for factor, shape in (("A", (rank, WIDTH)), ("B", (WIDTH, rank)))
    }
    (source := directory / "source").mkdir()
    save_file(tensors, path := source / "adapter_model.safetensors")
    (source / "adapter_config.json").write_text(f'{{"r": {rank}}}')
    shapes = {f"{module}.weight": (WIDTH, WIDTH) for module in MODULES}
    server = ServerTensors(set(shapes), set(), shapes)
    times_ms = []
    for index in range(RUN_COUNT):
        start_seconds = time.perf_counter()
        write_server_adapter(source, directory / str(index), server, VllmApi, ())
        times_ms.append(1000 * (time.perf_counter() - start_seconds))
    summary = f"{statistics.median(times_ms):.0f} ms ({min(times_ms):.0f}-{max(times_ms):.0f})"
    print(f"{path.stat().st_size >> 20} MiB: {summary}")


if __name__ == "__main__":
    for rank in (10, 128):
        with tempfile.TemporaryDirectory() as directory:
            measure_rewrite(Path(directory), rank)
