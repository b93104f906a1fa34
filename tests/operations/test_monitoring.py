import re
import resource
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.cluster import wait_until
from tests.support.http_api import publish_version
from tests.support.operations import is_healthy, read_metrics, send_request
from weightcast import LocalVersions, roll_back_to
from weightcast.errors import WeightcastError

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def test_metrics_count_real_work_and_match_the_documentation(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1)
    publish_version(1)
    cluster.wait_until_serving()
    body = {"prompt": "a", "max_tokens": 7}
    assert send_request(cluster, cluster.gateways[0], "/v1/completions", body)[0] == 200
    metrics = {}
    for process in cluster.processes:
        metrics |= read_metrics(cluster, process)
        assert metrics.pop("process_resident_memory_bytes") > 0
    expected = {
        "weightcast_origin_head_version": 1,
        "weightcast_origin_fleet_workers": 1,
        "weightcast_agent_current_version": 1,
        "weightcast_agent_connected_origins": 1,
        "weightcast_agent_activation_seconds": 1,
        "weightcast_gateway_first_token_seconds": 1,
        "weightcast_worker_steps_total": 7,
        "weightcast_worker_completed_total": 1,
        "weightcast_gateway_tokens_total": 7,
        "weightcast_gateway_requests_total": 1,
    }
    assert {name: metrics[name] for name in expected} == expected
    names = {name for name in metrics if name.startswith("weightcast_")}
    page = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    assert [name for name in names if f"`{name.split('_', 2)[2]}" not in page] == []
    alerts = (REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yaml").read_text()
    assert set(re.findall(r"weightcast_\w+", alerts)) - names == set()
    assert set(re.findall(r"Weightcast\w+", page)) <= set(re.findall(r"alert: (\w+)", alerts))


def test_every_counter_has_its_series_before_its_first_increase(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1)
    for process in cluster.processes:
        for family in text_string_to_metric_families(send_request(cluster, process, "/metrics")[1]):
            assert family.samples or family.type == "gauge", family.name


def test_health_follows_initialization_publication_and_the_lease(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, should_initialize=False)
    (origin,), (agent,) = cluster.origins, cluster.agents
    serving_processes = [agent, *cluster.workers, *cluster.gateways]
    assert [send_request(cluster, p, "/health")[0] for p in cluster.processes] == [503] * 4
    assert cluster.run_command("init", "--lease-seconds=2").returncode == 0
    wait_until(lambda: is_healthy(cluster, origin))
    assert send_request(cluster, agent, "/health") == (503, "not_ready current_version=0\n")
    publish_version(1)
    wait_until(lambda: all(is_healthy(cluster, process) for process in serving_processes))
    origin.kill()
    for process in (agent, *cluster.workers):
        wait_until(lambda p=process: "lease_expired" in send_request(cluster, p, "/health")[1])
        assert not is_healthy(cluster, process)
        assert read_metrics(cluster, process)  # A liveness probe must still succeed.
    origin.start()
    wait_until(lambda: all(is_healthy(cluster, process) for process in cluster.processes))


def test_origin_that_cannot_write_its_log_is_reported(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    (origin,) = cluster.origins
    wait_until(lambda: read_metrics(cluster, origin)["weightcast_origin_healthy"])
    resource.prlimit(origin.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    with pytest.raises(WeightcastError, match="write the log"):
        publish_version(1)
    assert not read_metrics(cluster, origin)["weightcast_origin_healthy"]


def test_abort_alert_covers_every_abort_code():
    alerts = (REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yaml").read_text()
    (pattern,) = re.findall(r'outcome=~"(.+?)"', alerts)
    page = (REPOSITORY_DIRECTORY / "docs/http-api.md").read_text()
    codes = re.findall(r"^\| 410 \| `(\w+)`", page, re.MULTILINE)
    assert [code for code in codes if not re.fullmatch(pattern, code)] == ["session_expired"]


@pytest.mark.parametrize("has_archive_url", [False, True])
def test_rollback_does_not_raise_the_first_archived_version(
    start_cluster, tmp_path, has_archive_url
):
    url = (tmp_path / "storage").as_uri() if has_archive_url else ""
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    (origin,) = cluster.origins
    publish_version(1)
    publish_version(2)
    roll_back_to(roll_back_to(1).version)
    origin.restart()
    wait_until(lambda: is_healthy(cluster, origin))
    assert read_metrics(cluster, origin)["weightcast_origin_archive_first_version"] == 1


def test_alert_for_an_unreachable_origin_does_not_rely_only_on_connections():
    alerts = (REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yaml").read_text()
    (rule,) = (text for text in alerts.split("- alert: ") if "OriginUnreachable" in text)
    assert "count(weightcast_origin_active)" in rule


def test_outage_alert_counts_a_host_whose_only_process_uses_local_versions(start_cluster):
    alerts = (REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yaml").read_text()
    (name,) = re.findall(r"(?s)WeightcastNoWorkerAdmits.*?max by \(model\) \((\w+)\) == 0", alerts)
    cluster = start_cluster(origin_count=1, agent_count=1, gateway_count=0)
    (origin,), (agent,), (worker,) = cluster.origins, cluster.agents, cluster.workers
    publish_version(1)
    worker.kill()
    with LocalVersions(agent.data_directory):

        def read_counts():
            metrics = read_metrics(cluster, origin)
            return metrics["weightcast_origin_fleet_workers"], metrics[name]

        wait_until(lambda: read_counts() == (0, 1))
    wait_until(lambda: read_counts() == (0, 0))
