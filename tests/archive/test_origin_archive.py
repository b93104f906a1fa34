"""The archive of real origin processes, observed through publish, fetch and audit."""

import asyncio
import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import trustme

import weightcast
from tests.support.cluster import find_marked_processes, wait_until, wait_until_async
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.archive import messages
from weightcast.archive.fetch import fetch_version
from weightcast.archive.pack import PackFile
from weightcast.archive.retention import FULL_COPY_INTERVAL
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.cluster.local import WEIGHTCAST_COMMAND, LocalCluster
from weightcast.cluster.process import ServerProcess
from weightcast.config import MIB
from weightcast.engines.standin import StandinWeights, compute_tokens
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    InsufficientSpaceError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.parallel import hash_all_chunks
from weightcast.format.version_data import VersionData
from weightcast.log.client import LogClient
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT
from weightcast.transport.connection import Empty, dial
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router

ELEMENT_COUNT = MIB  # 2 MiB of weights.
Weights = dict[str, np.ndarray]


def create_record(version: int, token_ids: list[int], max_tokens: int = 16) -> str:
    response = {
        "weight_version": version,
        "engine_parameters": {"engine": "standin", "step_read_bytes": 65536},
        "choices": [{"token_ids": token_ids, "finish_reason": "length"}],
    }
    request = {"prompt": "", "max_tokens": max_tokens}
    return json.dumps({"request": request, "response": response}) + "\n"


def has_open_file(process: ServerProcess, path: Path) -> bool:
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.readlink() == path:
                return True
    return False


class Archive:
    """Origins alone, with a publisher and the weights of every version that it published."""

    def __init__(self, cluster: LocalCluster, publisher: weightcast.Publisher, directory: Path):
        self.cluster = cluster
        self.origins = cluster.origins
        self.publisher = publisher
        self.directory = directory
        self.weights: dict[int, Weights] = {}

    def publish(self, weights: Weights, **options: Any) -> weightcast.PublishedVersion:
        published = self.publisher.publish(weights, timeout_seconds=90, **options)
        self.weights[published.version] = weights
        return published

    def publish_dense(self, count: int = 1) -> None:
        for _ in range(count):
            generator = np.random.default_rng(len(self.weights))
            self.publish({"w": generator.integers(0, 1 << 16, ELEMENT_COUNT, np.uint16)})

    def publish_sparse(self, count: int = 1) -> None:
        for _ in range(count):
            version = len(self.weights)
            previous = self.weights[version]
            self.publish({name: perturb_words(previous[name], 0.01, version) for name in previous})

    def fetch(self, version: int) -> Path:
        directory = self.directory / "fetched"
        asyncio.run(fetch_version(self.cluster.config, version, directory, overwrite=True))
        return directory

    def assert_fetchable(self, *versions: int) -> None:
        for version in versions or self.weights:
            actual = safetensors.numpy.load_file(self.fetch(version) / "model.safetensors")
            np.testing.assert_equal(actual, self.weights[version])

    def call_origin(self, origin: ServerProcess, message: Any, reply_type: type) -> Any:
        async def call() -> Any:
            async with OriginConnections(self.cluster.config, Role.FLEET) as origins:
                connection = origins[self.origins.index(origin)]
                return await connection.call(message, reply_type, timeout_seconds=60)

        return asyncio.run(call())

    def read_state(self, origin: ServerProcess) -> messages.ArchiveState:
        return self.call_origin(origin, messages.ReadArchiveState(), messages.ArchiveState)

    def read_update_id(self, version: int) -> str:
        async def read() -> str:
            async with OriginConnections(self.cluster.config, Role.FLEET) as origins:
                return (await LogClient(origins).read_entry(version, timeout_seconds=60)).update_id

        return asyncio.run(read())

    def read_chain_length(self, origin: ServerProcess, version: int) -> int:
        request = messages.ReadChain(self.read_update_id(version))
        return len(self.call_origin(origin, request, messages.PackChain).packs)

    def get_pack_path(self, origin: ServerProcess, version: int) -> Path:
        return origin.data_directory / "archive" / f"{self.read_update_id(version)}.pack"

    def wait_for_packs(self, *versions: int) -> None:
        versions = versions or tuple(self.weights)
        paths = [self.get_pack_path(origin, item) for origin in self.origins for item in versions]
        wait_until(lambda: all(path.exists() for path in paths))

    def corrupt_chunk(self, origin: ServerProcess, version: int, content_offset: int) -> None:
        """Overwrite the stored bytes of the tensor at `content_offset`; the pack must be raw."""
        path = self.get_pack_path(origin, version)
        marker = self.weights[version]["w"].tobytes()[content_offset : content_offset + 32]
        with path.open("r+b") as file:
            file.seek(path.read_bytes().index(marker))
            file.write(bytes(32))

    def is_pack_intact(self, origin: ServerProcess, version: int) -> bool:
        with PackFile(self.get_pack_path(origin, version)) as file:
            return len(list(file.read_chunks(range(file.chunk_count)))) == file.chunk_count


@pytest.fixture
def start_archive(start_cluster, tmp_path) -> Iterator[Any]:
    with ExitStack() as stack:

        def start(limit_bytes: int | None = None, max_pin_seconds: float = 900, **spec) -> Archive:
            cluster = start_cluster(
                **spec,
                agent_count=0,
                gateway_count=0,
                origin_arguments=["--archive-limit-bytes", str(limit_bytes)] if limit_bytes else [],
                init_arguments=["--max-pin-seconds", str(max_pin_seconds), "--lease-seconds", "2"],
            )
            return Archive(cluster, stack.enter_context(weightcast.Publisher()), tmp_path)

        yield start


def test_fetch_writes_the_published_files_and_nothing_else(start_archive, tmp_path):
    cluster = start_archive().cluster
    source = tmp_path / "source"
    (source / "nested").mkdir(parents=True)
    safetensors.numpy.save_file({"w": generate_bf16_words(300_001)}, source / "model.safetensors")
    (source / "nested" / "tokenizer \u00e9.json").write_text("{}")
    (source / "empty.txt").touch()
    output_directory = tmp_path / "new" / "output"
    assert (
        "no version is published" in cluster.run_command("fetch", "latest", output_directory).stderr
    )
    digest = json.loads(cluster.run_command("publish", source, "--json").stdout)["digest"]

    result = cluster.run_command("fetch", "1", output_directory, "--json")

    assert json.loads(result.stdout)["digest"] == digest
    assert subprocess.run(["diff", "-r", source, output_directory]).returncode == 0
    for arguments, expected_text in [
        (("1", output_directory), "is not empty"),
        (("2", tmp_path / "absent"), "the latest is 1"),
        (("v1", tmp_path / "absent"), "neither a version number"),
        (("1", source / "empty.txt"), "is not a directory"),
    ]:
        result = cluster.run_command("fetch", *arguments)
        assert (result.returncode, result.stderr.count("\n")) == (1, 1)
        assert expected_text in result.stderr
    assert not (tmp_path / "absent").exists()


def test_fetch_and_refill_work_over_tls(start_archive, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate = authority.issue_cert("127.0.78.1")
    certificate.private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    tls = weightcast.TlsConfig(str(tmp_path / "ca.pem"), str(tmp_path / "server.pem"))
    archive = start_archive(tls=tls, ip_address="127.0.78.1")
    archive.publish_dense()
    archive.publish_sparse()

    archive.origins[0].restart(erase_data=True)

    archive.wait_for_packs()
    archive.assert_fetchable()


def test_fetch_continues_when_its_origin_dies_in_mid_stream(start_archive, tmp_path):
    archive = start_archive()
    archive.publish({"w": np.random.default_rng(0).integers(0, 256, 96 * MIB, np.uint8)})
    archive.wait_for_packs()
    pack_paths = {origin: archive.get_pack_path(origin, 1) for origin in archive.origins}
    has_killed = threading.Event()

    def kill_sending_origin(completed_bytes: int, total_bytes: int) -> None:
        for origin, pack_path in pack_paths.items():
            if not has_killed.is_set() and has_open_file(origin, pack_path):
                origin.kill()
                has_killed.set()

    output_directory = tmp_path / "output"
    config = archive.cluster.config
    asyncio.run(fetch_version(config, 1, output_directory, on_progress=kill_sending_origin))

    assert has_killed.is_set()
    actual = safetensors.numpy.load_file(output_directory / "model.safetensors")
    assert np.array_equal(actual["w"], archive.weights[1]["w"])


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_audit_leaves_no_file_or_process(start_archive, tmp_path, signal_number):
    archive = start_archive()
    archive.publish_dense()
    record = create_record(1, [1], max_tokens=1 << 20)
    (tmp_path / "records.jsonl").write_text(record * 50)
    (tmp_path / "scratch").mkdir()
    options = ["--scratch-directory", tmp_path / "scratch", "--process-count", "1"]
    with subprocess.Popen(
        [*WEIGHTCAST_COMMAND, "audit", tmp_path / "records.jsonl", *options],
        env=archive.cluster.environment | {"AUDIT_MARKER": str(tmp_path)},
        stderr=subprocess.PIPE,
    ) as audit:
        wait_until(lambda: list(tmp_path.glob("scratch/*/model.safetensors")))

        audit.send_signal(signal_number)

        assert b"Traceback" not in audit.communicate(timeout=60)[1]
    assert audit.returncode == 128 + signal_number
    assert list(tmp_path.glob("scratch/*")) == []
    assert find_marked_processes(f"AUDIT_MARKER={tmp_path}") == {}


def test_rollback_is_a_new_version_with_the_old_digest(start_archive):
    archive = start_archive()
    first = {"w": generate_bf16_words(ELEMENT_COUNT)}
    second = {"w": perturb_words(first["w"], 0.01)}

    published = [archive.publish(weights) for weights in (first, second, first, first)]

    assert [item.version for item in published] == [1, 2, 3, 4]
    assert published[0].digest == published[2].digest == published[3].digest != published[1].digest
    archive.assert_fetchable()


def test_delta_chain_across_layout_changes_is_rebuilt_and_audited(start_archive, tmp_path):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(ELEMENT_COUNT)})
    for name in ("b", "a"):
        archive.publish_sparse(2)
        weights = archive.weights[len(archive.weights)] | {name: generate_bf16_words(1001)}
        archive.publish(weights, allow_schema_change=True)
    archive.publish_sparse()
    archive.wait_for_packs()
    records = []
    for version in archive.weights:
        archive.assert_fetchable(version)
        token_ids = compute_tokens(StandinWeights.from_directory(archive.fetch(version)), "", 0, 16)
        records.append(create_record(version, token_ids))
    (tmp_path / "records.jsonl").write_text("".join(records))

    assert max(archive.read_chain_length(origin, 8) for origin in archive.origins) == 8
    assert archive.cluster.run_command("audit", tmp_path / "records.jsonl").stdout.startswith("8 v")


def test_periodic_full_copy_shortens_the_chain(start_archive):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(ELEMENT_COUNT // 4)})
    archive.publish_sparse(FULL_COPY_INTERVAL)
    head = FULL_COPY_INTERVAL + 1
    archive.wait_for_packs()

    wait_until(
        lambda: {archive.read_chain_length(origin, head) for origin in archive.origins} == {1}
    )
    archive.publish_sparse()

    archive.assert_fetchable(head - 1, head, head + 1)


def test_limit_never_drops_a_version_that_a_request_may_pin(start_archive):
    archive = start_archive(limit_bytes=13 * MIB)
    archive.publish_dense(6)

    with pytest.raises(InsufficientSpaceError, match="--archive-limit-bytes"):
        archive.publish_dense()

    archive.assert_fetchable()
    assert len(json.loads(archive.cluster.run_command("versions", "--json").stdout)) == 6


def test_old_versions_are_dropped_at_the_limit_and_audit_exits_with_status_3(
    start_archive, tmp_path
):
    archive = start_archive(limit_bytes=15 * MIB, max_pin_seconds=0.2)
    for version in range(1, 11):
        archive.publish_dense()
        wait_until(
            lambda version=version: all(
                archive.read_state(origin).first_protected_version >= version - 3
                for origin in archive.origins
            )
        )
    wait_until(lambda: {archive.read_state(o).first_kept_version for o in archive.origins} == {5})
    path = tmp_path / "records.jsonl"
    path.write_text(create_record(4, [1]))

    archive.origins[0].restart(erase_data=True)
    archive.wait_for_packs(*range(5, 11))
    result = archive.cluster.run_command("audit", path)

    assert result.returncode == 3
    assert "no longer archived: 4" in result.stderr
    with pytest.raises(VersionUnavailableError, match="version 4 are no longer archived"):
        archive.fetch(4)
    archive.assert_fetchable(*range(5, 11))
    wait_until(lambda: archive.read_state(archive.origins[0]).missing_version_count == 0)
    for origin in archive.origins:
        assert (
            sum(path.stat().st_size for path in origin.data_directory.glob("archive/*")) < 15 * MIB
        )


def test_every_origin_can_be_replaced_in_turn(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.publish_sparse(2)

    for origin in archive.origins:
        origin.restart(erase_data=True)
        archive.publish_sparse()
        archive.wait_for_packs()

    archive.assert_fetchable()


def test_empty_origin_refills_and_lists_versions_whose_entries_are_evicted(start_archive):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(4096)})
    archive.publish_sparse(RESIDENT_ENTRY_COUNT + 8)

    archive.origins[0].restart(erase_data=True)
    archive.wait_for_packs()

    listing = json.loads(archive.cluster.run_command("versions", "--json").stdout)
    assert [record["version"] for record in listing] == list(archive.weights)
    archive.assert_fetchable(1, 2)


def test_origin_that_missed_versions_catches_up_and_completes_a_majority(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.origins[0].pause()
    archive.publish_sparse(3)
    archive.assert_fetchable()
    archive.origins[0].resume()
    archive.origins[1].kill()

    archive.publish_sparse()

    archive.assert_fetchable()
    wait_until(lambda: archive.read_state(archive.origins[0]).pack_count == 5)


def test_whole_cluster_restart_rebuilds_the_head_from_its_chain(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.publish_sparse(2)
    for origin in archive.origins:
        origin.kill()
    for origin in archive.origins:
        origin.start()

    with weightcast.Publisher() as publisher, pytest.raises(weightcast.SchemaChangeError):
        publisher.publish({"renamed": archive.weights[3]["w"]}, timeout_seconds=90)
    archive.publish_sparse()

    archive.assert_fetchable()


def test_origins_with_different_corrupt_chunks_repair_each_other(start_archive):
    archive = start_archive()
    archive.publish_dense(2)
    archive.wait_for_packs()
    for index, origin in enumerate(archive.origins):
        archive.corrupt_chunk(origin, 1, content_offset=index * MIB // 2)

    def fetch_and_check_packs() -> bool:
        archive.assert_fetchable(1)  # Starts at a random origin, which then finds its corruption.
        return all(archive.is_pack_intact(origin, 1) for origin in archive.origins)

    wait_until(fetch_and_check_packs)


def test_chunk_that_is_corrupt_everywhere_is_never_returned(start_archive, tmp_path):
    archive = start_archive()
    archive.publish_dense(2)
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.corrupt_chunk(origin, 1, content_offset=MIB)
        archive.corrupt_chunk(origin, 2, content_offset=MIB)

    with pytest.raises(VersionUnavailableError, match="version 1 is corrupt"):
        archive.fetch(1)

    assert not (tmp_path / "fetched").exists()
    with suppress(VersionUnavailableError):
        archive.fetch(2)  # The read reveals the corruption; the head is rewritten from memory.
    wait_until(lambda: any(archive.is_pack_intact(origin, 2) for origin in archive.origins))
    archive.assert_fetchable(2)


def test_full_disk_fails_the_publish_until_space_is_freed(start_cluster, tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "test", disk]).returncode:
        pytest.skip("needs the right to mount a tmpfs")
    try:
        cluster = start_cluster(
            agent_count=0, gateway_count=0, disk_directory=disk, log_directory=tmp_path / "logs"
        )
        with weightcast.Publisher() as publisher:
            archive = Archive(cluster, publisher, tmp_path)
            archive.publish_dense()
            archive.wait_for_packs()
            usage = os.statvfs(disk)
            (disk / "filler").write_bytes(bytes(usage.f_bavail * usage.f_frsize - MIB))

            with pytest.raises(InsufficientSpaceError, match=str(disk)):
                archive.publish_dense()

            archive.assert_fetchable(1)
            (disk / "filler").unlink()
            archive.publish_dense()
            archive.assert_fetchable(1, 2)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


class ManualUpload:
    """The publisher's side of an upload, step by step, and the notices that an agent gets."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.config = cluster.config
        self.data: VersionData = create_version_data({"weights.bin": os.urandom(MIB)})
        hash_all_chunks(self.data)
        self.notices: list[str] = []
        self.origins = OriginConnections(cluster.config, Role.PUBLISH)
        self.node = BroadcastNode(cluster.config, kind=NodeKind.PUBLISHER)
        self.node_task = asyncio.create_task(self.node.run())

    async def begin(self, chunk_count: int) -> None:
        router = Router()
        router.add(messages.UploadStaged, lambda *_: self.notices.append("staged"))
        router.add(messages.UploadAbandoned, lambda *_: self.notices.append("abandoned"))
        self.watcher = await dial(self.config.origins[0], self.config, Role.FLEET, router)
        await self.watcher.call(messages.WatchUploads(), Empty, timeout_seconds=60)
        self.node.set_sinks(self.config.origins)
        upload = self.node.start_upload(self.data)
        for index in range(chunk_count):
            upload.add_chunk(index, EncodedChunk(Encoding.RAW, self.data.get_chunk(index)))
        for origin in self.origins:
            begin = messages.BeginUpload(self.data.manifest, publisher_epoch=1)
            await origin.call(begin, Empty, timeout_seconds=60)

    async def finish(self, digest: str) -> None:
        for origin in self.origins:
            await origin.call(
                messages.FinishUpload(self.data.update_id, digest), Empty, timeout_seconds=60
            )

    async def disconnect(self) -> None:
        self.origins.close()
        self.node_task.cancel()
        await self.node.withdraw(self.data.update_id)


def list_packs(origin: ServerProcess) -> list[Path]:
    return list(origin.data_directory.glob("archive/*.pa*"))


@pytest.mark.parametrize("chunk_count", [2, 4], ids=["half-sent", "durable"])
async def test_upload_that_never_commits_expires(start_cluster, chunk_count):
    cluster = start_cluster(
        agent_count=0, gateway_count=0, init_arguments=["--max-pin-seconds", "1"]
    )
    upload = ManualUpload(cluster)
    await upload.begin(chunk_count)
    if chunk_count == 4:
        await upload.finish(upload.data.compute_digest())
    await wait_until_async(lambda: all(map(list_packs, cluster.origins)))

    await upload.disconnect()

    await wait_until_async(lambda: upload.notices == ["staged", "abandoned"])
    await wait_until_async(lambda: not any(map(list_packs, cluster.origins)))
    upload.watcher.close()


async def test_entry_is_refused_without_its_bytes(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    upload = ManualUpload(cluster)
    log = LogClient(upload.origins)
    await upload.begin(chunk_count=4)

    with pytest.raises(AuthenticationError):
        await upload.watcher.call(
            messages.AbortUpload(upload.data.update_id), Empty, timeout_seconds=60
        )
    with pytest.raises(ChecksumMismatchError):
        await upload.finish("0" * 64)
    with pytest.raises(WeightcastError):
        await log.append(
            epoch=await log.acquire_epoch(),
            expected_head=None,
            digest="0" * 64,
            update_id=upload.data.update_id,
            request_id="request",
            metadata={},
            timeout_seconds=1,
        )

    assert await log.read_head() is None
    await upload.disconnect()
    upload.watcher.close()
