"""Runs each simulation in a forked process, whose threads and patches end with it."""

import faulthandler
import gc
import logging
import os
import random
import resource
import shutil
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec
import pytest

from tests.faults import models
from tests.faults.checker import check_history
from tests.simulation import partial_partitions, storage_claims  # noqa: F401  They add scenarios.
from tests.simulation.archive_pins import ARCHIVE_PIN_SCENARIOS
from tests.simulation.cluster import add_machine
from tests.simulation.convergence import CONVERGENCE_SCENARIOS
from tests.simulation.defects import inject_defect
from tests.simulation.in_place import IN_PLACE_SCENARIOS
from tests.simulation.invariants import wrap_function
from tests.simulation.kernel import Process, kernel
from tests.simulation.named_models import MODEL_SCENARIOS
from tests.simulation.network import network
from tests.simulation.replicas import REPLICA_SCENARIOS
from tests.simulation.results import Result, Run
from tests.simulation.scenarios import SCENARIOS
from tests.simulation.storage import STORAGE_SCENARIOS
from tests.simulation.tags import TAG_SCENARIOS
from tests.simulation.weights import MixedWeightsBuilder
from tests.simulation.world import World
from weightcast.broadcast.state.topology import STRIPE_COUNT
from weightcast.format.encoding import Encoding
from weightcast.store.content import ContentStore
from weightcast.store.interface import PayloadHeader
from weightcast.system.randomness import private_random

ALL_SCENARIOS = (
    SCENARIOS
    | CONVERGENCE_SCENARIOS
    | IN_PLACE_SCENARIOS
    | REPLICA_SCENARIOS
    | STORAGE_SCENARIOS
    | ARCHIVE_PIN_SCENARIOS
    | TAG_SCENARIOS
    | MODEL_SCENARIOS
)
REAL_TIMEOUT_SECONDS = 280.0
RESULT_FILE_NAME = "result.json"
# Production log messages that show which paths a run took.
COUNTED_EVENTS = {
    "activated version": "activation",
    "evicted version": "eviction",
    "evicting at once": "urgent_eviction",
    "revoking unreleased pins": "revocation",
    "reloading from the archive": "reload",
    "rebuilt version": "rebuild",
    "discarding damaged history": "damaged_history",
    "refilled version": "archive_refill",
    "rejected chunk": "rejected_chunk",
    "rejected delta": "rejected_delta",
    "relays sent other content": "rejected_table",
    "revoking a corrupt version": "corrupt_version",
    "corrupt pack": "corrupt_pack",
    "stored full copy": "full_copy",
    "selected planner": "planner_selection",
    "worker lost": "lost_worker_link",
}


class _EventLog(logging.Handler):
    def __init__(self, counts: Counter[str], is_printed: bool) -> None:
        super().__init__()
        self._counts = counts
        self._is_printed = is_printed

    def handle(self, record: logging.LogRecord) -> bool:
        for prefix, name in COUNTED_EVENTS.items():
            if str(record.msg).startswith(prefix):
                self._counts[name] += 1
        if self._is_printed:
            name = kernel.process.name if kernel.thread else "kernel"
            print(f"{kernel.now_seconds:10.6f} {name:<11} {self.format(record)}", file=sys.stderr)
        return True


def _count_payloads(counts: Counter[str]) -> None:
    """Count the kinds of payloads that agents and readers of the archive accept."""

    def write_payload(
        write: Callable, store: ContentStore, index: int, header: PayloadHeader, payload: memoryview
    ) -> bool:
        manifest, base = store.manifest, store.base
        counts[f"payload {header.encoding.name.lower()}"] += 1
        counts["payload after_the_first_of_its_stripe"] += index >= STRIPE_COUNT
        if header.encoding is Encoding.DELTA and base is not None:
            counts["payload chain"] += base.update_id != manifest.base_update_id
            counts["payload other_layout"] += manifest.base_extents is not None
            counts["payload other_chunk_size"] += manifest.chunk_size != base.manifest.chunk_size
        return write(store, index, header, payload)

    wrap_function(ContentStore, "write_payload", write_payload)


def _simulate(run: Run, is_verbose: bool) -> Result:
    gc.disable()  # A collection runs finalizers, at a time that depends on earlier allocations.
    os.environ["WEIGHTCAST_ALLOW_PLAINTEXT"] = "1"  # The machines have simulated addresses.
    kernel.generator.seed(f"kernel-{run.seed}")
    private_random.seed(f"processes-{run.seed}")
    random.seed(f"libraries-{run.seed}")
    if run.defect is not None:
        inject_defect(run.defect, pytest.MonkeyPatch())
    scenario = ALL_SCENARIOS[run.scenario]
    world = World(scenario.get_shape(run.seed), run.seed, scenario.timeout_seconds)
    counts = world.invariants.counts
    _count_payloads(counts)
    models.WeightsBuilder = MixedWeightsBuilder  # For the checker.
    logging.logThreads = False
    logging.root.handlers = [_EventLog(counts, is_verbose), world.invariants]
    for name in ("weightcast", "tests"):
        logging.getLogger(name).setLevel(logging.DEBUG)

    def run_scenario() -> None:
        world.start()
        scenario.run(world)
        world.finish()

    network.client_machine = add_machine("10.0.0.1", has_clock_error=False)
    clients = Process("clients", network.client_machine, is_preemptible=False)
    if not kernel.run(clients, run_scenario, REAL_TIMEOUT_SECONDS):
        faulthandler.dump_traceback()
        raise TimeoutError(f"{REAL_TIMEOUT_SECONDS=} passed at {kernel.now_seconds=}")
    violations = dict([kernel.failure]) if kernel.failure else {}
    if not violations:
        report = check_history(world.history)
        violations = dict.fromkeys(sorted(report.violated_promises), report.format_violations())
        counts.update(_flatten_figures(report.figures))
    counts.update(event=kernel.event_count, simulated_seconds=round(kernel.now_seconds))
    usage = resource.getrusage(resource.RUSAGE_SELF)
    cpu_seconds = usage.ru_utime + usage.ru_stime
    return Result(run, kernel.get_trace_hash(), violations, dict(counts), cpu_seconds)


def _flatten_figures(figures: dict) -> dict[str, int]:
    groups = {
        "fault": figures["fault_kinds"],
        "publish": figures["publish_outcomes"],
        **figures["outcomes"],
    }
    counts = {
        name.removesuffix("_count"): value
        for name, value in figures.items()
        if name.endswith("_count")
    }
    return counts | {f"{group} {name}": n for group in groups for name, n in groups[group].items()}


def _start_process(run: Run, directory: Path, core: int, is_verbose: bool) -> int:
    directory.mkdir()
    if process_id := os.fork():
        return process_id
    try:
        os.sched_setaffinity(0, {core})  # A switch between threads then wakes no other core.
        os.chdir(directory)
        try:
            result = _simulate(run, is_verbose)
        except Exception:
            result = Result(run, "", {"simulator": traceback.format_exc()}, {}, 0.0)
        Path(RESULT_FILE_NAME).write_bytes(msgspec.json.encode(result))
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(0)


def run_simulations(
    runs: Iterable[Run], directory: Path, cores: list[int], is_verbose: bool
) -> Iterator[Result]:
    """Keep one run on each of `cores`, and yield the results in the order in which they end."""
    free_cores = list(cores)
    running: dict[int, tuple[Run, Path, int]] = {}

    def wait_for_result() -> Result:
        process_id, status = os.wait()
        run, run_directory, core = running.pop(process_id)
        free_cores.append(core)
        try:
            return msgspec.json.decode((run_directory / RESULT_FILE_NAME).read_bytes(), type=Result)
        except FileNotFoundError:
            return Result(run, "", {"simulator": f"its process ended with {status=}"}, {}, 0.0)
        finally:
            shutil.rmtree(run_directory)

    for index, run in enumerate(runs):
        if not free_cores:
            yield wait_for_result()
        run_directory, core = directory / str(index), free_cores.pop()
        running[_start_process(run, run_directory, core, is_verbose)] = run, run_directory, core
    while running:
        yield wait_for_result()
