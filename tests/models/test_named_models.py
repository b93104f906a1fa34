"""Named models on real origin processes."""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from tests.support.restore import replace_with_copy
from weightcast.catalog.client import ModelCatalog
from weightcast.config import MIB, get_model_directory

ORIGINS_ONLY = {"agent_count": 0, "gateway_count": 0}


def create_weights(seed: int, size: int = 80_000) -> dict:
    return {"w": numpy.random.default_rng(seed).integers(0, 256, size, dtype=numpy.uint8)}


def publish_seed(model: str, seed: int) -> weightcast.PublishedVersion:
    with weightcast.Publisher(model=model) as publisher:
        return publisher.publish(create_weights(seed))


def list_digests(model: str, **options) -> list[str]:
    return [version.digest for version in weightcast.find_versions(model=model, **options)]


def wait_for_health(cluster) -> None:
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))


def wait_for_cause(cluster, origin, cause: str) -> None:
    cluster.wait_until_listening([origin])
    wait_until(lambda: cause in send_request(cluster, origin, "/health")[1])


def run_json(cluster, *arguments):
    result = cluster.run_command(*arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.fixture(params=["disks", "url"])
def archive_url(request, tmp_path):
    return f"file://{tmp_path}/archive" if request.param == "url" else None


def test_each_model_has_its_own_versions_and_publisher(start_cluster, archive_url, tmp_path):
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=archive_url)
    (path := tmp_path / "weights.bin").write_bytes(b"reward weights")
    with weightcast.Publisher() as default, weightcast.Publisher(model="policy") as policy:
        first = policy.publish(create_weights(1))
        default.publish(create_weights(2))
        reward = run_json(cluster, "publish", path, "--model=reward")
        assert (reward["version"], policy.publish(create_weights(3)).version) == (1, 2)
        assert run_json(cluster, "rollback", "1", "--model=policy")["version"] == 3
        assert cluster.run_command("revoke", "2", "--model=policy").returncode == 0
        assert default.publish(create_weights(4)).version == 2

    models = {model.pop("name"): model for model in run_json(cluster, "models")}
    assert {name: (m["version"], m["revoked_versions"]) for name, m in models.items()} == {
        "default": (2, []),
        "policy": (3, [2]),
        "reward": (1, []),
    }
    assert models["policy"]["digest"] == first.digest
    assert reward["digest"][:16] in cluster.run_command("models").stdout
    location = [f"--archive-url={archive_url}"] if archive_url else []
    versions = run_json(cluster, "versions", "--model=reward", *location)
    assert [version["digest"] for version in versions] == [reward["digest"]]
    run_json(cluster, "fetch", "1", tmp_path / "fetched", "--model=reward", *location)
    assert (tmp_path / "fetched" / path.name).read_bytes() == b"reward weights"
    result = cluster.run_command("versions", "--model=absent", *location)
    assert result.returncode == 1 and "has no model 'absent'" in result.stderr
    wait_for_health(cluster)
    metrics = send_request(cluster, cluster.origins[0], "/metrics")[1]
    assert 'weightcast_origin_healthy{model="policy"} 1.0' in metrics


def test_an_invalid_publish_creates_no_model(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    publish_seed("policy", 1)
    with pytest.raises(weightcast.ConfigurationError, match="differs only in case"):
        publish_seed("Policy", 1)
    with weightcast.Publisher(model="empty") as publisher:
        with pytest.raises(weightcast.InvalidWeightsError):
            publisher.publish("/absent/path")
        with pytest.raises(weightcast.InvalidMetadataError):
            publisher.publish(create_weights(1), {"key": object()})
    with pytest.raises(weightcast.ModelNotFoundError):
        weightcast.roll_back_to(1, model="empty")
    result = cluster.run_command("versions", "--model=org/name")
    assert result.returncode == 1 and "model name 'org/name' is invalid" in result.stderr
    assert [model.name for model in weightcast.list_models()] == ["default", "policy"]


def test_a_model_is_created_with_one_origin_down(start_cluster, archive_url):
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=archive_url)
    cluster.origins[0].kill()
    digests = [publish_seed("policy", seed).digest for seed in (1, 2)]
    cluster.origins[0].start()
    for origin in cluster.origins[1:]:
        wait_for_health(cluster)
        origin.restart(erase_data=True)
    wait_for_health(cluster)
    cluster.origins[0].kill()
    digests.append(publish_seed("policy", 3).digest)
    assert list_digests("policy") == digests


@pytest.mark.parametrize("loss", ["empty disk", "copied disk", "model directory"])
def test_an_origin_that_lost_a_model_does_not_start_it_again(start_cluster, tmp_path, loss):
    """Only the first two origins have version 1, so the others would publish it a second time."""
    cluster = start_cluster(**ORIGINS_ONLY)
    first, second, third = cluster.origins
    shutil.copytree(second.data_directory, tmp_path / "backup")
    third.pause()
    digest = publish_seed("policy", 1).digest
    first.pause()
    second.kill()
    if loss == "copied disk":
        replace_with_copy(tmp_path / "backup", second.data_directory)
    else:
        model = "policy" if loss == "model directory" else "default"
        shutil.rmtree(get_model_directory(second.data_directory, model))
    second.start()
    third.resume()
    wait_for_cause(cluster, second, "recovering")
    with weightcast.Publisher(model="policy") as publisher:
        with pytest.raises(weightcast.WeightcastError, match="recovering"):
            publisher.publish(create_weights(2), timeout_seconds=3)
        first.resume()
        assert publisher.publish(create_weights(2)).version == 2
    assert list_digests("policy")[0] == digest


def test_a_model_that_a_majority_has_lost_stops_alone(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    for model in ("lost", "intact"):
        publish_seed(model, 1)
    wait_for_health(cluster)
    for origin in cluster.origins:
        origin.terminate()
    for origin in cluster.origins[1:]:
        shutil.rmtree(get_model_directory(origin.data_directory, "lost"))
    for origin in cluster.origins:
        origin.start()

    wait_for_cause(cluster, cluster.origins[0], "model lost: 2 of 3 origins have lost their log")
    assert publish_seed("intact", 2).version == 2
    with (
        weightcast.Publisher(model="lost") as publisher,
        pytest.raises(weightcast.NotReadyError, match="lost their log"),
    ):
        publisher.publish(create_weights(2), timeout_seconds=3)
    errors = {model.name: model.error for model in weightcast.list_models()}
    assert errors["intact"] is None and errors["lost"]


def test_an_unreadable_model_is_retried_without_ending_the_origin(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    publish_seed("policy", 1)
    wait_for_health(cluster)
    (origin := cluster.origins[0]).terminate()
    shutil.rmtree(directory := get_model_directory(origin.data_directory, "policy"))
    directory.write_text("not a directory")
    origin.start()
    wait_for_cause(cluster, origin, "File exists")
    directory.unlink()
    wait_for_health(cluster)
    cluster.origins[1].kill()
    assert publish_seed("policy", 2).version == 2


def test_an_origin_that_cannot_add_a_model_is_unhealthy(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    (path := cluster.origins[0].data_directory / "models").write_text("not a directory")
    publish_seed("policy", 1)
    wait_for_cause(cluster, cluster.origins[0], "cannot create model policy")
    path.unlink()
    wait_until(lambda: list(path.glob("policy/archive/*.pack")))
    wait_for_health(cluster)


def test_an_idle_model_keeps_no_connection_and_still_catches_up(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    wait_for_health(cluster)
    process_directory = Path(f"/proc/{cluster.origins[2].pid}")

    def count_sockets() -> int:
        return sum(path.is_socket() for path in (process_directory / "fd").iterdir())

    socket_count = count_sockets()
    for index in range(8):
        publish_seed(f"model{index}", index)
    wait_until(lambda: count_sockets() < socket_count + 8)
    assert cluster.is_healthy(cluster.origins[2])

    cluster.origins[2].pause()
    publish_seed("model0", 9)
    cluster.origins[2].resume()
    directory = get_model_directory(cluster.origins[2].data_directory, "model0")
    wait_until(lambda: len(list(directory.glob("archive/*.pack"))) == 2)


async def test_the_catalog_pushes_each_change(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY)
    with contextlib.closing(ModelCatalog(cluster.config)) as catalog:
        await wait_until_async(catalog.has_synced.is_set)
        published = await asyncio.to_thread(publish_seed, "policy", 1)
        await wait_until_async(lambda: "policy" in catalog.models and catalog.models["policy"].head)
        assert catalog.models["policy"].head.digest == published.digest
        assert set(catalog.models) == {"default", "policy"}


def count_pack_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*.pack"))


def test_all_models_share_one_archive_limit(start_cluster):
    """An idle model's history yields to the uploads of the others, and its newest versions stay."""
    limit_bytes = 14 * MIB
    cluster = start_cluster(
        **ORIGINS_ONLY,
        origin_count=1,
        origin_arguments=[f"--archive-limit-bytes={limit_bytes}"],
        init_arguments=["--max-pin-seconds=0.1", "--lease-seconds=1"],
    )
    directory = cluster.origins[0].data_directory

    def publish_when_it_fits(publisher, seed: int) -> bool:
        try:
            return publisher.publish(create_weights(seed, MIB))
        except weightcast.InsufficientSpaceError:
            return False

    for model in ("first", "second"):
        with weightcast.Publisher(model=model) as publisher:
            for seed in range(12):
                wait_until(lambda: publish_when_it_fits(publisher, seed))  # noqa: B023
    assert count_pack_bytes(directory) <= limit_bytes
    for model in ("first", "second"):
        assert count_pack_bytes(get_model_directory(directory, model)) > 4 * MIB
