"""Times versions that several ranks publish to a running cluster, under load.

    driver.py --listen HOST:PORT --gateways A --workers B,C --size-gb 140 --rank-count 16 ...
    rank.py HOST:PORT RANK        # On each of the learner's machines.

An activation starts when the driver tells the ranks to publish, and ends with the slowest worker's
first token, so one clock measures it. Afterward the ranks check every token against their tensors.
"""

import argparse
import asyncio
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
from exchange import Exchange, Output, Plan, RankTiming, Verdict

from weightcast.config import load_config
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.bench.http_client import create_session
from weightcast.devtools.bench.load import REQUEST_TIMEOUT_SECONDS, Outcome, StartLoad, StopLoad
from weightcast.devtools.bench.probes import PROBE_PROMPT, ActivationProbes
from weightcast.devtools.bench.target import LOCAL_HOST
from weightcast.devtools.bench.throughput import FleetCounters, find_worst_window
from weightcast.devtools.bench.workload import LoadSpec, UpdateKind

HTTP_TIMEOUT_SECONDS = 10.0
WARMUP_SECONDS = 3.0


class Driver:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._workers = arguments.workers.split(",")
        self._config = load_config()
        self._plan = Plan(
            round(arguments.size_gb * 1e9),
            arguments.rank_count,
            arguments.partition_count,
            arguments.partition_by_stage,
            [UpdateKind.DENSE, *map(UpdateKind, arguments.updates.split(","))],
            arguments.seed,
            arguments.timeout_seconds,
        )
        self._exchange = Exchange(arguments.listen, is_driver=True)
        self._exchange.set_value("plan", self._plan)
        self._versions: list[dict] = []
        self._records: list[dict] = []
        self._head_version = 0

    async def run(self) -> dict:
        async with create_session(self._config, HTTP_TIMEOUT_SECONDS) as session:
            counters = FleetCounters(self._config, session, self._workers)
            await counters.collect(self._workers)
            if counters.last_errors:
                sys.exit(f"workers do not answer: {counters.last_errors}")
            histories = counters.histories.values()
            self._head_version = max(history.latest.current_version or 0 for history in histories)
            await self._measure_version(0, time.monotonic())
            baseline_seconds, end_seconds, outcomes = await self._publish_under_load(counters)
        starts = [version["start_seconds"] for version in self._versions[1:]]
        baseline = counters.compute_rates(self._workers, baseline_seconds, starts[0])
        for version, end in zip(self._versions[1:], [*starts[1:], end_seconds], strict=True):
            rates = counters.compute_rates(self._workers, version["start_seconds"], end)
            version["worst_window_share"] = find_worst_window(rates) / float(baseline.mean())
            version["mean_share"] = float(rates.mean() / baseline.mean())
        commit_times = [item["start_seconds"] + item["commit_seconds"] for item in self._versions]
        rates = counters.compute_rates(self._workers, baseline_seconds, end_seconds)
        return {
            "plan": self._plan,
            "versions": self._versions,
            "baseline_steps_per_second": float(baseline.mean()),
            "baseline_worst_window_share": find_worst_window(baseline) / float(baseline.mean()),
            "outcome_counts": Counter(outcome.error_code or "completed" for outcome in outcomes),
            "counts_by_publishes_spanned": Counter(
                sum(item.start_seconds < seconds < item.end_seconds for seconds in commit_times)
                for item in outcomes
            ),
            "samples_start_seconds": baseline_seconds,
            "samples": rates.round().tolist(),
        }

    async def verify_outputs(self) -> dict:
        outputs = {(version["version"], version["digest"]): [] for version in self._versions}
        for record in self._records:
            request, response = record["request"], record["response"]
            if "error" not in response:
                outputs[response["weight_version"], response["weight_digest"]].append(
                    Output(
                        request["prompt"],
                        request["seed"],
                        response["engine_parameters"]["step_read_bytes"],
                        response["choices"][0]["token_ids"],
                    )
                )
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

    async def _publish_under_load(self, counters: FleetCounters) -> tuple[float, float, list]:
        """Return the start of the baseline, the end of the last period, and the outcomes."""
        arguments = self._arguments
        spec = LoadSpec(
            concurrency=arguments.concurrency,
            median_tokens=arguments.median_tokens,
            max_tokens=arguments.max_tokens,
            seed=arguments.seed,
        )
        load = ChildProcess("weightcast.devtools.bench.load", LOCAL_HOST, os.environ, os.getpgrp())
        with tempfile.NamedTemporaryFile() as records_file:
            await self._gather_values("ready/1")
            await asyncio.sleep(WARMUP_SECONDS)  # The gateways learn of the first version.
            start = StartLoad(spec, 0, arguments.gateways.split(","), records_file.name)
            await load.call(start, type(None), REQUEST_TIMEOUT_SECONDS)
            baseline_seconds = time.monotonic() + WARMUP_SECONDS
            next_seconds = baseline_seconds + arguments.baseline_seconds
            for step in range(1, len(self._plan.kinds)):
                await self._measure_version(step, next_seconds)
                await counters.collect(self._workers)
                next_seconds = self._versions[-1]["start_seconds"] + arguments.interval_seconds
            await asyncio.sleep(arguments.baseline_seconds)
            end_seconds = time.monotonic()
            self._exchange.set_value("end")
            outcomes = await load.call(StopLoad(), list[Outcome], REQUEST_TIMEOUT_SECONDS)
            load.close()
            await counters.collect(self._workers)
            self._records += map(msgspec.json.decode, records_file)
        return baseline_seconds, end_seconds, outcomes

    async def _gather_values(self, key: str, value_type: object = None) -> list:
        return [
            await asyncio.to_thread(self._exchange.wait_for_value, f"{key}/{rank}", value_type)
            for rank in range(self._plan.rank_count)
        ]

    async def _measure_version(self, step: int, earliest_seconds: float) -> None:
        version = self._head_version + step + 1
        await self._gather_values(f"ready/{step}")
        await asyncio.sleep(earliest_seconds - 1 - time.monotonic())
        async with ActivationProbes(self._config, self._workers, version) as probes:
            await asyncio.sleep(max(0.25, earliest_seconds - time.monotonic()))
            start_seconds, start_unix_seconds = time.monotonic(), time.time()
            self._exchange.set_value(f"start/{step}")
            timings = await self._gather_values(f"timing/{step}", RankTiming)
            # A worker that has not answered by the next publish is reported without a time.
            limit_seconds = self._arguments.interval_seconds if step else self._plan.timeout_seconds
            remaining_seconds = start_seconds + limit_seconds - 2 - time.monotonic()
            replies = await probes.collect_results(max(remaining_seconds, HTTP_TIMEOUT_SECONDS))
        if {timing.version for timing in timings} != {version}:
            sys.exit(f"the ranks published version {timings[0].version}, expected {version}")
        self._records += [
            {"request": {"prompt": PROBE_PROMPT, "seed": reply.seed}, "response": reply.response}
            for reply in replies.values()
        ]
        worker_seconds = dict.fromkeys(self._workers) | {
            worker: reply.arrival_seconds - start_seconds
            for worker, reply in replies.items()
            if reply.response["weight_version"] == version
        }
        result = {
            "version": version,
            "kind": self._plan.kinds[step],
            "worker_seconds": worker_seconds,
            "blocked_seconds": max(timing.blocked_seconds for timing in timings),
            "commit_seconds": max(timing.commit_seconds for timing in timings),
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
    parser.add_argument("--workers", required=True, help="each replica's worker of partition 0")
    parser.add_argument("--size-gb", type=float, required=True)
    parser.add_argument("--rank-count", type=int, required=True)
    parser.add_argument("--partition-count", type=int, default=1)
    parser.add_argument("--partition-by-stage", action="store_true", help="default: spread evenly")
    parser.add_argument("--updates", default="sparse,sparse,sparse,dense,sparse,sparse,sparse")
    parser.add_argument("--interval-seconds", type=float, default=90)
    parser.add_argument("--baseline-seconds", type=float, default=20)
    parser.add_argument("--timeout-seconds", type=float, default=400, help="of one publish")
    parser.add_argument("--concurrency", type=int, default=200)
    parser.add_argument("--median-tokens", type=int, default=300)
    parser.add_argument("--max-tokens", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, required=True, help="the result, as JSON")
    return parser.parse_args()


async def main() -> None:
    arguments = parse_arguments()
    driver = Driver(arguments)
    result = await driver.run()
    arguments.output.write_bytes(msgspec.json.encode(result))
    result |= await driver.verify_outputs()
    arguments.output.write_bytes(msgspec.json.encode(result))
    shares = [round(version["worst_window_share"], 3) for version in result.pop("versions")[1:]]
    del result["samples"]
    print(msgspec.json.encode(result | {"worst_window_shares": shares}).decode())
    step_counts = result["checked_steps_by_partition"]
    if result["mismatch_count"] or sum(step_counts) != result["token_count"] or 0 in step_counts:
        sys.exit("a token is wrong or unchecked, or a partition was never read")


if __name__ == "__main__":
    asyncio.run(main())
