"""Real origins keep publishing at a limit that holds the versions that requests may pin."""

import time

import numpy as np
import pytest

import weightcast
from tests.support.archive import ELEMENT_COUNT
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words
from weightcast.archive.retention import FULL_COPY_INTERVAL
from weightcast.errors import InsufficientSpaceError
from weightcast.origin.content.archive import MAINTENANCE_INTERVAL_SECONDS

SIZE_BYTES = 2 * ELEMENT_COUNT


def create_weights(version: int, frozen_share: float) -> dict[str, np.ndarray]:
    words = np.random.default_rng(version).integers(0, 1 << 16, ELEMENT_COUNT, np.uint16)
    words[: int(frozen_share * ELEMENT_COUNT)] = 0
    return {"w": words}


def test_unchanged_file_does_not_make_a_dense_version_depend_on_its_base(start_archive, tmp_path):
    archive = start_archive()
    (extra_directory := tmp_path / "extra").mkdir()
    (extra_directory / "tokenizer_config.json").write_text('{"model_max_length": 4096}'.ljust(64))

    for version in (1, 2):
        archive.publish(create_weights(version, 0.0), extra_files=extra_directory)
        archive.wait_for_packs()

    assert {archive.read_chain_length(origin, 2) for origin in archive.origins} == {1}
    archive.assert_fetchable()


@pytest.mark.parametrize("frozen_share", [0.5, 0.8])
def test_chain_that_fills_the_archive_is_compacted(start_archive, frozen_share):
    def attempt_publish(version: int) -> bool:
        try:
            return bool(archive.publish(create_weights(version, frozen_share)))
        except InsufficientSpaceError:
            return False

    limit_bytes = int(5.5 * SIZE_BYTES)  # Four versions and an upload, none of them deltas.
    version_count = round(8 / (1 - frozen_share))
    archive = start_archive(limit_bytes=limit_bytes, max_pin_seconds=0.2)

    for version in range(1, version_count + 1):
        wait_until(lambda version=version: attempt_publish(version))

    archive.assert_fetchable(*range(version_count - 3, version_count + 1))
    for origin in archive.origins:
        wait_until(lambda origin=origin: archive.read_state(origin).used_bytes <= limit_bytes)


@pytest.mark.parametrize("dependent", ["evaluation", "rollback"])
def test_chain_whose_bases_must_stay_is_not_compacted(start_archive, dependent):
    def publish_delta() -> None:
        words, count = archive.weights[1]["w"].copy(), ELEMENT_COUNT // 5
        words[:count] = create_weights(len(archive.weights), 0.0)["w"][:count]
        archive.publish({"w": words})

    limit_bytes = int(2.5 * SIZE_BYTES)  # One version and seven deltas.
    archive = start_archive(max_pin_seconds=0.2, origin_count=1)
    (origin,) = archive.origins
    archive.publish_dense()
    for _ in range(6):
        publish_delta()
    program = "from weightcast.origin.content.pins.pinned_versions import PinnedVersions\n"
    if dependent == "evaluation":  # A real session would end after `max_pin_seconds`.
        program += "PinnedVersions.find_versions = lambda _: {1}\n"
    else:
        archive.weights[weightcast.roll_back_to(1).version] = archive.weights[1]
    origin.command += ["--archive-limit-bytes", str(limit_bytes)]
    archive.restart_with_program(origin, program)
    first_version = len(archive.weights) - 3
    wait_until(lambda: archive.read_state(origin).first_protected_version == first_version)
    time.sleep(3 * MAINTENANCE_INTERVAL_SECONDS)

    assert archive.read_state(origin).used_bytes <= limit_bytes
    publish_delta()
    archive.assert_fetchable(1, first_version + 1, len(archive.weights))


def test_documented_size_suffices_for_sparse_updates_within_max_pin_seconds(start_archive):
    version_count, words = 130, generate_bf16_words(ELEMENT_COUNT // 4)
    archive = start_archive()
    archive.publish({"w": words})
    archive.publish_sparse()
    archive.wait_for_packs()
    delta_bytes = archive.get_pack_path(archive.origins[0], 2).stat().st_size
    version_bytes = 1.5 * delta_bytes + words.nbytes / FULL_COPY_INTERVAL
    limit_bytes = int(3 * words.nbytes + 64 * delta_bytes + version_count * version_bytes)
    for origin in archive.origins:
        origin.command += ["--archive-limit-bytes", str(limit_bytes)]
        origin.restart()
        archive.wait_for_origins()

    archive.publish_sparse(version_count - 2)

    archive.assert_fetchable(1, version_count)
