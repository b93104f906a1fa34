"""DistributedPublisher on real Gloo ranks that train an FSDP2 model."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

import weightcast
from tests.publisher.test_inputs import write_files
from tests.publisher.test_model_inputs import ADAPTER, create_model, list_values

RANK_COUNT = 3


def run_ranks(scenario, work_directory, rank_count=RANK_COUNT):
    """Return the results of each rank that reports any."""
    program = Path(__file__).with_name("rank_program.py")
    processes = [
        subprocess.Popen(
            [sys.executable, program, scenario, str(rank), str(rank_count), work_directory],
            stdout=subprocess.PIPE,
            env=os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"},
        )
        for rank in range(rank_count)
    ]
    try:
        outputs = [process.communicate(timeout=200)[0] for process in processes]
    finally:
        for process in processes:
            process.kill()
    return [json.loads(output.splitlines()[-1]) for output in outputs if b"outcome" in output]


def load_tensors(directory):
    paths = directory.glob("*.safetensors")
    return dict(item for path in paths for item in safetensors.torch.load_file(path).items())


def test_ranks_upload_their_parts_and_agree_on_every_outcome(fetch_version, tmp_path):
    results = run_ranks("success", tmp_path)
    assert len(results) == RANK_COUNT
    directory = fetch_version(2)
    total_size = sum(path.stat().st_size for path in directory.iterdir())
    for first, unequal, malformed, renamed, second, retry, restarted in results:
        assert (first["outcome"], second["outcome"], retry["outcome"]) == (1, 2, 2)
        assert "'replica' has different values on ranks 0 and 1" in unequal["outcome"]
        assert "'bad' has type list" in malformed["outcome"]
        assert renamed["outcome"].startswith("SchemaChangeError")
        assert 0.2 * total_size < first["encoded_bytes"] < 0.8 * total_size
        assert second["encoded_bytes"] < 0.05 * total_size
        assert restarted["outcome"] == 3
        assert restarted["encoded_bytes"] < 0.05 * total_size
    fetch_version(3)

    expected, actual = load_tensors(tmp_path), load_tensors(directory)
    assert expected.keys() - actual.keys() == {"11.weight"}  # Tied to 0.weight.
    assert all(torch.equal(tensor, expected[name]) for name, tensor in actual.items())


def test_generators_are_published_without_a_second_copy_of_any_tensor(fetch_version, tmp_path):
    results = run_ranks("generators", tmp_path)
    assert len(results) == RANK_COUNT
    expected = load_tensors(tmp_path)
    total_size = sum(tensor.nbytes for tensor in expected.values())
    for _, first, second, moved, leader, malformed, *sharded, unequal in results:
        assert [item["outcome"] for item in (first, second, leader, *sharded)] == [2, 3, 4, 5, 6]
        assert max(first["held_bytes"], second["held_bytes"]) < 0.6 * total_size
        assert second["encoded_bytes"] < 0.01 * total_size
        assert "Publish again" in moved["outcome"]
        assert "'bad' has type list" in malformed["outcome"]
        assert "partition_count or partition_of differs" in unequal["outcome"]
    assert sum(rank_results[1]["held_bytes"] for rank_results in results) == total_size
    delta_bytes = sum(rank_results[2]["encoded_bytes"] for rank_results in results)
    assert weightcast.find_versions()[2].delta_bytes == delta_bytes
    for version in range(2, 7):
        assert list_values(load_tensors(fetch_version(version))) == list_values(expected)


def test_sharded_model_and_adapter_have_the_tensors_that_loaders_read(fetch_version, tmp_path):
    model = create_model("qwen3_moe")  # The ranks hold 2, 2 and 1 of the 5 experts.
    model.save_pretrained(tmp_path / "model")
    tensors = {f"_orig_mod.{name}": tensor for name, tensor in model.state_dict().items()}
    torch.save(tensors, tmp_path / "model.pt")
    write_files(tmp_path, ["adapter/adapter_config.json"])
    torch.save(ADAPTER, tmp_path / "adapter.pt")
    for results in run_ranks("model_format", tmp_path):
        assert [result["outcome"] for result in results] == [1, 2, 3]
    actual = load_tensors(fetch_version(2))
    expected = safetensors.torch.load_file(tmp_path / "model/model.safetensors")
    assert list_values(actual) == list_values(expected)
    adapter = safetensors.torch.load_file(fetch_version(3) / "adapter_model.safetensors")
    assert list_values(adapter) == list_values(ADAPTER)


def test_tied_output_head_must_equal_an_embedding_of_another_rank(cluster, tmp_path):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/config.json").write_text('{"tie_word_embeddings": true}')
    results = run_ranks("tied_head", tmp_path)
    assert len(results) == RANK_COUNT
    for rank_results in results:
        outcomes = [result["outcome"] for result in rank_results]
        assert all("lm_head.weight differs from" in str(outcome) for outcome in outcomes[1:5])
        assert outcomes[5:] == [2, 3, 4, 5]


def test_overflow_of_a_cast_on_one_rank_is_refused_on_every_rank(cluster, tmp_path):
    results = run_ranks("overflow", tmp_path)
    assert len(results) == RANK_COUNT
    for rank_results in results:
        outcomes = [result["outcome"] for result in rank_results]
        assert all("would become infinite" in str(outcome) for outcome in outcomes[1:5]), outcomes
        assert outcomes[5:] == [2, 3, 4, 5]


def test_each_rank_casts_its_own_shards(fetch_version, tmp_path):
    results = run_ranks("cast", tmp_path)
    assert len(results) == RANK_COUNT
    for _, mapping, generator, unequal in results:
        assert (mapping["outcome"], generator["outcome"]) == (2, 3)
        assert "dtype, keep_dtype or quantization differs" in unequal["outcome"]
    expected = {
        name: tensor.half() if tensor.is_floating_point() and name != "columns" else tensor
        for name, tensor in load_tensors(tmp_path).items()
    }
    for version in (2, 3):
        actual = load_tensors(fetch_version(version))
        actual.setdefault("11.weight", actual["0.weight"])
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_publisher_is_usable_after_a_generator_or_an_allocation_has_failed(cluster, tmp_path):
    results = run_ranks("recovery", tmp_path)
    assert len(results) == RANK_COUNT
    for rank_results in results:
        first, failed_on_one, second, failed_on_all, third = (r["outcome"] for r in rank_results)
        assert (first, second, third) == (1, 2, 3)
        for outcome in (failed_on_one, failed_on_all):
            assert outcome.startswith(("RuntimeError", "RankFailedError"))
            assert "device error" in outcome


def test_publisher_is_usable_after_sigint_on_one_rank_or_on_all(fetch_version, tmp_path):
    results = run_ranks("interrupts", tmp_path)
    assert [last["outcome"] for _, last in results] == [2] * RANK_COUNT
    expected, actual = load_tensors(tmp_path), load_tensors(fetch_version(2))
    actual.setdefault("11.weight", actual["0.weight"])
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_different_orders_on_the_ranks_never_mix_tensors(fetch_version, tmp_path):
    for _, _, generator in run_ranks("order", tmp_path):
        assert "in different orders" in str(generator["outcome"])
    expected = {"first": torch.arange(36.0).reshape(6, 6), "second": torch.zeros(6, 6)}
    torch.testing.assert_close(load_tensors(fetch_version(2)), expected, rtol=0, atol=0)


def test_rows_keep_their_order_on_a_mesh_with_descending_ranks(fetch_version, tmp_path):
    run_ranks("descending_mesh", tmp_path)
    assert torch.equal(load_tensors(fetch_version(2))["value"], torch.arange(36.0).reshape(6, 6))


def test_strided_rows_on_an_outer_mesh_dimension_are_published(fetch_version, tmp_path):
    results = run_ranks("strided_rows", tmp_path, rank_count=4)
    expected = [1, 2, "RankFailedError: cannot redistribute a DTensor: uneven"]
    assert [[item["outcome"] for item in items] for items in results] == [expected] * 4
    assert torch.equal(load_tensors(fetch_version(2))["value"], torch.arange(64.0).reshape(8, 8))


def test_mapping_that_would_skip_a_redistribution_is_refused(cluster, tmp_path):
    results = run_ranks("omitted_tensor", tmp_path)
    assert len(results) == RANK_COUNT
    for rank_results in results:
        first, omitted, duplicate, second = [result["outcome"] for result in rank_results]
        assert omitted.startswith("InvalidWeightsError") and "rank 1 does not publish" in omitted
        assert duplicate.startswith("InvalidWeightsError") and "occurs twice" in duplicate
        assert (first, second) == (1, 2)


def test_generator_that_skips_a_redistribution_is_refused(fetch_version, tmp_path):
    results = run_ranks("omitted_item", tmp_path, rank_count=4)
    assert len(results) == 4
    for _, omitted, complete in results:
        assert "rank 3 does not publish" in omitted["outcome"]
        assert complete["outcome"] == 2
    tensors = load_tensors(fetch_version(2))
    for name, column_count in {"blocks": 4, "columns": 4, "sub_mesh": 3}.items():
        assert torch.equal(tensors[name], torch.arange(4.0 * column_count).reshape(4, -1))


def test_an_error_on_one_rank_reaches_every_rank(cluster, tmp_path):
    results = run_ranks("errors", tmp_path)
    assert len(results) == RANK_COUNT
    for rank, rank_results in enumerate(results):
        outcomes = [result["outcome"] for result in rank_results]
        first, shared, metadata, second, dropped, local, later = outcomes
        assert (first, second) == (1, 2)
        assert "device error" in shared
        assert metadata.startswith("InvalidMetadataError")
        assert dropped.startswith("SchemaChangeError: an earlier publish_async")
        assert local.startswith("RuntimeError" if rank == 1 else "RankFailedError")
        assert later.startswith("RankFailedError")
    assert len(json.loads(cluster.run_command("versions", "--json").stdout)) == 2


def test_ranks_must_name_the_same_model(cluster, tmp_path):
    results = run_ranks("different_models", tmp_path)
    assert len(results) == RANK_COUNT
    assert all("model differs between the ranks" in second["outcome"] for _, second in results)


@pytest.mark.parametrize(
    "scenario", ["death_before_snapshot", "death_with_chunks_unsent", "skipped_call"]
)
def test_nothing_is_published_if_a_rank_is_absent(cluster, tmp_path, scenario):
    results = run_ranks(scenario, tmp_path)
    assert len(results) == RANK_COUNT - ("death" in scenario)
    for first, second in results:
        assert first["outcome"] == 1
        assert second["outcome"].startswith("RankFailedError")
    assert len(json.loads(cluster.run_command("versions", "--json").stdout)) == 1
