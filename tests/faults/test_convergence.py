"""The convergence campaigns on real processes, under load.

CONVERGENCE_SEEDS="0 1 2" runs every case, at those seeds' ratios of full-copy time to publish
interval. CONVERGENCE_MODEL_MIB sets the model's size.
"""

import os
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from operator import methodcaller
from typing import NoReturn

import pytest

from tests.faults.cluster import use_test_module
from tests.faults.convergence import ConvergenceCampaign, compute_archive_limit
from tests.faults.harness import MIB, Harness, StartScenario
from tests.faults.history import Fetch
from tests.faults.test_delta_faults import SHORT_REQUESTS
from weightcast.devtools.cluster.process import ServerProcess

SEEDS = [int(seed) for seed in os.environ.get("CONVERGENCE_SEEDS", "2").split()]
MODEL_BYTES = int(os.environ.get("CONVERGENCE_MODEL_MIB", "16")) * MIB


class ProcessCampaign(ConvergenceCampaign):
    def __init__(self, harness: Harness) -> None:
        seed = harness.history.setup.seed
        super().__init__(harness.cluster, harness.injector, harness.recorder.training, seed)
        self._harness = harness
        self._bytes_per_second = MODEL_BYTES / self.timing.full_copy_seconds

    def fail(self, violated_property: str, message: str) -> NoReturn:
        raise AssertionError(f"{violated_property}: {message}")

    def is_healthy(self, server: ServerProcess) -> bool:
        return self._harness.is_healthy(server)

    def fetch_version(self, version: int) -> Fetch:
        return self._harness.recorder.fetch_version(version)

    @contextmanager
    def limit_resource(self, server: ServerProcess, resource: str) -> Iterator[None]:
        limits = {
            "link": self._limit_link,
            "disk": self._limit_disk,
            "processor": self._add_busy_process,
        }
        with self._injector.record_fault(f"slow_{resource}", [server]):
            yield from limits[resource](server)

    def _limit_link(self, server: ServerProcess) -> Iterator[None]:
        network = self._cluster.network
        network.set_download_rate(server.host, 8e-6 * self._bytes_per_second)
        yield
        network.set_download_rate(server.host, self._cluster.spec.link_mbit)

    def _limit_disk(self, server: ServerProcess) -> Iterator[None]:
        command = list(server.command)
        use_test_module(server, "tests.faults.slow_disk", str(self._bytes_per_second))
        yield
        with self._injector.kill(server):
            server.command = command

    def _add_busy_process(self, server: ServerProcess) -> Iterator[None]:
        """It shares the server's only core. The time of a full copy then depends on the size."""
        server.cores = [random.choice(sorted(os.sched_getaffinity(0)))]
        command = ["sh", "-c", "while :; do :; done"]
        with subprocess.Popen(command, process_group=server.process_group) as process:
            try:
                os.sched_setaffinity(process.pid, server.cores)
                yield
            finally:
                process.kill()


NAMESPACES = {"link_mbit": 1000}
SMALL_ARCHIVE = {
    "archive_limit_bytes": compute_archive_limit(MODEL_BYTES, is_dense=True, pin_interval_count=1),
    "max_pin_seconds": 1.0,
    "has_extra_file": True,
}
# Each has the fields of its `Scenario`, and the campaign's steps.
CASES = {
    "origin_disk": ({}, [methodcaller("run_origin_recovery", "disk", "intact")]),
    "damaged_payload": (
        {},
        [methodcaller("run_damaged_payload", is_compressed=item) for item in (False, True)],
    ),
}
LONG_CASES = {
    "origin_link": (NAMESPACES, [methodcaller("run_origin_recovery", "link", "empty")]),
    "host_link": (NAMESPACES, [methodcaller("run_host_recovery", "link", "empty")]),
    "busy_host": ({}, [methodcaller("run_host_recovery", "processor", "empty")]),
    "archive_limit": (
        SMALL_ARCHIVE,
        [methodcaller("run_at_archive_limit", is_dense=True, version_count=10, interval_seconds=1)],
    ),
}
if "CONVERGENCE_SEEDS" in os.environ:
    RUNS = [(name, seed) for name in CASES | LONG_CASES for seed in SEEDS]
else:  # Seed 0 has the highest ratio.
    RUNS = [*((name, seed) for name in CASES for seed in SEEDS), ("host_link", 0)]


@pytest.mark.parametrize(("name", "seed"), RUNS)
def test_cluster_recovers_while_publishing_continues(
    start_scenario: StartScenario, name: str, seed: int
):
    fields, steps = (CASES | LONG_CASES)[name]
    harness = start_scenario(
        seed=seed,
        agent_count=2,
        gateway_count=1,
        model_bytes=MODEL_BYTES,
        profile=SHORT_REQUESTS,
        **fields,
    )
    harness.wait_for_archives()
    campaign = ProcessCampaign(harness)
    for run_step in steps:
        run_step(campaign)
    harness.assert_promises_kept()
