"""A restore may have lost a named model, whose name then stands for no other model."""

import contextlib
import json
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

import weightcast
from tests.agent.test_restored_log import wait_for_pin
from tests.models.test_model_restore import SHORT_LEASE, run_new_cluster
from tests.models.test_named_models import ORIGINS_ONLY, publish_seed
from tests.support.adapters import STEP_READ_BYTES, AdapterRun
from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from tests.support.restore import complete_restore, prepare_restore, replace_with_copy
from weightcast.gateway.placement import PlacementQueries
from weightcast.log.client import LogClient

HOST_OPTIONS = {
    "origin_count": 1,
    "agent_count": 1,
    "init_arguments": SHORT_LEASE,
    "worker_arguments": [f"--step-read-bytes={STEP_READ_BYTES}"],
}


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


def request_completion(cluster, process, model: str, **fields) -> int:
    body = {"model": model, "prompt": "a", "max_tokens": 1, **fields}
    return send_request(cluster, process, "/v1/completions", body)[0]


@pytest.mark.parametrize("has_url", [False, True], ids=["disks", "url"])
def test_unknown_name_is_refused_after_a_restore_unless_declared(start_cluster, tmp_path, has_url):
    url = (tmp_path / "archive").as_uri() if has_url else None
    cluster = start_cluster(**HOST_OPTIONS, archive_url=url)
    AdapterRun(tmp_path).publish_base()
    (origin,) = cluster.origins

    def restore_cluster(next_version: int, *options: str) -> None:
        options = f"--next-version={next_version}", *options
        origin.terminate()
        if has_url:
            run_new_cluster(cluster, f"--archive-url={url}", *options)
            origin.terminate()
            run_new_cluster(cluster, f"--archive-url={url}")  # It inherits the declaration.
        else:
            backup = shutil.copytree(origin.data_directory, tmp_path / f"backup{next_version}")
            origin.start()
            prepare_restore(cluster, backup, *options)
            complete_restore(cluster)

    def wait_for_status(version: int, expected_status: int) -> None:
        for process in (cluster.workers[0], cluster.gateways[0]):
            wait_until(
                lambda process=process: (
                    (
                        request_completion(cluster, process, "default", min_weight_version=version),
                        request_completion(cluster, process, "policy"),
                    )
                    == (200, expected_status)
                )
            )

    wait_for_status(1, 200)
    restore_cluster(10)
    wait_for_status(10, 404)
    restore_cluster(20, "--only-default-model")
    wait_for_status(20, 200)


@pytest.mark.parametrize("has_url", [False, True], ids=["disks", "url"])
def test_declaration_is_refused_if_the_backup_lists_a_model(start_cluster, tmp_path, has_url):
    url = (tmp_path / "archive").as_uri() if has_url else None
    cluster = start_cluster(**ORIGINS_ONLY, origin_count=1, archive_url=url)
    for model in ("default", "policy"):
        publish_seed(model, 1)
    (origin := cluster.origins[0]).terminate()
    if has_url:
        shutil.rmtree(origin.data_directory)
        origin.start()
        command = ["init", f"--archive-url={url}", "--previous-cluster-stopped"]
    else:
        directory = f"--data-directory={tmp_path}/restored"
        command = ["restore", origin.data_directory, directory, "--omit-model=policy"]
    result = cluster.run_command(*command, "--next-version=9", "--only-default-model")
    assert result.returncode == 1 and "the backup lists model 'policy'" in result.stderr, result


@pytest.mark.parametrize("has_url", [False, True], ids=["disks", "url"])
def test_versions_of_a_lost_model_are_dropped(start_cluster, exit_stack, tmp_path, has_url):
    url = (storage := tmp_path / "archive").as_uri() if has_url else None
    cluster = start_cluster(**HOST_OPTIONS, models=["policy"], gateway_count=0, archive_url=url)
    run, (origin,), (worker,) = AdapterRun(tmp_path), cluster.origins, cluster.workers
    run.publish_base("reward")
    origin.terminate()
    backup = shutil.copytree(storage if has_url else origin.data_directory, tmp_path / "backup")
    origin.start()
    published = run.publish_base("policy")
    request = {"model": "policy", "prompt": "a", "max_tokens": 2, "seed": 1}

    def read_response() -> str:
        status, text = send_request(cluster, worker, "/v1/completions", request)
        return text if status == 200 else ""

    record = {"request": request, "response": json.loads(wait_until(read_response))}
    (records_path := tmp_path / "records.jsonl").write_text(json.dumps(record))
    versions = weightcast.LocalVersions(cluster.agents[0].data_directory, model="policy")
    pin = wait_for_pin(exit_stack.enter_context(versions), published)
    exit_stack.callback(pin.release)
    if has_url:
        origin.terminate()
        replace_with_copy(backup, storage)
        run_new_cluster(cluster, f"--archive-url={url}", "--next-version=9")
    else:
        prepare_restore(cluster, backup, "--next-version=9")
        complete_restore(cluster)

    location = [f"--archive-url={url}"] if has_url else []
    result = cluster.run_command("audit", records_path, *location)
    assert result.returncode == 3, result
    wait_until(lambda: not pin.is_valid())
    assert run.publish_base("policy").version == 9
    wait_until(lambda: json.loads(read_response() or "{}").get("weight_version") == 9)


async def test_gateway_takes_a_missing_model_for_a_lost_version(monkeypatch):
    error = weightcast.ModelNotFoundError("the cluster has no model 'policy'")
    monkeypatch.setattr(LogClient, "read_entry", AsyncMock(side_effect=error))
    placement, pin = PlacementQueries(Mock(), Mock(), Mock()), Mock(version=1, digest="digest")
    assert str(error) in await wait_until_async(lambda: placement.check_log(pin))
    await placement.close()
