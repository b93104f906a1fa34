"""The archive of real origin processes, observed through publish, fetch and audit."""

import asyncio
import json
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import trustme

import weightcast
from tests.support.archive import ELEMENT_COUNT, Archive, create_record, read_process_field
from tests.support.cluster import find_marked_processes, wait_until, wait_until_async
from tests.support.packs import (
    ManualUpload,
    create_successor,
    get_contents,
)
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.archive import messages
from weightcast.archive.fetch import fetch_version
from weightcast.archive.retention import FULL_COPY_INTERVAL
from weightcast.config import MIB
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT
from weightcast.transport.connection import Empty, dial
from weightcast.transport.router import Role, Router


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
    digest = json.loads(cluster.run_command("publish", source, "--json", "--include=*").stdout)[
        "digest"
    ]

    result = cluster.run_command("fetch", "1", output_directory, "--json")

    assert json.loads(result.stdout)["digest"] == digest
    assert subprocess.run(["diff", "-r", source, output_directory]).returncode == 0
    for arguments, expected_text in [
        (("1", output_directory), "is not empty"),
        (("2", tmp_path / "absent"), "the latest is 1"),
        (("1v", tmp_path / "absent"), "neither a version number"),
        (("v1", tmp_path / "absent"), "there is no tag 'v1'"),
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


def test_fetch_continues_when_its_origins_die_in_mid_stream(start_archive, tmp_path):
    archive = start_archive()
    archive.publish({"w": np.random.default_rng(0).integers(0, 256, 96 * MIB, np.uint8)})
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.restart_with_delay(origin, "sendfile", delay_seconds=0.005)
    completed_shares = []

    def kill_origins(completed_bytes: int, total_bytes: int) -> None:
        if completed_bytes and not completed_shares:
            completed_shares.append(completed_bytes / total_bytes)
            archive.origins[0].kill()
            archive.origins[1].kill()

    output_directory = tmp_path / "output"
    config = archive.cluster.config
    asyncio.run(fetch_version(config, 1, output_directory, on_progress=kill_origins))

    assert completed_shares[0] < 1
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
    archive.publish_sparse(FULL_COPY_INTERVAL + 1)
    head = FULL_COPY_INTERVAL + 2  # It keeps its deltas, which hosts may still need.
    archive.wait_for_packs()

    wait_until(
        lambda: {archive.read_chain_length(origin, head) for origin in archive.origins} == {2}
    )
    archive.publish_sparse()

    archive.assert_fetchable(head - 2, head - 1, head, head + 1)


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


def list_packs(origin: ServerProcess) -> list[Path]:
    return list(origin.data_directory.glob("archive/*.pa*"))


async def watch_uploads(cluster: LocalCluster, notices: list[str]):
    router = Router()
    router.add(messages.UploadStaged, lambda *_: notices.append("staged"))
    router.add(messages.UploadAbandoned, lambda *_: notices.append("abandoned"))
    watcher = await dial(cluster.config.origins[0], cluster.config, Role.FLEET, router)
    await watcher.call(messages.WatchUploads(), Empty, timeout_seconds=60)
    return watcher


@pytest.mark.parametrize("chunk_count", [2, 4], ids=["half-sent", "durable"])
async def test_upload_that_never_commits_expires(start_cluster, chunk_count):
    cluster = start_cluster(
        agent_count=0, gateway_count=0, init_arguments=["--max-pin-seconds", "1"]
    )
    notices = []
    watcher = await watch_uploads(cluster, notices)
    upload = ManualUpload(cluster.config, create_version_data({"weights.bin": os.urandom(MIB)}))
    await upload.begin(chunk_count)
    if chunk_count == 4:
        await upload.finish()
    await wait_until_async(lambda: all(map(list_packs, cluster.origins)))

    await upload.disconnect()

    await wait_until_async(lambda: notices == ["staged", "abandoned"])
    await wait_until_async(lambda: not any(map(list_packs, cluster.origins)))
    watcher.close()


@pytest.mark.parametrize("field", UploadDigests._fields)
async def test_entry_is_refused_without_its_bytes(start_cluster, field):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    watcher = await watch_uploads(cluster, [])
    upload = ManualUpload(cluster.config, create_version_data({"weights.bin": os.urandom(MIB)}))
    wrong_digests = upload.data.table.compute_digests()._replace(**{field: "0" * 64})
    await upload.begin()

    with pytest.raises(AuthenticationError):
        await watcher.call(messages.AbortUpload(upload.data.update_id), Empty, timeout_seconds=60)
    with pytest.raises(ChecksumMismatchError):
        await upload.finish(wrong_digests)
    with pytest.raises(WeightcastError):
        await upload.commit(wrong_digests, timeout_seconds=1)

    assert await upload.log.read_head() is None
    await upload.disconnect()
    watcher.close()


def read_payload_share(archive: Archive, origin: ServerProcess, version: int) -> float:
    request = messages.ReadChain(archive.read_update_id(version))
    pack = archive.call_origin(origin, request, messages.PackChain).packs[-1]
    return pack.payload_bytes / pack.manifest.total_size


def test_restarted_origins_store_a_sparse_upload_without_reading_their_packs(start_archive):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(32 * MIB)})
    archive.publish_sparse()
    archive.wait_for_packs()
    for origin in archive.origins:
        origin.restart()
    archive.wait_for_origins()

    archive.publish_sparse()

    archive.wait_for_packs()
    for origin in archive.origins:
        assert read_payload_share(archive, origin, 3) < 0.05
        # It includes the imports, which take a few MiB.
        assert read_process_field(origin, "io", "rchar") < 32 * MIB
    archive.add_host()
    archive.wait_for_hosts(3)
    archive.assert_fetchable()


async def test_origin_that_lacks_the_base_stores_the_deltas_without_acknowledging(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    base = create_version_data({"weights.bin": os.urandom(2 * MIB)})
    cluster.origins[2].kill()
    base_upload = ManualUpload(cluster.config, base, origin_count=2)
    await base_upload.begin()
    await base_upload.finish()  # No entry names it, so the third origin does not refill it.
    await base_upload.disconnect()
    cluster.origins[2].start()
    data = create_successor(base, seed=1)

    upload = ManualUpload(cluster.config, data, base)
    await upload.begin()
    with pytest.raises(NotReadyError, match="still being copied"):
        await upload.finish()
    await upload.commit()
    await upload.disconnect()

    paths = [item.data_directory / f"archive/{data.update_id}.pack" for item in cluster.origins]
    assert [path.stat().st_size > MIB for path in paths] == [False, False, False]
    await wait_until_async(paths[2].with_stem(base.update_id).exists)
    paths[0].unlink()
    paths[1].unlink()
    await fetch_version(cluster.config, 1, output_directory := cluster.disk_directory / "output")
    assert (output_directory / "weights.bin").read_bytes() == get_contents(data)["weights.bin"]
