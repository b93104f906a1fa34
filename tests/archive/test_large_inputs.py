"""Versions at the limits that `publish` accepts, and the privacy of an origin's files."""

import resource
import secrets
import stat
import sys

import msgspec
import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until
from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import PackChain, PackSummary
from weightcast.config import MIB
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.format.manifest import MAX_FILE_COUNT, MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.transport.framing import MAX_FRAME_SIZE


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(agent_count=0, gateway_count=0)


async def test_chain_larger_than_a_frame_is_read_in_pages():
    files = tuple(FileSpec(f"{index:0255}", 1) for index in range(MAX_FILE_COUNT))
    chain = []
    for _ in range(32):
        manifest = Manifest(secrets.token_hex(16), files, MIN_CHUNK_SIZE)
        chain.append(PackSummary(manifest, "", chain[-1].update_id if chain else None, 0))

    class Client(ArchiveClient):
        def __init__(self):
            pass

        async def call_any(self, request, *arguments):
            end = [pack.update_id for pack in chain].index(request.update_id) + 1
            page = PackChain.create_last_page(chain[:end])
            assert len(msgspec.msgpack.encode(page)) < MAX_FRAME_SIZE
            return page, "origin"

    assert len(msgspec.msgpack.encode(chain)) > MAX_FRAME_SIZE
    assert await Client().read_chain(chain[-1].update_id, 1, []) == (chain, "origin")


def test_new_publisher_checks_a_schema_larger_than_a_frame(cluster):
    weights = {f"{index:01024}": numpy.ones(1, "u1") for index in range(33 * MIB // 1024)}
    for version in (1, 2):
        with weightcast.Publisher() as publisher:
            assert publisher.publish(weights, timeout_seconds=60).version == version


def test_origins_hold_versions_with_more_files_than_descriptors(cluster, tmp_path):
    for origin in cluster.origins:
        resource.prlimit(origin.pid, resource.RLIMIT_NOFILE, (256, 256))
    source = tmp_path / "source"
    source.mkdir()
    with weightcast.Publisher() as publisher:
        for version in (1, 2, 3):
            for index in range(300):
                (source / f"{index}.txt").write_text(f"{version} {index}")
            assert publisher.publish(source, timeout_seconds=60, include="*").version == version
    assert cluster.run_command("fetch", "3", tmp_path / "output").returncode == 0
    assert (tmp_path / "output" / "299.txt").read_text() == "3 299"


def test_other_users_cannot_read_the_files_of_an_origin(cluster):
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": numpy.ones(4)})
    origin = cluster.origins[0]
    wait_until(lambda: any(origin.data_directory.glob("archive/*.pack")))
    modes = {path.name: path.stat().st_mode for path in origin.data_directory.rglob("*")}
    assert {name for name, mode in modes.items() if mode & (stat.S_IRWXG | stat.S_IRWXO)} == set()


def test_version_whose_chunk_table_has_several_pages_is_fetched(cluster, tmp_path):
    program = (
        "from weightcast.archive import messages; messages.MAX_TABLE_PAGE_BYTES = 100\n"
        "from weightcast.cli.main import main; main()"
    )
    for origin in cluster.origins:
        origin.terminate()
        origin.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-c", program]
    for origin in cluster.origins:
        origin.start()
    weights = {"w": numpy.random.default_rng(0).integers(0, 256, 4 * MIB, "u1")}
    with weightcast.Publisher() as publisher:
        publisher.publish(weights, timeout_seconds=120)
    assert cluster.run_command("fetch", "1", tmp_path / "output").returncode == 0
    assert (tmp_path / "output/model.safetensors").read_bytes().endswith(weights["w"].tobytes())
