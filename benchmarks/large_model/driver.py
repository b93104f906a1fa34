"""Times versions that several ranks publish to a running cluster with an empty log, under load.

    driver.py --listen HOST:PORT --gateways A --workers B,C --size-gb 140 --rank-count 16 ...
    rank.py HOST:PORT RANK        # On each of the learner's machines.
    python -m tests.faults check OUTPUT_DIRECTORY --skip-tokens --fault-file FAULTS

An activation starts when the driver tells the ranks to publish, and ends with the slowest worker's
first token, so one clock measures it. Afterward the ranks check every token against their tensors,
and the history checker does the rest. Run the driver with the repository's root in PYTHONPATH.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import uvloop
from exchange import Exchange, Output, Plan, RankTiming, Update, Verdict, format_request_id

from tests.faults.clients import RecordingClient
from tests.faults.history import (
    Completion,
    History,
    LogRead,
    Publish,
    Setup,
    get_time,
    group_replicas,
)
from tests.faults.recorder import parse_entries
from tests.faults.reference import Content
from tests.faults.workload import LoadProfile, Workload
from weightcast.config import load_config
from weightcast.devtools.bench.http_client import create_session
from weightcast.devtools.bench.probes import PROBE_PROMPT, ActivationProbes
from weightcast.devtools.bench.throughput import FleetCounters, find_worst_window
from weightcast.devtools.bench.workload import UpdateKind
from weightcast.system.tasks import cancel_tasks

HTTP_TIMEOUT_SECONDS = 10.0
WARMUP_SECONDS = 3.0


def parse_update(text: str) -> Update:
    """Parse `KIND` or `KIND:PERCENT_CHANGED`."""
    kind, _, percent = text.partition(":")
    return Update(UpdateKind(kind), float(percent or 1) / 100)


class Driver:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        machines = {worker: worker.rpartition(":")[0] for worker in arguments.workers.split(",")}
        self._config = load_config()
        self._plan = Plan(
            round(arguments.size_gb * 1e9),
            arguments.rank_count,
            arguments.partition_count,
            arguments.partition_by_stage,
            [Update(UpdateKind.DENSE), *map(parse_update, arguments.updates.split(","))],
            arguments.seed,
            arguments.timeout_seconds,
            arguments.trust_hosts,
        )
        self._exchange = Exchange(arguments.listen, is_driver=True)
        self._exchange.set_value("plan", self._plan)
        self._versions: list[dict] = []
        self._probe_outputs: list[tuple[int, Output]] = []
        setup = Setup(
            origins=list(self._config.origins),
            gateways=arguments.gateways.split(","),
            model_bytes=self._plan.size_bytes,
            seed=arguments.seed,
            rank_count=arguments.rank_count,
            **group_replicas(machines, arguments.partition_count),
        )
        self._workers = list(setup.worker_hosts)
        self.history = History(setup, arguments.output_directory / "history.jsonl")

    async def run(self) -> dict:
        async with create_session(self._config, HTTP_TIMEOUT_SECONDS) as session:
            counters = FleetCounters(self._config, session, self._workers)
            await counters.collect(self._workers)
            if counters.last_errors:
                sys.exit(f"workers do not answer: {counters.last_errors}")
            await self._measure_version(0, time.monotonic())
            baseline_seconds, end_seconds = await self._publish_under_load(counters)
        starts = [version["start_seconds"] for version in self._versions[1:]]
        baseline = counters.compute_rates(self._workers, baseline_seconds, starts[0])
        for version, end in zip(self._versions[1:], [*starts[1:], end_seconds], strict=True):
            rates = counters.compute_rates(self._workers, version["start_seconds"], end)
            version["worst_window_share"] = find_worst_window(rates) / float(baseline.mean())
            version["mean_share"] = float(rates.mean() / baseline.mean())
        commit_times = [publish.end for publish in self.history.get_records(Publish)]
        gateways = self.history.setup.gateways
        requests = [c for c in self.history.get_records(Completion) if c.address in gateways]
        rates = counters.compute_rates(self._workers, baseline_seconds, end_seconds)
        return {
            "plan": self._plan,
            "versions": self._versions,
            "baseline_steps_per_second": float(baseline.mean()),
            "baseline_worst_window_share": find_worst_window(baseline) / float(baseline.mean()),
            "outcome_counts": Counter(item.error_code or item.outcome for item in requests),
            "counts_by_publishes_spanned": Counter(
                sum(item.start < seconds < item.end for seconds in commit_times)
                for item in requests
            ),
            "samples_start_seconds": baseline_seconds,
            "samples": rates.round().tolist(),
        }

    async def verify_outputs(self) -> dict:
        outputs = {version["version"]: [] for version in self._versions}
        for version, output in self._probe_outputs:
            outputs[version].append(output)
        for item in self.history.get_records(Completion):
            if item.token_ids and not item.is_resume_altered:
                step_read_bytes = self.history.setup.step_read_bytes
                output = Output(item.prompt, item.seed, step_read_bytes, item.output_token_ids)
                outputs[item.version].append(output)
        verdicts = []
        for step, version_outputs in enumerate(outputs.values()):
            self._exchange.set_value(f"outputs/{step}", version_outputs)
            verdicts += await self._gather_values(f"verdict/{step}", Verdict)
        step_counts = zip(*(verdict.step_counts for verdict in verdicts), strict=True)
        return {
            "output_count": sum(map(len, outputs.values())),
            "token_count": sum(len(o.token_ids) for items in outputs.values() for o in items),
            "checked_steps_by_partition": list(map(sum, step_counts)),
            "mismatch_count": sum(verdict.mismatch_count for verdict in verdicts),
        }

    async def _publish_under_load(self, counters: FleetCounters) -> tuple[float, float]:
        """Return the start of the baseline and the end of the last period."""
        arguments = self._arguments
        profile = LoadProfile(
            gateway_client_count=arguments.concurrency,
            worker_client_count=0,
            session_client_count=arguments.concurrency // 16,
            long_client_count=arguments.long_client_count,
            min_token_count=arguments.min_tokens,
            max_token_count=arguments.max_tokens,
            step_interval_seconds=arguments.step_interval_seconds,
            probe_interval_seconds=0.5,
        )
        client = RecordingClient(
            self.history,
            self._config.require_secret("api_key"),
            profile.step_interval_seconds,
            os.environ.get("WEIGHTCAST_TLS_CA_FILE"),
        )
        await self._gather_values("ready/1")
        await asyncio.sleep(WARMUP_SECONDS)  # The gateways learn of the first version.
        load = asyncio.create_task(Workload(self.history, client, profile).run())
        baseline_seconds = time.monotonic() + WARMUP_SECONDS
        next_seconds = baseline_seconds + arguments.baseline_seconds
        for step in range(1, len(self._plan.updates)):
            await self._measure_version(step, next_seconds)
            await counters.collect(self._workers)
            next_seconds = self._versions[-1]["start_seconds"] + arguments.interval_seconds
        await asyncio.sleep(arguments.final_seconds)
        end_seconds = time.monotonic()
        await counters.collect(self._workers)
        await cancel_tasks([load])
        await client.close()
        self._exchange.set_value("end")
        await asyncio.to_thread(self._read_log)
        return baseline_seconds, end_seconds

    def _read_log(self) -> None:
        start, command = get_time(), [sys.executable, "-m", "weightcast", "versions", "--json"]
        entries = parse_entries(subprocess.check_output(command, timeout=HTTP_TIMEOUT_SECONDS))
        self.history.add_record(LogRead(start=start, end=get_time(), entries=entries))

    async def _gather_values(self, key: str, value_type: object = None) -> list:
        return [
            await asyncio.to_thread(self._exchange.wait_for_value, f"{key}/{rank}", value_type)
            for rank in range(self._plan.rank_count)
        ]

    async def _measure_version(self, step: int, earliest_seconds: float) -> None:
        version = step + 1
        await self._gather_values(f"ready/{step}")
        await asyncio.sleep(earliest_seconds - 1 - time.monotonic())
        async with ActivationProbes(self._config, self._workers, version) as probes:
            await asyncio.sleep(max(0.25, earliest_seconds - time.monotonic()))
            start_seconds, start_unix_seconds = time.monotonic(), get_time()
            self._exchange.set_value(f"start/{step}")
            timings = await self._gather_values(f"timing/{step}", RankTiming)
            self.history.add_record(
                Publish(
                    publisher="ranks",
                    request_id=format_request_id(step),
                    content=Content(step),
                    start=start_unix_seconds,
                    end=get_time(),
                    version=timings[0].version,
                    digest=timings[0].digest,
                )
            )
            # A worker that has not answered by the next publish is reported without a time.
            limit_seconds = self._arguments.interval_seconds if step else self._plan.timeout_seconds
            remaining_seconds = start_seconds + limit_seconds - 2 - time.monotonic()
            replies = await probes.collect_results(max(remaining_seconds, HTTP_TIMEOUT_SECONDS))
        if {timing.version for timing in timings} != {version}:
            sys.exit(f"the ranks published version {timings[0].version}, expected {version}")
        for seed, _, response in replies.values():
            step_read_bytes = response["engine_parameters"]["step_read_bytes"]
            output = Output(
                PROBE_PROMPT, seed, step_read_bytes, response["choices"][0]["token_ids"]
            )
            self._probe_outputs.append((response["weight_version"], output))
        worker_seconds = dict.fromkeys(self._workers) | {
            worker: reply.arrival_seconds - start_seconds
            for worker, reply in replies.items()
            if reply.response["weight_version"] == version
        }
        result = {
            "version": version,
            **msgspec.structs.asdict(self._plan.updates[step]),
            "worker_seconds": worker_seconds,
            "blocked_seconds": max(timing.blocked_seconds for timing in timings),
            "commit_seconds": max(timing.commit_seconds for timing in timings),
            "rank_blocked_seconds": [round(timing.blocked_seconds, 2) for timing in timings],
            "rank_cpu_seconds": [round(timing.cpu_seconds, 1) for timing in timings],
            "encoded_bytes": sum(timing.encoded_bytes for timing in timings),
            "uploaded_bytes": sum(timing.uploaded_bytes for timing in timings),
            "max_rank_steal_share": max(timing.steal_share for timing in timings),
            "start_seconds": start_seconds,
            "start_unix_seconds": start_unix_seconds,
            "digest": timings[0].digest,
        }
        self._versions.append(result)
        print(msgspec.json.encode(result).decode(), flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--listen", required=True, help="HOST:PORT at which the ranks reach this")
    parser.add_argument("--gateways", required=True)
    parser.add_argument("--workers", required=True, help="ordered by replica, then by partition")
    parser.add_argument("--size-gb", type=float, required=True)
    parser.add_argument("--rank-count", type=int, required=True)
    parser.add_argument("--partition-count", type=int, default=1)
    parser.add_argument("--partition-by-stage", action="store_true", help="default: spread evenly")
    parser.add_argument("--trust-hosts", action="store_true", help="as in `Publisher`")
    parser.add_argument("--updates", default="sparse,sparse:4,dense", help=parse_update.__doc__)
    parser.add_argument("--interval-seconds", type=float, default=90)
    parser.add_argument("--baseline-seconds", type=float, default=20)
    parser.add_argument("--timeout-seconds", type=float, default=400, help="of one publish")
    parser.add_argument("--concurrency", type=int, default=200)
    parser.add_argument("--final-seconds", type=float, default=20, help="after the last update")
    parser.add_argument("--long-client-count", type=int, default=2, help="ask for --max-tokens")
    parser.add_argument("--min-tokens", type=int, default=170, help="the median is 1.8 times that")
    parser.add_argument("--max-tokens", type=int, default=2000)
    parser.add_argument("--step-interval-seconds", type=float, default=0.05, help="of the workers")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_args()


async def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    result_path = arguments.output_directory / "result.json"
    driver = Driver(arguments)
    result = await driver.run()
    driver.history.close()
    result_path.write_bytes(msgspec.json.encode(result))
    result |= await driver.verify_outputs()
    result_path.write_bytes(msgspec.json.encode(result))
    shares = [round(version["worst_window_share"], 3) for version in result.pop("versions")[1:]]
    del result["samples"]
    print(msgspec.json.encode(result | {"worst_window_shares": shares}).decode())
    step_counts = result["checked_steps_by_partition"]
    if result["mismatch_count"] or sum(step_counts) != result["token_count"] or 0 in step_counts:
        sys.exit("a token is wrong or unchecked, or a partition was never read")


if __name__ == "__main__":
    uvloop.run(main())
