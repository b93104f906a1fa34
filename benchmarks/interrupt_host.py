"""Kills or pauses one host's processes in mid-transfer, for fault runs on separate machines.

    python benchmarks/interrupt_host.py --agent 127.0.0.1:7001 --version 8 --mib 86 LOG_DIRECTORY

LOG_DIRECTORY holds the .pid files that start_machine.sh wrote.
"""

import argparse
import os
import signal
import time
import urllib.request
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

POLL_SECONDS = 0.05
TIMEOUT_SECONDS = 1800


def wait_for_metric(agent: str, name: str, minimum: float) -> dict[str, float]:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with urllib.request.urlopen(f"http://{agent}/metrics", timeout=30) as response:
            families = text_string_to_metric_families(response.read().decode())
        values = {sample.name: sample.value for family in families for sample in family.samples}
        if values[name] >= minimum:
            return values
        time.sleep(POLL_SECONDS)
    raise SystemExit(f"{name} stayed below {minimum} for {TIMEOUT_SECONDS} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--agent", required=True, help="HOST:PORT of a running agent")
    parser.add_argument("--version", type=int, required=True, help="the transfer to interrupt")
    parser.add_argument("--mib", type=float, required=True, help="received before the fault")
    parser.add_argument("--pause-seconds", type=float, help="pause instead of killing")
    options = parser.parse_args()
    name = "weightcast_agent_downloaded_bytes_total"
    values = wait_for_metric(options.agent, "weightcast_agent_current_version", options.version - 1)
    wait_for_metric(options.agent, name, values[name] + options.mib * 2**20)
    process_ids = [int(path.read_text()) for path in options.log_directory.glob("*.pid")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP if options.pause_seconds else signal.SIGKILL)
    if options.pause_seconds:
        time.sleep(options.pause_seconds)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


if __name__ == "__main__":
    main()
