"""Raises the publish rate and the number of models, records every call, and checks the record.

    scripts/run-isolated python benchmarks/limits/model_load.py OUTPUT_DIRECTORY \
        --adapter-count 50 --tls --phases 5:1:10 50:0:20:origin 5:1:10

A phase is ACTIVE_MODELS:PUBLISH_INTERVAL_SECONDS:SECONDS[:FAULT]. A fault kills a process in the
middle of its phase, and starts it again. `--storage` needs $MINIO_SERVER. The exit status is 1 if
the record breaks a promise.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import json
import logging
import multiprocessing
import os
import random
import signal
import statistics
import sys
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import numpy

import weightcast
from weightcast.config import load_config
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.format.safetensors import encode_header
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.transport.certificates import create_certificates

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.support.s3 import BUCKET, CREDENTIALS, start_server

WIDTH = 128
STEP_READ_BYTES = 32768  # Every token depends on every byte of a version.
BASE_MODEL = "default"
UNKNOWN_OUTCOME = "PublishOutcomeUnknownError"


def create_tensors(is_adapter: bool, seed: int) -> dict[str, numpy.ndarray]:
    """An adapter is dense. Of a model's values, 1% differ from a common array."""
    generator = numpy.random.default_rng(seed)
    if is_adapter:
        down, up = generator.random((2, 8 * WIDTH)).astype(numpy.float16)
        return {
            "base_model.model.layer.lora_A.weight": down.reshape(8, WIDTH),
            "base_model.model.layer.lora_B.weight": up.reshape(WIDTH, 8),
        }
    values = numpy.arange(WIDTH * WIDTH, dtype=numpy.uint16)
    values[generator.integers(0, len(values), len(values) // 100)] ^= 1
    return {"layer.weight": values.view(numpy.float16).reshape(WIDTH, WIDTH)}


@functools.lru_cache(256)
def create_oracle(is_adapter: bool, seed: int) -> StandinWeights:
    tensors = create_tensors(is_adapter, seed)
    header = encode_header([(name, "F16", item.shape) for name, item in tensors.items()])
    return StandinWeights({"model.safetensors": memoryview(b"".join([header, *tensors.values()]))})


def is_adapter_name(model: str) -> bool:
    return model.startswith("lora")


class Recorder:
    def __init__(self, directory: Path) -> None:
        self._file = (directory / f"record-{os.getpid()}.jsonl").open("a", buffering=1)

    @contextlib.contextmanager
    def record_call(self, kind: str, model: str, **fields):
        record = {"kind": kind, "model": model, "start": time.monotonic(), **fields}
        try:
            yield record
        except Exception as error:
            record |= {"error": type(error).__name__, "message": str(error)[:400]}
        self._file.write(json.dumps(record | {"end": time.monotonic()}) + "\n")


def run_learners(options, state, indexes: list[int]) -> None:
    recorder = Recorder(options.output_directory)

    def run_learner(index: int) -> None:
        model, generator = options.models[index], random.Random(index)
        is_adapter, publisher, last_seconds = is_adapter_name(model), None, None
        while not state["is_stopped"].value:
            interval_seconds = state["interval_seconds"].value
            if index >= state["active_count"].value:
                time.sleep(0.5)
                continue
            if last_seconds is None:
                last_seconds = time.monotonic() - generator.random() * interval_seconds
            if (delay_seconds := last_seconds + interval_seconds - time.monotonic()) > 0:
                time.sleep(min(delay_seconds, 0.5))
                continue
            last_seconds, seed = time.monotonic(), generator.getrandbits(48)
            publisher = publisher or weightcast.Publisher(model=model)
            arguments = {"request_id": str(seed), "timeout_seconds": options.timeout_seconds}
            if is_adapter:
                base = BASE_MODEL, "latest" if options.follow_base else 1
                arguments |= {"base": base, "extra_files": options.output_directory / "adapter"}
            with recorder.record_call("publish", model, request_id=str(seed)) as record:
                tensors = create_tensors(is_adapter, seed)
                if seed % 2:
                    result = publisher.publish(tensors, {"seed": seed}, **arguments)
                else:
                    result = publisher.publish_async(tensors, {"seed": seed}, **arguments).result()
                record |= {"version": result.version, "digest": result.digest}
                state["heads"][index] = max(state["heads"][index], result.version)
            if "error" in record:
                time.sleep(0.2)
        if publisher:
            publisher.close()

    raise_descriptor_limit()
    logging.basicConfig(filename=options.output_directory / "learners.log")
    with ThreadPoolExecutor(len(indexes)) as pool:
        list(pool.map(run_learner, indexes))


def select_model(options, state, generator: random.Random) -> tuple[str, int]:
    """Return a model with a Zipf distribution, and its confirmed version."""
    index = int((state["active_count"].value + 1) ** generator.random()) - 1
    return options.models[index], state["heads"][index]


def run_operators(options, state) -> None:
    recorder = Recorder(options.output_directory)

    def run_operator(index: int) -> None:
        generator = random.Random(-1 - index)
        while not state["is_stopped"].value:
            time.sleep(generator.random() * 2 * options.operator_interval_seconds)
            model, head = select_model(options, state, generator)
            if not head:
                continue
            version, kind = generator.randint(max(1, head - 20), head), generator.choice("rtt")
            arguments = {"model": model, "timeout_seconds": options.timeout_seconds}
            if kind == "r":
                request_id = f"rollback{generator.getrandbits(48)}"
                with recorder.record_call("rollback", model, request_id=request_id) as record:
                    result = weightcast.roll_back_to(version, request_id=request_id, **arguments)
                    record |= {"version": result.version, "digest": result.digest}
            else:
                name = f"tag{index}"  # No other thread changes it.
                with recorder.record_call("tag", model, name=name, target=version):
                    weightcast.tag_version(version, name, move=True, **arguments)

    with ThreadPoolExecutor(options.operator_count) as pool:
        list(pool.map(run_operator, range(options.operator_count)))


def run_clients(options, state, gateway_url: str) -> None:
    recorder, config = Recorder(options.output_directory), load_config()

    async def send_request(http: aiohttp.ClientSession, record: dict, path: str, **arguments):
        async with http.post(gateway_url + path, **arguments) as response:
            if "error" in (body := await response.json()):
                record |= {"error": body["error"]["code"], "message": body["error"]["message"]}
                return None
        record |= {"version": body["weight_version"], "digest": body["weight_digest"]}
        record |= {"weight_model": body["weight_model"]}
        return body

    async def generate(http, kind: str, model: str, fields: dict, session=None) -> None:
        seed = random.getrandbits(30)
        body = {"model": model, "prompt": "p", "max_tokens": options.token_count, "seed": seed}
        headers = {"X-Weightcast-Session": session["session_id"]} if session else {}
        pin = {"weight_version": session["weight_version"]} if session else {}
        with recorder.record_call(kind, model, seed=seed, **fields, **pin) as record:
            path = "/v1/completions"
            if reply := await send_request(http, record, path, json=body | fields, headers=headers):
                record["token_ids"] = reply["choices"][0]["token_ids"]
                record["base_version"] = reply.get("base_weight_version")
                record["worker"] = reply["worker_id"]

    async def run_client(http: aiohttp.ClientSession, index: int) -> None:
        generator = random.Random(index)
        while not state["is_stopped"].value:
            await asyncio.sleep(generator.random() * 0.4)
            model, head = select_model(options, state, generator)
            kind = generator.choice(options.request_kinds)
            if not head:
                continue
            if kind == "session":
                session = None
                with recorder.record_call("open", model) as record:
                    body = {"model": model}
                    session = await send_request(http, record, "/v1/sessions", json=body)
                if session:
                    for _ in range(2):
                        await generate(http, "turn", model, {}, session)
                    with recorder.record_call("close", model):
                        await http.delete(f"{gateway_url}/v1/sessions/{session['session_id']}")
            else:
                fields = {
                    "new": {},
                    "minimum": {"min_weight_version": head},
                    "evaluation": {"weight_version": generator.randint(max(1, head - 20), head)},
                }[kind]
                await generate(http, kind, model, fields)

    async def run_all() -> None:
        context = config.tls.client_context if config.tls else False
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=context),
            headers={"Authorization": f"Bearer {config.api_key}"},
            timeout=aiohttp.ClientTimeout(total=90),
        ) as http:
            await asyncio.gather(*(run_client(http, i) for i in range(options.client_count)))

    asyncio.run(run_all())


def list_children(pid: int) -> list[int]:
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children


def read_usage(pid: int) -> tuple[float, int, int, int]:
    """Return CPU seconds, resident MiB, threads and descriptors."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return 0.0, 0, 0, 0
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds, int(fields[21]) // 256, int(fields[17]), descriptor_count


def list_processes(cluster: LocalCluster, generators: list) -> dict[str, int]:
    pids = {process.name: process.pid for process in [*cluster.processes, *generators]}
    for process in [*cluster.origins, *cluster.gateways]:
        pids |= {f"{process.name}+{i}": pid for i, pid in enumerate(list_children(process.pid))}
    for pid in list_children(os.getpid()):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text().strip() == "minio":
                pids["minio"] = pid
    return pids


def inject_fault(cluster: LocalCluster, fault: str) -> None:
    if fault == "planner":
        pids = [pid for origin in cluster.origins for pid in list_children(origin.pid)]
        print("killing planner processes:", len(pids))
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        return
    processes = {
        "origin": cluster.origins[:1],
        "origin-disk": cluster.origins[:1],
        "origin-pause": cluster.origins[:1],
        "origins": cluster.origins,
        "host": [cluster.agents[0], *cluster.get_agent_workers(cluster.agents[0])],
    }[fault]
    for process in processes:
        process.pause() if fault == "origin-pause" else process.kill()
    time.sleep(5)
    for process in processes:
        if fault == "origin-pause":
            process.resume()
        else:
            process.restart(erase_data=fault == "origin-disk")


def read_records(directory: Path) -> list[dict]:
    texts = [path.read_text() for path in directory.glob("record-*.jsonl")]
    lines = [line for text in texts for line in text.split("\n")[:-1]]
    return sorted(map(json.loads, lines), key=lambda record: record["end"])


def print_calls(records: list[dict], start_seconds: float, end_seconds: float) -> None:
    groups, examples = defaultdict(list), {}
    for record in records:
        if start_seconds <= record["end"] < end_seconds:
            groups[record["kind"]].append(record)
    for kind, items in sorted(groups.items()):
        durations = [item["end"] - item["start"] for item in items]
        errors = Counter(item["error"] for item in items if "error" in item)
        examples |= {(kind, item["error"]): item["message"] for item in items if "error" in item}
        rate = (len(items) - errors.total()) / (end_seconds - start_seconds)
        print(
            f"  {kind:10} {rate:7.1f}/s median={statistics.median(durations):.3f} "
            f"max={max(durations):.2f} {dict(errors) or ''}"
        )
    for key, message in examples.items():
        print("    example:", *key, message[:260])


def run_phase(cluster: LocalCluster, options, state, generators: list, phase: str) -> None:
    active_count, interval_seconds, seconds, *faults = phase.split(":")
    state["active_count"].value = min(int(active_count), len(options.models))
    state["interval_seconds"].value = float(interval_seconds)
    start_seconds = time.monotonic()
    before = {pid: read_usage(pid)[0] for pid in list_processes(cluster, generators).values()}
    for fault in faults:
        time.sleep(float(seconds) / 3)
        inject_fault(cluster, fault)
    time.sleep(max(0, start_seconds + float(seconds) - time.monotonic()))
    end_seconds = time.monotonic()
    print(f"{time.strftime('%T')} phase {phase}; cores/MiB/threads/descriptors:")
    for name, pid in list_processes(cluster, generators).items():
        cpu_seconds, *sizes = read_usage(pid)
        cores = (cpu_seconds - before.get(pid, 0)) / (end_seconds - start_seconds)
        print(f" {name}={cores:.2f}/" + "/".join(map(str, sizes)), end="")
    print("\n  unhealthy:", [p.name for p in cluster.processes if not cluster.is_healthy(p)])
    print_calls(read_records(options.output_directory), start_seconds, end_seconds)


def check_model(model: str, records: list[dict], logs: dict, tags: dict) -> list[tuple]:
    log, violations = logs[model], []
    if [entry.version for entry in log] != list(range(1, len(log) + 1)):
        violations.append(("gap in the log", model))
    entries = {entry.request_id: entry for entry in log}
    if len(entries) != len(log):
        violations.append(("request_id published twice", model))
    seen = [item for item in records if "version" in item]
    seen_times = [item["end"] for item in seen]
    seen_heads = [0, *itertools.accumulate((item["version"] for item in seen), max)]
    admissions, possible_tags = defaultdict(list), defaultdict(lambda: {None})
    for item in records:
        kind, version = item["kind"], item.get("version")
        if kind == "tag":
            targets = possible_tags[item["name"]] if "error" in item else set()
            possible_tags[item["name"]] = targets | {item["target"]}
        if kind in ("publish", "rollback"):
            entry = entries.get(item["request_id"])
            if version and (entry is None or entry.version != version):
                violations.append(("confirmed version is lost", item))
            if entry and item.get("error", UNKNOWN_OUTCOME) != UNKNOWN_OUTCOME:
                violations.append(("failed call is in the log", item))
        if not version:
            continue
        if version > len(log) or log[version - 1].digest != item["digest"]:
            violations.append(("version is not in the log", item))
            continue
        if item.get("weight_model", model) != model:
            violations.append(("wrong model", item))
        if item.get("weight_version", version) != version or version < item.get(
            "min_weight_version", 0
        ):
            violations.append(("wrong version", item))
        if kind in ("new", "minimum", "open"):
            is_stale = version + 3 < seen_heads[bisect_left(seen_times, item["start"])]
            if is_stale:
                violations.append((f"stale {'adapter' * is_adapter_name(model)}", item))
            earlier = admissions["gateway" if is_adapter_name(model) else item.get("worker")]
            index = bisect_left(earlier, (item["start"],))
            if kind != "open" and index and earlier[index - 1][1] > version:
                violations.append(("version decreased, or the request moved", item))
            earlier.append((item["end"], max(version, earlier[-1][1] if earlier else 0)))
        if "token_ids" in item:
            entry, adapter = log[version - 1], None
            if is_adapter_name(model):
                if entry.base_version != item["base_version"]:
                    violations.append(("wrong base", item))
                adapter = create_oracle(True, entry.metadata["seed"])
                entry = logs[BASE_MODEL][entry.base_version - 1]
            weights, count = create_oracle(False, entry.metadata["seed"]), len(item["token_ids"])
            expected = compute_tokens(weights, "p", item["seed"], count, STEP_READ_BYTES, adapter)
            if expected != item["token_ids"]:
                violations.append(("wrong tokens", item))
    violations += [
        ("wrong tag", model, name, tags.get(name), targets)
        for name, targets in possible_tags.items()
        if tags.get(name) not in targets
    ]
    return violations


def check_record(cluster: LocalCluster, options) -> bool:
    records_by_model = defaultdict(list)
    for record in (records := read_records(options.output_directory)):
        records_by_model[record["model"]].append(record)
    models = [model.name for model in weightcast.list_models()]
    violations = [
        ("model is lost", model)
        for model, items in records_by_model.items()
        if model not in models and any("version" in item for item in items)
    ]
    logs = {model: weightcast.find_versions(model=model) for model in models}
    tags = {model: weightcast.list_tags(model=model) for model in models}
    for model in models:
        violations += check_model(model, records_by_model[model], logs, tags[model])
    kept = [(model, item) for model in models for item in [*tags[model].values(), "latest"]]
    for model, version in random.sample(kept, min(len(kept), 6)):
        directory = cluster.disk_directory / "fetched"
        arguments = "fetch", str(version), directory / f"{model}-{version}", f"--model={model}"
        if logs[model] and (result := cluster.run_command(*arguments, "--overwrite")).returncode:
            violations.append(("kept version is lost", model, version, result.stderr))
    for process in cluster.processes:
        if not process.is_running or "Traceback" in process.read_log():
            violations.append(("exit or traceback", process.name))
    print(
        f"models={len(models)} versions={sum(map(len, logs.values()))} calls={len(records)} "
        f"outputs={sum('token_ids' in item for item in records)} base_tags={len(tags[BASE_MODEL])}"
    )
    print("violations:", dict(Counter(item[0] for item in violations)))
    for violation in {item[0]: item for item in violations}.values():
        print(" ", str(violation)[:500])
    return not violations


@contextlib.contextmanager
def start_cluster(directory: Path, *, has_tls: bool, has_storage: bool, **fields):
    """Yield a cluster whose variables are in this process's environment."""
    (directory / "adapter").mkdir(parents=True)
    (directory / "adapter" / "adapter_config.json").write_text('{"peft_type": "LORA"}')
    with contextlib.ExitStack() as stack:
        if has_storage:
            endpoint = f"http://{stack.enter_context(start_server())}"
            os.environ.update(CREDENTIALS, AWS_ENDPOINT=endpoint, AWS_REGION="us-east-1")
            fields["archive_url"] = f"s3://{BUCKET}/run"
        if has_tls:
            fields["tls"] = create_certificates(directory / "tls", ["127.0.0.1"], "server", 1)
        spec = ClusterSpec(ip_address="127.0.0.1", log_directory=directory / "logs", **fields)
        cluster = stack.enter_context(LocalCluster(spec))
        os.environ.update(cluster.variables)
        yield cluster


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--phases", nargs="+", required=True)
    parser.add_argument("--model-count", type=int, default=0, help="besides `default`")
    parser.add_argument("--adapter-count", type=int, default=0)
    parser.add_argument("--follow-base", action="store_true", help="adapters use the latest base")
    parser.add_argument("--learner-process-count", type=int, default=2)
    parser.add_argument("--operator-count", type=int, default=1)
    parser.add_argument("--operator-interval-seconds", type=float, default=1.0)
    parser.add_argument("--client-count", type=int, default=8)
    parser.add_argument("--request-kinds", nargs="+", default=["new", "minimum", "session"])
    parser.add_argument("--token-count", type=int, default=8)
    parser.add_argument("--timeout-seconds", type=float, default=30.0)
    parser.add_argument("--agent-count", type=int, default=2)
    parser.add_argument("--init-argument", action="append", default=[])
    parser.add_argument("--origin-argument", action="append", default=[])
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--storage", action="store_true")
    options = parser.parse_args()
    options.hosted_models = [BASE_MODEL, *(f"model{i}" for i in range(options.model_count))]
    options.models = [*options.hosted_models, *(f"lora{i}" for i in range(options.adapter_count))]
    return options


def main() -> int:
    options, context = parse_options(), multiprocessing.get_context("spawn")
    sys.stdout.reconfigure(line_buffering=True)
    state = {
        "is_stopped": context.RawValue("b"),
        "active_count": context.RawValue("i"),
        "interval_seconds": context.RawValue("d", 1.0),
        "heads": context.RawArray("i", len(options.models)),
    }
    with start_cluster(
        options.output_directory,
        has_tls=options.tls,
        has_storage=options.storage,
        agent_count=options.agent_count,
        models=options.hosted_models,
        init_arguments=options.init_argument,
        origin_arguments=options.origin_argument,
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}", "--step-interval-seconds=0.02"],
    ) as cluster:
        with weightcast.Publisher() as publisher:
            publisher.publish(create_tensors(False, 0), {"seed": 0})
        state["heads"][0] = state["active_count"].value = 1
        cluster.wait_until_serving(model=BASE_MODEL)
        count, indexes = options.learner_process_count, list(range(len(options.models)))
        targets = [(f"learner{i}", run_learners, indexes[i::count]) for i in indexes[:count]] + [
            ("clients", run_clients, cluster.gateway_url)
        ]
        if options.operator_count:
            targets.append(("operators", run_operators))
        generators = [
            context.Process(name=name, target=target, args=(options, state, *rest), daemon=True)
            for name, target, *rest in targets
        ]
        for process in generators:
            process.start()
        time.sleep(3)
        for phase in options.phases:
            run_phase(cluster, options, state, generators, phase)
        state["is_stopped"].value, stop_seconds = True, time.monotonic()
        for process in generators:
            process.join(120)
        print(f"after the stop ({time.monotonic() - stop_seconds:.0f} s):")
        print_calls(read_records(options.output_directory), stop_seconds, time.monotonic())
        return 0 if check_record(cluster, options) else 1


if __name__ == "__main__":
    sys.exit(main())
