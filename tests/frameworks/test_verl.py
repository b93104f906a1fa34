"""verl's real manager, registry and workers, with two trainer ranks and two rollout hosts."""

import contextlib
import itertools
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from transformers import AutoModelForCausalLM
from verl.checkpoint_engine import CheckpointEngineManager
from verl.workers.config import CheckpointEngineConfig
from verl.workers.rollout.replica import TokenOutput

import weightcast
from tests.frameworks.verl_processes import (
    DeltaServer,
    RolloutWorker,
    TrainerWorker,
    WorkerGroup,
    get_results,
    update_model,
)
from tests.support.cluster import wait_until
from weightcast.frameworks.verl import WeightcastCheckpointEngine

KEPT_NAME = "model.norm.weight"


def create_config(agent, model_directory, other_options):
    options = {
        "agent_directory": str(agent.data_directory),
        "allow_mixed_versions": True,
        "dtype": "bfloat16",
        "keep_dtype": [KEPT_NAME],
        "extra_files": str(model_directory),
    }
    return CheckpointEngineConfig(
        backend="weightcast",
        custom_backend_module="weightcast.frameworks.verl",
        engine_kwargs={"weightcast": options | other_options},
    )


def create_receiver(agent, **options):
    options["allow_mixed_versions"] = True
    engine = WeightcastCheckpointEngine(1 << 20, agent_directory=agent.data_directory, **options)
    engine.init_process_group(sync_id="expected")
    return engine.receive_weights(global_steps=7)


@pytest.mark.parametrize("options", [{}, {"shard_export": True, "wire_format": "delta_flush"}])
def test_manager_delivers_each_sync_exactly(
    start_cluster, model_directory, tmp_path, monkeypatch, options
):
    monkeypatch.setattr("verl.checkpoint_engine.base.ray.get", get_results)
    monkeypatch.setattr("verl.checkpoint_engine.base.RayWorkerGroup", WorkerGroup)
    cluster = start_cluster(workers_per_agent=0, gateway_count=0)
    configs = [create_config(agent, model_directory, options) for agent in cluster.agents]
    model = AutoModelForCausalLM.from_pretrained(model_directory, dtype=torch.float32)
    expected_weights = []
    with contextlib.ExitStack() as stack:

        def start_workers(*arguments):
            return stack.enter_context(contextlib.closing(WorkerGroup.start_workers(*arguments)))

        trainer = start_workers(2, tmp_path / "store", TrainerWorker, configs[0], model_directory)
        rollouts = [
            start_workers(1, tmp_path / f"store{index}", RolloutWorker, config)
            for index, config in enumerate(configs)
        ]
        for group in (trainer, *rollouts):
            get_results(group.start_references)
        replicas = [mock.AsyncMock(workers=group.workers) for group in rollouts]
        manager = CheckpointEngineManager(configs[0], trainer, replicas)
        stack.callback(manager.close)
        # More syncs than a host has slots. A repeated step must get its new weights.
        for global_steps in (0, 1, 2, 2, None):
            get_results(trainer.call_all("train_step"))
            manager.update_weights(global_steps)
            update_model(model)
            weights = {name: tensor.bfloat16() for name, tensor in model.state_dict().items()}
            kept_weights = {KEPT_NAME: model.state_dict()[KEPT_NAME].clone()}
            expected_weights.append(weights | kept_weights)
        manager.wait_for_weight_update()

        for group in rollouts:
            (received_weights,) = get_results(group.call_all("get_received_weights"))
            torch.testing.assert_close(received_weights, expected_weights, rtol=0, atol=0)
        assert min(get_results(trainer.call_all("get_encoded_bytes"))) > 0

    assert [item.version for item in weightcast.find_versions({"global_steps": 2})] == [3, 4]
    cluster.run_command("fetch", "5", tmp_path / "head").check_returncode()
    fetched = AutoModelForCausalLM.from_pretrained(tmp_path / "head")
    assert torch.equal(fetched.lm_head.weight, expected_weights[-1]["lm_head.weight"])


def test_flushes_have_only_the_changes_from_what_the_server_is_known_to_hold(start_cluster):
    (agent,) = start_cluster(agent_count=1, workers_per_agent=0, gateway_count=0).agents
    options = {"allow_mixed_versions": True, "wire_format": "delta_flush"}
    engine = WeightcastCheckpointEngine(1 << 20, agent_directory=agent.data_directory, **options)
    size, server, sync_ids = 3 << 19, DeltaServer(), itertools.count()
    weights = {"a": torch.zeros(3, size // 3).bfloat16(), "b": torch.ones(8).bfloat16()}
    weights |= {"c": torch.ones(8).bfloat16(), "counts": torch.arange(3)}
    dense = [("dense", size), ("dense", 16), ("dense", 3)]

    def run_sync():
        engine.init_process_group(sync_id := str(next(sync_ids)))
        publisher.publish(weights, {"sync_id": sync_id})
        summaries = server.apply_flushes(engine.receive_weights())
        torch.testing.assert_close(dict(server), weights, rtol=0, atol=0, equal_nan=True)
        return summaries

    with weightcast.Publisher() as publisher:
        assert run_sync() == dense
        engine.finalize()
        weights["a"][:, -2:] += 1
        weights["c"][3] = 0
        assert run_sync() == [("indices", 6), ("indices", 1), dense[2]]
        engine.finalize()
        weights["b"][0] = torch.nan  # The loader would take it for an unchanged value.
        assert run_sync() == [("indices", 0), *dense[1:]]
        server["a"].fill_(7)  # This sync has failed on another rank, so `finalize` is not called.
        assert run_sync() == dense
        engine.finalize()
        with mock.patch.object(engine._applied_pin, "is_valid", side_effect=[True, False]):
            assert run_sync() == dense
        engine.finalize()
        engine._applied_pin.release()
        assert run_sync() == dense


def create_training_engine(weights, **attributes):
    engine = SimpleNamespace(module=torch.nn.Module(), _rollout_weight_quantizer=None)
    engine.module.state_dict = lambda: weights
    defaults = {"engine_config": SimpleNamespace(strategy="fsdp2"), "_is_lora": False}
    vars(engine).update(defaults | attributes)
    return engine


async def send_shards(directory, engine):
    """Return the tensors that the publisher gets."""
    options = {"allow_mixed_versions": True, "shard_export": True, "extra_files": directory}
    checkpoint_engine = WeightcastCheckpointEngine(1 << 20, agent_directory=directory, **options)
    checkpoint_engine._publisher = publisher = mock.Mock()
    checkpoint_engine.init_process_group("sync")
    await checkpoint_engine.send_weights(engine)
    return publisher.publish_async.call_args.args[0]


@pytest.mark.parametrize(
    ("attributes", "message"),
    [
        ({"engine_config": SimpleNamespace(strategy="megatron")}, "needs FSDP"),
        ({"_rollout_weight_quantizer": object()}, "verl's quantization"),
        ({"_is_lora": True}, "LoRA"),
    ],
)
async def test_shard_export_refuses_what_it_would_change(tmp_path, attributes, message):
    with pytest.raises(weightcast.ConfigurationError, match=message):
        await send_shards(tmp_path, create_training_engine({}, **attributes))


async def test_shard_export_keeps_scales_and_router_biases_and_refuses_an_overflow(tmp_path):
    names = "mlp.gate.e_score_correction_bias", "mlp.up_proj.weight_scale_inv"
    kept = dict.fromkeys(names, torch.tensor([1.001]))
    kept["mlp.up_proj.weight"] = torch.ones(1).to(torch.float8_e4m3fn)
    tensors = await send_shards(tmp_path, create_training_engine(kept | {"a": torch.ones(1)}))
    expected_dtypes = {name: tensor.dtype for name, tensor in kept.items()} | {"a": torch.bfloat16}
    assert {name: tensor.dtype for name, tensor in tensors.items()} == expected_dtypes
    weights = {"a": torch.tensor([torch.finfo(torch.float32).max])}
    with pytest.raises(weightcast.InvalidWeightsError, match="would become infinite"):
        await send_shards(tmp_path, create_training_engine(weights))


async def test_receiver_ignores_the_same_step_of_an_earlier_job(start_cluster):
    (agent,) = start_cluster(agent_count=1, gateway_count=0).agents
    with weightcast.Publisher() as publisher:
        publisher.publish({"weight": torch.ones(4)}, {"global_steps": 7, "sync_id": "earlier"})
        publisher.wait_for_fleet(1)
    with pytest.raises(weightcast.OperationTimeoutError, match=r"global_steps=7.*earlier"):
        await anext(create_receiver(agent, timeout_seconds=2))


async def test_receiver_yields_nothing_from_a_revoked_version(start_cluster):
    (agent,) = start_cluster(agent_count=1, workers_per_agent=0, gateway_count=0).agents
    with weightcast.Publisher() as publisher:
        publisher.publish({"a": torch.ones(4), "b": torch.ones(4)}, {"sync_id": "expected"})
    receiver = create_receiver(agent)
    await anext(receiver)
    with weightcast.LocalVersions(agent.data_directory) as versions:
        versions.wait_for_version()
        pin = versions.pin_current_version()
        (path := pin.directory / "model.safetensors").chmod(0o600)
        with path.open("r+b") as file:
            file.seek(-4, 2)
            file.write(bytes(4))
        wait_until(lambda: not pin.is_valid())
    with pytest.raises(weightcast.PinRevokedError):
        await anext(receiver)


async def test_receiver_refuses_a_partition(start_cluster):
    cluster = start_cluster(partition_count=2, gateway_count=0)
    with weightcast.Publisher(partition_count=2) as publisher:
        publisher.publish({"a": torch.ones(4), "b": torch.ones(4)}, {"sync_id": "expected"})
    with pytest.raises(weightcast.ConfigurationError, match="partition=0/2"):
        await anext(create_receiver(cluster.agents[0]))


def test_mixed_versions_must_be_accepted(tmp_path):
    with pytest.raises(weightcast.ConfigurationError, match="allow_mixed_versions=true"):
        WeightcastCheckpointEngine(1 << 20, agent_directory=tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="verl resumes on the new weights")
async def test_trajectory_that_a_sync_interrupts_has_one_version(monkeypatch):
    monkeypatch.setitem(sys.modules, "cachetools", mock.Mock())  # verl does not declare it.
    from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient, LLMServerClient

    outputs = [
        TokenOutput(token_ids=[step], stop_reason=reason, extra_fields={"global_steps": step})
        for step, reason in enumerate(["aborted", "completed"])
    ]
    monkeypatch.setattr(LLMServerClient, "generate", mock.AsyncMock(side_effect=outputs))
    client = FullyAsyncLLMServerClient(SimpleNamespace())
    output = await client.generate("request", prompt_ids=[1], sampling_params={})
    assert output.extra_fields["min_global_steps"] == output.extra_fields["max_global_steps"]
