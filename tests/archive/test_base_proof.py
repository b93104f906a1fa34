"""A payload that the learner damages after encoding it costs no later version."""

from unittest.mock import patch

import pytest

from tests.support.archive import ELEMENT_COUNT
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.weights import generate_bf16_words
from weightcast.archive.reader import ArchiveReader
from weightcast.config import MIB
from weightcast.errors import VersionUnavailableError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.publisher import upload_buffer
from weightcast.publisher.encoder_pool import EncoderPool
from weightcast.publisher.upload_buffer import UploadBuffer


@pytest.fixture(params=["kept", "evicted"])
def payload_retention(request, monkeypatch):
    if request.param == "evicted":
        monkeypatch.setattr(upload_buffer, "MAX_BACKLOG_SIZES", (1, 1))


def corrupt_payloads(encoding):
    def corrupt_result(result):
        if result.encoding is not encoding:
            return result
        payload = bytearray(result.payload)
        payload[len(payload) // 4] ^= 1
        row = result.row._replace(payload_digest=hash_chunk(payload))
        return result._replace(payload=bytes(payload), row=row)

    run_job = EncoderPool.run_job
    return patch.object(
        EncoderPool, "run_job", lambda *arguments: list(map(corrupt_result, run_job(*arguments)))
    )


@pytest.mark.parametrize("encoding", [Encoding.DELTA, Encoding.COMPRESSED], ids=lambda e: e.name)
def test_versions_that_follow_an_invalid_payload_at_once_are_intact(
    start_archive, payload_retention, encoding
):
    archive = start_archive()
    archive.publish_dense()
    with (
        corrupt_payloads(encoding),
        patch.object(UploadBuffer, "is_limited_by_link", lambda _: True),
    ):
        if encoding is Encoding.DELTA:
            archive.publish_sparse()
        else:
            archive.publish({"w": generate_bf16_words(ELEMENT_COUNT)})

    archive.publish_sparse(3)

    archive.assert_fetchable(1, 3, 4, 5)
    with pytest.raises(VersionUnavailableError, match="does not rebuild"):
        archive.fetch(2)
    archive.wait_for_packs(3, 4, 5)
    assert archive.read_chain_length(archive.origins[0], 5) == 3


def test_invalid_delta_is_reported_without_a_host_or_a_reader(start_archive):
    archive = start_archive()
    archive.publish_dense()

    with corrupt_payloads(Encoding.DELTA):
        archive.publish_sparse()

    def count_reports() -> int:
        replies = [send_request(archive.cluster, origin, "/health") for origin in archive.origins]
        return sum("does not rebuild" in text for _, text in replies)

    wait_until(lambda: count_reports() >= 2)


def test_no_origin_rebuilds_a_chunk_to_prove_a_sparse_update(start_archive, payload_retention):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(5 * MIB + 1)})

    with patch.object(ArchiveReader, "read_range") as read_range:
        archive.publish_sparse(3)

    read_range.assert_not_called()
    archive.wait_for_packs()
    assert max(archive.read_chain_length(origin, 4) for origin in archive.origins) == 4
