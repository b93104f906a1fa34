"""No fault of a kernel, and no later change of a chunk's row, reaches a committed version."""

import threading

import numpy
import pytest
import safetensors.numpy
from xxhash import xxh3_128_digest

import weightcast
from tests.publisher.conftest import compile_kernels_once
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec import delta_encoder
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.kernels import loader
from weightcast.kernels.interface import Changes, _HashBuffers
from weightcast.publisher import pipeline, window_encoder
from weightcast.publisher.confirmation import Confirmations
from weightcast.publisher.pipeline import Pipeline
from weightcast.publisher.upload_buffer import UploadBuffer

BASE_WORDS = generate_bf16_words(5 * MIB)
# In the file, after two words of XXH3's secret, the words before them can be swapped unnoticed.
SECRET_WORDS = {2: 0xA423, 3: 0xBE4B, 34: 0x21F7, 35: 0x1CAD}
COLLISION_OFFSET = 4096


def view_copy(publisher):
    return numpy.frombuffer(publisher._session._bases.base.data.files[0].view, numpy.uint16)


def load_words(fetch_version, version):
    return safetensors.numpy.load_file(fetch_version(version) / "model.safetensors")["w"]


def swap_colliding_words(copy):
    checksum, words = xxh3_128_digest(copy[: 2 * MIB]), copy[COLLISION_OFFSET // 2 :]
    words[[0, 32]] = words[[32, 0]]
    assert xxh3_128_digest(copy[: 2 * MIB]) == checksum


def flip_bit(copy):
    copy[5000] ^= 4


def flip_two_high_bits(copy):
    copy[[5001, 7001]] ^= 0x8000


def use_other_base(copy):
    copy[1000:] = perturb_words(copy[1000:], 0.01)


MEMORY_FAULTS = [flip_bit, flip_two_high_bits, swap_colliding_words, use_other_base]


@pytest.fixture
def kernels(monkeypatch):
    monkeypatch.setattr(loader, "_kernels", compile_kernels_once())


@pytest.fixture
def publisher_and_words(cluster, kernels):
    """The publisher has published version 2 as a delta. The words are those of version 3."""
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": BASE_WORDS})
        start = COLLISION_OFFSET // 2 - (len(view_copy(publisher)) - len(BASE_WORDS))
        words = BASE_WORDS.copy()
        words[start:][list(SECRET_WORDS)] = list(SECRET_WORDS.values())
        words[start], words[start + 32] = 1, 2
        publisher.publish({"w": words})
        words[start + 64 :] = perturb_words(words[start + 64 :], 0.01)
        yield publisher, words


def alter_changes(monkeypatch, alter_planes):
    def encode_altered_changes(items):
        return encode_all_changes([(alter_planes(changes), length) for changes, length in items])

    encode_all_changes = delta_encoder.encode_all_changes
    monkeypatch.setattr(delta_encoder, "encode_all_changes", encode_altered_changes)


def alter_hashes(monkeypatch, **fields):
    read_hashes = _HashBuffers.read_hashes
    monkeypatch.setattr(
        _HashBuffers, "read_hashes", lambda item: read_hashes(item)._replace(**fields)
    )


def repeat_first_payload(monkeypatch):
    first_changes = []
    alter_changes(monkeypatch, lambda changes: first_changes.append(changes) or first_changes[0])


def drop_last_change(monkeypatch):
    alter_changes(monkeypatch, lambda item: Changes(*([p[:-1] for p in x] for x in item)))


def encode_wrong_index(monkeypatch):
    def increment_gap(changes):
        changes.gap_planes[0][-1] ^= 1
        return changes

    alter_changes(monkeypatch, increment_gap)


def encode_two_wrong_high_bits(monkeypatch):
    def flip_high_bits(changes):
        for position in (3, 4):
            changes.difference_planes[1][position] ^= 0x80
        return changes

    alter_changes(monkeypatch, flip_high_bits)


def compute_wrong_digest(monkeypatch):
    monkeypatch.setattr(window_encoder, "compute_root", lambda _: bytes(range(32)))


@pytest.mark.parametrize("method_name", ["publish", "publish_async"])
@pytest.mark.parametrize(
    "inject_fault",
    [
        repeat_first_payload,
        drop_last_change,
        encode_wrong_index,
        encode_two_wrong_high_bits,
        compute_wrong_digest,
    ],
)
def test_error_that_a_kernel_does_not_detect_costs_only_bytes(
    publisher_and_words, fetch_version, monkeypatch, caplog, inject_fault, method_name
):
    publisher, words = publisher_and_words
    with monkeypatch.context() as patch:
        inject_fault(patch)
        getattr(publisher, method_name)({"w": words})
        publisher._wait_for_futures(60)
    assert "sending chunks raw" in caplog.text
    caplog.clear()
    publisher.publish({"w": (next_words := perturb_words(words, 0.01))})
    assert "sending chunks raw" not in caplog.text
    assert numpy.array_equal(load_words(fetch_version, 3), words)
    assert numpy.array_equal(load_words(fetch_version, 4), next_words)


def test_wrong_xxh3_costs_only_bytes(publisher_and_words, fetch_version, monkeypatch, caplog):
    publisher, words = publisher_and_words
    alter_hashes(monkeypatch, checksum=bytes(range(16)))
    publisher.publish({"w": words})
    assert "sending chunks raw" in caplog.text
    assert numpy.array_equal(load_words(fetch_version, 3), words)


def test_faulty_kernel_does_not_affect_a_dense_update(
    publisher_and_words, fetch_version, monkeypatch
):
    publisher, words = publisher_and_words
    alter_hashes(monkeypatch, checksum=bytes(range(16)))
    compute_wrong_digest(monkeypatch)
    publisher.publish({"w": words + 1})
    data = publisher._session._bases.base.data
    for index in range(data.layout.chunk_count):
        assert data.table.get_row(index).matches_content(data.get_chunk(index))
    assert numpy.array_equal(load_words(fetch_version, 3), words + 1)


def test_hosts_are_not_trusted_by_default(publisher_and_words):
    assert "UploadConfirmed" not in publisher_and_words[0]._session._origins.router.routes


@pytest.mark.parametrize("damage_copy", MEMORY_FAULTS)
def test_damaged_base_costs_only_bytes(publisher_and_words, fetch_version, caplog, damage_copy):
    publisher, words = publisher_and_words
    damage_copy(view_copy(publisher))
    publisher.publish_async({"w": words}).result()
    assert "sending chunks raw" in caplog.text
    assert numpy.array_equal(load_words(fetch_version, 3), words)


@pytest.mark.parametrize("hashes_while_blocked", [False, True])
@pytest.mark.parametrize("damage_copy", MEMORY_FAULTS)
def test_copy_that_changes_after_the_comparison_is_not_committed(
    publisher_and_words, fetch_version, monkeypatch, damage_copy, hashes_while_blocked
):
    def send_damaged_windows(pipeline, *arguments, **options):
        pipeline.wait_for_comparison()
        damage_copy(view_copy(publisher))
        send_windows(pipeline, *arguments, **options)

    (publisher, words), send_windows = publisher_and_words, Pipeline.send_windows
    with monkeypatch.context() as patch:
        patch.setattr(pipeline, "HASHES_WHILE_BLOCKED", hashes_while_blocked)
        patch.setattr(Pipeline, "send_windows", send_damaged_windows)
        with pytest.raises(weightcast.ChecksumMismatchError, match="publisher's memory"):
            publisher.publish_async({"w": words}).result()
    assert publisher.publish({"w": words}).version == 3
    assert numpy.array_equal(load_words(fetch_version, 3), words)


@pytest.mark.parametrize("has_wrong_digest", [False, True])
def test_host_confirms_only_correct_hashes(start_cluster, kernels, monkeypatch, has_wrong_digest):
    def confirm_after_the_host(confirmations, snapshot, digests, pipeline):
        if snapshot.data.manifest.is_sparse and has_wrong_digest:
            wait_until(lambda: "rejected delta" in cluster.agents[0].read_log())
        elif snapshot.data.manifest.is_sparse:
            wait_until(lambda: digests in confirmations._digests)
        return confirm_rows(confirmations, snapshot, digests, pipeline)

    def record_second_hash(row, content):
        has_hashed_again.set()
        return matches_content(row, content)

    cluster, has_hashed_again = start_cluster(agent_count=1, gateway_count=0), threading.Event()
    with weightcast.Publisher(trust_hosts=True) as publisher:
        publisher.wait_for_fleet(publisher.publish({"w": BASE_WORDS}).version)
        if has_wrong_digest:
            compute_wrong_digest(monkeypatch)
        confirm_rows, matches_content = Confirmations.confirm_rows, ChunkRow.matches_content
        monkeypatch.setattr(Confirmations, "confirm_rows", confirm_after_the_host)
        monkeypatch.setattr(ChunkRow, "matches_content", record_second_hash)
        publisher.wait_for_fleet(publisher.publish({"w": perturb_words(BASE_WORDS, 0.01)}).version)
    assert has_hashed_again.is_set() == has_wrong_digest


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
