"""Measures LoRA adapters on real processes with the stand-in engine. Every token is verified.

`activation`: from `publish` until every host has produced a token on the new version.
`zipf`: many adapters publish and serve, beside a policy whose update time is compared.

    python benchmarks/adapters.py activation --host-count 32 --link-mbit 1000  # Needs root.
    python benchmarks/adapters.py zipf --adapter-count 100
"""

import argparse
import asyncio
import contextlib
import functools
import json
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy
import uvloop
from update_cost import read_cpu_seconds

import weightcast
from weightcast.api.requests import CompletionRequest
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.format.safetensors import encode_header
from weightcast.format.version_key import VersionReference
from weightcast.gateway.dispatcher import open_dispatcher
from weightcast.gateway.limits import RoutingLimits
from weightcast.log.head_watcher import HeadWatcher
from weightcast.system.runtime import get_boot_seconds, raise_descriptor_limit
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

WIDTH = 1024
STEP_READ_BYTES = 4096
ZIPF_TOKEN_COUNT = 64


@functools.cache
def create_noise(size: int) -> numpy.ndarray:
    return numpy.random.default_rng(size).integers(0, 1 << 16, size // 2, numpy.uint16)


def create_tensors(kind: str, size: int, seed: int) -> dict:
    """Every value of an adapter changes with `seed`, and 2% of a policy's."""
    if kind == "adapter":
        values = create_noise(size) * ((2 * seed + 1) & 0xFFFF) + (seed >> 15)
        down, up = numpy.split(values.view(numpy.float16), 2)
        return {
            "base_model.model.layer.lora_A.weight": down.reshape(-1, WIDTH),
            "base_model.model.layer.lora_B.weight": up.reshape(WIDTH, -1),
        }
    values = create_noise(size).copy()
    indexes = numpy.random.default_rng(seed).integers(0, len(values), len(values) // 100)
    values[indexes] ^= 1
    return {"layer.weight": values.view(numpy.float16).reshape(WIDTH, -1)}


def create_oracle(kind: str, size: int, seed: int) -> StandinWeights:
    tensors = create_tensors(kind, size, seed)
    header = encode_header([(name, "F16", item.shape) for name, item in tensors.items()])
    content = b"".join([header, *tensors.values()])
    return StandinWeights({"model.safetensors": memoryview(content)})


BASE = "base", 2 * WIDTH * WIDTH, 0


def run_learner() -> None:
    """Publish what each line of the input describes, and print when the call started."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        (Path(directory) / "adapter_config.json").write_text('{"peft_type": "LORA"}')
        open_publisher = functools.cache(
            lambda model: stack.enter_context(weightcast.Publisher(model=model))
        )
        for model, kind, size, seed in map(json.loads, sys.stdin):
            tensors, publisher = create_tensors(kind, size, seed), open_publisher(model)
            options = {"base": ("base", 1), "extra_files": directory} if kind == "adapter" else {}
            start_seconds = time.monotonic()
            publisher.publish(tensors, allow_schema_change=True, **options)
            print(json.dumps([start_seconds, time.monotonic() - start_seconds]), flush=True)


@contextlib.asynccontextmanager
async def open_learner(cluster: LocalCluster):
    """Yield a function that publishes from a host of its own."""
    command = cluster.network.add_host().wrap_command([sys.executable, __file__, "learner"])
    pipe, lock = asyncio.subprocess.PIPE, asyncio.Lock()
    process = await asyncio.create_subprocess_exec(
        *command, stdin=pipe, stdout=pipe, env=cluster.environment
    )

    async def publish(*fields) -> list[float]:
        async with lock:
            process.stdin.write(json.dumps(fields).encode() + b"\n")
            return json.loads(await process.stdout.readline())

    try:
        yield publish
    finally:
        process.stdin.close()
        await process.wait()


@contextlib.asynccontextmanager
async def open_probe(cluster: LocalCluster, model: str, base_model: str):
    """Yield a function that gets a token from every worker, once `model` has a version.

    It learns of the commit as a gateway does, and uses a gateway's links.
    """
    changed, config = asyncio.Event(), cluster.config.select_model(base_model)
    async with (
        OriginConnections(config.select_model(model), Role.FLEET) as origins,
        open_dispatcher(config, RoutingLimits()) as dispatcher,
    ):
        log = HeadWatcher(origins, lambda entry: changed.set())
        task = asyncio.create_task(dispatcher.run())
        while dispatcher.table.admitting_count < len(cluster.workers):
            await asyncio.sleep(0.05)

        async def generate_token(worker, pin: TrajectoryPin) -> int:
            while True:
                trajectory = Trajectory(CompletionRequest(prompt="probe", max_tokens=1), pin)
                error = await dispatcher.links.get_link(worker).run_attempt(trajectory, False, 0.0)
                if error is None:
                    return trajectory.token_ids[0]
                assert pin.adapter is None, error
                await asyncio.sleep(0.005)  # The host has yet to activate the version.

        async def probe_workers(version: int) -> tuple[float, set[int]]:
            while (head := await log.read_head()).version < version:
                await changed.wait()
                changed.clear()
            adapter = head.base and VersionReference(model, head.version, head.digest)
            _, version, digest = head.base or (model, head.version, head.digest)
            pin = TrajectoryPin(version, digest, get_boot_seconds(), adapter=adapter)
            workers = dispatcher.table.workers_by_position.values()
            token_ids = await asyncio.gather(*(generate_token(item, pin) for item in workers))
            return time.monotonic(), set(token_ids)

        try:
            yield probe_workers
        finally:
            task.cancel()
            await log.close()


def compute_probe_token(weights: StandinWeights, adapter: StandinWeights | None = None) -> int:
    return compute_tokens(weights, "probe", 0, 1, STEP_READ_BYTES, adapter)[0]


def list_cpu_seconds(cluster: LocalCluster) -> list[float]:
    return [read_cpu_seconds(process.pid) for process in cluster.processes]


def summarize(values: list[float]) -> dict:
    ordered = sorted(values)
    figures = ordered[0], statistics.median(ordered), ordered[int(0.99 * len(ordered))], ordered[-1]
    names = "min", "median", "p99", "max"
    return {name: round(figure, 4) for name, figure in zip(names, figures, strict=True)}


async def measure_activation(cluster: LocalCluster, arguments: argparse.Namespace) -> dict:
    size, base = int(arguments.adapter_mib * MIB), create_oracle(*BASE)
    durations, publish_durations = [], []
    async with open_learner(cluster) as publish:
        await publish("base", *BASE)
        await publish("lora", "adapter", size, 1)
        async with open_probe(cluster, "lora", "base") as probe_workers:
            start_seconds = time.monotonic()
            cold_seconds = (await probe_workers(1))[0] - start_seconds
            start_cpu_seconds = list_cpu_seconds(cluster)
            for version in range(2, arguments.update_count + 2):
                await asyncio.sleep(1.0)
                (start_seconds, publish_seconds), (end_seconds, token_ids) = await asyncio.gather(
                    publish("lora", "adapter", size, version), probe_workers(version)
                )
                adapter = create_oracle("adapter", size, version)
                assert token_ids == {compute_probe_token(base, adapter)}, f"wrong token: {version=}"
                durations.append(end_seconds - start_seconds)
                publish_durations.append(publish_seconds)
    cpu_seconds = numpy.subtract(list_cpu_seconds(cluster), start_cpu_seconds) / len(durations)
    seconds_by_process = dict(zip(cluster.processes, cpu_seconds.tolist(), strict=True))
    return {
        "link_seconds": arguments.link_mbit and round(8e-6 * size / arguments.link_mbit, 4),
        "cold_seconds": round(cold_seconds, 3),
        "activation_seconds": summarize(durations),
        "publish_seconds": summarize(publish_durations),
        **{
            f"{role}_cpu_seconds": summarize(
                [seconds_by_process[p] for p in getattr(cluster, role)]
            )
            for role in ("origins", "agents", "workers")
        },
    }


async def measure_zipf(cluster: LocalCluster, arguments: argparse.Namespace) -> dict:
    size, policy_size = int(arguments.adapter_mib * MIB), arguments.policy_mib * MIB
    first_size = 4 * WIDTH  # The first versions are small, which saves disk space.
    models = [f"lora{index}" for index in range(arguments.adapter_count)]
    generator, outputs, latencies, errors = random.Random(0), [], [], Counter()
    publish_durations, policy_outputs = [], []

    async def update_policy(end_seconds: float) -> list[tuple[float, float]]:
        """Return the times until the last token, and until `publish` returns."""
        durations = []
        while time.monotonic() < end_seconds:
            version = len(policy_outputs) + 2
            (start_seconds, publish_seconds), (token_seconds, token_ids) = await asyncio.gather(
                publish_policy("policy", "policy", policy_size, version), probe_workers(version)
            )
            policy_outputs.append((version, token_ids))
            durations.append((token_seconds - start_seconds, publish_seconds))
            await asyncio.sleep(generator.uniform(0.5, 1.5))
        return durations

    async def update_adapter(index: int, end_seconds: float) -> None:
        due_seconds = time.monotonic() + arguments.interval_seconds * index / len(models)
        for version in range(2, 1000):
            if due_seconds >= end_seconds:
                return
            await asyncio.sleep(due_seconds - time.monotonic())
            publish = learners[index % len(learners)]
            seed = 1000 * index + version
            publish_durations.append((await publish(models[index], "adapter", size, seed))[1])
            due_seconds += arguments.interval_seconds

    async def send_request(index: int) -> None:
        start_seconds = time.monotonic()
        try:
            item = await client.generate("probe", model=models[index], max_tokens=ZIPF_TOKEN_COUNT)
        except weightcast.GenerationError as error:
            errors[f"{error.code}: {error}"] += 1
        else:
            latencies.append(time.monotonic() - start_seconds)
            outputs.append((index, item.weight_version, item.seed, item.token_ids))

    async def send_requests(end_seconds: float) -> None:
        weights = [1 / rank for rank in range(1, len(models) + 1)]
        due_seconds = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while due_seconds < end_seconds:
                tasks.create_task(send_request(generator.choices(range(len(models)), weights)[0]))
                due_seconds += generator.expovariate(arguments.request_rate)
                await asyncio.sleep(due_seconds - time.monotonic())

    async with contextlib.AsyncExitStack() as stack:
        publish_policy, *learners = [
            await stack.enter_async_context(open_learner(cluster)) for _ in range(5)
        ]
        await publish_policy("base", *BASE)
        await publish_policy("policy", "policy", policy_size, 1)
        probe_workers = await stack.enter_async_context(open_probe(cluster, "policy", "policy"))
        await update_policy(time.monotonic() + 4)  # It allocates the slots.
        alone_durations = await update_policy(time.monotonic() + arguments.duration_seconds / 2)
        await asyncio.gather(
            *(
                learners[index % len(learners)](model, "adapter", first_size, 1000 * index + 1)
                for index, model in enumerate(models)
            )
        )
        client = await stack.enter_async_context(weightcast.Client())
        await send_requests(time.monotonic() + 5)
        latencies.clear()
        start_seconds, start_cpu_seconds = time.monotonic(), list_cpu_seconds(cluster)
        end_seconds = start_seconds + arguments.duration_seconds
        loaded_durations, *_ = await asyncio.gather(
            update_policy(end_seconds),
            send_requests(end_seconds),
            *(update_adapter(index, end_seconds) for index in range(len(models))),
        )
        cpu_seconds = numpy.subtract(list_cpu_seconds(cluster), start_cpu_seconds)
        cores = (cpu_seconds / (time.monotonic() - start_seconds)).round(3).tolist()
        cores_by_process = dict(zip(cluster.processes, cores, strict=True))
        origin_thread_count = len(os.listdir(f"/proc/{cluster.origins[0].pid}/task"))
        await asyncio.sleep(5)
        alone_durations += await update_policy(time.monotonic() + arguments.duration_seconds / 2)
    base, create_adapter = create_oracle(*BASE), functools.lru_cache(1)(create_oracle)
    for index, version, seed, token_ids in sorted(outputs):
        adapter = create_adapter(
            "adapter", size if version > 1 else first_size, 1000 * index + version
        )
        expected = compute_tokens(base, "probe", seed, ZIPF_TOKEN_COUNT, STEP_READ_BYTES, adapter)
        assert token_ids == expected, f"wrong output: {index=} {version=}"
    for version, token_ids in policy_outputs:
        assert token_ids == {compute_probe_token(create_oracle("policy", policy_size, version))}
    return {
        "verified_request_count": len(outputs),
        "errors": errors,
        "request_seconds": summarize(latencies),
        "adapter_publish_count": len(publish_durations),
        "adapter_publish_seconds": summarize(publish_durations),
        **{
            f"policy_{phase}_{name}_seconds": summarize([item[index] for item in durations])
            for phase, durations in [("alone", alone_durations), ("loaded", loaded_durations)]
            for index, name in enumerate(["token", "publish"])
        },
        "origin_cores": [cores_by_process[item] for item in cluster.origins],
        "agent_cores": summarize([cores_by_process[item] for item in cluster.agents]),
        "origin_thread_count": origin_thread_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["activation", "zipf", "learner"])
    parser.add_argument("--host-count", type=int, default=8)
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--adapter-mib", type=float, default=20)
    parser.add_argument("--update-count", type=int, default=15)
    parser.add_argument("--adapter-count", type=int, default=100)
    parser.add_argument("--interval-seconds", type=float, default=30)
    parser.add_argument("--duration-seconds", type=float, default=40)
    parser.add_argument("--request-rate", type=float, default=100, help="Per second.")
    parser.add_argument("--policy-mib", type=int, default=128)
    parser.add_argument("--log-directory", type=Path)
    arguments = parser.parse_args()
    raise_descriptor_limit()
    if arguments.scenario == "learner":
        return run_learner()
    is_zipf = arguments.scenario == "zipf"
    spec = ClusterSpec(
        agent_count=arguments.host_count,
        gateway_count=0,
        models=["base", "policy"] if is_zipf else ["base"],
        link_mbit=arguments.link_mbit,
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}", "--step-interval-seconds=0.02"],
        agent_arguments=[f"--adapter-cache-bytes={(1024 if is_zipf else 128) * MIB}"],
        log_directory=arguments.log_directory,
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        measure = measure_zipf if is_zipf else measure_activation
        print(json.dumps(uvloop.run(measure(cluster, arguments))))


if __name__ == "__main__":
    main()
