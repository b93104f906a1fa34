"""Cuts the power of every origin and host at once, under load, and checks the history.

    python -m tests.faults.power_loss /tmp/run --fault-count 20

Requires root, loop devices and mkfs.ext4. Each data directory is an ext4 image. The servers restart
on copies of the mounted images, which lack everything that was only in the page cache.
"""

import argparse
import random
import subprocess
import time
from pathlib import Path
from unittest import mock

from tests.faults.cluster import FaultCluster
from tests.faults.harness import MIB, Harness, Scenario, start_harness

DISK_BYTES = 2048 * MIB
# Neither a timer nor a rename makes ext4 write what has not been fsynced.
MOUNT_OPTIONS = "loop,commit=3600,noauto_da_alloc,noinit_itable"


def mount_image(directory: Path) -> None:
    image_path = directory.with_suffix(".image")
    subprocess.run(["mount", "-o", MOUNT_OPTIONS, image_path, directory], check=True)


def create_disk(cluster: FaultCluster, directory: Path) -> None:
    directory.mkdir()
    size = f"{DISK_BYTES // MIB}m"
    subprocess.run(["mkfs.ext4", "-q", directory.with_suffix(".image"), size], check=True)
    mount_image(directory)
    cluster._resources.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    (directory / "lost+found").rmdir()
    directory.chmod(0o700)
    subprocess.run(["sync", "--file-system", directory], check=True)


def discard_page_cache(directory: Path) -> None:
    image_path, copy_path = directory.with_suffix(".image"), directory.with_suffix(".copy")
    subprocess.run(["cp", image_path, copy_path], check=True)
    subprocess.run(["umount", "--lazy", directory], check=True)
    copy_path.replace(image_path)
    mount_image(directory)


def cut_power(harness: Harness) -> None:
    cluster, recorder = harness.cluster, harness.recorder
    with harness.injector.kill(*cluster.processes):
        version = recorder.training.head_version
        for server in [*cluster.origins, *cluster.agents]:
            discard_page_cache(server.data_directory)
    harness.wait_for_archives()
    assert (fetch := recorder.fetch_version(version)).weights_sha256, fetch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fault-count", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    generator = random.Random(options.seed)
    scenario = Scenario(seed=options.seed, agent_count=3, disk_bytes=DISK_BYTES)
    with (
        mock.patch.object(FaultCluster, "_mount_disk", create_disk),
        start_harness(scenario, options.output_directory) as harness,
    ):
        harness.recorder.start_publishing(0.1)
        for _ in range(options.fault_count):
            time.sleep(scenario.lease_seconds + generator.uniform(0.5, 2.0))
            cut_power(harness)
        harness.assert_promises_kept()


if __name__ == "__main__":
    main()
