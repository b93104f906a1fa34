"""`cluster up` stops its servers in order, however many signals it gets."""

import subprocess
import sys

import pytest

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.heartbeats import read_heartbeats
from weightcast.archive.objects.log import ArchivedLog, PredecessorState
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.origin.content.objects.ownership import find_stopped_state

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

INTERRUPTED_START_SCRIPT = """
import signal, sys, threading
from weightcast.cli import cluster
from weightcast.devtools.cluster import local

url, ip_address, phase = sys.argv[1:]
cluster.STOP_TIMEOUT_SECONDS = local.INTERRUPTED_INIT_TIMEOUT_SECONDS = 120.0
run_command, wait_for_each = local.LocalCluster.run_command, local.LocalCluster._wait_for_each
is_initialized = threading.Event()

def run_init(*arguments, **options):
    if phase == "during init":
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
    result = run_command(*arguments, **options)
    is_initialized.set()
    return result

def wait_for_processes(*arguments):
    if is_initialized.is_set():
        signal.raise_signal(signal.SIGTERM)
    wait_for_each(*arguments)

local.LocalCluster.run_command, local.LocalCluster._wait_for_each = run_init, wait_for_processes
cluster.start_cluster(archive_url=url, ip_address=ip_address, origin_count=1, agent_count=0)
"""


def test_second_signal_does_not_interrupt_the_stop_of_the_servers():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True, timeout=120)
    assert output.splitlines()[-1] == "stopped"


@pytest.mark.parametrize("phase", ["during init", "after init"])
def test_interrupted_start_records_the_stop_of_the_origins(tmp_path, phase):
    bucket = Bucket((tmp_path / "storage").as_uri())
    arguments = [bucket.url, LoopbackNetwork().local_host.ip_address, phase]
    subprocess.check_call([sys.executable, "-c", INTERRUPTED_START_SCRIPT, *arguments], timeout=300)
    generation_id = ArchivedLog(bucket).find_last_record().generation_id
    state = find_stopped_state(read_heartbeats(bucket), generation_id)
    assert state is PredecessorState.STOPPED_IDLE
