"""Publishers that keep running while every origin is restored from a backup."""

import asyncio
import json
import random
import shutil
import time
from unittest.mock import Mock

import numpy
import pytest
import safetensors.numpy

import weightcast
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import Publisher
from weightcast.archive.messages import BeginUpload
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.log.client import LogClient
from weightcast.publisher import log_writer
from weightcast.system.randomness import private_random
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

BASE_WORDS = generate_bf16_words(500_000)


def create_weights(step):
    return {"w": perturb_words(BASE_WORDS, 0.01, step)}


@pytest.fixture
def restore_origins(cluster, tmp_path):
    """Back up the origins with version 1; return a function that restores that backup."""

    def copy_directories(sources, destinations):
        for origin in cluster.origins:
            origin.kill()
        for source, destination in zip(sources, destinations, strict=True):
            shutil.rmtree(destination, ignore_errors=True)
            shutil.copytree(source, destination)
        for origin in cluster.origins:
            origin.start()

    with Publisher() as publisher:
        publisher.publish(create_weights(1))
    directories = [origin.data_directory for origin in cluster.origins]
    backups = [tmp_path / f"backup{index}" for index in range(len(directories))]
    copy_directories(directories, backups)
    return lambda: copy_directories(backups, directories)


def test_publisher_continues_from_the_restored_head(restore_origins, fetch_version):
    with Publisher() as publisher:
        assert [publisher.publish(create_weights(step)).version for step in (2, 3)] == [2, 3]
        restore_origins()
        assert [publisher.publish(create_weights(step)).version for step in (4, 5)] == [2, 3]
    for version, step in ((2, 4), (3, 5)):
        actual = safetensors.numpy.load_file(fetch_version(version) / "model.safetensors")
        numpy.testing.assert_equal(actual, create_weights(step))


def test_publisher_that_starts_after_the_restore_fences_the_survivor(restore_origins):
    with Publisher() as survivor, Publisher() as new_publisher:
        survivor.publish(create_weights(2))
        restore_origins()
        assert new_publisher.publish(create_weights(3)).version == 2
        with pytest.raises(weightcast.PublisherFencedError):
            survivor.publish(create_weights(4))


@pytest.mark.parametrize("loses_predecessor", [False, True])
def test_new_publisher_with_an_earlier_clock_fences_the_survivor(
    restore_origins, monkeypatch, loses_predecessor
):
    if loses_predecessor:
        with Publisher() as predecessor:
            predecessor.publish(create_weights(6))
    with Publisher() as survivor, Publisher() as new_publisher:
        survivor.publish(create_weights(2))
        restore_origins()
        monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
        assert new_publisher.publish(create_weights(3)).version == 2
        with pytest.raises(weightcast.PublisherFencedError):
            survivor.publish(create_weights(4))
        assert new_publisher.publish(create_weights(5)).version == 3


def test_publishers_with_earlier_clocks_take_different_epochs(restore_origins, monkeypatch):
    monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
    monkeypatch.setattr(private_random, "randint", random.Random(0).randint)
    test_publisher_that_starts_after_the_restore_fences_the_survivor(restore_origins)


def test_learners_that_draw_the_same_epoch_fence_each_other(restore_origins, monkeypatch):
    monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
    monkeypatch.setattr(private_random, "randint", min)
    test_publisher_that_starts_after_the_restore_fences_the_survivor(restore_origins)


def test_survivor_with_the_same_epoch_supersedes_no_upload(restore_origins, monkeypatch):
    monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
    monkeypatch.setattr(private_random, "randint", min)
    with Publisher() as survivor, Publisher() as new_publisher:
        for step in (2, 3, 4):
            survivor.publish(create_weights(step))
        restore_origins()
        assert new_publisher.publish(create_weights(5)).version == 2
        with monkeypatch.context() as patch:
            patch.setattr(LogClient, "append", append := Mock(side_effect=AssertionError))
            with pytest.raises(weightcast.PublisherFencedError):
                survivor.publish(create_weights(6))
        assert not append.called
        assert new_publisher.publish(create_weights(7)).version == 3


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


def test_restore_during_a_publish_does_not_revive_the_lost_head(
    cluster, restore_origins, monkeypatch
):
    read_head = LogClient.read_head

    async def restore_after_reading(self, **options):
        monkeypatch.setattr(LogClient, "read_head", read_head)
        head = await read_head(self, **options)
        restore_origins()
        return head

    with Publisher() as publisher:
        publisher.publish(create_weights(2))
        monkeypatch.setattr(LogClient, "read_head", restore_after_reading)
        published = publisher.publish(create_weights(3))
    versions = json.loads(cluster.run_command("versions", "--json").stdout)
    assert [entry["digest"] for entry in versions[1:]] == [published.digest]


def test_new_publisher_with_an_earlier_clock_fences_a_survivor_without_a_commit(
    cluster, restore_origins, monkeypatch
):
    (entry,) = json.loads(cluster.run_command("versions", "--json").stdout)
    with Publisher() as survivor, Publisher() as new_publisher:
        with monkeypatch.context() as patch:
            patch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() + 3600))
            assert survivor.publish(create_weights(1), request_id=entry["request_id"]).version == 1
        restore_origins()
        assert new_publisher.publish(create_weights(3)).version == 2
        with pytest.raises(weightcast.PublisherFencedError):
            survivor.publish(create_weights(4))


def test_new_publisher_with_an_earlier_clock_fences_the_survivor_before_its_first_commit(
    cluster, restore_origins, monkeypatch
):
    (entry,) = json.loads(cluster.run_command("versions", "--json").stdout)
    with Publisher() as survivor, Publisher() as new_publisher:
        survivor.publish(create_weights(2))
        restore_origins()
        monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
        assert new_publisher.publish(create_weights(1), request_id=entry["request_id"]).version == 1
        with pytest.raises(weightcast.PublisherFencedError):
            survivor.publish(create_weights(3))
        assert new_publisher.publish(create_weights(4)).version == 2
