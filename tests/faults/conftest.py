from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.faults.cluster import MISSING_PRIVILEGES, has_privileges
from tests.faults.harness import Harness, Scenario, StartScenario, start_harness


@pytest.fixture
def start_scenario(tmp_path: Path) -> Iterator[StartScenario]:
    """Start a harness from `Scenario` fields. A failed test's report shows the logs' ends."""

    def print_logs() -> None:
        print(f"history and logs: {tmp_path}")
        for log_path in sorted(tmp_path.glob("*.log")):
            lines = log_path.read_text(errors="replace").splitlines()
            print(f"--- {log_path.name}", *lines[-12:], sep="\n")

    with ExitStack() as stack:

        def start(**fields) -> Harness:
            scenario = Scenario(**fields)
            if (scenario.link_mbit or scenario.disk_bytes) and not has_privileges():
                pytest.skip(MISSING_PRIVILEGES)
            stack.callback(print_logs)
            return stack.enter_context(start_harness(scenario, tmp_path))

        yield start
