"""TRL's real trainer and rollout process, on a cluster with the transformers engine."""

import asyncio
import contextlib
import json
import os
import threading
from collections import defaultdict
from concurrent.futures import Future
from unittest import mock

import pytest
import torch
from datasets import Dataset
from peft import LoraConfig
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM, HYV3Config, TrainerCallback
from trl import AsyncGRPOConfig
from trl.trainer.async_grpo_trainer import Rollout

import weightcast
from examples.trl_cpu import enable_cpu_training
from tests.support.cluster import wait_until
from tests.support.quantization import write_quantized_model
from tests.support.tiny_model import CONTEXT_LENGTH
from weightcast.frameworks.trl import WeightcastGRPOTrainer, WeightcastRolloutLoop

STEP_COUNT = 6
GROUP_SIZE = 4
ABORTED_GROUP_ID = 1


def compute_rewards(completion_ids, **columns):
    return [sum(token_ids) / 1000 for token_ids in completion_ids]


class TwoTurnLoop(WeightcastRolloutLoop):
    """Records the scored groups. One group's session ends between its turns."""

    async def generate_one(self, prompt, tools, group_id=0):
        first = await self.generate_one_turn(self.tokenizer.encode(f"{group_id:04}"))
        if group_id == ABORTED_GROUP_ID:
            await self._delete_session(self._groups[group_id].session.result().session_id)
        second = await self.generate_one_turn(first.prompt_ids + first.output_ids)
        completion = [{"role": "assistant", "content": ""}]
        return Rollout(completion, first.output_ids + second.output_ids, [first, second])

    def compute_advantages(self, group):
        with open(os.path.join(self.config.output_dir, "groups.jsonl"), "a") as file:
            print(json.dumps([group.group_id, group.model_version]), file=file)
        return super().compute_advantages(group)


class TwoTurnTrainer(WeightcastGRPOTrainer):
    loop_cls = TwoTurnLoop


class ExecutorLoop(WeightcastRolloutLoop):
    async def generate_one(self, prompt, tools, group_id=0):
        loop = asyncio.get_running_loop()

        def run_turn():
            return asyncio.run_coroutine_threadsafe(self.generate_one_turn([1]), loop).result(60)

        turn = await loop.run_in_executor(None, run_turn)
        return Rollout([{"role": "assistant", "content": ""}], turn.output_ids, [turn])


class ExecutorTrainer(WeightcastGRPOTrainer):
    loop_cls = ExecutorLoop


def create_trainer(model_directory, trainer_class=WeightcastGRPOTrainer, config=(), **options):
    enable_cpu_training()
    output_directory = model_directory.parent
    arguments = AsyncGRPOConfig(
        output_dir=str(output_directory),
        max_steps=STEP_COUNT,
        num_generations=GROUP_SIZE,
        max_concurrent_rollouts=2 * GROUP_SIZE,
        max_completion_length=6,
        learning_rate=1e-3,
        bf16=False,
        report_to="none",
        **{"token_budget": 64, "save_steps": STEP_COUNT // 2, **dict(config)},
    )
    prompts = [[{"role": "user", "content": str(index)}] for index in range(100)]
    dataset = Dataset.from_dict({"prompt": prompts})
    options["audit_path"] = output_directory / "audit.jsonl"
    return trainer_class(str(model_directory), compute_rewards, arguments, dataset, **options)


def publish_weights(trainer):
    with contextlib.ExitStack() as resources:
        resources.callback(trainer.weight_transfer.destroy)
        trainer.weight_transfer.init_weight_transfer()
        trainer.weight_transfer.send_weights(trainer._streaming_iter())


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def assert_head_equals(cluster, expected_model, output_directory):
    head = weightcast.find_versions()[-1]
    assert head.metadata["global_step"] == STEP_COUNT
    cluster.run_command("fetch", str(head.version), output_directory).check_returncode()
    fetched = AutoModelForCausalLM.from_pretrained(output_directory)
    torch.testing.assert_close(fetched.state_dict(), expected_model.state_dict(), rtol=0, atol=0)


@pytest.fixture
def start_fleet(start_cluster, monkeypatch):
    def start(agent_count=1):
        worker_arguments = ["--engine", "transformers"]
        cluster = start_cluster(agent_count=agent_count, worker_arguments=worker_arguments)
        monkeypatch.setenv("WEIGHTCAST_GATEWAY_URL", cluster.gateway_url)
        return cluster

    return start


def test_training_survives_a_gateway_restart_and_passes_the_audit(
    start_fleet, model_directory, tmp_path
):
    class GatewayRestart(TrainerCallback):
        def on_step_end(self, arguments, state, control, **options):
            if state.global_step == 1:
                cluster.gateways[0].restart()

    cluster = start_fleet()
    trainer = create_trainer(model_directory, callbacks=[GatewayRestart()])
    trainer.train()

    steps = [published.metadata["global_step"] for published in weightcast.find_versions()]
    assert steps == list(range(STEP_COUNT + 1))
    assert_head_equals(cluster, trainer.model, tmp_path / "head")
    # Before the first update, the trainer's logprobs must be those of the fleet.
    assert trainer.state.log_history[0]["sampling/sampling_logp_difference/mean"] < 1e-4
    result = cluster.run_command("audit", tmp_path / "audit.jsonl", "--process-count", "1")
    assert result.returncode == 0, result.stderr


def test_each_group_has_one_version_and_its_true_staleness(start_fleet, model_directory, tmp_path):
    cluster = start_fleet(agent_count=2)
    trainer = create_trainer(model_directory, TwoTurnTrainer)
    # As for a data set of one prompt. The aborted group must not count.
    trainer.rollout_worker._loop_kwargs["max_dropped_groups"] = 1
    trainer.train()

    model_versions = {v.version: v.metadata["model_version"] for v in weightcast.find_versions()}
    versions_by_group = defaultdict(list)
    for record in read_json_lines(tmp_path / "audit.jsonl"):
        group_id = int(trainer.processing_class.decode(record["request"]["prompt"][:4]))
        versions_by_group[group_id].append(model_versions[record["response"]["weight_version"]])
    scored_groups = dict(read_json_lines(tmp_path / "groups.jsonl"))
    assert ABORTED_GROUP_ID in versions_by_group.keys() - scored_groups.keys()
    assert len(scored_groups) >= STEP_COUNT
    for group_id, model_version in scored_groups.items():
        assert versions_by_group[group_id] == [model_version] * 2 * GROUP_SIZE

    def count_sessions():
        versions = json.loads(cluster.run_command("status", "--json").stdout)["versions"]
        return sum(version["session_count"] for version in versions)

    wait_until(lambda: count_sessions() == 0)


def test_resumed_run_samples_its_checkpoint(start_fleet, model_directory, tmp_path):
    start_fleet()
    create_trainer(model_directory).train()
    earlier_head = weightcast.find_versions()[-1].version
    (tmp_path / "audit.jsonl").unlink()

    trainer = create_trainer(model_directory)
    trainer.train(resume_from_checkpoint=str(tmp_path / f"checkpoint-{STEP_COUNT // 2}"))

    records = read_json_lines(tmp_path / "audit.jsonl")
    assert min(record["response"]["weight_version"] for record in records) == earlier_head + 1
    assert len(weightcast.find_versions({"global_step": STEP_COUNT // 2})) == 2


def test_lora_is_published_merged_and_cast(start_fleet, model_directory, tmp_path):
    cluster = start_fleet()
    peft_config = LoraConfig(r=2, target_modules=["q_proj", "v_proj"])
    trainer = create_trainer(model_directory, peft_config=peft_config, publish_dtype="bfloat16")
    trainer.train()

    versions = weightcast.find_versions()
    assert versions[0].digest != versions[-1].digest
    assert_head_equals(cluster, trainer.model.merge_and_unload().bfloat16(), tmp_path / "head")


@pytest.mark.parametrize(
    ("options", "is_tied"),
    [
        ({"target_modules": ["embed_tokens"]}, False),
        ({"modules_to_save": ["embed_tokens"]}, False),
        ({"modules_to_save": ["lm_head"]}, False),
        ({"modules_to_save": ["embed_tokens", "lm_head"]}, False),
        ({"modules_to_save": ["embed_tokens"], "ensure_weight_tying": True}, True),
        ({}, True),
    ],
)
def test_adapter_on_a_tied_embedding_publishes_the_trainers_output_head(
    start_cluster, monkeypatch, model_directory, tmp_path, options, is_tied
):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    monkeypatch.setattr(weightcast.Publisher, "wait_for_fleet", lambda *arguments: None)
    trainer = create_trainer(
        model_directory, peft_config=LoraConfig(r=2, **options), gateway_url="http://127.0.0.1:1"
    )
    for parameter in trainer.model.parameters():
        if parameter.requires_grad:
            parameter.data += 0.1
    publish_weights(trainer)

    cluster.run_command("fetch", "1", tmp_path / "head").check_returncode()
    fetched = AutoModelForCausalLM.from_pretrained(tmp_path / "head")
    actual_logits, expected_logits = (
        model.get_output_embeddings()(model.get_input_embeddings()(torch.arange(8)))
        for model in (fetched, trainer.model)
    )
    torch.testing.assert_close(actual_logits, expected_logits)
    assert fetched.config.tie_word_embeddings == is_tied  # If true, vLLM skips `lm_head.weight`.


@pytest.mark.parametrize("peft_config", [None, LoraConfig(r=2, target_modules=["q_proj"])])
def test_float32_module_is_not_cast_under_its_checkpoint_name(
    start_cluster, model_directory, peft_config
):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    sizes = {"vocab_size": 257, "hidden_size": 32, "num_hidden_layers": 2, "head_dim": 16}
    sizes |= {"intermediate_size": 32, "moe_intermediate_size": 32, "num_experts": 8}
    config = HYV3Config(num_attention_heads=2, num_key_value_heads=2, **sizes)
    AutoModelForCausalLM.from_config(config).save_pretrained(model_directory)
    publisher = mock.Mock()
    options = {"publish_dtype": "bfloat16", "gateway_url": "http://127.0.0.1:1"}
    publish_weights(
        create_trainer(model_directory, publisher=publisher, peft_config=peft_config, **options)
    )
    tensors = publisher.publish_async.call_args.args[0]
    float32_names = [name for name, tensor in tensors if tensor.dtype == torch.float32]
    assert float32_names == ["model.layers.1.mlp.expert_bias"]


def test_publisher_with_quantization_publishes_a_quantized_model(
    start_cluster, model_directory, tmp_path
):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    publisher = weightcast.Publisher(quantization="int8-channel")
    with publisher, mock.patch.object(publisher, "wait_for_fleet"):
        options = {"publisher": publisher, "gateway_url": "http://127.0.0.1:1"}
        publish_weights(create_trainer(model_directory, **options))
    cluster.run_command("fetch", "1", tmp_path / "head").check_returncode()
    expected = write_quantized_model(model_directory, tmp_path / "expected", "int8-channel")
    tensors = [load_file(path / "model.safetensors") for path in (tmp_path / "head", expected)]
    torch.testing.assert_close(*tensors, rtol=0, atol=0, check_dtype=False)


def test_trainable_tokens_are_refused(start_cluster, model_directory):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    peft_config = LoraConfig(r=2, trainable_token_indices=[1, 2])
    with pytest.raises(weightcast.ConfigurationError, match="trainable_token_indices"):
        create_trainer(model_directory, peft_config=peft_config, gateway_url="http://127.0.0.1:1")


def test_version_of_another_run_is_never_sampled(start_fleet, model_directory, tmp_path):
    class InterleavedPublisher(weightcast.Publisher):
        def wait_for_fleet(self, *arguments):
            other = self.publish(model_directory, {"run_id": "other"}, allow_schema_change=True)
            super().wait_for_fleet(other.version, timeout_seconds=200)

    start_fleet()
    with InterleavedPublisher() as publisher:
        config = {"vllm_server_timeout": 5}
        trainer = create_trainer(model_directory, config=config, publisher=publisher)
        with pytest.raises(RuntimeError) as raised:
            trainer.train()
    assert "the fleet serves version=2" in f"{raised.value} {raised.value.__cause__}"
    assert not (tmp_path / "audit.jsonl").exists()


def test_rollback_beyond_max_staleness_fails_the_run(start_fleet, model_directory):
    class RollbackPublisher(weightcast.Publisher):
        def wait_for_fleet(self, version, *arguments):
            super().wait_for_fleet(weightcast.roll_back_to(version).version, timeout_seconds=200)
            trainer.model_version += 10  # As if that version were 10 syncs old.
            trainer.rollout_worker.update_model_version(trainer.model_version)

    start_fleet()
    with RollbackPublisher() as publisher:
        config = {"vllm_server_timeout": 5}
        trainer = create_trainer(model_directory, config=config, publisher=publisher)
        with pytest.raises(RuntimeError) as raised:
            trainer.train()
    assert "max_staleness" in str(raised.value.__cause__)


def test_fleet_that_stays_beyond_max_staleness_fails_the_run(start_fleet, model_directory):
    class UnloadablePublisher(weightcast.Publisher):
        def wait_for_fleet(self, version, *arguments):
            super().wait_for_fleet(version, timeout_seconds=200)

        def publish_async(self, tensors, metadata, **options):
            if metadata["global_step"]:
                tensors, options["allow_schema_change"] = {"unused": torch.ones(1)}, True
            return super().publish_async(tensors, metadata, **options)

    start_fleet()
    with UnloadablePublisher() as publisher:
        config = {"max_staleness": 0, "vllm_server_timeout": 5}
        trainer = create_trainer(model_directory, config=config, publisher=publisher)
        with pytest.raises(RuntimeError) as raised:
            trainer.train()
    assert "max_staleness" in str(raised.value.__cause__)


def test_completion_outside_the_session_of_its_group_fails_the_run(start_fleet, model_directory):
    start_fleet()
    with pytest.raises(RuntimeError) as raised:
        create_trainer(model_directory, ExecutorTrainer).train()
    assert "could mix versions" in str(raised.value.__cause__)


@pytest.mark.parametrize("delay_seconds", [0, 10])
def test_failed_sync_ends_a_run_whose_samples_are_all_stale(
    start_fleet, model_directory, delay_seconds
):
    class FailingPublisher(weightcast.Publisher):
        def publish_async(self, tensors, metadata, **options):
            if not metadata["global_step"]:
                return super().publish_async(tensors, metadata, **options)
            future, error = Future(), weightcast.OperationTimeoutError("the sync failed")
            threading.Timer(delay_seconds, future.set_exception, [error]).start()
            return future

    start_fleet()
    with FailingPublisher() as publisher:
        config = {"max_staleness": 0, "vllm_server_timeout": 3600}
        trainer = create_trainer(model_directory, config=config, publisher=publisher)
        with pytest.raises(weightcast.OperationTimeoutError, match="the sync failed"):
            trainer.train()


def test_settings_are_checked_before_training(start_fleet, model_directory, monkeypatch):
    start_fleet(agent_count=0)
    trainer = create_trainer(model_directory, config={"token_budget": None})
    assert trainer.args.token_budget == CONTEXT_LENGTH
    for name, value in [("temperature", 0.7), ("top_k", 50)]:
        with pytest.raises(weightcast.ConfigurationError, match=f"{name}={value}"):
            create_trainer(model_directory, config={name: value})
    monkeypatch.delenv("WEIGHTCAST_GATEWAY_URL")
    with pytest.raises(weightcast.ConfigurationError, match="WEIGHTCAST_GATEWAY_URL"):
        create_trainer(model_directory)
