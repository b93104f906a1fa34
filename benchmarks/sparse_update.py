"""Times sparse updates from the learner's call to a token, on one host with three origins.

    taskset -c 0-16 python benchmarks/sparse_update.py --model-mib 8300 --host-cores 0-7

Every option goes to `weightcast bench`. Each figure is `median (minimum-maximum)` in seconds.
The benchmark keeps the last core for itself, so the example leaves the learner eight.
"""

import json
import subprocess
import sys

from targets import format_spread

BENCH_OPTIONS = ("--json", "--agent-count=1", "--update=sparse", "--baseline-seconds=2")


def main() -> None:
    command = [sys.executable, "-m", "weightcast", "bench", *BENCH_OPTIONS, *sys.argv[1:]]
    result = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    versions = [item for item in result["versions"] if item["kind"] == "sparse"]
    columns = {
        name: [item[f"{name}_seconds"] for item in versions]
        for name in ("blocked", "commit", "activation", "learner_cpu")
        if f"{name}_seconds" in versions[0]  # 4932f74 reports no CPU time.
    }
    cells = [f"{name} {format_spread(values)}" for name, values in columns.items()]
    print("; ".join([*cells, f"one memcpy {result['memcpy_seconds']:.3f}"]))


if __name__ == "__main__":
    main()
