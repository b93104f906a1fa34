"""Every model survives a restore, and a new cluster on the same archive URL."""

import asyncio
import contextlib
import shutil

import pytest

import weightcast
from tests.models.test_named_models import (
    ORIGINS_ONLY,
    list_digests,
    publish_seed,
    wait_for_health,
)
from tests.support.adapters import STEP_READ_BYTES, AdapterRun
from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from tests.support.restore import (
    back_up_origin,
    complete_restore,
    prepare_restore,
    replace_with_copy,
    restore_cluster,
)
from weightcast.config import get_model_directory
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState
from weightcast.log.storage import LogStorage
from weightcast.origin.restore import restore_backup

SHORT_LEASE = ["--lease-seconds=1"]


def list_heads() -> dict[str, tuple]:
    return {model.name: (model.version, model.digest) for model in weightcast.list_models()}


def run_new_cluster(cluster, *options: str) -> None:
    for origin in cluster.origins:
        shutil.rmtree(origin.data_directory)
        origin.start()
    result = cluster.run_command("init", "--previous-cluster-stopped", *SHORT_LEASE, *options)
    assert result.returncode == 0, result.stderr


def test_a_restore_serves_every_model_under_the_next_version(start_cluster, tmp_path):
    cluster = start_cluster(**ORIGINS_ONLY, init_arguments=SHORT_LEASE)
    policy, reward = (
        [publish_seed(m, seed).digest for seed in (1, 2)] for m in ("policy", "reward")
    )
    publish_seed("lost", 1)
    backup = back_up_origin(cluster, 1, tmp_path / "backup")
    shutil.rmtree(get_model_directory(backup, "lost"))
    publish_seed("policy", 3)
    publish_seed("later", 3)
    for message, *options in [
        ("--omit-model lost", "--next-version=9"),
        ("model policy: next_version=2 must", "--next-version=2", "--omit-model=lost"),
        ("no model 'absent'", "--next-version=9", "--head-version=absent=1"),
    ]:
        result = cluster.run_command("restore", backup, f"--data-directory={tmp_path}/d", *options)
        assert result.returncode == 1 and message in result.stderr, result

    options = "--next-version=9", "--omit-model=lost", "--head-version=reward=1"
    prepare_restore(cluster, backup, *options)
    complete_restore(cluster)
    assert list_heads() == {
        "default": (0, None),
        "policy": (9, policy[1]),
        "reward": (9, reward[0]),
    }
    wait_for_health(cluster)
    cluster.origins[0].kill()
    assert [publish_seed(model, 4).version for model in ("policy", "default", "new")] == [10, 9, 9]
    assert cluster.run_command("fetch", "2", tmp_path / "out", "--model=reward").returncode == 0


async def test_a_restore_never_lowers_the_next_version_of_an_earlier_one(tmp_path):
    """The models that used the higher numbers may be omitted, or missing from the backup."""
    settings = ClusterSettings("cluster", 1.0, 1.0, min_next_version=100)
    (backup := tmp_path / "backup").mkdir()
    with contextlib.closing(LogStorage(backup)) as log:
        log.save_state(AcceptorState(settings), [])
    with pytest.raises(weightcast.ConfigurationError, match="used the numbers up to 99"):
        await restore_backup(backup, tmp_path / "restored", 50)


@pytest.mark.parametrize("has_url", [False, True], ids=["disks", "url"])
async def test_a_model_that_the_backup_lacks_reuses_no_number(start_cluster, tmp_path, has_url):
    """The workers keep running, and hold the lost versions."""
    storage, backup, bases = tmp_path / "archive", tmp_path / "backup", ("default", "later")
    url = storage.as_uri() if has_url else None
    cluster = start_cluster(
        agent_count=1,
        models=bases,
        archive_url=url,
        init_arguments=SHORT_LEASE,
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}"],
    )
    run = AdapterRun(tmp_path)

    def stop_origins() -> None:
        wait_for_health(cluster)
        for origin in cluster.origins:
            origin.terminate()

    def back_up_cluster() -> None:
        shutil.rmtree(backup, ignore_errors=True)
        if not has_url:
            back_up_origin(cluster, 0, backup)
            return
        stop_origins()
        shutil.copytree(storage, backup)
        run_new_cluster(cluster, f"--archive-url={url}")

    def restore_backup(next_version: int) -> None:
        if not has_url:
            restore_cluster(cluster, backup, next_version)
        else:
            stop_origins()
            replace_with_copy(backup, storage)
            run_new_cluster(cluster, f"--archive-url={url}", f"--next-version={next_version}")
        for model in (*bases, "math"):
            body = {"model": model, "prompt": "a", "max_tokens": 1}
            assert send_request(cluster, cluster.workers[0], "/v1/completions", body)[0] >= 400

    async def publish_and_serve(version: int, lost_versions: range) -> None:
        assert [run.publish_base(model).version for model in bases] == [version] * 2
        assert run.publish_adapter("math", ("later", version)).version == version
        for model in bases:
            assert not {v.version for v in weightcast.find_versions(model=model)} & {*lost_versions}
            with weightcast.Publisher(model=model) as publisher:
                await asyncio.to_thread(publisher.wait_for_fleet, version, timeout_seconds=120)
            async with weightcast.Client() as client:
                completion = await client.generate("a", model=model, max_tokens=2)
            assert (completion.weight_version, completion.weight_digest) == list_heads()[model]

        async def is_adapter_served() -> bool:
            async with weightcast.Client() as client:
                result = await run.generate(client, "math")
            assert not {*result} & {*lost_versions}
            return result == ("math", version, version)

        await wait_until_async(is_adapter_served)

    publish_seed("kept", 1)
    back_up_cluster()
    await publish_and_serve(1, range(0))
    restore_backup(100)
    back_up_cluster()  # With an archive URL, a new cluster inherits the number.
    await publish_and_serve(100, range(1, 100))
    restore_backup(10**12)
    for version in (10**12, 10**12 + 1):
        await publish_and_serve(version, range(1, 101))
    for origin in cluster.origins:
        origin.kill()
    for origin in cluster.origins:
        origin.start()
    wait_for_health(cluster)
    assert weightcast.roll_back_to(10**12, model="later").version == 10**12 + 2
    assert cluster.run_command("fetch", f"{10**12}", tmp_path / "out").returncode == 0
    if has_url:
        assert list_digests("later", archive_url=url) == list_digests("later")


def test_init_never_gives_a_lost_model_a_new_log(start_cluster):
    cluster = start_cluster(**ORIGINS_ONLY, origin_count=1)
    publish_seed("policy", 1)
    (origin := cluster.origins[0]).terminate()
    shutil.rmtree(get_model_directory(origin.data_directory, "policy"))
    origin.start()
    result = cluster.run_command("init")
    assert result.returncode == 1 and "model policy: every origin has lost" in result.stderr
    with weightcast.Publisher(model="policy") as publisher, pytest.raises(weightcast.NotReadyError):
        publisher.publish(__file__, timeout_seconds=2)


def test_a_new_cluster_continues_every_model_of_its_archive(start_cluster, tmp_path):
    url = (storage := tmp_path / "archive").as_uri()
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=url, init_arguments=SHORT_LEASE)
    digests = {model: publish_seed(model, seed).digest for seed, model in enumerate("ab")}
    wait_for_health(cluster)
    for origin in cluster.origins:
        origin.terminate()
    shutil.copytree(storage, tmp_path / "backup")
    run_new_cluster(cluster, f"--archive-url={url}")
    assert list_heads() == {"default": (0, None)} | {m: (1, d) for m, d in digests.items()}
    assert publish_seed("a", 5).version == 2

    for origin in cluster.origins:
        origin.terminate()
    shutil.rmtree(storage)
    (tmp_path / "backup").rename(storage)
    run_new_cluster(cluster, f"--archive-url={url}", "--next-version=9")
    assert list_heads() == {"default": (0, None)} | {m: (9, d) for m, d in digests.items()}
    assert publish_seed("a", 6).version == 10
    assert list_digests("b", archive_url=url) == [digests["b"]] * 2


@pytest.mark.parametrize("model", ["default", "policy"])
def test_init_names_a_corrupt_registry_object(start_cluster, tmp_path, model):
    url = (storage := tmp_path / "archive").as_uri()
    cluster = start_cluster(
        **ORIGINS_ONLY, origin_count=1, archive_url=url, init_arguments=SHORT_LEASE
    )
    weightcast.tag_version(publish_seed(model, 1).version, "best", model=model)
    (origin := cluster.origins[0]).terminate()
    (path,) = get_model_directory(storage, model).glob("*/registry/*")
    path.write_bytes(b"corrupt")
    shutil.rmtree(origin.data_directory)
    origin.start()

    def read_init_error() -> str:
        options = f"--archive-url={url}", "--previous-cluster-stopped", "--timeout-seconds=3"
        return cluster.run_command("init", *options).stderr

    wait_until(lambda: f"registry/{path.name} in the archive" in read_init_error())
    path.unlink()
    assert cluster.run_command("init").returncode == 0


@pytest.mark.parametrize(("options", "expected"), [((), 5), (("--keep-every=0",), 0)])
def test_new_model_of_a_later_cluster_has_the_keep_every_of_the_last_init(
    start_cluster, tmp_path, options, expected
):
    url = (tmp_path / "archive").as_uri()
    arguments = (*SHORT_LEASE, "--keep-every=5")
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=url, init_arguments=arguments)
    publish_seed("policy", 1)
    for init_options in (options, ()):
        for origin in cluster.origins:
            origin.terminate()
        run_new_cluster(cluster, f"--archive-url={url}", *init_options)

    publish_seed("later", 2)

    assert weightcast.read_settings(model="later")["keep_every"] == expected


def test_repeated_restore_refuses_another_head_version(start_cluster, tmp_path):
    url = (tmp_path / "archive").as_uri()
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=url, init_arguments=SHORT_LEASE)
    for seed in (1, 2):
        publish_seed("policy", seed)
    for origin in cluster.origins:
        origin.terminate()
    run_new_cluster(cluster, *(options := (f"--archive-url={url}", "--next-version=9")))

    assert cluster.run_command("init", *options, "--head-version=policy=2").returncode == 0
    result = cluster.run_command("init", *options, "--head-version=policy=1")
    assert result.returncode and "`weightcast rollback 1 --model policy`" in result.stderr
    assert cluster.run_command("rollback", "1", "--model", "policy").returncode == 0


def test_the_options_of_init_override_what_each_model_inherits(start_cluster, tmp_path):
    url = (tmp_path / "archive").as_uri()
    cluster = start_cluster(**ORIGINS_ONLY, archive_url=url, init_arguments=SHORT_LEASE)
    publish_seed("policy", 1)
    weightcast.update_settings(keep_every=100, max_pin_seconds=900, model="policy")
    for origin in cluster.origins:
        origin.terminate()
    run_new_cluster(cluster, f"--archive-url={url}", "--keep-every=10")
    settings = weightcast.read_settings(model="policy")
    assert (settings["keep_every"], settings["max_pin_seconds"]) == (10, 900)

    repetition = ("init", f"--archive-url={url}", "--keep-every=10")
    assert cluster.run_command(*repetition).returncode == 0
    weightcast.update_settings(keep_every=100, model="policy")  # As after an interrupted `init`.
    result = cluster.run_command(*repetition)
    assert result.returncode and "config set keep_every 10 --model policy" in result.stderr
    assert weightcast.read_settings(model="policy")["keep_every"] == 100
