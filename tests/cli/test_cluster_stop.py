"""`cluster up` stops its servers in order, however many signals it gets."""

import subprocess
import sys

SCRIPT = """
import signal
from unittest import mock
from weightcast.cli import cluster
from weightcast.devtools.cluster import local

def stop_servers(*groups):
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.raise_signal(signal_number)
    print("stopped")

local.LocalCluster = mock.MagicMock()
local.LocalCluster().__enter__().configure_mock(variables={}, gateway_url="url")
cluster.time = mock.Mock(sleep=lambda _: signal.raise_signal(signal.SIGINT))
cluster._stop_servers = stop_servers
cluster.start_cluster(archive_url="file:///archive")
"""


def test_second_signal_does_not_interrupt_the_stop_of_the_servers():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True, timeout=120)
    assert output.splitlines()[-1] == "stopped"
