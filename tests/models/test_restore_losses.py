"""A restore loses no version without a declaration, and keeps the base of an adapter's head."""

import shutil

import pytest

import weightcast
from tests.models.test_model_restore import SHORT_LEASE, run_new_cluster
from tests.models.test_named_models import ORIGINS_ONLY
from tests.support.adapters import AdapterRun
from tests.support.archive import Archive
from tests.support.restore import back_up_origin, complete_restore, prepare_restore


def run_restore(cluster, backup, directory, *options):
    return cluster.run_command(
        "restore", backup, "--data-directory", directory, "--next-version=9", *options
    )


@pytest.mark.parametrize("damage", ["corrupt", "truncated", "tagged_and_missing"])
def test_restore_drops_an_earlier_version_only_if_told(start_cluster, tmp_path, damage):
    cluster = start_cluster(**ORIGINS_ONLY, origin_count=1, init_arguments=SHORT_LEASE)
    with weightcast.Publisher() as publisher:
        (archive := Archive(cluster, publisher, tmp_path)).publish_dense(3)
    if damage == "tagged_and_missing":
        weightcast.tag_version(2, "best")
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    path = backup / "archive" / f"{archive.read_update_id(2)}.pack"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content[: 10 if damage == "truncated" else None])
    if damage == "tagged_and_missing":
        path.unlink()

    result = run_restore(cluster, backup, tmp_path / "refused")
    assert result.returncode == 1 and "[2]" in result.stderr, result
    prepare_restore(cluster, backup, "--next-version=9", "--drop-damaged-versions")
    complete_restore(cluster)
    archive.assert_fetchable(1, 3)


@pytest.mark.parametrize(
    ("has_url", "base_model"), [(False, "default"), (False, "policy"), (True, "policy")]
)
def test_restore_tags_the_base_of_a_selected_head(start_cluster, tmp_path, has_url, base_model):
    url = (tmp_path / "archive").as_uri() if has_url else None
    cluster = start_cluster(
        **ORIGINS_ONLY, origin_count=1, archive_url=url, init_arguments=SHORT_LEASE
    )
    run, options = AdapterRun(tmp_path), ("--next-version=9", "--head-version=math=1")
    for _ in range(2):
        run.publish_adapter("math", (base_model, run.publish_base(base_model).version))
    weightcast.remove_tag("adapter.math.1", model=base_model)
    if has_url:
        cluster.origins[0].terminate()
        run_new_cluster(cluster, f"--archive-url={url}", *options)
    else:
        backup = back_up_origin(cluster, 0, tmp_path / "backup")
        prepare_restore(cluster, backup, *options)
        complete_restore(cluster)
    assert weightcast.list_tags(model=base_model) == {"adapter.math.1": 1, "adapter.math.2": 2}


def test_restore_refuses_a_selected_head_whose_base_is_gone(start_cluster, tmp_path):
    cluster = start_cluster(**ORIGINS_ONLY, origin_count=1)
    run = AdapterRun(tmp_path)
    run.publish_adapter("math", ("default", run.publish_base().version))
    (pack_path,) = (cluster.origins[0].data_directory / "archive").glob("*.pack")
    run.publish_adapter("math", ("default", run.publish_base().version))
    weightcast.remove_tag("adapter.math.1")
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    (backup / "archive" / pack_path.name).unlink()
    arguments = "--head-version=math=1", "--drop-damaged-versions"  # That gives up no needed base.
    result = run_restore(cluster, backup, tmp_path / "refused", *arguments)
    assert result.returncode == 1 and "needs version 1 of model default" in result.stderr, result


def test_init_refuses_a_lost_majority_if_only_a_named_model_has_versions(start_cluster, tmp_path):
    cluster = start_cluster(**ORIGINS_ONLY)
    AdapterRun(tmp_path).publish_base("policy")
    assert cluster.run_command("sync", cluster.origins[2].address).returncode == 0
    for origin in cluster.origins[:2]:
        origin.kill()
    for origin in cluster.origins[:2]:
        shutil.rmtree(origin.data_directory)
        origin.start()
    result = cluster.run_command("init")
    assert result.returncode == 1, result
    assert "error: 2 of 3 origins have lost their log" in result.stderr  # Not of a named model.
