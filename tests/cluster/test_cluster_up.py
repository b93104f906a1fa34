import contextlib
import json
import os
import re
import signal
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import trustme
from typer.testing import CliRunner

import weightcast
from tests.support.claims import read_owner_state
from tests.support.cluster import find_marked_processes, list_cluster_directories, wait_until
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import PredecessorState
from weightcast.cli.cluster import write_private_file
from weightcast.cli.main import create_app
from weightcast.config import KIB, MIB
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import ModelSpec, UpdateKind
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, ClusterSpec, LocalCluster
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.errors import ConfigurationError
from weightcast.log.lease_file import LEASE_FILE_NAME, MARKER_DIRECTORY
from weightcast.system.reaper import Reaper


def is_ready(opener: urllib.request.OpenerDirector, url: str) -> bool:
    try:
        return opener.open(f"{url}/health").status == 200
    except urllib.error.HTTPError:
        return False


def test_printed_settings_publish_and_generate_until_sigterm(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    ip_address = LoopbackNetwork().local_host.ip_address
    command = [*WEIGHTCAST_COMMAND, "cluster", "up", "--agent-count=1", "--workers-per-agent=2"]
    environment_path = tmp_path / "cluster.env"
    command += ["--json", f"--ip-address={ip_address}", f"--environment-file={environment_path}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
        try:
            description = json.loads(launcher.stdout.readline())
            variables = description["environment"]
            for name, value in variables.items():
                monkeypatch.setenv(name, value)
                assert f"export {name}={value}\n" in environment_path.read_text()
            assert environment_path.stat().st_mode & 0o777 == 0o600
            with weightcast.Publisher() as publisher:
                published = publisher.publish({"weight": np.arange(1000)})
            request = urllib.request.Request(
                variables["WEIGHTCAST_GATEWAY_URL"] + "/v1/completions",
                data=json.dumps({"prompt": "hello", "max_tokens": 4}).encode(),
                headers={"Authorization": f"Bearer {variables['WEIGHTCAST_API_KEY']}"},
            )
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            wait_until(lambda: is_ready(opener, variables["WEIGHTCAST_GATEWAY_URL"]))
            assert json.load(opener.open(request))["weight_digest"] == published.digest
            directories = list_cluster_directories(f"TMPDIR={tmp_path}")
            os.kill(description["processes"][-1]["pid"], signal.SIGSTOP)
        finally:
            launcher.terminate()
    assert len(description["processes"]) == 3 + 1 + 2 + 1
    assert launcher.returncode == 0
    wait_until(lambda: not find_marked_processes(f"TMPDIR={tmp_path}"))
    assert directories and not any(directory.exists() for directory in directories)
    assert not environment_path.exists()


def test_environment_file_of_a_newer_cluster_is_kept(tmp_path):
    write_private_file(path := tmp_path / "cluster.env", "old")
    with contextlib.closing(Reaper()) as reaper:
        reaper.register_file(path)
        write_private_file(path, "new")
    assert path.read_text() == "new"


def find_lease_marker(data_directory):
    saved_hex = (data_directory / LEASE_FILE_NAME).read_bytes().hex()
    paths = MARKER_DIRECTORY.glob("weightcast-leases-*")
    [marker_path] = [path for path in paths if path.name.rpartition("-")[2] in saved_hex]
    return marker_path


def test_cluster_removes_the_lease_marker_of_an_origin_that_was_stopped():
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=0, gateway_count=0)) as cluster:
        cluster.origins[0].terminate()
        marker_path = find_lease_marker(cluster.origins[0].data_directory)
    assert not marker_path.exists()


def test_tls_variables_apply_to_the_cluster(tmp_path):
    ip_address = LoopbackNetwork().local_host.ip_address
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca_path := tmp_path / "ca.pem")
    identity = authority.issue_cert(ip_address).private_key_and_cert_chain_pem
    identity.write_to_path(identity_path := tmp_path / "server.pem")
    environment = os.environ | {
        "WEIGHTCAST_TLS_CA_FILE": str(ca_path),
        "WEIGHTCAST_TLS_CERTIFICATE_FILE": str(identity_path),
    }
    command = [*WEIGHTCAST_COMMAND, "cluster", "up", "--agent-count=1", "--origin-count=1"]
    command += ["--json", f"--ip-address={ip_address}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as launcher:
        try:
            variables = json.loads(launcher.stdout.readline())["environment"]
            command = [*WEIGHTCAST_COMMAND, "versions", "--json"]
            output = subprocess.check_output(command, env=environment | variables)
        finally:
            launcher.terminate()
    assert variables["WEIGHTCAST_GATEWAY_URL"].startswith("https://")
    assert json.loads(output) == []


def test_origins_together_may_use_half_of_the_free_space(tmp_path, monkeypatch):
    specs = []

    def record_spec(spec):
        specs.append(spec)
        raise SystemExit

    monkeypatch.setattr("weightcast.devtools.cluster.local.LocalCluster", record_spec)
    monkeypatch.setattr("weightcast.system.runtime.get_stop_signals", list)
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=1000 * MIB))

    CliRunner().invoke(create_app(["cluster"]), ["cluster", "up", "--origin-count=5"])

    assert specs[0].origin_arguments == ("--archive-limit-bytes", str(100 * MIB))


def test_environment_file_that_is_not_a_regular_file_is_refused_and_kept(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    command = [*WEIGHTCAST_COMMAND, "cluster", "up", f"--environment-file={path}"]

    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

    assert result.returncode == 1 and "not a regular file" in result.stderr
    assert path.is_fifo()


def test_start_failure_shows_the_process_and_its_message(start_cluster):
    with pytest.raises(ConfigurationError, match=r"(?s)agent0-worker0 exited.*no-such-engine"):
        start_cluster(origin_count=1, agent_count=1, worker_arguments=["--engine=no-such-engine"])


def measure_pss_bytes(pids: list[int]) -> int:
    """Return the processes' proportional set size without shared memory, which holds weights."""
    text = "".join(Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids)
    return sum(int(size) for size in re.findall(r"Pss_(?:Anon|File): +(\d+) kB", text)) * KIB


def test_idle_agent_and_worker_take_under_100_mib_besides_weights(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1)
    model = SyntheticModel(ModelSpec(size_bytes=128 * MIB))
    with weightcast.Publisher() as publisher:
        for kind in (UpdateKind.DENSE, UpdateKind.SPARSE, UpdateKind.DENSE):
            model.apply_update(kind)
            publisher.publish(model.get_tensors())
    wait_until(lambda: "activated version=3" in cluster.agents[0].read_log())
    cluster.wait_until_serving()
    # The agent keeps compressed chunks for its peers until its links have been idle for a while.
    pids = [cluster.agents[0].pid, cluster.workers[0].pid]
    wait_until(lambda: 0 < measure_pss_bytes(pids) < 100 * MIB)


def test_networks_on_one_ip_address_allocate_different_ports():
    first = LoopbackNetwork()
    second = LoopbackNetwork(first.local_host.ip_address)
    networks = [first, second] * 150  # No server listens yet, as while two clusters start.
    assert len({network.allocate_address(network.local_host) for network in networks}) == 300


def test_sighup_stops_a_server_cleanly_unless_it_runs_under_nohup(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=2)
    default, detached = cluster.gateways
    default.command[:0] = ["env", "--default-signal=HUP"]
    detached.command[:0] = ["nohup"]
    for gateway in (detached, default):
        gateway.restart()
        cluster.wait_until_listening([gateway])
        gateway.send_signal(signal.SIGHUP)
    assert default.wait_for_exit() == 0
    assert detached.is_running


def test_killed_launcher_leaves_no_lease_marker(request):
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=0, gateway_count=0)) as cluster:
        cluster.origins[0].terminate()
        marker_path = find_lease_marker(cluster.origins[0].data_directory)
        request.addfinalizer(lambda: marker_path.unlink(missing_ok=True))
        cluster.reaper.close()  # The only cleanup that runs after SIGKILL.
    assert not marker_path.exists()


def test_stopped_cluster_leaves_no_lease_in_its_archive(tmp_path, monkeypatch):
    bucket = Bucket((tmp_path / "storage").as_uri())
    command = [*WEIGHTCAST_COMMAND, "cluster", "up", "--agent-count=1", "--origin-count=1"]
    command += ["--json", f"--archive-url={bucket.url}"]
    command += [f"--ip-address={LoopbackNetwork().local_host.ip_address}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
        try:
            for name, value in json.loads(launcher.stdout.readline())["environment"].items():
                monkeypatch.setenv(name, value)
            with weightcast.Publisher() as publisher:
                publisher.publish({"weight": np.arange(1000)})
                publisher.wait_for_fleet(1)
            assert read_owner_state(bucket) is PredecessorState.UNKNOWN
        finally:
            launcher.terminate()
    assert launcher.returncode == 0
    assert read_owner_state(bucket) is PredecessorState.STOPPED_IDLE
