"""Real origins whose packs are corrupt, or hold deltas that were wrong when published."""

import asyncio
import json

import pytest
import safetensors.numpy

from tests.support.archive import ELEMENT_COUNT, Archive
from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from tests.support.packs import (
    ManualUpload,
    create_successor,
    encode_payloads,
    get_contents,
    open_store,
    publish_manually,
    store_payloads,
)
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.archive.fetch import fetch_version
from weightcast.archive.pack import PackFile
from weightcast.archive.reader import ArchiveReader
from weightcast.errors import (
    ConnectionFailedError,
    VersionUnavailableError,
)
from weightcast.format.manifest import ChunkRange
from weightcast.format.version_data import VersionData
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

PARTS = ["payload", "record", "row"]


def wait_for_repair(archive: Archive, version: int) -> None:
    def fetch_and_check_packs() -> bool:
        archive.assert_fetchable()  # An origin finds the damage in the parts that it is asked for.
        return all(archive.is_pack_intact(origin, version) for origin in archive.origins)

    wait_until(fetch_and_check_packs)


@pytest.mark.parametrize("part", PARTS)
def test_corruption_on_one_origin_reaches_no_reader_and_is_repaired(start_archive, part):
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_packs()
    for index in range(8):
        archive.corrupt_chunk(archive.origins[0], 1, index, part)

    archive.add_host()

    archive.wait_for_hosts(1)
    wait_for_repair(archive, 1)


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize("delta_count", [0, 2])
def test_origins_with_different_corrupt_chunks_repair_each_other(start_archive, part, delta_count):
    """One chunk of a sparse version spans all of the corrupt ones, so no origin can rebuild it."""
    archive = start_archive()
    archive.publish_dense()
    archive.publish_sparse(delta_count)
    archive.wait_for_packs()
    for index, origin in enumerate(archive.origins):
        archive.corrupt_chunk(origin, 1, index, part)

    archive.assert_fetchable(1 + delta_count)

    wait_for_repair(archive, 1)


def test_repair_uses_a_chunk_that_only_the_corrupt_pack_holds(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_packs()
    for origin_index, origin in enumerate(archive.origins):
        for index in {0, 1, 2} - {(origin_index + 1) % 3}:
            archive.corrupt_chunk(origin, 1, index)

    wait_for_repair(archive, 1)


@pytest.mark.parametrize("part", PARTS)
def test_chunk_that_is_corrupt_everywhere_is_never_returned(start_archive, tmp_path, part):
    archive = start_archive()
    archive.publish_dense()
    archive.publish_sparse()
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.corrupt_chunk(origin, 1, 4, part)

    with pytest.raises(VersionUnavailableError, match=r"version 1 .* is corrupt"):
        archive.fetch(1)

    assert not (tmp_path / "fetched").exists()
    archive.publish_sparse()  # The origins take it in full, because its base is damaged.
    archive.assert_fetchable(3)


async def test_consistent_pack_with_another_table_than_its_entry_is_replaced(start_cluster):
    """It results if a peer sends a corrupt row after the publisher has left."""

    def read_stored_digests():
        with PackFile(origin.data_directory / f"archive/{data.update_id}.pack") as file:
            return file.read_summary().digests

    cluster, data = start_cluster(agent_count=0, gateway_count=0), create_model()
    entry = await publish_manually(cluster.config, data)
    origin = cluster.origins[0]
    origin.kill()
    store, payloads = open_store(origin.data_directory), encode_payloads(data)
    data.table.set_row(0, data.table.get_row(0)._replace(checksum=b"x" * 16))
    await store_payloads(store, data, payloads)
    assert read_stored_digests() != entry.digests

    origin.start()

    await wait_until_async(lambda: read_stored_digests() == entry.digests)


def create_model(seed: int = 0) -> VersionData:
    content = safetensors.numpy.save({"w": generate_bf16_words(ELEMENT_COUNT, seed)})
    return create_version_data({"model.safetensors": content})


def publish_invalid_delta(archive: Archive) -> VersionData:
    """Publish version 2 as the deltas from other weights than those of version 1."""
    first = create_model()
    asyncio.run(publish_manually(archive.cluster.config, first))
    archive.wait_for_hosts(1)
    second = create_successor(first, seed=1, kept_length=128)
    wrong_base = create_successor(first, seed=2, kept_length=128)
    for agent in archive.cluster.agents:  # If one found the fault first, nothing would commit.
        agent.pause()
    asyncio.run(publish_manually(archive.cluster.config, second, wrong_base))
    for agent in archive.cluster.agents:
        agent.resume()
    return second


def read_origin_statuses(archive: Archive) -> list[dict]:
    return json.loads(archive.cluster.run_command("status", "--json").stdout)["origins"]


@pytest.mark.parametrize("is_origin_down", [False, True], ids=["all-up", "one-down"])
def test_delta_that_does_not_rebuild_is_reported_and_replaced(
    start_archive, tmp_path, is_origin_down
):
    archive = start_archive()
    second = publish_invalid_delta(archive)
    if is_origin_down:
        archive.origins[2].kill()
    host = archive.add_host()

    result = archive.cluster.run_command("fetch", "2", tmp_path / "output")

    assert (result.returncode, "does not rebuild" in result.stderr) == (1, True), result.stderr
    assert not (tmp_path / "output").exists()
    wait_until(lambda: "does not rebuild" in send_request(archive.cluster, host, "/health")[1])
    for status in read_origin_statuses(archive)[:2]:
        assert status["state"] == "invalid_head" and second.update_id in status["error"]

    weights = safetensors.numpy.load(get_contents(second)["model.safetensors"])
    archive.publish({"w": perturb_words(weights["w"], 0.01)})  # Checks the head's schema.

    archive.wait_for_hosts(3)
    archive.assert_fetchable(3)
    wait_until(lambda: {item["state"] for item in read_origin_statuses(archive)[:2]} == {"ready"})


def test_read_of_a_range_that_does_not_rebuild_does_not_wait_for_a_dead_origin(start_archive):
    async def read_range() -> None:
        async with OriginConnections(archive.cluster.config, Role.FLEET) as origins:
            reader = ArchiveReader(origins, timeout_seconds=3600)
            await asyncio.wait_for(reader.read_range(second.update_id, ChunkRange(0, 0, 8)), 60)

    archive = start_archive()
    second = publish_invalid_delta(archive)
    archive.origins[2].kill()

    with pytest.raises(ConnectionFailedError, match="does not rebuild"):
        asyncio.run(read_range())


def test_host_that_holds_the_base_finds_an_invalid_delta_and_the_next_one_repairs_it(start_archive):
    archive = start_archive()
    host = archive.add_host()
    second = publish_invalid_delta(archive)
    wait_until(lambda: "does not rebuild" in send_request(archive.cluster, host, "/health")[1])
    assert "current_version=1" in send_request(archive.cluster, host, "/health")[1]
    wait_until(
        lambda: {item["state"] for item in read_origin_statuses(archive)} == {"invalid_head"}
    )
    third = create_successor(second, seed=3, kept_length=128)

    asyncio.run(publish_manually(archive.cluster.config, third, second))

    archive.wait_for_hosts(3)
    archive.weights[3] = safetensors.numpy.load(get_contents(third)["model.safetensors"])
    archive.assert_fetchable(3)


def test_upload_is_stored_again_if_its_base_turns_out_to_be_invalid(start_archive, tmp_path):
    async def publish_while_fetching() -> None:
        upload = ManualUpload(archive.cluster.config, third, second)
        await upload.begin()
        await upload.finish()
        with pytest.raises(VersionUnavailableError, match="does not rebuild"):
            await fetch_version(archive.cluster.config, 2, tmp_path / "output")
        with pytest.raises(VersionUnavailableError, match="damaged"):
            await upload.finish()
        await upload.begin()
        await upload.finish()
        await upload.commit()
        await upload.disconnect()

    archive = start_archive()
    second = publish_invalid_delta(archive)
    third = create_successor(second, seed=3, kept_length=128)

    asyncio.run(publish_while_fetching())

    archive.weights[3] = safetensors.numpy.load(get_contents(third)["model.safetensors"])
    archive.assert_fetchable(3)
