import json
import os
import shutil
import subprocess

import numpy as np
import pytest

import weightcast
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND

SHORT_RUN = (
    *("--json", "--model-mib=4", "--version-count=1", "--publish-interval-seconds=0"),
    *("--warmup-seconds=1", "--baseline-seconds=1", "--concurrency-per-worker=2"),
    *("--median-tokens=5", "--max-tokens=60"),
)
PACED_WORKERS = ["--step-interval-seconds", "0.02"]


def run_bench(*arguments: str) -> dict:
    result = subprocess.run(
        [*WEIGHTCAST_COMMAND, "bench", *SHORT_RUN, *arguments], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_bench_reports_every_figure_and_leaves_out_failed_relays(tmp_path):
    records_path = tmp_path / "records.jsonl"
    result = run_bench(
        "--agent-count=4", "--failed-relay-share=0.5", "--update=dense", f"--records={records_path}"
    )
    reference, faulty = result["versions"]
    assert (len(reference["worker_seconds"]), len(faulty["worker_seconds"])) == (4, 2)
    assert sorted(fault.split()[1] for fault in faulty["faults"]) == ["killed", "paused"]
    for version in (result["cold_version"], reference, faulty):
        assert 0 < version["blocked_seconds"] <= version["commit_seconds"]
        assert version["activation_seconds"] == max(version["worker_seconds"].values())
        assert 0.5 < version["upload_copies"] <= 2.2
    assert [summary["has_fault"] for summary in result["summaries"]] == [False, True]
    records = [json.loads(line) for line in records_path.read_text().splitlines()]
    outputs = [record["response"] for record in records if "error" not in record["response"]]
    assert len(outputs) == result["load"]["completed_count"] > 0
    assert result["failures"] == []


@pytest.mark.parametrize("layout", ["mixed", "moe"])
def test_bench_verifies_every_output_of_other_layouts(layout):
    result = run_bench(
        "--agent-count=1", f"--layout={layout}", "--update=sparse", "--update=uneven"
    )
    assert result["workload"]["model"]["layout"] == layout
    assert result["failures"] == []
    shares = [version["worst_window_share"] for version in result["versions"]]
    assert shares == [summary["worst_window_share"] for summary in result["summaries"]]


def test_bench_with_host_cores_reports_steal_time_and_the_control():
    cores_option = f"--host-cores={min(os.sched_getaffinity(0))}"
    result = run_bench("--agent-count=1", cores_option, "--update=sparse", "--audit-stride=3")
    (version,) = result["versions"]
    assert version["conditions"]["control_share"] > 0
    assert 0 <= version["conditions"]["steal_share"] < 1
    assert result["failures"] == []


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")
def test_link_rate_bounds_the_activation_on_namespaces():
    result = run_bench(
        *("--agent-count=2", "--link-mbit=100", "--update=incompressible"),
        *("--zone-count=2", "--zone-link-mbit=50", "--slow-relay-share=0.1"),
    )
    (version,) = result["versions"]
    assert result["link_bound_seconds"] == pytest.approx(0.3355, abs=0.001)
    assert version["activation_seconds"] > 1.7 * result["link_bound_seconds"]  # The zone link.
    assert version["cross_zone_copies"] >= 1


def test_bench_drives_a_running_cluster_without_its_excluded_workers(start_cluster):
    cluster = start_cluster(agent_count=3, worker_arguments=PACED_WORKERS)
    *healthy_workers, dead_worker = (worker.address for worker in cluster.workers)
    cluster.workers[-1].kill()
    result = run_bench(
        f"--gateways={cluster.gateways[0].address}",
        f"--workers={','.join([*healthy_workers, dead_worker])}",
        *(f"--exclude={dead_worker}", "--update=uneven", "--stream", "--requests-per-second=20"),
    )
    assert list(result["versions"][0]["worker_seconds"]) == healthy_workers
    assert result["load"]["completed_count"] > 0


def test_bench_does_not_take_over_a_cluster_with_real_versions(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0)
    with weightcast.Publisher() as publisher:
        publisher.publish({"weight": np.ones(4)})
        result = cluster.run_command("bench", "--gateways", cluster.gateways[0].address)
        assert result.returncode == 1
        assert "version 1 was not published by a benchmark" in result.stderr
        assert publisher.publish({"weight": np.zeros(4)}).version == 2
