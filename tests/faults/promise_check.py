"""Runs one fault campaign for each kind of deployment, and prints a table of their results.

It needs root, $MINIO_SERVER, 12 cores and 12 minutes. The exit status is 1 if any campaign failed.
"""

import argparse
import json
import secrets
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.cluster import MISSING_PRIVILEGES, has_privileges
from tests.faults.publishers import REPOSITORY_ROOT
from tests.support.s3 import BUCKET, MINIO

COMMON = "--fault-count 0 --output-count 0 --agent-count 4 --client-count 24"
CONTROL = "--control-versions --control-tags"
MODELS = "--other-model reference --adapter-count 2"
STORAGE = f"--archive-url s3://{BUCKET}/run"
ARCHIVE_LIMIT = "--archive-limit-mib 160 --max-pin-seconds 20"
CAMPAIGNS = {
    "models": f"{MODELS} {CONTROL} --evaluation-client-count 2",
    "storage-models": f"{STORAGE} {MODELS} {CONTROL}",
    "storage-limit": f"{STORAGE} {ARCHIVE_LIMIT} {CONTROL} --in-place",
    "ranks": f"{STORAGE} --rank-count 2",
    "one-version": f"--in-place {CONTROL} --tls --agent-count 5 --evaluation-client-count 1",
    "one-version-replicas": "--in-place --partition-count 2 --agent-count 6 --restore-origins",
    "replicas": f"--partition-count 3 --agent-count 6 {CONTROL}",
    "restores": "--restore-origins --origin-count 5 --omit-seeds",
    "archive-limit": f"{ARCHIVE_LIMIT} {CONTROL} --lease-seconds 8",
    "reload": "--engine reload --unloadable-versions",
}
FIGURES = (
    *("fault_count", "finished_output_count", "verified_token_count", "version_count"),
    *("revocation_count", "tag_change_count"),
)


def run_campaign(name: str, seed: int, options: argparse.Namespace) -> bool:
    """Print one row, with the sums over the models. Return whether the campaign passed."""
    directory, start = options.output_directory.resolve() / name, time.monotonic()
    arguments = f"{COMMON} {CAMPAIGNS[name]} --seed {seed} --min-seconds {options.min_seconds}"
    command = [sys.executable, "-m", "tests.faults", "campaign", directory, *arguments.split()]
    directory.mkdir(parents=True)
    with (report_path := directory / "report.txt").open("w") as file:
        print(arguments, file=file, flush=True)
        status = subprocess.call(command, stdout=file, stderr=file, cwd=REPOSITORY_ROOT)
    _, separator, rest = report_path.read_text().partition("\n{\n")
    figures = json.JSONDecoder().raw_decode("{" + rest)[0] if separator else {}
    models = [figures, *figures.get("other_models", {}).values()]
    sums = [sum(model.get(key, 0) for model in models) for key in FIGURES]
    result = f"FAILED: {report_path}" if status else "passed"
    print("|", " | ".join(map(str, (name, seed, *sums, round(time.monotonic() - start), result))))
    return not status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets one directory per campaign")
    parser.add_argument("--campaigns", nargs="+", choices=CAMPAIGNS, default=list(CAMPAIGNS))
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="the first")
    parser.add_argument("--min-seconds", type=float, default=180.0, help="of each one's faults")
    parser.add_argument("--parallel-count", type=int, default=5)
    options = parser.parse_args()
    if not has_privileges() or MINIO is None:
        parser.error(f"the check {MISSING_PRIVILEGES}, and minio on PATH or as $MINIO_SERVER")
    sys.stdout.reconfigure(line_buffering=True)
    print("|", " | ".join(("campaign", "seed", *FIGURES, "seconds", "result")))
    with ThreadPoolExecutor(options.parallel_count) as executor:
        tasks = [
            executor.submit(run_campaign, name, options.seed + list(CAMPAIGNS).index(name), options)
            for name in options.campaigns
        ]
    return 0 if all(task.result() for task in tasks) else 1


if __name__ == "__main__":
    sys.exit(main())
