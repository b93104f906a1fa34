"""Time slot refills, pins and the executor on one host, without a network.

python -m benchmarks.slots_and_pins
"""

import asyncio
import statistics
import tempfile
import time
import timeit
from pathlib import Path

import numpy
import uvloop

from tests.support.host import (
    RecordingSink,
    create_manifest,
    encode_safetensors,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine, compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.versions.local import LocalVersions

MODEL_BYTES = 256 << 20
REPEAT_COUNT = 5
FILES = {"model.safetensors": encode_safetensors({"w": numpy.random.bytes(MODEL_BYTES)})}


def print_samples(name: str, samples: list[float], unit: str) -> None:
    low, median, high = min(samples), statistics.median(samples), max(samples)
    print(f"{name:58} {median:9.2f} {unit:8} [{low:.2f}, {high:.2f}]")


def time_call(name: str, function) -> None:
    seconds = timeit.repeat(function, number=2000, repeat=REPEAT_COUNT)
    print_samples(name, [total / 2000 * 1e6 for total in seconds], "µs")


async def time_refills(parent: Path) -> None:
    manifest, samples = create_manifest(FILES), {"new": [], "prefaulted": [], "reused": []}
    for _ in range(REPEAT_COUNT):
        for kind, kind_samples in samples.items():
            with tempfile.TemporaryDirectory(dir=parent) as directory:
                async with open_host(Path(directory)) as host:
                    if kind == "prefaulted":
                        await host.prepare_free_slots(manifest)
                    elif kind == "reused":
                        await install_version(host, 1, FILES)
                        await host.evict(1, 0)
                    start = time.perf_counter()
                    data = await host.acquire_slot(manifest)
                    data.files[0].view[:] = FILES["model.safetensors"]
                    kind_samples.append((time.perf_counter() - start) * 1e3)
    for kind, kind_samples in samples.items():
        print_samples(f"acquire and fill a {kind} slot", kind_samples, "ms")


async def measure_step_cost(executor, seconds: float) -> float:
    """Return the CPU microseconds per step."""
    step_count, cpu_seconds = executor.get_state().step_count, time.process_time()
    await asyncio.sleep(seconds)
    cpu_seconds = time.process_time() - cpu_seconds
    return cpu_seconds / (executor.get_state().step_count - step_count) * 1e6


def start_requests(executor, request_count: int) -> list:
    requests = (GenerationRequest("p", 1 << 20, seed) for seed in range(request_count))
    return [executor.start(request, RecordingSink()) for request in requests]


async def time_executor(directory: Path) -> None:
    async with open_host(directory) as host:
        await install_version(host, 1, FILES)
        with LocalVersions(directory) as versions:
            await asyncio.to_thread(versions.wait_for_version)
            time_call("pin and release", lambda: versions.pin_current_version().release())
            with versions.pin_current_version() as pin:
                time_call("check a pin", pin.is_valid)
                time_call("check admission", lambda: versions.check_admission(1))
                weights = StandinWeights.from_directory(pin.directory)
                compute_tokens(weights, "p", 0, 20_000)
                samples = []
                for seed in range(REPEAT_COUNT):
                    cpu_seconds = time.process_time()
                    compute_tokens(weights, "p", seed, 10_000)
                    samples.append((time.process_time() - cpu_seconds) * 100)
                print_samples("CPU per step, bare loop", samples, "µs")

        async with run_executor(directory, StandinEngine(0.1)) as executor:
            await wait_for_serving_version(executor, 1)
            time_call("start and cancel a request", lambda: start_requests(executor, 1)[0].cancel())
            start_requests(executor, 500)
            await asyncio.sleep(2)
            samples = [await measure_step_cost(executor, 1) for _ in range(REPEAT_COUNT)]
            print_samples("CPU per step, 500 requests paced at 0.1 s", samples, "µs")

        async with run_executor(directory, StandinEngine()) as executor:
            latencies, first_seconds, later_seconds = [], [], []
            changed = asyncio.Event()
            executor.add_change_callback(changed.set)
            await wait_for_serving_version(executor, 1)
            for version in range(2, 2 + REPEAT_COUNT):
                await host.evict(version - 2, 0)
                await install_version(host, version, FILES)
                start = time.perf_counter()
                changed.clear()
                await changed.wait()
                generations = start_requests(executor, 32)
                await asyncio.sleep(0)
                assert version in executor.first_step_boot_seconds
                latencies.append((time.perf_counter() - start) * 1e3)
                first_seconds.append(await measure_step_cost(executor, 1))
                later_seconds.append(await measure_step_cost(executor, 1))
                for generation in generations:
                    generation.cancel()
            print_samples(
                "activation until 32 requests have stepped for one slice", latencies, "ms"
            )
            print_samples("CPU per step, unpaced, first second on a version", first_seconds, "µs")
            print_samples("CPU per step, unpaced, next second", later_seconds, "µs")


async def run_benchmark() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        await time_refills(Path(directory))
        await time_executor(Path(directory) / "agent")


if __name__ == "__main__":
    uvloop.run(run_benchmark())
