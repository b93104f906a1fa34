"""The plugin in vLLM's CPU build, behind a worker and a gateway. `scripts/test-vllm` runs these."""

import asyncio
import contextlib
import json
import re
import shlex
from unittest import mock

import pytest
import torch
import transformers
from safetensors.torch import save_file

import weightcast
from tests.support.learner import (
    PROMPT,
    SETTINGS,
    UP_NAME,
    Learner,
    check_refused_updates,
    read_last_count,
    save_edited_copy,
    wait_for_log,
)
from tests.support.lora import check_server_adapters
from tests.support.vllm_fleet import FAULT_ARGUMENT, VLLM_ARGUMENTS, VLLM_COMMAND, open_vllm_fleet
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient, ServerError
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.engines.rank.start_version import find_draft_subdirectory
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS
from weightcast.system.tasks import cancel_tasks

pytestmark = pytest.mark.timeout(560)

TWO_RANKS = "--tensor-parallel-size=2"
LONG_ROPE = {"use_long_rope": True, "short_factor": [1.0], "short_mscale": 1.0, "long_mscale": 1.0}
MIXED_LAYERS = {"sliding_window": 16, "layer_types": ["full_attention", "sliding_attention"]}


@pytest.fixture
async def fleet():
    async with open_vllm_fleet() as fleet:
        yield fleet


@pytest.fixture
def learner(tmp_path):
    config = transformers.LlamaConfig(**SETTINGS, tie_word_embeddings=True, attention_bias=True)
    return Learner(tmp_path / "model", config)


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


async def check_server_exits_although_checks_arrive_while_it_stops(fleet) -> None:
    async def repeat_checks() -> None:
        while server.is_running:
            with contextlib.suppress(ServerError):
                await VllmApi(client).read_label()
            await asyncio.sleep(0.001)

    (server,) = fleet.servers
    client = ServerClient(UNIX_SOCKET_URL, 120, socket_path=fleet.get_socket_path())
    checks = asyncio.create_task(repeat_checks())
    exit_status = await asyncio.to_thread(server.terminate)
    await cancel_tasks([checks])
    await client.close()
    assert exit_status is not None


async def test_faults_are_named_and_repaired_before_a_request(fleet, learner):
    worker = await fleet.add_reloading_worker(TWO_RANKS, FAULT_ARGUMENT)
    await fleet.serve_directory(learner.save_step(0.02))
    flipped_name = "model.layers.1.mlp.down_proj.weight"
    for path, body, cause in (
        ("/collective_rpc", {"method": "flip_bit", "args": [flipped_name]}, flipped_name),
        ("/collective_rpc", {"method": "skip_next_patch"}, "layers.0.mlp.gate_up_proj.weight"),
        ("/start_weight_update", None, None),  # As a worker that dies at this point leaves it.
    ):
        await fleet.call_server(path, body)
        await fleet.serve_directory(learner.save_step(0.02))
        log = fleet.servers[0].read_log()
        assert cause is None or re.search(f"repairing parameters: .*{cause}", log)
        await learner.check_logprobs(fleet)
    body = {"method": "copy_parameter"}
    await check_refused_updates(
        fleet, worker, learner, lambda: fleet.call_server("/collective_rpc", body)
    )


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


async def test_adapters_share_a_server_with_their_base(fleet, learner, tmp_path):
    fleet.worker_arguments = ["--max-loaded-adapters=2"]
    await fleet.add_reloading_worker("--enable-lora", "--max-loras=2", "--tensor-parallel-size=2")
    await check_server_adapters(fleet, learner, tmp_path)


async def check_chat_template_gets_the_reasoning_content(learner) -> None:
    messages = [{"role": "assistant", "content": "a", "reasoning_content": "plan"}]
    async with weightcast.Client() as client:
        token_ids = await client.tokenize([*messages, {"role": "user", "content": "b"}])
    assert (
        transformers.AutoTokenizer.from_pretrained(learner.directory).decode(token_ids) == "plan."
    )


async def check_logprobs_are_unmasked(fleet, learner) -> None:
    logits = learner.model(torch.tensor([PROMPT])).logits[0, -1].float()
    best_id = int(logits.argmax())
    request = {"prompt": PROMPT, "max_tokens": 1, "logprobs": 0, "temperature": 0}
    for fields in (
        {"allowed_token_ids": [7]},
        {"logit_bias": {"7": 50}},
        {"min_tokens": 1, "stop_token_ids": [best_id]},
        {"bad_words": list("abcdefghijklmnopqrstuvwxyz")},
        {"repetition_penalty": 2, "presence_penalty": 2, "frequency_penalty": 2},
        {"top_k": 1, "min_p": 0.9, "temperature": 0.5},
    ):
        status, response = await fleet.api.complete(**request | fields)
        assert status == 200, response
        (choice,) = response["choices"]
        expected = logits.log_softmax(-1)[choice["token_ids"]].tolist()
        assert choice["logprobs"]["token_logprobs"] == pytest.approx(expected, abs=0.1), fields
    for fields in (
        {"structured_outputs": {"regex": "ab"}},
        {"response_format": {"type": "json_object"}},
    ):
        assert (await fleet.api.complete(**request | fields))[0] == 400


async def check_grammars_respect_min_tokens(fleet) -> None:
    request = {"prompt": [1], "max_tokens": 16, "structured_outputs": {"regex": "ab"}}
    status, response = await fleet.api.complete(**request, min_tokens=2)
    assert (status, response["choices"][0]["text"]) == (200, "ab")
    status, response = await fleet.api.complete(**request, min_tokens=8)
    assert status == 400
    assert "min_tokens" in response["error"]["message"]


async def test_requests_and_exit_of_one_server(fleet, learner):
    template = "{% for message in messages %}{{ message.reasoning_content }}{% endfor %}."
    (learner.directory / "chat_template.jinja").write_text(template)
    await fleet.add_reloading_worker("--enable-lora")  # It wraps the layers after their load.
    for _ in range(3):
        await fleet.serve_directory(learner.save_step(0.02))
        await learner.check_logprobs(fleet)
    await check_chat_template_gets_the_reasoning_content(learner)
    await check_logprobs_are_unmasked(fleet, learner)
    await check_grammars_respect_min_tokens(fleet)
    await check_server_exits_although_checks_arrive_while_it_stops(fleet)


async def test_layer_without_its_window_gets_no_request(fleet, tmp_path):
    config = transformers.Qwen3Config(
        **SETTINGS, **MIXED_LAYERS, head_dim=32, use_sliding_window=True, max_window_layers=2
    )
    worker = await fleet.add_reloading_worker()
    await fleet.publish_directory(Learner(tmp_path / "model", config).save_step(0.02))
    await wait_for_log(worker, "window=None in model.layers.1.* transformers has 16", 280)
    assert (await fleet.api.complete(worker, prompt=[1], max_tokens=1))[0] == 503


def test_plugin_reports_latent_attention_and_refuses_long_rope_factors():
    from weightcast.engines.vllm_plugin.transfer import VllmRankHandler

    names = [f"model.layers.0.self_attn.{module}.weight" for module in ("kv_b_proj", "o_proj")]
    model, config = torch.nn.Module(), mock.Mock()
    mapping = mock.MagicMock(parameter_names=names, duplicated_tensor_names=[])
    config.parallel_config.enable_eplb, config.model_config.use_mla = False, True
    config.model_config.hf_overrides, config.model_config.hf_config_path = {}, None
    handler = VllmRankHandler(model, config, mapping)
    assert handler.list_unadapted_names() == ["lm_head.weight", names[0]]
    vars(model).update(LONG_ROPE, long_factor=[2.0])
    with pytest.raises(weightcast.ConfigurationError, match="--max-model-len"):
        handler.check_engine(is_update=False)


@pytest.mark.parametrize(
    ("draft_path", "expected"), [("/model", ""), ("/model/a/b", "a/b"), ("/model2", None)]
)
def test_draft_is_in_the_version_if_its_path_is_within_the_targets(draft_path, expected):
    assert find_draft_subdirectory(draft_path, "/model") == expected


def test_release_with_another_hook_is_refused():
    from weightcast.engines.vllm_plugin.hooks import check_hooks

    check_hooks()
    with (
        mock.patch("vllm._custom_ops.create_onednn_scaled_mm", lambda layer: None),
        pytest.raises(weightcast.ConfigurationError, match="changed _custom_ops:create_onednn"),
    ):
        check_hooks()


def check_settings(config, overrides=None, **rope_attributes) -> None:
    from weightcast.engines.vllm_plugin.model_settings import check_model_settings

    vars(model := torch.nn.Module()).update(rope_attributes)
    options = {"hf_overrides": {}, "hf_config_path": None} | (overrides or {})
    check_model_settings(model, mock.Mock(hf_text_config=config, max_model_len=512, **options))


def test_configuration_that_is_not_the_checkpoints_is_refused():
    for name, value in {"hf_overrides": {"rms_norm_eps": 1.0}, "hf_config_path": "/other"}.items():
        with pytest.raises(weightcast.ConfigurationError, match=name.replace("_", "-")):
            check_settings(transformers.LlamaConfig(), {name: value})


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
