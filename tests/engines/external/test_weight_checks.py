"""A server gets requests only if it has exactly the tensors of a version."""

import contextlib
import json
import sys
from pathlib import Path

import pytest
import transformers

from tests.support import mock_server
from tests.support.cluster import wait_until_async
from tests.support.external_engine import (
    complete_request,
    run_external_executor,
    wait_for_engine_error,
)
from tests.support.host import install_version, wait_for_serving_version
from tests.support.mock_server import (
    ADAPTER_TENSOR_NAMES,
    NORM_NAME,
    TENSOR_NAMES,
    compute_output,
    create_weights,
    encode_adapter_files,
    encode_files,
    encode_tensors,
)
from tests.support.worker_targets import set_target
from weightcast.engines.default_settings import list_changed_base_defaults
from weightcast.engines.external.checks.initial_checkpoint import check_initial_checkpoint
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_settings import flatten_settings
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.source import read_segment

EMBEDDING_NAME, _, MLP_NAME, HEAD_NAME = TENSOR_NAMES
WEIGHTS = create_weights(1)
OTHER_DATA = create_weights(9)[MLP_NAME]


def remove_tensor(weights, removed_name: str) -> dict[str, bytes]:
    return {name: data for name, data in weights.items() if name != removed_name}


TIED_WEIGHTS = remove_tensor(WEIGHTS, HEAD_NAME)
with_tied_model = pytest.mark.parametrize(
    "initial_weights", [remove_tensor(create_weights(0), HEAD_NAME)], ids=["tied"]
)


async def check_served(executor, weights, version: int = 1) -> None:
    await wait_for_serving_version(executor, version)
    sink = await complete_request(executor, [1], 8)
    assert (sink.token_ids, sink.logprobs) == compute_output(weights, [1], 8)


@pytest.fixture
def check_refused(host, open_executor):
    async def check_refused(files, cause: str, **options) -> None:
        await install_version(host, 1, files)
        async with open_executor(**options) as executor:
            assert cause in await wait_for_engine_error(executor)
            assert executor.get_refusal() is not None

    return check_refused


@pytest.mark.parametrize(
    "name", ["v_head.weight", "model.layers.0.mlp.up.bias", "model.layers.0.mlp.up.lora_A.weight"]
)
async def test_unused_tensor_is_named_before_the_server_is_touched(server, check_refused, name):
    await check_refused(encode_files(WEIGHTS | {name: OTHER_DATA}), name)
    assert (server.pause_count, server.label) == (0, "default")


async def test_shard_that_the_index_omits_is_named(check_refused):
    index = {"weight_map": dict.fromkeys(TIED_WEIGHTS, "model.safetensors")}
    files = encode_files(TIED_WEIGHTS) | {
        "model.safetensors.index.json": json.dumps(index).encode(),
        "head.safetensors": encode_tensors({HEAD_NAME: WEIGHTS[HEAD_NAME]}),
    }
    await check_refused(files, f"head.safetensors/{HEAD_NAME}")


async def test_ignored_tensor_may_be_unused(host, open_executor):
    await install_version(host, 1, encode_files(WEIGHTS | {"v_head.weight": OTHER_DATA}))
    async with open_executor(ignored_weights=("v_head.*",)) as executor:
        await check_served(executor, WEIGHTS)


async def test_checkpoint_and_its_state_dict_have_one_configuration(host, server, open_executor):
    files = encode_files(WEIGHTS | {"model.layers.0.attn.bias": OTHER_DATA})
    async with open_executor() as executor:
        await install_version(host, 1, files)
        await check_served(executor, WEIGHTS)
        await install_version(host, 2, encode_files(create_weights(2)))
        await check_served(executor, create_weights(2), version=2)
    assert server.reload_count == 2


async def test_server_without_the_plugin_is_refused_untouched(server, check_refused):
    server.has_plugin = False
    await check_refused(encode_files(WEIGHTS), "start vLLM with --load-format weightcast")
    assert server.pause_count == 0


@with_tied_model
async def test_tied_server_takes_only_an_output_head_that_is_a_copy(host, open_executor):
    async with open_executor() as executor:
        await install_version(host, 1, encode_files(WEIGHTS | {HEAD_NAME: WEIGHTS[EMBEDDING_NAME]}))
        await check_served(executor, TIED_WEIGHTS)
        await install_version(host, 2, encode_files(WEIGHTS))
        await wait_for_engine_error(executor, HEAD_NAME)


@with_tied_model
async def test_embedding_that_is_only_an_alias_is_named(check_refused):
    content = encode_tensors(remove_tensor(WEIGHTS, EMBEDDING_NAME), {EMBEDDING_NAME: HEAD_NAME})
    files = encode_files(WEIGHTS) | {"model.safetensors": content}
    await check_refused(files, f"server's tensors {EMBEDDING_NAME}")


async def test_version_without_a_vocabulary_size_is_refused(check_refused):
    await check_refused(encode_files(WEIGHTS) | {"config.json": b"{}"}, "needs vocab_size")


async def test_content_of_renamed_tensors_is_compared(host, server, open_executor):
    server.name_prefix = "language_model."
    async with open_executor() as executor:
        await install_version(host, 1, encode_files(WEIGHTS))
        await check_served(executor, WEIGHTS)
        server.reload_fault = "uninitialized"
        await install_version(host, 2, encode_files(create_weights(2)))
        await wait_for_engine_error(executor, f"language_model.{NORM_NAME}")


async def test_partly_loaded_tensor_is_refused_until_the_server_restarts(
    host, server, open_executor
):
    server.reload_fault = "partial_tensor"
    await install_version(host, 1, encode_files(WEIGHTS))
    async with open_executor() as executor:
        assert MLP_NAME in await wait_for_engine_error(executor, "other values")
        server.reload_fault = None
        server.restart()
        await check_served(executor, WEIGHTS)


@pytest.mark.parametrize("fault", ["error", "nothing"])
async def test_failed_reload_does_not_leave_the_server_paused(host, server, open_executor, fault):
    server.reload_fault = fault
    await install_version(host, 1, encode_files(WEIGHTS))
    async with open_executor() as executor:
        await wait_for_engine_error(executor)
    assert server.pause_count and not server.is_paused


async def test_stopped_worker_does_not_leave_the_server_paused(host, server, open_executor):
    server.reload_fault = "hang"
    await install_version(host, 1, encode_files(WEIGHTS))
    async with open_executor():
        await wait_until_async(lambda: server.reload_count)
    assert not server.is_paused


CONFIGURATION = {"hidden_size": 8, "rope_theta": 1e4, "rope_scaling": None, "eos_token_id": 2}
CONFIGURATION |= mock_server.CONFIGURATION


def encode_configuration(**settings) -> dict[str, bytes]:
    """Return CONFIGURATION as a later release of transformers saves it."""
    rope = {"rope_theta": 1e4, "rope_type": "default"}
    saved = {"hidden_size": 8, "rope_parameters": rope, "use_cache": False, "eos_token_id": [2]}
    return {"config.json": json.dumps(mock_server.CONFIGURATION | saved | settings).encode()}


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        (encode_configuration(rope_parameters={"rope_theta": 1e6}), " in rope_theta,"),
        (encode_configuration(rope_parameters={"rope_type": "yarn"}), " in rope_type,"),
        ({"generation_config.json": b'{"eos_token_id": [2, 3]}'}, " in eos_token_id,"),
        ({"chat_template.jinja": b"{{ messages }}"}, " in chat template,"),
        ({"additional_chat_templates/tool_use.jinja": b"{{ tools }}"}, " in chat template,"),
        ({"tokenizer.json": b'{"model": {"vocab": {"a": 0}}}'}, " in vocabulary,"),
    ],
)
async def test_first_version_is_compared_with_the_initial_checkpoint(
    host, server, open_executor, files, cause
):
    Path(server.checkpoint, "config.json").write_text(json.dumps(CONFIGURATION))
    matching_files = encode_files(WEIGHTS) | encode_configuration()
    await install_version(host, 1, matching_files | files)
    async with open_executor() as executor:
        await wait_for_engine_error(executor, cause)
        assert server.pause_count == 0
        await install_version(host, 2, matching_files)
        await check_served(executor, WEIGHTS, version=2)


async def test_initial_checkpoint_that_cannot_be_read_is_named(server, check_refused):
    server.checkpoint = "organization/model"
    await check_refused(encode_files(WEIGHTS), "checkpoint='organization/model'")


@pytest.mark.parametrize("server_type", ["vllm", "sglang"])
async def test_old_release_is_refused_before_it_is_paused(server, check_refused):
    server.release = {"vllm": "0.28.0+cpu", "sglang": "1.0.1.post1"}[server.server_type]
    await check_refused(encode_files(WEIGHTS), f"release='{server.release}'; upgrade it")
    assert (server.pause_count, server.label) == (0, "default")


@pytest.mark.parametrize("server_type", ["sglang"])
@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"tokenizer_worker_num": 2}, "--tokenizer-worker-num"),
        ({"allow_auto_truncate": True}, "--allow-auto-truncate"),
        ({"speculative_algorithm": "EAGLE"}, "ignores seeds"),
        ({"elastic_ep_backend": "mooncake"}, "--elastic-ep-backend"),
        ({"lora_strict_loading": False}, "--lora-strict-loading"),
    ],
)
async def test_setting_that_gives_wrong_results_is_named(server, check_refused, settings, cause):
    server.settings |= settings
    await check_refused(encode_adapter_files(WEIGHTS), cause, loads_adapters=True)


def encode_adapter(*names: str) -> dict[str, bytes]:
    return {
        "adapter_model.safetensors": mock_server.encode_factors(dict.fromkeys(names, OTHER_DATA))
    }


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        (encode_files(WEIGHTS), "not model.safetensors:"),
        ({"adapter_config.json": b"["}, "adapter_config.json is not valid JSON"),
        ({"adapter_config.json": b'{"use_dora": true}'}, "use_dora"),
        (encode_adapter(*ADAPTER_TENSOR_NAMES[:3]), ADAPTER_TENSOR_NAMES[2]),
        (encode_adapter(*ADAPTER_TENSOR_NAMES, "a.lora_A.default.weight"), "lora_A.default"),
        (encode_adapter(*(f"module.{name}" for name in ADAPTER_TENSOR_NAMES)), "module."),
    ],
)
async def test_adapter_that_would_be_applied_in_part_is_named(check_refused, files, cause):
    await check_refused(encode_adapter_files(WEIGHTS) | files, cause, loads_adapters=True)


async def test_adapter_for_a_model_without_the_multimodal_wrapper_is_named(server, check_refused):
    server.name_prefix = "language_model."
    await check_refused(encode_adapter_files(WEIGHTS), MLP_NAME, loads_adapters=True)


async def test_version_that_is_no_adapter_leaves_the_old_one_under_its_own_version(
    host, open_executor
):
    async with open_executor(loads_adapters=True) as executor:
        await install_version(host, 1, encode_adapter_files(WEIGHTS))
        await wait_for_serving_version(executor, 1)
        files = encode_files(create_weights(2)) | {"adapter_config.json": b"{}"}
        await install_version(host, 2, files)
        assert "version=2" in await wait_for_engine_error(executor, "no adapter_model.safetensors")
        await check_served(executor, WEIGHTS, version=1)


async def test_server_process_that_skips_a_tensor_gets_no_request(tmp_path, host, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    arguments = "--uds {socket} --served-model-name {name}"
    command = f"{sys.executable} -m tests.support.mock_server {{directory}} {arguments}"
    experts_name = "model.layers.0.mlp.experts.w2_weight"
    configuration = mock_server.CONFIGURATION | {
        "parameters": [*TENSOR_NAMES[:3], experts_name, HEAD_NAME]
    }
    files = encode_files(WEIGHTS) | {"config.json": json.dumps(configuration).encode()}
    async with run_external_executor(tmp_path, server_type="vllm", command=command) as executor:
        await install_version(host, 1, encode_files(WEIGHTS))
        await check_served(executor, WEIGHTS)
        await install_version(host, 2, files)
        await wait_for_engine_error(executor, experts_name)
        await check_served(executor, WEIGHTS, version=1)


@pytest.mark.parametrize("fault", ["unbound", "other base", "other values", "reloaded"])
async def test_adapter_is_served_only_on_its_base_model(server, check_refused, fault):
    base = create_weights(0) | ({MLP_NAME: OTHER_DATA} if fault == "other base" else {})
    files = encode_adapter_files(WEIGHTS, base)
    if fault == "unbound":
        del files["base_model.json"]
    elif fault == "other values":
        server.weights = create_weights(5)
    elif fault == "reloaded":
        server.label = "weightcast-v3-0a1b"
    cause = {"unbound": "has no base_model.json", "other base": "another base"}.get(fault, fault)
    await check_refused(files, cause, loads_adapters=True)


@pytest.mark.parametrize(
    ("server_settings", "cause"),
    [
        ({"rope_parameters": {"rope_theta": 1e4}, "eos_token_id": 3, "mlp_bias": False}, None),
        ({"rope_theta": 1e6}, "in rope_theta"),
        ({"rope_theta": 1e4, "rope_scaling": {"type": "yarn", "factor": 4}}, "in rope_type"),
    ],
)
async def test_adapter_requires_the_settings_of_its_base_model(
    server, host, open_executor, check_refused, tmp_path_factory, server_settings, cause
):
    base, adapter = tmp_path_factory.mktemp("base"), tmp_path_factory.mktemp("adapter")
    (base / "model.safetensors").write_bytes(encode_tensors(create_weights(0)))
    common_settings = mock_server.CONFIGURATION | {"model_type": "llama"}
    base_settings = {"rope_theta": 10000, "eos_token_id": 2, "token": "secret"}
    (base / "config.json").write_text(json.dumps(common_settings | base_settings))
    (adapter / "adapter_config.json").write_text(json.dumps({"base_model_name_or_path": str(base)}))
    files = encode_adapter_files(WEIGHTS)
    with contextlib.closing(InputFiles()) as inputs:
        files |= {file.name: read_segment(file, file.length) for file in inputs.open_files(adapter)}
    assert b"secret" not in files["base_model.json"]
    Path(server.checkpoint, "config.json").write_text(json.dumps(common_settings | server_settings))
    if cause:
        await check_refused(files, cause, loads_adapters=True)
    else:
        await install_version(host, 1, files)
        async with open_executor(loads_adapters=True) as executor:
            await check_served(executor, WEIGHTS)


@pytest.mark.parametrize(
    ("settings", "tokenizer", "cause"),
    [
        ({"sliding_window": 64}, {}, "sliding_window"),
        ({"attention_bias": True}, {}, "attention_bias"),
        ({}, {"normalizer": {"type": "NFC"}}, "normalizer"),
        ({}, {"model": {"merges": ["b a"]}}, "vocabulary"),
        ({}, {"post_processor": {"single": [{"SpecialToken": {"id": "<s>"}}]}}, "tokens around"),
    ],
)
async def test_later_version_may_change_only_the_form_of_its_settings(
    host, open_executor, server, settings, tokenizer, cause
):
    def encode_settings(tokenizer, **settings):
        settings = {"transformers_version": "5.4.0", "sliding_window": None} | settings
        content = json.dumps({"model": {"merges": ["a b"]}} | tokenizer).encode()
        return (
            encode_files(WEIGHTS) | encode_configuration(**settings) | {"tokenizer.json": content}
        )

    for name, content in encode_settings({}).items():
        Path(server.checkpoint, name).write_bytes(content)
    async with open_executor() as executor:
        await install_version(host, 1, encode_settings({}))
        await check_served(executor, WEIGHTS)
        saved_files = encode_settings({"model": {"merges": [["a", "b"]]}}, use_cache=True)
        await install_version(host, 2, saved_files)
        await check_served(executor, WEIGHTS, version=2)
        await install_version(host, 3, encode_settings(tokenizer, **settings))
        await wait_for_engine_error(executor, f" in {cause}")


async def test_patch_is_prepared_while_the_worker_waits_for_its_turn(host, server, open_executor):
    async with open_executor() as executor:
        await install_version(host, 1, encode_files(WEIGHTS))
        await check_served(executor, WEIGHTS)
        await set_target(host, executor, 2, 1, surplus_versions=(1,))
        for version in (2, 3):
            await install_version(host, version, encode_files(create_weights(version)))
            await wait_until_async(lambda count=version: len(server.query_requests) == count)
        _, superseded, prepared = server.query_requests
        await check_served(executor, WEIGHTS)
        await set_target(host, executor, 3)
        await check_served(executor, create_weights(3), version=3)
    update = server.update_requests[-1]
    assert update.preparation_id == prepared.preparation_id != superseded.preparation_id


GEMMA_SETTINGS = {"model_type": "gemma3_text"}


def create_saved_gemma_settings(factor: int) -> dict:
    full_attention = {"rope_type": "linear", "factor": factor}
    rope = {"full_attention": full_attention, "sliding_attention": {"rope_type": "default"}}
    return GEMMA_SETTINGS | {"rope_parameters": rope}


@pytest.mark.parametrize(
    ("original", "saved", "changed"),
    [
        (
            {"sliding_window": 32768, "use_sliding_window": False},
            {"sliding_window": None, "use_sliding_window": False},
            {"sliding_window": 32768, "use_sliding_window": True},
        ),
        (
            GEMMA_SETTINGS | {"rope_scaling": {"rope_type": "linear", "factor": 8}},
            create_saved_gemma_settings(8),
            create_saved_gemma_settings(4),
        ),
    ],
)
def test_configuration_matches_itself_after_a_later_release_saves_it(
    tmp_path, original, saved, changed
):
    for name, settings in {"original": original, "saved": saved, "changed": changed}.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "config.json").write_text(json.dumps(settings))
    check_initial_checkpoint(str(tmp_path / "original"), tmp_path / "saved")
    check_initial_checkpoint(str(tmp_path / "saved"), tmp_path / "original")
    with pytest.raises(InvalidWeightsError, match="differs from"):
        check_initial_checkpoint(str(tmp_path / "original"), tmp_path / "changed")


@pytest.mark.parametrize("window", [8, None])
@pytest.mark.parametrize("model_type", ["mistral", "phi3", "qwen2", "qwen3", "qwen3_moe"])
def test_disabled_window_counts_if_the_architecture_ignores_the_flag(tmp_path, model_type, window):
    for name, value in {"server": 4, "version": window}.items():
        settings = {"model_type": model_type, "use_sliding_window": False, "sliding_window": value}
        (tmp_path / name).mkdir()
        (tmp_path / name / "config.json").write_text(json.dumps(settings))
    applied_window = transformers.AutoConfig.from_pretrained(tmp_path / "server").sliding_window
    expectation = pytest.raises(InvalidWeightsError, match="sliding_window")
    with expectation if applied_window else contextlib.nullcontext():
        check_initial_checkpoint(str(tmp_path / "server"), tmp_path / "version")


def test_disabled_window_of_a_custom_qwen_configuration_may_become_null(tmp_path):
    settings = {"model_type": "mimo", "auto_map": {}, "max_window_layers": 2}
    for name, window in {"server": 4, "version": None}.items():
        settings |= {"use_sliding_window": False, "sliding_window": window}
        (tmp_path / name).mkdir()
        (tmp_path / name / "config.json").write_text(json.dumps(settings))
    check_initial_checkpoint(str(tmp_path / "server"), tmp_path / "version")


LLAMA_SETTINGS = {"model_type": "llama", "hidden_size": 64, "num_attention_heads": 4}


def write_configurations(directory, server_settings, version_settings):
    for name, settings in {"server": server_settings, "version": version_settings}.items():
        (directory / name).mkdir()
        (directory / name / "config.json").write_text(json.dumps(settings))
    return directory / "server", directory / "version"


@pytest.mark.parametrize(
    ("common_settings", "settings", "cause"),
    [
        ({}, {"head_dim": 16, "hidden_act": "silu", "rope_theta": 1e4, "use_cache": False}, None),
        ({}, {"hidden_act": "gelu"}, "hidden_act"),
        ({}, {"rope_parameters": {"rope_type": "default", "rope_theta": 1e6}}, "rope_theta"),
        ({}, {"setting_of_the_server": 2}, "setting_of_the_server"),
        ({"model_type": "mistral"}, {"sliding_window": None}, "sliding_window"),
        ({"model_type": "custom"}, {}, None),
        ({"model_type": "custom"}, {"hidden_act": "silu"}, "hidden_act .*default is unknown"),
    ],
)
@pytest.mark.parametrize("is_on_server", [False, True])
def test_setting_that_only_one_configuration_has_must_be_the_default(
    tmp_path, is_on_server, common_settings, settings, cause
):
    common_settings = LLAMA_SETTINGS | common_settings
    pair = (common_settings | settings, common_settings)
    server, version = write_configurations(tmp_path, *(pair if is_on_server else pair[::-1]))
    with pytest.raises(InvalidWeightsError, match=cause) if cause else contextlib.nullcontext():
        check_initial_checkpoint(str(server), version)


def create_renamed_settings(model_type, value):
    """Return one model's settings as transformers 4.51 and 5.27 save them."""
    if model_type == "qwen3_moe":
        return {"num_experts": value}, {"num_local_experts": value}
    if model_type == "gpt_neox":
        rope = {"rope_type": "default", "rope_theta": 10000, "partial_rotary_factor": 1 / value}
        return {"rotary_emb_base": 10000, "rotary_pct": 1 / value}, {"rope_parameters": rope}
    scaling = {"rope_type": "linear", "factor": 8.0}
    old = {"rope_theta": 1e6, "rope_scaling": scaling, "rope_local_base_freq": 1e3 * value}
    rope = {"full_attention": scaling | {"rope_theta": 1e6}}
    rope["sliding_attention"] = {"rope_type": "default", "rope_theta": 1e3 * value}
    new = {"rope_parameters": rope, "layer_types": ["sliding_attention", "full_attention"]}
    layers = {"model_type": "gemma3_text", "num_hidden_layers": 2, "sliding_window_pattern": 2}
    pair = layers | old, layers | new
    return tuple({"text_config": item} for item in pair) if model_type == "gemma3" else pair


@pytest.mark.parametrize("model_type", ["qwen3_moe", "gemma3_text", "gemma3", "gpt_neox"])
@pytest.mark.parametrize("is_server_newer", [False, True])
def test_renamed_setting_of_a_base_model_is_compared_by_its_value(model_type, is_server_newer):
    def list_changed_names(learner_value, server_value):
        learner = create_renamed_settings(model_type, learner_value)[not is_server_newer]
        server = create_renamed_settings(model_type, server_value)[is_server_newer]
        expected = dict(flatten_settings(learner | {"model_type": model_type}))
        return list_changed_base_defaults(expected, server | {"model_type": model_type})

    assert not list_changed_names(4, 4)
    for names in (list_changed_names(8, 4), list_changed_names(4, 8)):
        assert names and "unknown" not in str(names)


@pytest.mark.parametrize("activation", ["silu", "gelu"])
@pytest.mark.parametrize("is_on_server", [False, True])
async def test_setting_that_only_one_base_model_has_must_be_the_default(
    server, host, open_executor, check_refused, tmp_path_factory, is_on_server, activation
):
    base, adapter = tmp_path_factory.mktemp("base"), tmp_path_factory.mktemp("adapter")
    (base / "model.safetensors").write_bytes(encode_tensors(create_weights(0)))
    for directory in (base, Path(server.checkpoint)):
        settings = mock_server.CONFIGURATION | {"model_type": "llama"}
        if (directory != base) == is_on_server:
            settings["hidden_act"] = activation
        (directory / "config.json").write_text(json.dumps(settings))
    (adapter / "adapter_config.json").write_text(json.dumps({"base_model_name_or_path": str(base)}))
    files = encode_adapter_files(WEIGHTS)
    with contextlib.closing(InputFiles()) as inputs:
        files |= {file.name: read_segment(file, file.length) for file in inputs.open_files(adapter)}
    if activation == "gelu":
        await check_refused(files, "in hidden_act", loads_adapters=True)
    else:
        await install_version(host, 1, files)
        async with open_executor(loads_adapters=True) as executor:
            await check_served(executor, WEIGHTS)
