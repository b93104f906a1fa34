"""Changes the scheduling of an agent's threads before each sparse update of one run. Needs root.

    taskset -c 0-16 python experiments/thread_scheduling/compare_policies.py \
        --model-mib 4200 --host-cores 0-7 --version-count 19

Every option goes to `weightcast bench`. For each variant it prints, by update, the seconds from
the commit to the token, and the seconds that the host's rebuilds ran, waited for a core and slept.
See journal/pacing-signal.md.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VARIANTS = (
    "batch nice",
    "nice",
    "",
    "pinned",
    "batch nice pinned",
    "short_interval",
)
BENCH_OPTIONS = (
    *("--json", "--agent-count=1", "--update=sparse", "--baseline-seconds=1", "--audit-stride=50"),
    *("--median-tokens=10", "--max-tokens=20", "--publish-interval-seconds=1.5"),
)


def apply_variant(words: list[str], cores: list[int]) -> None:
    sys.setswitchinterval(0.0003 if "short_interval" in words else 0.005)
    policy, pool_index = os.SCHED_BATCH if "batch" in words else os.SCHED_OTHER, 0
    for thread in threading.enumerate():
        os.sched_setscheduler(thread.native_id, policy, os.sched_param(0))
        if "Stream" in thread.name:
            os.setpriority(os.PRIO_PROCESS, thread.native_id, 10 * ("nice" in words))
        if thread.name.startswith("weightcast-chunk"):
            own_cores = [cores[pool_index % len(cores)]] if "pinned" in words else cores
            os.sched_setaffinity(thread.native_id, own_cores)
            pool_index += 1


def install_variants() -> None:
    from weightcast.agent.updater import Updater

    start_download = Updater._start_download

    def start_with_variant(updater, data):
        variant = VARIANTS[(updater._host.current_version + 1) % len(VARIANTS)]
        apply_variant(variant.split(), sorted(os.sched_getaffinity(0)))
        return start_download(updater, data)

    Updater._start_download = start_with_variant


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "calls.jsonl")
        Path(directory, "sitecustomize.py").write_text(
            "import compare_policies, update_profile\n"
            f"compare_policies.install_variants(); update_profile.trace_steps({str(path)!r})"
        )
        paths = f"{directory}:{Path(__file__).resolve().parent}:{ROOT / 'benchmarks'}"
        command = [sys.executable, "-m", "weightcast", "bench", *BENCH_OPTIONS, *sys.argv[1:]]
        output = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": paths})
        calls = list(map(json.loads, path.read_text().splitlines()))
    versions, rows = json.loads(output)["versions"][1:], {name: [] for name in VARIANTS}
    starts = [call[1] for call in calls if call[0] == "learner: blocked"][-len(versions) :]
    for start, version in zip(starts, versions, strict=True):
        end = start + version["activation_seconds"]
        own = [
            call[3:6] for call in calls if call[0] == "host: rebuild" and start <= call[1] <= end
        ]
        totals = "/".join(f"{sum(column):.1f}" for column in zip(*own, strict=True))
        lag_seconds = version["activation_seconds"] - version["commit_seconds"]
        rows[VARIANTS[version["version"] % len(VARIANTS)]].append(f"{lag_seconds:.2f} ({totals})")
    for name, cells in rows.items():
        print(f"{name or 'neither':20}", *cells)


if __name__ == "__main__":
    main()
