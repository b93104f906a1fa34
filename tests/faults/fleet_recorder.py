"""Records a fleet that is too large to poll: scheduled updates, held probes and counters.

This process publishes, timestamps the probes and runs a light load. Child processes on the same
clock run the rest of the load and read the counters.
"""

import asyncio
import gc
import json
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from dataclasses import replace
from multiprocessing.pool import Pool

import msgspec
import numpy as np
import uvloop

from tests.faults.clients import RecordingClient
from tests.faults.fleet_counters import read_step_rates, read_zone_copies
from tests.faults.history import (
    Completion,
    History,
    LostSession,
    ModelRecord,
    Session,
    SessionDeletion,
    Setup,
    UpdateCounters,
    Zones,
    get_time,
)
from tests.faults.recorder import Recorder, wait_until
from tests.faults.workload import LoadProfile, Workload
from weightcast.config import ClusterConfig, load_config
from weightcast.devtools.bench.probes import PROBE_PROMPT, ActivationProbes
from weightcast.devtools.bench.throughput import SAMPLE_INTERVAL_SECONDS, find_worst_window

# Before each publish: the learner builds its weights, and each probe needs a TLS handshake.
PREPARATION_SECONDS, PREPARATION_SECONDS_PER_WORKER = 2.0, 0.005
PROBE_TIMEOUT_SECONDS = 45.0  # Above P4's limit.
# An engine with one version may keep an old one for longer, and only a probe sees when that ends.
IN_PLACE_PROBE_TIMEOUT_SECONDS = 240.0
WARMUP_SECONDS = 15.0  # For the load, and for the first read of every counter.
CHILD_TIMEOUT_SECONDS = 300.0  # After the schedule's end.


def run_in_child(function: Callable[..., Coroutine], *arguments: object) -> object:
    return uvloop.run(function(*arguments))


def select_rates(rates: np.ndarray, offset_seconds: float, duration_seconds: float) -> np.ndarray:
    first_index = round(offset_seconds / SAMPLE_INTERVAL_SECONDS)
    return rates[first_index : first_index + round(duration_seconds / SAMPLE_INTERVAL_SECONDS)]


async def run_load(
    config: ClusterConfig, setup: Setup, profile: LoadProfile, end_seconds: float
) -> list[ModelRecord]:
    history, ca_file = History(setup), config.tls and config.tls.ca_file
    api_key = config.require_secret("api_key")
    client = RecordingClient(history, api_key, profile.step_interval_seconds, ca_file)
    workload = Workload(history, client, profile)
    asyncio.get_running_loop().call_later(end_seconds - time.monotonic(), workload.stop)
    await workload.run()
    await client.close()
    record_types = Completion, Session, LostSession, SessionDeletion
    return [record for record_type in record_types for record in history.get_records(record_type)]


class FleetRecorder(Recorder):
    @property
    def _preparation_seconds(self) -> float:
        worker_count = len(self.history.setup.worker_hosts)
        return PREPARATION_SECONDS + PREPARATION_SECONDS_PER_WORKER * worker_count

    def wait_for_convergence(self) -> None:
        self._publish_with_probes(None, get_time() + self._preparation_seconds).result()

    def run_schedule(
        self,
        pool: Pool,
        load_profiles: Sequence[LoadProfile],
        update_kinds: Sequence[str],
        start_time: float,
        interval_seconds: float,
        steady_seconds: float,
        other_interval_seconds: float,
    ) -> None:
        """Publish version 1, then update `index` at `start_time + index * interval_seconds`.

        A `start_time` of 0 is the earliest possible one. `pool` needs a process for each of
        `load_profiles`, and two more.
        """
        setup, config = self.history.setup, load_config()
        self.training.has_uniform_updates = True
        self.wait_for_convergence()
        hosts = wait_until(self._read_hosts, "the roster had every worker")
        agent_zones = {host["address"]: host["zone"] for host in hosts}
        self.history.add_record(
            Zones(worker_zones={w["address"]: h["zone"] for h in hosts for w in h["workers"]})
        )
        self.start_load(read_interval_seconds=1e6)  # A fetch would compete with the updates.
        self.start_other_models(other_interval_seconds)
        earliest_time = get_time() + WARMUP_SECONDS + steady_seconds + self._preparation_seconds
        if 0 < start_time < earliest_time:
            raise SystemExit(f"{start_time=:.1f} is before {earliest_time=:.1f}")
        start_time = start_time or earliest_time
        print(f"publishing from unix_seconds={start_time:.1f}", flush=True)
        starts = [start_time + index * interval_seconds for index in range(len(update_kinds) + 1)]
        clock_offset = get_time() - time.monotonic()
        baseline_time = start_time - self._preparation_seconds - steady_seconds
        span = baseline_time - clock_offset, starts[-1] - clock_offset
        workers = list(setup.worker_hosts)
        step_rates = pool.apply_async(run_in_child, (read_step_rates, config, workers, *span))
        read_seconds = [start - self._preparation_seconds / 2 - clock_offset for start in starts]
        copies = pool.apply_async(
            run_in_child, (read_zone_copies, config, agent_zones, read_seconds)
        )
        loads = [
            pool.apply_async(run_in_child, (run_load, config, load_setup, profile, span[1]))
            for number, profile in enumerate(load_profiles, 1)
            for load_setup in [msgspec.structs.replace(setup, seed=-setup.seed * 1000 - number)]
        ]
        probes = {}
        for kind, start in zip(update_kinds, starts, strict=False):
            future = self._publish_with_probes(kind == "dense", start)
            probes[self.training.head_version] = future
        timeout_seconds = starts[-1] - get_time() + CHILD_TIMEOUT_SECONDS
        rates = step_rates.get(timeout_seconds)
        for load in loads:
            for record in load.get(timeout_seconds):
                self.history.add_record(record)
        # The probes' own steps must not hide a loss of throughput.
        probe_times = [seconds for future in probes.values() for seconds in future.result()]
        bin_edges = baseline_time + np.arange(len(rates) + 1) * SAMPLE_INTERVAL_SECONDS
        rates -= np.histogram(probe_times, bin_edges)[0] / SAMPLE_INTERVAL_SECONDS
        baseline = select_rates(rates, 0, steady_seconds)
        steady_rate = float(baseline.mean())
        updates = zip(probes, starts, copies.get(timeout_seconds), strict=False)
        for version, start, (update_bytes, zone_copies) in updates:
            window = select_rates(rates, start - baseline_time, interval_seconds)
            self.history.add_record(
                UpdateCounters(
                    version=version,
                    update_bytes=update_bytes,
                    zone_copies=zone_copies,
                    worst_second_share=round(find_worst_window(window) / steady_rate, 3),
                    baseline_worst_second_share=round(find_worst_window(baseline) / steady_rate, 3),
                    baseline_steps_per_second=round(steady_rate),
                )
            )
        samples = {"start_time": baseline_time, "steps_per_second": rates.round().tolist()}
        (self._output_directory / "throughput.json").write_text(json.dumps(samples))

    def _read_hosts(self) -> list[dict] | None:
        output, _ = self.run_command("status", "--json", self._model_option)
        hosts = json.loads(output)["hosts"] if output else []
        workers = {worker["address"] for host in hosts for worker in host["workers"]}
        return hosts if workers >= self.history.setup.worker_hosts.keys() else None

    def _publish_with_probes(self, is_dense: bool | None, start_time: float) -> Future[list[float]]:
        time.sleep(max(0.0, start_time - self._preparation_seconds - get_time()))
        gc.collect()
        gc.freeze()  # A collection of the whole history would delay the probes' timestamps.
        probes = self.submit_coroutine(self._record_probes(self.training.head_version + 1))
        self.training.earliest_start_time = start_time
        version = self.publish_versions(is_dense=is_dense)
        print(f"published {version=} at unix_seconds={get_time():.1f}", flush=True)
        return probes

    async def _record_probes(self, version: int) -> list[float]:
        """Record each worker's first token on `version` or a later one, and return their times."""
        start, workers = get_time(), list(self.history.setup.worker_hosts)
        is_in_place = self.history.setup.is_in_place
        timeout_seconds = IN_PLACE_PROBE_TIMEOUT_SECONDS if is_in_place else PROBE_TIMEOUT_SECONDS
        async with ActivationProbes(load_config(), workers, version) as probes:
            placement_seconds = get_time() - start
            results = await probes.collect_results(self._preparation_seconds + timeout_seconds)
        clock_offset, times = get_time() - time.monotonic(), []
        for worker, (seed, arrival_seconds, response) in results.items():
            times.append(end := arrival_seconds + clock_offset)
            self.history.add_record(
                Completion(
                    address=worker,
                    prompt=PROBE_PROMPT,
                    seed=seed,
                    max_tokens=1,
                    is_stream=False,
                    min_weight_version=version,
                    status=200,
                    labels=[(response["weight_version"], response["weight_digest"])],
                    reported_models=[response["weight_model"]],
                    token_ids=response["choices"][0]["token_ids"],
                    start=start,
                    first_token_time=end,
                    last_token_time=end,
                    end=end,
                    outcome="finished",
                )
            )
        missing_count = len(workers) - len(results)
        print(f"probes of {version=}: {placement_seconds=:.1f} {missing_count=}", flush=True)
        return times


def divide_load(profile: LoadProfile, process_count: int) -> list[LoadProfile]:
    """Requests straight to an unreachable worker would stall, and so lower the throughput."""
    profile = replace(profile, worker_client_count=0, evaluation_client_count=0)
    return [profile.divide_clients(process_count)] * process_count
