"""Times sparse updates of a real vLLM or SGLang server on the CPU, behind a worker.

Run it in the environment of scripts/test-vllm or scripts/test-sglang:

    python -m benchmarks.server_pause --server-type sglang --model 135M

`pause` lasts from the request that pauses the server until it has resumed. `out_of_service` is the
worker's whole load, with the checks and probes, and with the staging unless it has clients.
`one_read` sums the model's bytes in one thread. Each figure is `median (minimum-maximum)`.
"""

import argparse
import asyncio
import re
import shutil
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import torch
import transformers

from benchmarks.targets import format_spread
from tests.support.cluster import wait_until_async
from tests.support.learner import SETTINGS, Learner, read_last_count
from tests.support.quantization import write_quantized_model
from tests.support.server_fleet import open_fleet
from tests.support.sglang_fleet import SglangFleet
from tests.support.vllm_fleet import VllmFleet
from weightcast.system.tasks import cancel_tasks

WARMUP_COUNT = 2
RETRY_SECONDS = 0.02
FLEET_CLASSES = {"sglang": SglangFleet, "vllm": VllmFleet}
SIZE_NAMES = ("vocab_size", "hidden_size", "intermediate_size", "num_hidden_layers")
SIZE_NAMES += ("num_attention_heads", "num_key_value_heads")
# The shapes of SmolLM2-135M and Llama-3.2-1B.
MODEL_SIZES = {"135M": (49152, 576, 1536, 30, 9, 3), "1B": (128256, 2048, 8192, 16, 32, 8)}


def change_values(model, changed_fraction: float) -> None:
    for parameter in model.parameters():
        bits = parameter.view(torch.int16).view(-1)
        bits[torch.randint(len(bits), (int(changed_fraction * len(bits)),))] ^= 1


def time_one_read(model) -> float:
    start_seconds = time.perf_counter()
    for parameter in model.parameters():
        parameter.view(-1).view(torch.int64).sum()
    return time.perf_counter() - start_seconds


def save_version(model, directory: Path, quantization: str | None) -> Path:
    model.save_pretrained(directory)
    if quantization is None:
        return directory
    shutil.rmtree(output_directory := directory.with_name("quantized"), ignore_errors=True)
    return write_quantized_model(directory, output_directory, quantization)


async def send_requests(api, worker) -> None:
    while True:
        status, _ = await api.complete(worker, prompt=[1], max_tokens=1)
        await asyncio.sleep(0.0 if status == 200 else RETRY_SECONDS)


async def run_benchmark(directory: Path, options: argparse.Namespace) -> None:
    sizes = dict(zip(SIZE_NAMES, MODEL_SIZES[options.model], strict=True))
    config = transformers.LlamaConfig(**sizes, tie_word_embeddings=True, eos_token_id=0)
    Learner(directory, transformers.LlamaConfig(**SETTINGS))  # It writes a tokenizer.
    with torch.device("meta"):  # Initializing each tensor would take a minute.
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.to_empty(device="cpu").requires_grad_(False).tie_weights()
    values = 0.02 * torch.randn(1 << 22).bfloat16()
    for parameter in model.parameters():
        for part in parameter.view(-1).split(len(values)):
            part.copy_(values[: len(part)])
    size_gb = sum(parameter.nbytes for parameter in model.parameters()) / 1e9
    samples = defaultdict(list)
    async with open_fleet(FLEET_CLASSES[options.server_type]) as fleet:
        worker = await fleet.add_reloading_worker(*options.server_arguments)
        await fleet.serve_directory(save_version(model, directory, options.quantization))
        clients = [
            asyncio.create_task(send_requests(fleet.api, worker))
            for _ in range(options.client_count)
        ]
        for index in range(WARMUP_COUNT + options.repeat_count):
            if index == WARMUP_COUNT:
                samples.clear()
            change_values(model, options.changed_fraction)
            path = save_version(model, directory, options.quantization)
            pattern = rf"loaded version={await fleet.publish_directory(path)} seconds=(\S+)"
            match = await wait_until_async(lambda p=pattern: re.search(p, worker.read_log()))
            pause_seconds = float(re.findall(r"pause_seconds=(\S+)", worker.read_log())[-1])
            samples["pause_ms"].append(1e3 * pause_seconds)
            samples["out_of_service_ms"].append(1e3 * float(match[1]))
            engine_gb = read_last_count(worker, "verified_bytes") / 1e9
            samples["one_read_ms"].append(1e3 * time_one_read(model) * engine_gb / size_gb)
            samples["written_mb"].append(read_last_count(worker, "written_bytes") / 1e6)
        await cancel_tasks(clients)
    format_name = options.quantization or "bfloat16"
    print(f"{options.server_type} {options.model} {format_name} {engine_gb=:.2f}")
    for name, values in samples.items():
        print(f"  {name} {format_spread(values)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-type", choices=FLEET_CLASSES, required=True)
    parser.add_argument("--model", choices=MODEL_SIZES, default="135M")
    parser.add_argument("--quantization", choices=("int8-channel", "fp8-block"))
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--client-count", type=int, default=0)
    parser.add_argument("--repeat-count", type=int, default=7)
    parser.add_argument("server_arguments", nargs="*", help="After `--`.")
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_benchmark(Path(temporary_directory, "model"), parser.parse_args()))
