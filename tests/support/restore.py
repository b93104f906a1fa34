"""Backups of origins, and the declared and undeclared ways to return to one."""

import shutil
from pathlib import Path

from tests.support.cluster import wait_until
from weightcast.devtools.cluster.local import LocalCluster
from weightcast.log.storage import LOG_FILE_NAME


def replace_with_copy(source: Path, directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(source, directory)


def roll_back_in_place(source: Path, directory: Path) -> None:
    """Like a block-level snapshot, it keeps the log's birth time, so no origin can notice it."""
    log_path = (directory / LOG_FILE_NAME).rename(directory.with_suffix(".log"))
    shutil.copyfile(source / LOG_FILE_NAME, log_path)
    replace_with_copy(source, directory)
    log_path.replace(directory / LOG_FILE_NAME)


def back_up_origin(cluster: LocalCluster, index: int, backup_directory: Path) -> Path:
    """The manual's procedure."""
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))
    origin = cluster.origins[index]
    if not cluster.spec.archive_url:
        result = cluster.run_command("sync", origin.address)
        assert result.returncode == 0, result.stderr
    origin.terminate()
    shutil.copytree(origin.data_directory, backup_directory)
    origin.start()
    wait_until(lambda: cluster.is_healthy(origin))
    return backup_directory


def prepare_restore(cluster: LocalCluster, backup_directory: Path, *options: str):
    """Stop and empty every origin, and run `weightcast restore` for the first."""
    for origin in cluster.origins:
        origin.kill()
    for origin in cluster.origins:
        shutil.rmtree(origin.data_directory, ignore_errors=True)
    directory = cluster.origins[0].data_directory
    result = cluster.run_command(
        "restore", backup_directory, "--data-directory", directory, *options
    )
    assert result.returncode == 0, result.stderr
    return result


def complete_restore(cluster: LocalCluster) -> None:
    for origin in cluster.origins:
        origin.start()
    result = cluster.run_command("init")
    assert result.returncode == 0 and result.stdout.startswith("Restored"), result


def restore_cluster(cluster: LocalCluster, backup_directory: Path, next_version: int) -> None:
    prepare_restore(cluster, backup_directory, f"--next-version={next_version}")
    complete_restore(cluster)
