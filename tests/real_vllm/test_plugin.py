"""The plugin in vLLM's CPU build, behind a worker and a gateway. `scripts/test-vllm` runs these."""

import asyncio
import contextlib
import json
import re
import shlex
import shutil
from unittest import mock

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.tiny_model import write_tiny_model
from tests.support.vllm_fleet import FAULT_ARGUMENT, VLLM_ARGUMENTS, VLLM_COMMAND, open_vllm_fleet
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient, ServerError
from weightcast.engines.external.vllm import VllmApi
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS, PluginRequest, RankReport
from weightcast.system.tasks import cancel_tasks

pytestmark = pytest.mark.timeout(560)

PROMPT = list(range(1, 200))
TWO_RANKS = "--tensor-parallel-size=2"
UP_NAME = "model.layers.1.mlp.up_proj.weight"
LONG_ROPE = {"use_long_rope": True, "short_factor": [1.0], "short_mscale": 1.0, "long_mscale": 1.0}
MIXED_LAYERS = {"sliding_window": 16, "layer_types": ["full_attention", "sliding_attention"]}
SETTINGS = {
    "vocab_size": 257,  # vLLM pads it.
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 1,  # Each rank has a copy of it.
    "max_position_embeddings": 2048,
    "initializer_range": 0.05,
    "bos_token_id": 0,
    "eos_token_id": 0,
}


class Learner:
    def __init__(self, directory, config) -> None:
        self.directory = write_tiny_model(directory, 0)
        for path in directory.glob("model*"):
            path.unlink()
        self.model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        self.model.requires_grad_(False).eval()

    def save_step(self, density: float):
        for parameter in self.model.parameters():
            is_changed = torch.rand(parameter.shape) < density
            parameter += is_changed * 0.1 * torch.randn(parameter.shape)
        self.model.save_pretrained(self.directory)
        return self.directory

    async def check_logprobs(self, fleet) -> list[float]:
        """A step of density 0.02 moves these logprobs by more than 0.1 on average."""
        status, response = await fleet.api.complete(prompt=PROMPT, max_tokens=1, prompt_logprobs=0)
        assert status == 200, response
        positions = zip(response["choices"][0]["prompt_logprobs"][1:], PROMPT[1:], strict=True)
        logprobs = [position[str(token_id)]["logprob"] for position, token_id in positions]
        logits = self.model(torch.tensor([PROMPT])).logits[0].float()
        expected = logits.log_softmax(-1)[range(len(logprobs)), PROMPT[1:]]
        assert (torch.tensor(logprobs) - expected).abs().mean() < 0.03
        return logprobs


@pytest.fixture
async def fleet():
    async with open_vllm_fleet() as fleet:
        yield fleet


@pytest.fixture
def learner(tmp_path):
    config = transformers.LlamaConfig(**SETTINGS, tie_word_embeddings=True, attention_bias=True)
    return Learner(tmp_path / "model", config)


def read_last_count(worker, name: str) -> int:
    return int(re.findall(rf"\b{name}=(\d+)", worker.read_log())[-1])


async def wait_for_log(worker, pattern: str, timeout_seconds: float = 60) -> None:
    await wait_until_async(lambda: re.search(pattern, worker.read_log()), timeout_seconds)


def save_edited_copy(directory, destination, changes):
    path = shutil.copytree(directory, destination) / "model.safetensors"
    tensors = load_file(directory / path.name) | changes
    save_file({name: tensor for name, tensor in tensors.items() if tensor is not None}, path)
    return destination


async def test_patched_engine_equals_one_that_starts_from_the_slot(fleet, learner):
    worker = await fleet.add_reloading_worker(TWO_RANKS)
    await fleet.serve_directory(learner.save_step(0.02))
    await learner.check_logprobs(fleet)
    model_bytes = sum(parameter.nbytes for parameter in learner.model.parameters())
    assert read_last_count(worker, "rank_count") == 2
    assert read_last_count(worker, "written_bytes") == 0
    for density, max_written_share in ((0.02, 0.08), (0.3, 1.1), (0.0, 0.0), (0.02, 0.08)):
        await fleet.serve_directory(learner.save_step(density))
        logprobs = await learner.check_logprobs(fleet)
        assert read_last_count(worker, "written_bytes") <= max_written_share * model_bytes
        assert read_last_count(worker, "verified_bytes") >= model_bytes
        assert read_last_count(worker, "unverified_parameter_count") == 0
    assert fleet.servers[0].terminate() is not None
    fleet.servers[0].start()
    await fleet.wait_for_version(5)
    assert read_last_count(worker, "written_bytes") == 0
    assert await learner.check_logprobs(fleet) == logprobs


async def test_server_exits_although_checks_arrive_while_it_stops(fleet, learner):
    async def repeat_checks() -> None:
        while server.is_running:
            with contextlib.suppress(ServerError):
                await VllmApi(client).read_label()
            await asyncio.sleep(0.001)

    await fleet.add_reloading_worker()
    await fleet.serve_directory(learner.save_step(0.02))
    (server,) = fleet.servers
    client = ServerClient(UNIX_SOCKET_URL, 120, socket_path=fleet.get_socket_path())
    checks = asyncio.create_task(repeat_checks())
    exit_status = await asyncio.to_thread(server.terminate)
    await cancel_tasks([checks])
    await client.close()
    assert exit_status is not None


async def test_faults_are_named_and_repaired_before_a_request(fleet, learner, tmp_path):
    worker = await fleet.add_reloading_worker(TWO_RANKS, FAULT_ARGUMENT)
    await fleet.serve_directory(learner.save_step(0.02))
    flipped_name = "model.layers.1.mlp.down_proj.weight"
    for path, body, cause in (
        ("/collective_rpc", {"method": "flip_bit", "args": [flipped_name]}, flipped_name),
        ("/collective_rpc", {"method": "skip_next_patch"}, "model.embed_tokens.weight"),
        ("/start_weight_update", None, None),  # As a worker that dies at this point leaves it.
    ):
        await fleet.call_server(path, body)
        await fleet.serve_directory(learner.save_step(0.02))
        assert cause is None or f"other values in tensors {cause}" in worker.read_log()
        await learner.check_logprobs(fleet)
    for name, tensor, cause in (
        (UP_NAME, None, "lacks all or part"),
        ("model.norm.weight", torch.ones(64), "lacks all or part"),
        ("v_head.weight", torch.ones(8), "does not use"),
        ("lm_head.weight", torch.ones(257, 128), "does not use"),
    ):
        directory = save_edited_copy(learner.directory, tmp_path / name, {name: tensor})
        await fleet.publish_directory(directory)
        await wait_for_log(worker, f"{cause}.* {name}")
    await fleet.serve_directory(learner.save_step(0.02))
    await learner.check_logprobs(fleet)


async def test_parameters_that_vllm_repacks_are_named_and_reloaded(fleet, tmp_path):
    config = transformers.MixtralConfig(**SETTINGS, num_local_experts=2, num_experts_per_tok=2)
    learner = Learner(tmp_path / "model", config)
    worker = await fleet.add_reloading_worker(TWO_RANKS)
    await fleet.publish_directory(learner.save_step(0.02))
    await wait_for_log(worker, "w13_weight.*--allow-unverified-reload", 280)
    worker.command.append("--allow-unverified-reload")
    worker.restart()
    await asyncio.to_thread(fleet.cluster.wait_until_listening, [worker])
    for _ in range(3):
        await fleet.serve_directory(learner.save_step(0.02))
        await learner.check_logprobs(fleet)
    assert re.search(r"cannot verify parameters.*layers\.\*\..*w13_weight", worker.read_log())
    assert read_last_count(worker, "unverified_parameter_count") == 4


async def test_process_with_half_of_a_fused_parameter_gets_no_request(fleet, learner, tmp_path):
    arguments = ("--model={directory}", "--served-model-name={name}", "--uds={socket}")
    command = shlex.join([*VLLM_COMMAND, *VLLM_ARGUMENTS, *PLUGIN_ARGUMENTS, *arguments])
    worker = await fleet.add_worker("--server-command", command)
    await fleet.serve_directory(learner.save_step(0.02))
    directory = save_edited_copy(learner.directory, tmp_path / "partial", {UP_NAME: None})
    await fleet.publish_directory(directory)
    await wait_for_log(worker, "lacks all or part.*layers.1.mlp.gate_up_proj.weight", 280)
    await fleet.wait_for_version(1)
    await learner.check_logprobs(fleet)


async def test_adapter_runs_on_a_verified_base_model(fleet, learner, tmp_path):
    base_directory, socket_path = learner.save_step(0.02), fleet.get_socket_path()
    worker = await fleet.add_worker(f"--server-url=unix:{socket_path}", "--server-adapters")
    arguments = (f"--model={base_directory}", f"--uds={socket_path}", "--enable-lora")
    arguments += ("--lora-target-modules", "gate_up_proj")
    fleet.start_server(
        [*VLLM_COMMAND, *VLLM_ARGUMENTS, *PLUGIN_ARGUMENTS, *arguments],
        VLLM_ALLOW_RUNTIME_LORA_UPDATING="1",
        VLLM_SERVER_DEV_MODE="1",
    )
    (directory := tmp_path / "adapter").mkdir()
    settings = {"r": 8, "lora_alpha": 8, "target_modules": ["up_proj"], "peft_type": "LORA"}
    settings["base_model_name_or_path"] = str(base_directory)
    (directory / "adapter_config.json").write_text(json.dumps(settings))
    factors = {"A": 0.2 * torch.randn(8, 128), "B": 0.2 * torch.randn(256, 8)}
    name = f"base_model.model.{UP_NAME}".replace(".weight", ".lora_{}.weight")
    tensors = {name.format(key): factor for key, factor in factors.items()}
    save_file(tensors, directory / "adapter_model.safetensors")
    await fleet.serve_directory(directory)
    learner.model.get_parameter(UP_NAME).add_(factors["B"] @ factors["A"])
    await learner.check_logprobs(fleet)
    model_bytes = sum(parameter.nbytes for parameter in learner.model.parameters())
    assert read_last_count(worker, "verified_bytes") == model_bytes

    name = name.replace("mlp.up_proj", "self_attn.o_proj")
    tensors |= {name.format("A"): torch.randn(8, 128), name.format("B"): torch.randn(128, 8)}
    save_file(tensors, directory / "adapter_model.safetensors")
    await fleet.publish_directory(directory)
    await wait_for_log(worker, "would not apply.*self_attn.o_proj")
    await learner.check_logprobs(fleet)


async def test_chat_template_gets_the_reasoning_content(fleet, learner):
    template = "{% for message in messages %}{{ message.reasoning_content }}{% endfor %}."
    (learner.directory / "chat_template.jinja").write_text(template)
    await fleet.add_reloading_worker()
    await fleet.serve_directory(learner.save_step(0.02))
    messages = [{"role": "assistant", "content": "a", "reasoning_content": "plan"}]
    async with weightcast.Client() as client:
        token_ids = await client.tokenize([*messages, {"role": "user", "content": "b"}])
    assert (
        transformers.AutoTokenizer.from_pretrained(learner.directory).decode(token_ids) == "plan."
    )


async def test_grammar_that_ends_before_min_tokens_is_an_error(fleet, learner):
    await fleet.add_reloading_worker()
    await fleet.serve_directory(learner.save_step(0.02))
    request = {"prompt": [1], "max_tokens": 16, "structured_outputs": {"regex": "ab"}}
    status, response = await fleet.api.complete(**request, min_tokens=2)
    assert (status, response["choices"][0]["text"]) == (200, "ab")
    status, response = await fleet.api.complete(**request, min_tokens=8)
    assert status == 400
    assert "min_tokens" in response["error"]["message"]


async def test_layer_without_its_window_gets_no_request(fleet, tmp_path):
    config = transformers.Qwen3Config(
        **SETTINGS, **MIXED_LAYERS, head_dim=32, use_sliding_window=True, max_window_layers=2
    )
    worker = await fleet.add_reloading_worker()
    await fleet.publish_directory(Learner(tmp_path / "model", config).save_step(0.02))
    await wait_for_log(worker, "window=None in model.layers.1.* transformers has 16", 280)
    assert (await fleet.api.complete(worker, prompt=[1], max_tokens=1))[0] == 503


def test_plugin_reports_latent_attention_and_refuses_long_rope_factors():
    from weightcast.engines.vllm_plugin.transfer import SlotTransferEngine

    names = [f"model.layers.0.self_attn.{module}.weight" for module in ("kv_b_proj", "o_proj")]
    engine, report = mock.Mock(model=torch.nn.Module()), RankReport(0)
    engine.model.weightcast_mapping = mock.MagicMock(parameter_names=names)
    engine.model.weightcast_mapping.duplicated_tensor_names = []
    engine.parallel_config.enable_eplb, engine.model_config.use_mla = False, True
    SlotTransferEngine._run_request(engine, PluginRequest(""), False, report)
    assert report.unadapted_names == names[:1]
    vars(engine.model).update(LONG_ROPE, long_factor=[2.0])
    with pytest.raises(weightcast.ConfigurationError, match="--max-model-len"):
        SlotTransferEngine._run_request(engine, PluginRequest(""), False, report)


def check_settings(config, **rope_attributes) -> None:
    from weightcast.engines.vllm_plugin.model_settings import check_model_settings

    vars(model := torch.nn.Module()).update(rope_attributes)
    check_model_settings(model, mock.Mock(hf_text_config=config, max_model_len=512))


def test_long_rope_needs_only_the_factors_and_scale_of_transformers():
    rope = {"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 64}
    rope |= {"short_factor": [1.0] * 16, "long_factor": [1.0] * 16, "attention_factor": 1.0}
    config = transformers.LlamaConfig(**SETTINGS, rope_parameters=rope)
    check_settings(config, **LONG_ROPE, long_factor=[1.0])
    config.rope_parameters["attention_factor"] = 1.5
    with pytest.raises(weightcast.ConfigurationError, match=r"long_mscale with the value 1\.5"):
        check_settings(config, **LONG_ROPE, long_factor=[1.0])


def test_sliding_window_that_transformers_ignores_is_refused():
    check_settings(transformers.MistralConfig(sliding_window=64))
    check_settings(transformers.LlamaConfig(sliding_window=512))
    with pytest.raises(weightcast.ConfigurationError, match="sliding_window=64"):
        check_settings(transformers.LlamaConfig(sliding_window=64))


@pytest.mark.parametrize("model_type", ["gemma2", "ministral", "ministral3", "mixtral"])
def test_only_some_layers_have_a_window_if_transformers_reads_layer_types(model_type):
    config = transformers.AutoConfig.for_model(model_type, **SETTINGS, **MIXED_LAYERS)
    attention = {"layer_name": "model.layers.0.self_attn.attn", "attn_type": "decoder"}
    window, other_window = (16, None) if model_type in ("ministral3", "mixtral") else (None, 16)
    check_settings(config, **attention, sliding_window=window)
    with pytest.raises(weightcast.ConfigurationError, match="layer_types"):
        check_settings(config, **attention, sliding_window=other_window)
