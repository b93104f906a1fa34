"""Publishing LoRA adapters to real origins."""

import asyncio
import contextlib
import json
from unittest import mock

import numpy
import pytest

import weightcast
from tests.support.adapters import MODULE, WIDTH, AdapterRun, create_factors
from tests.support.cluster import wait_until
from weightcast.archive.messages import ArchiveState, ReadArchiveState
from weightcast.config import MIB
from weightcast.errors import InvalidWeightsError
from weightcast.publisher.log_writer import LogWriter
from weightcast.tensors.adapter_fit import check_adapter_fit
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(agent_count=0, gateway_count=0)


def test_a_wrong_base_is_refused_and_creates_no_model(cluster, tmp_path):
    run = AdapterRun(tmp_path)
    run.publish_base()
    run.publish_base()
    weightcast.revoke_version(1)
    run.publish_base("other")
    run.publish_adapter("math", ("default", 2))
    base, fitting = ("default", 2), run.save_adapter()
    other_layer = run.save_adapter(create_factors(1, module=MODULE.replace("0", "1")))
    other_width = run.save_adapter(create_factors(1, width=WIDTH + 1))
    no_factors = run.save_adapter({"w": numpy.ones(4)})
    for model, weights, named_base, error_type, message in [
        ("new", fitting, ("absent", 1), weightcast.ModelNotFoundError, "base=.*no model 'absent'"),
        ("new", fitting, ("default", 3), weightcast.VersionUnavailableError, "not published"),
        ("new", fitting, ("default", 1), weightcast.VersionUnavailableError, "revoked"),
        ("new", fitting, ("default", "best"), weightcast.VersionUnavailableError, "no tag 'best'"),
        ("new", fitting, ("math", 1), weightcast.ConfigurationError, "an adapter of 'default'"),
        ("new", fitting, "default:2", weightcast.ConfigurationError, "not a pair"),
        ("new", fitting, ("default", 2.0), weightcast.ConfigurationError, "not an integer"),
        ("new", other_layer, base, InvalidWeightsError, "layers.1.* is not in the base"),
        ("new", other_width, base, InvalidWeightsError, r"needs \[256, 257\], not \[256, 256\]"),
        ("new", no_factors, base, InvalidWeightsError, "no LoRA adapter"),
        ("new", create_factors(1), base, InvalidWeightsError, "adapter_config.json.*extra_files"),
        ("default", fitting, base, weightcast.ConfigurationError, "a name of its own"),
        ("other", fitting, base, weightcast.ConfigurationError, "is no adapter"),
        ("math", fitting, None, weightcast.ConfigurationError, "--base default:VERSION"),
        ("math", fitting, ("other", 1), weightcast.ConfigurationError, "--base default:VERSION"),
    ]:
        with (
            weightcast.Publisher(model=model) as publisher,
            pytest.raises(error_type, match=message),
        ):
            publisher.publish(weights, base=named_base)
    versions = {model.name: model.version for model in weightcast.list_models()}
    assert versions == {"default": 2, "math": 1, "other": 1}


def test_an_adapter_that_no_engine_applies_does_not_become_the_head(cluster, tmp_path):
    run = AdapterRun(tmp_path)
    run.publish_base()
    prefix, weight = "base_model.model", numpy.ones((2, 2), numpy.float32)
    with weightcast.Publisher(model="math") as publisher:
        publisher.publish(run.save_adapter(), base=("default", 1))
        for settings, tensors, message in [
            ({"use_dora": True}, {}, "use_dora"),
            ({"init_lora_weights": "pissa"}, {}, "init_lora_weights='pissa'"),
            ({"init_lora_weights": "lora_ga"}, {}, "init_lora_weights='lora_ga'"),
            ({"r": 4}, {}, "q_proj has rank 8, but adapter_config.json has rank=4"),
            ({"rank_pattern": {"(": 4}}, {}, "adapter_config.json is invalid"),
            ({}, {f"{prefix}.lm_head.weight": weight}, "lm_head.weight: .*modules_to_save"),
            ({}, {f"{prefix}.lm_head.base_layer.weight": weight}, "save_embedding_layers=False"),
        ]:
            directory = run.save_adapter(create_factors(1) | tensors)
            (directory / "adapter_config.json").write_text(json.dumps({"r": 8} | settings))
            with pytest.raises(InvalidWeightsError, match=message):
                publisher.publish(directory, base=("default", 1), allow_schema_change=True)
    assert [model.version for model in weightcast.list_models()] == [1, 1]


def test_a_state_dict_and_a_directory_publish_as_they_are(cluster, tmp_path):
    run = AdapterRun(tmp_path)
    run.publish_base()
    run.publish_base()
    weightcast.tag_version(1, "frozen")
    directory = run.save_adapter(tensors := create_factors(7))
    result = cluster.run_command(
        "publish", directory, "--model=math", "--base=default:frozen", "--json"
    )
    assert result.returncode == 0 and not result.stderr, result.stderr
    published = json.loads(result.stdout)
    assert (published["base_model"], published["base_version"]) == ("default", 1)
    with weightcast.Publisher(model="math") as publisher:
        options = {"extra_files": directory, "request_id": "step-2"}
        second = publisher.publish_async(tensors, base=("default", 2), **options).result()
        assert publisher.publish(tensors, base=("default", 2), **options) == second
        with pytest.raises(weightcast.RequestConflictError, match="base="):
            publisher.publish(tensors, base=("default", 1), **options)
    assert cluster.run_command("fetch", "2", tmp_path / "fetched", "--model=math").returncode == 0
    assert {path.name for path in (tmp_path / "fetched").iterdir()} == {
        path.name for path in directory.iterdir()
    }
    assert weightcast.list_tags() == {"adapter.math.1": 1, "adapter.math.2": 2, "frozen": 1}
    assert weightcast.roll_back_to(1, model="math").base_version == 1
    result = cluster.run_command("publish", directory, "--model=math", "--base=default")
    assert result.returncode == 1 and "MODEL:VERSION" in result.stderr


def test_a_base_is_released_once_no_usable_version_names_it(cluster, tmp_path):
    run = AdapterRun(tmp_path)
    for version in (1, 2):
        run.publish_base()
        run.publish_adapter("math", ("default", version))
    run.publish_adapter("math.1", ("default", 1))
    weightcast.revoke_version(1, model="math")
    run.publish_base()
    run.publish_adapter("math", ("default", 3))
    assert weightcast.list_tags() == {
        "adapter.math.1.1": 1,
        "adapter.math.2": 2,
        "adapter.math.3": 3,
    }
    weightcast.revoke_version(2)
    with pytest.raises(weightcast.VersionUnavailableError, match=r"base.*revoked"):
        weightcast.roll_back_to(2, model="math")


def test_keep_every_tags_the_released_bases_of_the_versions_that_it_keeps(
    cluster, tmp_path, monkeypatch
):
    run = AdapterRun(tmp_path)
    for version in range(1, 7):
        run.publish_base()
        run.publish_adapter("math", ("default", version))
    for name in weightcast.list_tags():
        weightcast.remove_tag(name)
    weightcast.revoke_version(4)
    with monkeypatch.context() as patch, pytest.raises(weightcast.LimitExceededError):
        patch.setattr("weightcast.log.registry.MAX_TAG_COUNT", 1)
        weightcast.update_settings(keep_every=2, model="math")
    assert not weightcast.list_tags()
    weightcast.update_settings(keep_every=2, model="math")
    assert weightcast.list_tags() == {"adapter.math.2": 2, "adapter.math.6": 6}


def test_a_fenced_publisher_releases_no_base_of_its_successor(cluster, tmp_path, monkeypatch):
    run, commit = AdapterRun(tmp_path), LogWriter.commit
    for _ in range(3):
        run.publish_base()

    def publish_while_fenced():
        with pytest.raises(weightcast.PublisherFencedError):
            old_publisher.publish(run.save_adapter(), base=("default", 3))
        assert "adapter.math.2" not in weightcast.list_tags()

    async def commit_after_fenced_publish(*arguments):
        monkeypatch.setattr(LogWriter, "commit", commit)
        await asyncio.to_thread(publish_while_fenced)
        return await commit(*arguments)

    with weightcast.Publisher(model="math") as old_publisher:
        old_publisher.publish(run.save_adapter(), base=("default", 1))
        monkeypatch.setattr(LogWriter, "commit", commit_after_fenced_publish)
        assert run.publish_adapter("math", ("default", 2)).version == 2
    assert weightcast.list_tags()["adapter.math.2"] == 2


def test_a_rollback_that_fails_after_its_commit_can_be_retried(cluster, tmp_path):
    run = AdapterRun(tmp_path)
    run.publish_base()
    for _ in range(2):
        run.publish_adapter("math", ("default", 1))
    results = [
        None,
        weightcast.OperationTimeoutError("no majority"),
    ]  # Before and after the commit.
    with (
        mock.patch("weightcast.publisher.rollback.tag_base", side_effect=results),
        pytest.raises(weightcast.PublishOutcomeUnknownError, match="request_id=undo"),
    ):
        weightcast.roll_back_to(1, model="math", request_id="undo")
    run.publish_base()
    weightcast.revoke_version(1)  # No retry can tag the base now.
    assert weightcast.roll_back_to(1, model="math", request_id="undo").version == 3


async def read_first_kept_version(config) -> int:
    """Ask the first origin."""
    with contextlib.suppress(weightcast.WeightcastError):
        async with OriginConnections(config, Role.FLEET) as origins:
            state = await origins[0].call(ReadArchiveState(), ArchiveState, timeout_seconds=60)
            return state.first_kept_version
    return 0


def test_an_origin_without_the_adapters_history_releases_no_base(cluster, tmp_path):
    """Any origin may answer first, so it tries several adapters."""
    run, models = AdapterRun(tmp_path), [f"task{index}" for index in range(8)]
    run.publish_base()
    run.publish_base()
    for model in models:
        run.publish_adapter(model, ("default", 1))
    (origin := cluster.origins[0]).command.append("--archive-limit-bytes=1")
    origin.restart(erase_data=True)
    for model in models:
        config = cluster.config.select_model(model)
        wait_until(lambda config=config: asyncio.run(read_first_kept_version(config)) == 2)
        run.publish_adapter(model, ("default", 2))
    assert set(weightcast.list_tags()) == {f"adapter.{m}.{v}" for m in models for v in (1, 2)}


def test_an_adapter_that_follows_its_base_keeps_only_the_bases_in_use(start_cluster, tmp_path):
    start_cluster(
        origin_count=1, agent_count=0, gateway_count=0, init_arguments=["--max-pin-seconds=1"]
    )
    run = AdapterRun(tmp_path)

    def is_released_by_next_step() -> bool:
        run.publish_adapter("math", ("default", run.publish_base().version))
        return not {2, 3} & set(weightcast.list_tags().values())

    for _ in range(3):
        run.publish_adapter("math", ("default", run.publish_base().version))
    weightcast.tag_version(1, "best", model="math")
    wait_until(is_released_by_next_step)
    assert weightcast.list_tags()["adapter.math.1"] == 1
    weightcast.tag_version(2, "second", model="math")
    weightcast.roll_back_to(3, model="math")
    assert {1, 2, 3} <= set(weightcast.list_tags().values())


def test_an_adapter_that_follows_its_base_does_not_fill_the_archive(start_cluster, tmp_path):
    start_cluster(
        agent_count=0,
        gateway_count=0,
        origin_count=1,
        origin_arguments=[f"--archive-limit-bytes={3 * MIB}"],
        init_arguments=["--max-pin-seconds=0.1", "--lease-seconds=1"],
    )
    run = AdapterRun(tmp_path)

    def try_publishing_base():
        try:
            return run.publish_base()
        except weightcast.InsufficientSpaceError:
            return None

    for _ in range(20):
        run.publish_adapter("math", ("default", wait_until(try_publishing_base).version))


UP = "model.layers.0.mlp.up_proj"


@pytest.mark.parametrize(
    ("module", "base_name", "base_type"),
    [
        ("transformer.h.0.attn.c_attn", "h.0.attn.c_attn.weight", ("F32", (8, 16))),
        (
            UP.replace("model", "model.language_model"),
            f"language_model.{UP}.weight",
            ("F16", (16, 8)),
        ),
        ("lm_head", "model.embed_tokens.weight", ("BF16", (16, 8))),
        ("model.layers.0.mlp.experts", "model.layers.0.mlp.experts.0.w1.weight", ("BF16", (4, 8))),
        (UP, f"{UP}.qweight", ("I32", (1, 16))),
        (UP, f"{UP}.weight", ("U8", (64, 1))),
    ],
)
def test_renamed_transposed_tied_fused_and_packed_bases_fit(module, base_name, base_type):
    schema = {
        f"base_model.model.{module}.lora_{factor}.weight": ("F32", shape)
        for factor, shape in [("A", (4, 8)), ("B", (16, 4))]
    }
    check_adapter_fit(schema, {base_name: base_type}, "the base")
    schema.popitem()
    with pytest.raises(InvalidWeightsError, match="only one of lora_A and lora_B"):
        check_adapter_fit(schema, {base_name: base_type}, "the base")
