"""No fault of a kernel, and no later change of a chunk's row, reaches a committed version."""

import numpy
import pytest
import safetensors.numpy

import weightcast
from tests.publisher.conftest import compile_kernels_once
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec import delta_encoder
from weightcast.config import MIB
from weightcast.kernels import loader
from weightcast.publisher import window_encoder
from weightcast.publisher.upload_buffer import UploadBuffer

BASE_WORDS = generate_bf16_words(5 * MIB)


@pytest.mark.parametrize("fault", ["payload", "digest"])
def test_error_that_a_kernel_does_not_detect_costs_only_bytes(
    fetch_version, monkeypatch, caplog, fault
):
    monkeypatch.setattr(loader, "_kernels", kernels := compile_kernels_once())
    encode_all_changes = delta_encoder.encode_all_changes
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": BASE_WORDS})
        if fault == "payload":  # Every chunk gets the same delta.
            monkeypatch.setattr(type(kernels), "prove_changes", lambda *_: True)
            first_payloads = []

            def repeat_first_payload(items):
                first_payloads.extend(encode_all_changes(items))
                return first_payloads[:1] * len(items)

            monkeypatch.setattr(delta_encoder, "encode_all_changes", repeat_first_payload)
        else:
            monkeypatch.setattr(window_encoder, "compute_root", lambda _: bytes(range(32)))
        words = perturb_words(BASE_WORDS, 0.01)
        publisher.publish_async({"w": words}).result()
    actual = safetensors.numpy.load_file(fetch_version(2) / "model.safetensors")
    assert numpy.array_equal(actual["w"], words)
    assert "sending chunks raw" in caplog.text


def test_row_that_changes_after_its_proof_is_not_committed(fetch_version, monkeypatch):
    def add_changed_chunks(buffer, indexes, results, reserved_length):
        results = [item._replace(row=item.row._replace(checksum=b"1" * 16)) for item in results]
        add_chunks(buffer, indexes, results, reserved_length)

    add_chunks, words = UploadBuffer.add_chunks, perturb_words(BASE_WORDS, 0.01)
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": BASE_WORDS})
        with monkeypatch.context() as patch, pytest.raises(weightcast.ChecksumMismatchError):
            patch.setattr(UploadBuffer, "add_chunks", add_changed_chunks)
            publisher.publish({"w": words})
        assert publisher.publish({"w": words}).version == 2
    actual = safetensors.numpy.load_file(fetch_version(2) / "model.safetensors")
    assert numpy.array_equal(actual["w"], words)
