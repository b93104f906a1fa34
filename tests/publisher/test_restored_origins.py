"""Publishers that keep running while every origin is restored from a backup."""

import asyncio
import json
import time
from unittest.mock import Mock

import numpy
import pytest
import safetensors.numpy

import weightcast
from tests.support.cluster import wait_until
from tests.support.restore import back_up_origin, restore_cluster, roll_back_in_place
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import Publisher
from weightcast.archive.messages import BeginUpload
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.log.client import LogClient
from weightcast.publisher import log_writer
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

BASE_WORDS = generate_bf16_words(500_000)


def create_weights(step):
    return {"w": perturb_words(BASE_WORDS, 0.01, step)}


def read_versions(cluster) -> list[int]:
    return [e["version"] for e in json.loads(cluster.run_command("versions", "--json").stdout)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(agent_count=0, gateway_count=0, init_arguments=["--lease-seconds=1"])


@pytest.fixture
def backups(cluster, tmp_path):
    """Of each origin, with version 1."""
    with Publisher() as publisher:
        publisher.publish(create_weights(1))
    return [back_up_origin(cluster, index, tmp_path / f"backup{index}") for index in range(3)]


def roll_back_disks(cluster, backups) -> None:
    """An undeclared restore that no origin can notice."""
    for origin in cluster.origins:
        origin.kill()
    for backup, origin in zip(backups, cluster.origins, strict=True):
        roll_back_in_place(backup, origin.data_directory)
        origin.start()


@pytest.mark.parametrize("clock_offset_seconds", [0, -3600])
def test_only_a_new_publisher_continues_after_a_restore(
    cluster, backups, fetch_version, monkeypatch, clock_offset_seconds
):
    clock = Mock(wraps=time, time=lambda: time.time() + clock_offset_seconds)
    with Publisher() as survivor, Publisher() as new_publisher:
        assert [survivor.publish(create_weights(step)).version for step in (2, 3)] == [2, 3]
        restore_cluster(cluster, backups[0], 10)
        monkeypatch.setattr(log_writer, "time", clock)
        for step in (4, 5):
            with pytest.raises(weightcast.ConfigurationError, match="create a new Publisher"):
                survivor.publish(create_weights(6))
            new_publisher.publish(create_weights(step))
        assert new_publisher.encoded_bytes < BASE_WORDS.nbytes / 4
    assert read_versions(cluster) == [1, 10, 11, 12]
    for version, step in ((10, 1), (11, 4), (12, 5)):
        actual = safetensors.numpy.load_file(fetch_version(version) / "model.safetensors")
        numpy.testing.assert_equal(actual, create_weights(step))


def test_publisher_stops_at_a_log_that_has_lost_its_version(cluster, backups):
    with Publisher() as survivor, Publisher() as new_publisher:
        for step in (2, 3):
            survivor.publish(create_weights(step))
        roll_back_disks(cluster, backups)
        for step in range(4, 9):  # The log is behind, level with version 3, and then ahead.
            with pytest.raises(weightcast.ConfigurationError, match=r"lost version 3.*restore"):
                survivor.publish(create_weights(9))
            assert new_publisher.publish(create_weights(step)).version == step - 2


def test_undeclared_restore_during_a_publish_publishes_nothing(cluster, backups, monkeypatch):
    read_head = LogClient.read_head

    async def restore_after_reading(self, **options):
        monkeypatch.setattr(LogClient, "read_head", read_head)
        head = await read_head(self, **options)
        roll_back_disks(cluster, backups)
        return head

    with Publisher() as publisher:
        publisher.publish(create_weights(2))
        monkeypatch.setattr(LogClient, "read_head", restore_after_reading)
        with pytest.raises(weightcast.ConfigurationError, match="lost version 2"):
            publisher.publish(create_weights(3))
    assert read_versions(cluster) == [1]


def test_late_upload_of_a_lost_epoch_fences_no_publisher(cluster):
    async def begin_uploads():
        manifest = Manifest("0" * 32, (FileSpec("file", 1),), MIN_CHUNK_SIZE)
        async with OriginConnections(cluster.config, Role.PUBLISH) as origins:
            for origin in origins:
                await origin.call(BeginUpload(manifest, 1 << 60), Empty, timeout_seconds=60)

    with Publisher() as publisher:
        publisher.publish(create_weights(1))
        for origin in cluster.origins:
            wait_until(lambda origin=origin: cluster.is_healthy(origin))
        asyncio.run(begin_uploads())
        assert publisher.publish(create_weights(2)).version == 2
