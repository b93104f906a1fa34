"""A cluster starts on the directories that a cluster of an earlier release left behind.

UPGRADE_FIXTURE names another output of tests/support/upgrade_fixture.py, such as a larger one.
"""

import json
import os
import shutil
import tarfile
from pathlib import Path

import pytest
from safetensors.numpy import load_file

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import is_healthy, read_metrics
from tests.support.restore import restore_cluster
from tests.support.upgrade_fixture import STORED_VERSION_COUNT, create_tensors, post_json

# Each was written by the release or commit in its name. Never regenerate one.
FIXTURE_PATHS = [
    Path(__file__).parent / "fixtures" / f"cluster-{name}.tar.xz"
    for name in ("0.1.0", "090be7d", "b8ba929", "4932f74")
]


def start_stored_cluster(start_cluster, directory, fixture_path=FIXTURE_PATHS[0]):
    with tarfile.open(os.environ.get("UPGRADE_FIXTURE", fixture_path)) as archive:
        archive.extractall(directory, filter="tar")
    cluster = start_cluster(agent_count=1, should_initialize=False)
    for process in cluster.processes:
        process.kill()
    for process in [*cluster.origins, *cluster.agents]:
        shutil.rmtree(process.data_directory)
        shutil.copytree(directory / process.name, process.data_directory)
    for process in cluster.processes:
        process.start()
    cluster.wait_until_serving()
    return cluster, json.loads((directory / "summary.json").read_text())


def assert_versions_are_fetched(cluster, last_version, byte_count, directory):
    def describe(tensors):
        return {name: (array.shape, array.tobytes()) for name, array in tensors.items()}

    for version in range(1, last_version + 1):
        result = cluster.run_command("fetch", str(version), directory, "--overwrite")
        assert result.returncode == 0, result.stderr
        fetched = load_file(directory / "model.safetensors")
        assert describe(fetched) == describe(create_tensors(version, byte_count)), version


def assert_output_is_repeated(cluster, record, **request_options):
    response = post_json(cluster, "/v1/completions", record["request"], **request_options)
    for field in ("weight_version", "weight_digest", "choices"):
        assert response[field] == record["response"][field]


def test_new_publisher_downloads_a_head_of_format_1_as_its_base(start_cluster, tmp_path):
    """The head's rows have no checksums, so the publisher must compute those of its base."""
    cluster, summary = start_stored_cluster(start_cluster, tmp_path / "fixture")
    byte_count, new_version = summary["byte_count"], STORED_VERSION_COUNT + 1
    with weightcast.Publisher() as publisher:
        assert publisher.publish(create_tensors(new_version, byte_count)).version == new_version
        assert 0 < publisher.encoded_bytes < byte_count / 4
    assert_versions_are_fetched(cluster, new_version, byte_count, tmp_path / "fetched")


@pytest.mark.parametrize("path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_backup_of_an_earlier_release_is_restored(start_cluster, tmp_path, path):
    cluster, summary = start_stored_cluster(start_cluster, tmp_path / "fixture", path)
    restore_cluster(cluster, tmp_path / "fixture" / "origin1", 1000)
    request, stored = (summary["records"][-1][key] for key in ("request", "response"))
    response = post_json(cluster, "/v1/completions", request | {"min_weight_version": 1000})
    assert (response["weight_version"], response["choices"]) == (1000, stored["choices"])
    byte_count = summary["byte_count"]
    assert_versions_are_fetched(cluster, STORED_VERSION_COUNT, byte_count, tmp_path / "fetched")


@pytest.mark.parametrize("path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_stored_versions_and_sessions_are_served_and_built_upon(start_cluster, tmp_path, path):
    cluster, summary = start_stored_cluster(start_cluster, tmp_path / "fixture", path)
    byte_count, records = summary["byte_count"], summary["records"]
    versions = json.loads(cluster.run_command("versions", "--json").stdout)
    for listed, stored in zip(versions, summary["versions"], strict=True):
        assert listed | stored == listed
    assert_output_is_repeated(cluster, records[-1])
    assert_output_is_repeated(cluster, records[1], session_id=summary["session_id"])
    downloaded_name = "weightcast_agent_downloaded_bytes_total"
    assert read_metrics(cluster, cluster.agents[0])[downloaded_name] == 0
    assert_versions_are_fetched(cluster, STORED_VERSION_COUNT, byte_count, tmp_path / "fetched")

    new_version = STORED_VERSION_COUNT + 1
    with weightcast.Publisher() as publisher:
        tensors = create_tensors(STORED_VERSION_COUNT, byte_count)
        assert publisher.publish(tensors, request_id="step4").version == STORED_VERSION_COUNT
        assert publisher.publish(create_tensors(new_version, byte_count)).version == new_version
    request = records[0]["request"]

    def get_new_response():
        response = post_json(cluster, "/v1/completions", request)
        return response["weight_version"] == new_version and response

    records.append({"request": request, "response": wait_until(get_new_response)})
    assert read_metrics(cluster, cluster.agents[0])[downloaded_name] < byte_count / 4

    # Each origin refills in turn, so every byte that is read afterward has been copied.
    for process in [*cluster.origins, *cluster.agents]:
        process.restart(erase_data=True)
        wait_until(lambda process=process: is_healthy(cluster, process))
    cluster.wait_until_serving()
    assert_output_is_repeated(cluster, records[-1])
    assert_output_is_repeated(cluster, records[1], session_id=summary["session_id"])
    assert_versions_are_fetched(cluster, new_version, byte_count, tmp_path / "fetched")
    records_path = tmp_path / "records.jsonl"
    records_path.write_text("".join(json.dumps(record) + "\n" for record in records))
    result = cluster.run_command("audit", records_path)
    assert result.returncode == 0, result
    assert not any("Traceback" in process.read_log() for process in cluster.processes)
