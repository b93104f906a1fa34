"""A payload that the learner damages after encoding it costs no version."""

from unittest.mock import patch

import pytest

from tests.support.archive import ELEMENT_COUNT
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import Publisher
from weightcast.archive.reader import ArchiveReader
from weightcast.config import MIB
from weightcast.errors import VersionUnavailableError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.publisher import upload_buffer
from weightcast.publisher.confirmation import Confirmations
from weightcast.publisher.upload_buffer import UploadBuffer
from weightcast.publisher.window_encoder import WindowEncoder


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

    def encode_corrupt_window(*arguments, **options):
        return list(map(corrupt_result, encode_window(*arguments, **options)))

    encode_window = WindowEncoder.encode_window
    return patch.object(WindowEncoder, "encode_window", encode_corrupt_window)


@pytest.mark.parametrize("encoding", [Encoding.DELTA, Encoding.COMPRESSED], ids=lambda e: e.name)
def test_version_with_a_damaged_payload_is_intact(
    start_archive, payload_retention, caplog, encoding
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

    archive.assert_fetchable()
    assert "sending chunks raw" in caplog.text


def test_no_delta_refers_to_an_invalid_version_of_an_earlier_release(start_archive):
    archive = start_archive()
    archive.publish_dense()
    weights = {"w": perturb_words(archive.weights[1]["w"], 0.01)}
    with (
        corrupt_payloads(Encoding.DELTA),
        patch.object(Confirmations, "confirm_rows", lambda *_: True),
    ):
        archive.publish(weights, request_id="invalid")

    with Publisher() as archive.publisher:
        archive.publish(weights, request_id="invalid")  # They become its base without a download.
        archive.publish_sparse(3)

    archive.assert_fetchable(1, 3, 4, 5)
    with pytest.raises(VersionUnavailableError, match="does not rebuild"):
        archive.fetch(2)
    archive.wait_for_packs(3, 4, 5)
    assert archive.read_chain_length(archive.origins[0], 5) == 3


def test_no_origin_rebuilds_a_chunk_to_prove_a_sparse_update(start_archive, payload_retention):
    archive = start_archive()
    archive.publish({"w": generate_bf16_words(5 * MIB + 1)})

    with patch.object(ArchiveReader, "read_range") as read_range:
        archive.publish_sparse(3)

    read_range.assert_not_called()
    archive.wait_for_packs()
    assert max(archive.read_chain_length(origin, 4) for origin in archive.origins) == 4
