import contextlib
from collections.abc import Iterator

import pytest

from tests.support.cluster import StartCluster
from weightcast.cluster.local import ClusterSpec, LocalCluster


@pytest.fixture
def start_cluster(monkeypatch: pytest.MonkeyPatch) -> Iterator[StartCluster]:
    """Start a cluster from `ClusterSpec` fields, and export its `WEIGHTCAST_*` variables.

    The end of each process's log appears in the report of a failed test.
    """

    def print_logs(cluster: LocalCluster) -> None:
        for process in cluster.processes:
            print(f"--- {process.name} {process.address}\n{process.read_log(30)}")

    with contextlib.ExitStack() as stack:

        def start(**spec_fields) -> LocalCluster:
            cluster = stack.enter_context(LocalCluster(ClusterSpec(**spec_fields)))
            stack.callback(print_logs, cluster)
            for name, value in cluster.variables.items():
                monkeypatch.setenv(name, value)
            return cluster

        yield start
