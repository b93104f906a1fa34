"""Runs seeded simulations of a whole cluster. It exits with status 1 if any finds a violation.

python -m tests.simulation --seed-count 1000        Random faults, on every core.
python -m tests.simulation --seed 17 --verbose      One run again, with every process's log.
python -m tests.simulation transfer_campaign        Faults during transfers, without requests.
python -m tests.simulation storage_campaign         An archive URL, its faults and takeovers.
python -m tests.simulation model_campaign           Two models and two adapters.
"""

import argparse
import os
import random
import resource
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec

from tests.simulation.results import Run
from tests.simulation.system_calls import install_system_calls


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", default=["campaign"], metavar="SCENARIO[:DEFECT]")
    parser.add_argument("--seed", type=int, default=0, help="The first seed.")
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--core-count", type=int, help="The default is every core.")
    parser.add_argument("--verbose", action="store_true", help="Log to standard error.")
    parser.add_argument("--json", action="store_true", help="Print one result per line.")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    runs = [
        Run(name.partition(":")[0], seed, name.partition(":")[2] or None)
        for seed in range(arguments.seed, arguments.seed + arguments.seed_count)
        for name in arguments.scenarios
    ]
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cores = list(os.sched_getaffinity(0))
    random.shuffle(cores)  # Concurrent commands then rarely share one.
    cores = cores[: arguments.core_count]
    totals: Counter[str] = Counter()
    # On tmpfs, a directory lists its entries in an order that depends only on their creation.
    with tempfile.TemporaryDirectory(prefix="weightcast-simulation-", dir="/dev/shm") as directory:
        install_system_calls()
        from tests.simulation.runner import run_simulations

        for result in run_simulations(runs, Path(directory), cores, arguments.verbose):
            totals.update(result.counts, run=1, failed_run=int(bool(result.violations)))
            totals["cpu_seconds"] += result.cpu_seconds
            if arguments.json:
                print(msgspec.json.encode(result).decode(), flush=True)
            else:
                print(f"{result.run} {result.trace_hash} cpu_seconds={result.cpu_seconds:.2f}")
                for violated_property, message in result.violations.items():
                    print(f"  VIOLATION of {violated_property}: {message}")
                sys.stdout.flush()
    if not arguments.json:
        print("\n".join(f"{count:>14,.0f} {name}" for name, count in sorted(totals.items())))
    return int(totals["failed_run"] > 0)


if __name__ == "__main__":
    sys.exit(main())
