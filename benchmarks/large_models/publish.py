"""Time from `publish` to activation, through a real publisher, one origin and real agents."""

import contextlib
import os
import re
import time

import weightcast
from benchmarks.large_models.memory import MemoryMonitor
from benchmarks.large_models.weights import PATTERN_SIZE, apply_sparse_step, generate_pattern
from weightcast.cluster.local import ClusterSpec, LocalCluster

TIMEOUT_SECONDS = 300
ALLOCATION_SECONDS_PER_GB = 1.5  # After a publish, each process faults in its next copy.


def _wait_for_activation(cluster: LocalCluster, version: int) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    pattern = re.compile(rf"activated version={version}\b")
    while not all(pattern.search(agent.read_log()) for agent in cluster.agents):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{version=} was not active within {TIMEOUT_SECONDS=}")
        time.sleep(0.005)


def measure_publishes(
    size: int, update_kinds: list[str], host_cores: list[set[int]]
) -> dict[str, object]:
    spec = ClusterSpec(
        origin_count=1,
        agent_count=len(host_cores),
        workers_per_agent=0,
        gateway_count=0,
        # The default, half of the free disk space, may not hold the dense versions.
        origin_arguments=("--archive-limit-bytes", str((update_kinds.count("dense") + 2) * size)),
        agent_arguments=("--max-resident-versions", "2"),
        host_cores=[core for cores in host_cores for core in sorted(cores)],
    )
    tensor_count = size // PATTERN_SIZE
    words = generate_pattern(0, tensor_count)
    # The offsets differ, because tensors with the same address would be stored once.
    tensors = {f"w{index}": words[index:][: PATTERN_SIZE // 2] for index in range(tensor_count)}
    seconds: dict[str, list[float]] = {}
    dense_peak_mib = 0  # The agent's peak before the first sparse version.
    with LocalCluster(spec) as cluster, contextlib.ExitStack() as stack:
        os.environ.update(cluster.variables)
        stack.callback(os.sched_setaffinity, 0, cores := os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores.difference(*host_cores) or cores)
        publisher = stack.enter_context(weightcast.Publisher())
        agent, origin = (
            stack.enter_context(MemoryMonitor(processes[0].pid))
            for processes in (cluster.agents, cluster.origins)
        )
        for seed, kind in enumerate(["first", *update_kinds]):
            if kind == "sparse":
                dense_peak_mib = dense_peak_mib or round(agent.peak_mib)
                apply_sparse_step(words, seed)
            else:
                words[:] = generate_pattern(seed, tensor_count)
            start_seconds = time.perf_counter()
            published = publisher.publish(tensors, timeout_seconds=TIMEOUT_SECONDS)
            commit_seconds = time.perf_counter() - start_seconds
            _wait_for_activation(cluster, published.version)
            activation_seconds = time.perf_counter() - start_seconds
            seconds.setdefault(f"{kind}_commit_seconds", []).append(round(commit_seconds, 2))
            seconds.setdefault(f"{kind}_seconds", []).append(round(activation_seconds, 2))
            time.sleep(ALLOCATION_SECONDS_PER_GB * size / 1e9 if seed < 2 else 0.5)
    return {
        **seconds,
        "agent": agent.get_summary() | {"dense_peak_mib": dense_peak_mib},
        "origin": origin.get_summary(),
    }
