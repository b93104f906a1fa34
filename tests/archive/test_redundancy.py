"""Real origins regain every copy after a fault, and `/health` is 200 only once they have."""

import contextlib
import json
import shutil
import time

import pytest

from tests.support.archive import Archive
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import LocalVersions
from weightcast.archive.retention import FULL_COPY_INTERVAL
from weightcast.archive.retention_marks import read_marks
from weightcast.config import GIB, MIB
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.errors import VersionUnavailableError


def read_health(archive: Archive, origin: ServerProcess) -> tuple[int, str]:
    return send_request(archive.cluster, origin, "/health")


def wait_for_horizon(archive: Archive, origins: list[ServerProcess]) -> None:
    """Wait until only the latest four versions are protected."""
    version = len(archive.weights) - 3
    wait_until(
        lambda: all(archive.read_state(o).first_protected_version == version for o in origins)
    )


def list_stored_versions(archive: Archive, origin: ServerProcess) -> list[int]:
    return [item for item in archive.weights if archive.get_pack_path(origin, item).exists()]


@pytest.mark.parametrize("limit_bytes", [None, GIB])
def test_history_is_refilled_once_a_full_disk_has_space(start_archive, tmp_path, limit_bytes):
    archive = start_archive(limit_bytes, max_pin_seconds=0.2)
    origin, marker_path = archive.origins[0], tmp_path / "full"
    usage = "os.statvfs_result((4096, 4096, 1 << 20, 0, 0, 0, 0, 0, 0, 255))"
    statement = f"if os.path.exists({str(marker_path)!r}): return {usage}"
    archive.restart_with_statement(origin, "statvfs", statement)
    archive.publish_dense(8)
    archive.wait_for_packs()
    wait_for_horizon(archive, archive.origins)
    paths = [archive.get_pack_path(origin, version) for version in archive.weights]
    used_bytes = sum(path.stat().st_size for path in paths)
    wait_until(lambda: read_marks(paths[0].parent).peak_bytes >= used_bytes)
    wait_until(lambda: read_marks(paths[0].parent).first_protected_version == 5)

    marker_path.touch()
    origin.kill()
    for path in paths[:2]:
        path.unlink()
    origin.start()
    wait_until(lambda: "other programs use its space" in read_health(archive, origin)[1])
    assert read_health(archive, origin)[0] == 503
    assert list_stored_versions(archive, origin) == [3, 4, 5, 6, 7, 8]
    marker_path.unlink()

    wait_until(lambda: len(list_stored_versions(archive, origin)) == 8)
    archive.wait_for_origins()


def test_history_is_refilled_from_a_peer_that_was_silent(start_archive):
    archive = start_archive(max_pin_seconds=0.2, origin_count=5)
    empty_origin, *small_origins, large_origin = archive.origins
    for origin in small_origins:
        origin.command += ["--archive-limit-bytes", str(13 * MIB)]
        origin.restart()
        archive.wait_for_origins()
    for _ in range(7):
        archive.publish_dense()
        wait_until(lambda: archive.get_pack_path(large_origin, len(archive.weights)).exists())
        if len(archive.weights) > 4:
            wait_for_horizon(archive, archive.origins)
    wait_until(lambda: all(archive.read_state(o).first_kept_version == 3 for o in small_origins))
    large_origin.pause()
    empty_origin.restart(erase_data=True)
    wait_until(lambda: archive.cluster.is_healthy(empty_origin))

    large_origin.resume()

    wait_until(lambda: list_stored_versions(archive, empty_origin) == list(archive.weights))


def test_missed_versions_replace_older_ones_in_a_full_archive(start_archive):
    archive = start_archive(max_pin_seconds=0.2)
    origin = archive.origins[0]
    archive.publish_dense(7)
    archive.wait_for_packs()
    origin.kill()
    archive.publish_dense(7)
    wait_for_horizon(archive, archive.origins[1:])

    origin.command += ["--archive-limit-bytes", str(17 * MIB)]
    origin.start()

    wait_until(lambda: list_stored_versions(archive, origin) == list(range(8, 15)))
    archive.wait_for_origins()


def test_corrupt_pack_is_repaired_in_an_archive_at_its_limit(start_archive):
    archive = start_archive(limit_bytes=13 * MIB)
    archive.publish_dense(6)
    archive.wait_for_packs()
    origin = archive.origins[0]
    for index in range(3):  # A fetch reads one of them from this origin.
        archive.corrupt_chunk(origin, 1, index)

    def is_repaired() -> bool:
        archive.assert_fetchable(1)
        return archive.is_pack_intact(origin, 1)

    wait_until(is_repaired)
    archive.assert_fetchable()


def test_origin_without_a_majority_is_not_healthy(start_archive):
    archive = start_archive()
    archive.wait_for_origins()
    for origin in archive.origins[1:]:
        origin.pause()

    wait_until(lambda: "cannot reach a majority" in read_health(archive, archive.origins[0])[1])

    archive.origins[1].resume()
    wait_until(lambda: archive.cluster.is_healthy(archive.origins[0]))


def test_origin_that_was_paused_is_not_healthy_while_it_lacks_a_version(start_archive):
    archive = start_archive()
    origin = archive.origins[0]
    stall_path = archive.restart_with_stall(origin, "pwritev")
    archive.publish_dense()
    archive.wait_for_packs()
    origin.pause()
    stall_path.touch()
    archive.publish_dense()
    time.sleep(3.5)  # Longer than an origin may lack a version.

    origin.resume()

    assert read_health(archive, origin)[0] == 503
    stall_path.unlink()
    archive.wait_for_origins()
    archive.wait_for_packs()


def test_origin_that_cannot_write_its_log_is_not_healthy(start_archive, tmp_path):
    archive = start_archive()
    origin, marker_path = archive.origins[0], tmp_path / "full"
    program = f"""
import os, weightcast.log.storage as storage
def save_state(*arguments, function=storage.LogStorage.save_state):
    if os.path.exists({str(marker_path)!r}): raise storage.InsufficientSpaceError("log is full")
    function(*arguments)
storage.LogStorage.save_state = save_state
"""
    archive.restart_with_program(origin, program)
    marker_path.touch()

    archive.publish_dense()

    wait_until(lambda: read_health(archive, origin) == (503, "log is full\n"))
    marker_path.unlink()
    archive.wait_for_origins()


def test_unexpected_error_in_a_full_copy_does_not_end_the_origin(start_archive):
    archive = start_archive()
    origin = archive.origins[0]
    archive.restart_with_statement(origin, "link", "raise MemoryError")
    archive.publish({"w": generate_bf16_words(1 << 17)})

    archive.publish_sparse(FULL_COPY_INTERVAL + 1)

    wait_until(lambda: "MemoryError" in origin.read_log())
    archive.publish_sparse()
    archive.wait_for_packs(len(archive.weights))
    assert origin.is_running


def test_chain_of_layout_changes_ends_without_space_for_a_full_copy(start_archive, tmp_path):
    words = generate_bf16_words(1 << 18)
    archive = start_archive(limit_bytes=int(2.9 * words.nbytes))
    (extra_directory := tmp_path / "extra").mkdir()

    for version in range(1, 17):
        words = perturb_words(words, 0.001, version)
        (extra_directory / "generation_config.json").write_text(json.dumps({"n": 10**version}))
        archive.publish({"w": words}, extra_files=extra_directory)
        archive.wait_for_packs(version)

    assert max(archive.read_chain_length(origin, 16) for origin in archive.origins) <= 13
    archive.assert_fetchable(13, 16)


def test_version_that_an_evaluation_pins_stays_archived(start_archive):
    archive = start_archive(limit_bytes=15 * MIB, max_pin_seconds=6, agent_count=1, gateway_count=1)
    archive.publish_dense(6)
    wait_for_horizon(archive, archive.origins)
    archive.cluster.wait_until_serving()
    gateway = archive.cluster.gateways[0]
    status, text = send_request(archive.cluster, gateway, "/v1/sessions", {"weight_version": 1})
    assert status == 200, text
    time.sleep(1)  # An origin outside the session's majority learns of it.

    archive.publish_dense()

    for origin in archive.origins:
        wait_until(lambda origin=origin: not archive.get_pack_path(origin, 2).exists())
    archive.assert_fetchable(1)


def test_origin_is_not_healthy_while_only_a_silent_peer_may_have_a_version(start_archive):
    archive = start_archive()
    archive.publish_dense(2)
    archive.wait_for_packs()
    holder, *others = archive.origins
    stall_path = archive.restart_with_stall(holder, "sendfile")
    stall_path.touch()
    for origin, path in [(origin, archive.get_pack_path(origin, 1)) for origin in others]:
        origin.kill()
        path.unlink()
    for origin in others:
        origin.start()
    wait_until(lambda: all("refilling" in read_health(archive, origin)[1] for origin in others))

    holder.kill()

    for origin in others:
        wait_until(lambda origin=origin: "is not in the archive" in origin.read_log())
        assert read_health(archive, origin)[0] == 503
    stall_path.unlink()
    holder.start()
    archive.wait_for_origins()
    assert [list_stored_versions(archive, origin) for origin in others] == [[1, 2], [1, 2]]


@pytest.mark.parametrize("corrupt_version", [1, 2])
def test_chain_that_is_corrupt_on_every_origin_is_repaired_from_a_host(
    start_archive, corrupt_version
):
    archive = start_archive()
    host = archive.add_host()
    archive.publish_dense()
    archive.publish_sparse()
    archive.wait_for_packs()
    archive.wait_for_hosts(2)
    for origin in archive.origins:
        archive.corrupt_chunk(origin, corrupt_version, 0)

    archive.assert_fetchable(2)

    wait_until(lambda: all(archive.is_pack_intact(origin, 2) for origin in archive.origins))
    host.kill()
    archive.assert_fetchable(2)


def test_repair_from_hosts_adds_one_full_copy(start_archive):
    archive = start_archive()
    archive.add_host()
    archive.publish_dense()
    with contextlib.ExitStack() as stack:
        versions = stack.enter_context(LocalVersions(archive.cluster.agents[0].data_directory))
        for version in (2, 3):
            archive.publish_sparse()
            archive.wait_for_hosts(version)
            versions.wait_for_version(version)  # It may not have connected to the agent yet.
            stack.enter_context(versions.pin_current_version())
        archive.wait_for_packs()
        for origin in archive.origins:
            archive.corrupt_chunk(origin, 1, 0)

        archive.assert_fetchable(3, 2)

    assert min(archive.read_chain_length(origin, 3) for origin in archive.origins) > 1


def test_origin_on_the_directory_of_another_cluster_unprotects_nothing(start_archive):
    earlier = start_archive(max_pin_seconds=0.2, origin_count=5)
    earlier.publish_dense(8)
    earlier.wait_for_packs(8)
    for origin in earlier.origins:
        origin.kill()
    archive = start_archive(origin_count=5)
    foreign_origin, origin = archive.origins[:2]
    archive.publish_dense()
    foreign_origin.kill()
    shutil.rmtree(foreign_origin.data_directory)
    earlier.origins[0].data_directory.rename(foreign_origin.data_directory)
    foreign_origin.start()
    wait_until(lambda: "different clusters" in read_health(archive, foreign_origin)[1])
    archive.read_state(foreign_origin)
    time.sleep(0.3)  # The earlier cluster's max_pin_seconds pass.
    archive.read_state(foreign_origin)

    origin.restart(erase_data=True)

    wait_until(lambda: archive.cluster.is_healthy(origin))
    assert archive.read_state(origin).first_protected_version == 1


def test_retries_for_a_lost_version_leave_the_origin_healthy(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.corrupt_chunk(origin, 1, 0)
    with pytest.raises(VersionUnavailableError):
        archive.fetch(1)
    origin = archive.origins[0]
    wait_until(lambda: "cannot refill" in origin.read_log())
    wait_until(lambda: archive.cluster.is_healthy(origin))
    partial_paths, deadline = set(), time.monotonic() + 60

    while len(partial_paths) < 2:  # Each attempt writes another file.
        assert time.monotonic() < deadline
        paths = set(origin.data_directory.glob("archive/*.partial"))
        assert "refilling" not in read_health(archive, origin)[1]
        partial_paths |= paths


def test_origin_is_healthy_without_a_version_that_no_peer_has_reported(start_archive):
    archive = start_archive(max_pin_seconds=0.2, origin_count=4)
    archive.publish_dense(6)
    archive.wait_for_packs()
    paths = [archive.get_pack_path(origin, 2) for origin in archive.origins]
    for origin, path in zip(archive.origins, paths, strict=True):
        origin.terminate()
        path.unlink()  # As retention does while an evaluation pins version 1.
    for origin in archive.origins:
        origin.start()
    archive.wait_for_origins()

    archive.origins[3].kill()
    archive.origins[0].restart()

    for origin in archive.origins[:3]:
        wait_until(lambda origin=origin: archive.cluster.is_healthy(origin))


def test_disk_error_while_sealing_is_logged_without_a_traceback(start_archive, tmp_path):
    archive, marker_path = start_archive(), tmp_path / "failing"
    statement = f"if os.path.exists({str(marker_path)!r}): raise OSError(5, 'Input/output error')"
    archive.restart_with_statement(origin := archive.origins[0], "unlink", statement)
    marker_path.touch()
    archive.publish_dense()
    wait_until(lambda: "Input/output error" in origin.read_log())
    marker_path.unlink()
    archive.wait_for_packs()
    assert "Traceback" not in origin.read_log(1000)
