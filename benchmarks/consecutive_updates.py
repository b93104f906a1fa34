"""P7 and P4 over consecutive updates of every kind, on 8 saturated one-core hosts. Needs root.

    python benchmarks/consecutive_updates.py --output result.json [BENCH OPTION...]

Each update prints its kind's initial, its activation seconds, and for its worst second the
throughput, the steal time and the control's throughput, in percent. Throughput is relative to the
higher of the first and the last baseline. The exit status is 1 if an update fails or is undecided.
"""

import argparse
import json
import random
import subprocess
import sys
from pathlib import Path

from weightcast.devtools.bench.workload import UpdateKind
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND

MIN_THROUGHPUT_SHARE = 0.85
MAX_ACTIVATION_SECONDS = 25.0
BENCH_OPTIONS = (
    *("--agent-count=8", "--host-cores=0-7", "--link-mbit=1000", "--step-interval-seconds=0"),
    *("--version-count=1", "--audit-stride=100"),
)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument(
        "--counts", type=int, nargs=4, default=[10, 10, 30, 10], help=", ".join(UpdateKind)
    )
    parser.add_argument("--order-seed", type=int, default=0)
    arguments, bench_options = parser.parse_known_args()
    counts = zip(UpdateKind, arguments.counts, strict=True)
    updates = [f"--update={kind}" for kind, count in counts for _ in range(count)]
    random.Random(arguments.order_seed).shuffle(updates)
    options = [*BENCH_OPTIONS, *updates, f"--output={arguments.output}", *bench_options]
    subprocess.run([*WEIGHTCAST_COMMAND, "bench", *options], stdout=sys.stderr, check=True)
    result = json.loads(arguments.output.read_text())
    versions, final_share = result["versions"], result["throughput"]["final_baseline_share"]
    # Slot allocation lowers the first baseline, so the higher one is the steady state.
    steady_share = max(final_share, 1.0)
    for version in versions:
        conditions = version["conditions"]
        shares = (
            version["worst_window_share"] / steady_share,
            conditions["steal_share"],
            conditions["control_share"],
        )
        cells = (f"{100 * share:.1f}" for share in shares)
        print(version["kind"][0], f"{version['activation_seconds']:.1f}", *cells)
    min_share = MIN_THROUGHPUT_SHARE * steady_share
    decided_shares = [version["conditions"]["worst_decided_share"] for version in versions]
    failed_count = sum(s is not None and s < min_share for s in decided_shares)
    undecided_count = -failed_count + sum(
        share is None or version["worst_window_share"] < min_share
        for version, share in zip(versions, decided_shares, strict=True)
    )
    slowest_seconds = max(version["activation_seconds"] for version in versions)
    print(f"update_count={len(versions)}", end=" ")
    print(f"{failed_count=} {undecided_count=} {slowest_seconds=:.1f}")
    steal_share = result["throughput"]["baseline_steal_share"]
    print(f"baseline: steal time {steal_share:.1%}; {final_share:.1%} after the last update")
    return int(failed_count + undecided_count > 0 or slowest_seconds >= MAX_ACTIVATION_SECONDS)


if __name__ == "__main__":
    sys.exit(main())
