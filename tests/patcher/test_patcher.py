"""A patcher on a real agent. Each fault must end in a repair or a refusal."""

import asyncio
import random
import threading

import pytest
import torch

import weightcast
from tests.support.cluster import wait_until
from tests.support.patching import (
    DEVICES,
    assert_equal_bits,
    create_random_tensor,
    start_learner,  # noqa: F401
)
from weightcast.errors import ChecksumMismatchError
from weightcast.kernels import loader
from weightcast.kernels.compiler import compile_kernels
from weightcast.patcher import patcher as patcher_module
from weightcast.patcher.bits import view_bits
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.destination import Destination, Patch
from weightcast.patcher.patcher import Patcher
from weightcast.patcher.placement import Placement, RegionPlacement, get_region
from weightcast.versions import changes
from weightcast.versions.changes import ChangeReader
from weightcast.versions.layout import CHANGES_SOCKET_FILE

SPARSE_SHARE = 0.1  # Of the engine's bytes. A step of 1% writes up to 12 bytes for each change.
VIEWS = {  # The tensor of each parameter, and the part that a rank has of it.
    "whole": ("a", lambda tensor: tensor),
    "columns": ("b", lambda tensor: tensor[:, 256:]),
    "tiles": ("b", lambda tensor: tensor[:, :256].unflatten(0, (-1, 2)).transpose(1, 2)),
    "cast": ("c", lambda tensor: tensor[100:].T),
    "bytes": ("d", lambda tensor: tensor[1:]),
    "scalar": ("e", lambda tensor: tensor),
}


def create_tensors(seed=0):
    return {
        "a": create_random_tensor((1500, 1024), torch.bfloat16, seed),
        "b": create_random_tensor((1024, 512), torch.bfloat16, seed + 1),
        "c": create_random_tensor((300, 301), torch.float32, seed + 2),
        "d": create_random_tensor((333, 555), torch.int8, seed + 3),
        "e": create_random_tensor((), torch.float32, seed + 4),
        # With a multiple of 8 bytes, the agent records each step without reading a slot in time.
        "padding": torch.zeros(5, dtype=torch.int8),
    }


class SumPlacement(Placement):
    """A derived tensor, which cannot locate its changes."""

    def __init__(self, destination):
        self.name, self.destination = "derived", destination

    def compute_values(self, tensors):
        return tensors["a"][:100, :512] + tensors["b"][:100]


class Engine:
    def __init__(self, tensors, device="cpu"):
        self.parameters, placements = {}, []
        for name, (tensor_name, select_view) in VIEWS.items():
            source = select_view(tensors[tensor_name])
            dtype = torch.float64 if name == "cast" else source.dtype
            parameter = torch.zeros(source.shape, dtype=dtype, device=device)
            if name == "columns":  # With padding after each row.
                parameter = parameter.new_zeros(1024, 300)[:, :256]
            placements.append(RegionPlacement(name, parameter, tensor_name, get_region(source)))
            self.parameters[name] = parameter
        self._derived = SumPlacement(torch.zeros(100, 512, dtype=torch.bfloat16, device=device))
        self.patcher = Patcher([*placements, self._derived], thread_count=3)

    def assert_holds(self, tensors):
        for name, (tensor_name, select_view) in VIEWS.items():
            parameter = self.parameters[name]
            assert_equal_bits(parameter, select_view(tensors[tensor_name]).to(parameter.dtype))
        assert_equal_bits(self._derived.destination, self._derived.compute_values(tensors))


@pytest.fixture(autouse=True)
def compared_sizes(monkeypatch):
    """The sizes of the blocks whose changes were unknown, so that they were compared."""
    sizes, compare_bits = [], Destination.find_differences

    def record_size(destination, bits, max_density):
        if destination.shape != (100, 512):  # SumPlacement.
            sizes.append(bits.nbytes)
        return compare_bits(destination, bits, max_density)

    monkeypatch.setattr(Destination, "find_differences", record_size)
    for name in ("CPU_BLOCK_SIZE", "DEVICE_BLOCK_SIZE", "MIN_SIZE_PER_THREAD"):
        monkeypatch.setattr(patcher_module, name, 700_000)
    return sizes


@pytest.fixture(params=[False, True], ids=["numpy", "kernels"])
def each_implementation(request, monkeypatch):
    monkeypatch.setattr(loader, "_kernels", compile_kernels() if request.param else None)


def start_engine(learner, device="cpu"):
    engine = Engine(tensors := create_tensors(), device)
    result = learner.load_version(engine.patcher, learner.publish_tensors(tensors))
    assert result == (engine.patcher.size_bytes, engine.patcher.size_bytes, 0)
    return engine


def load_version(learner, engine, version):
    """Return the shares of the engine's bytes that were written, and that were repaired."""
    result = learner.load_version(engine.patcher, version)
    engine.assert_holds(learner.tensors[version])
    assert result.verified_bytes == engine.patcher.size_bytes
    return tuple(size / result.verified_bytes for size in result[::2])


def assert_patched(learner, engine, version, step_count=1):
    written_share, repaired_share = load_version(learner, engine, version)
    assert 0 < written_share < step_count * SPARSE_SHARE and not repaired_share


def wait_for_step(learner, base_version, version):
    """The agent records a step in the background."""
    slots = [learner.agent.data_directory / f"versions/{v}/files" for v in (base_version, version)]
    base, slot = map(changes.read_slot_identity, slots)

    def find_changes():
        reader = ChangeReader(slot, base.update_id)
        offsets = reader.find_changes(min(slot.file_indexes), 0, 0, 1)
        reader.close()
        return offsets is not None

    wait_until(find_changes)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.usefixtures("each_implementation")
def test_only_changes_are_written_in_both_directions_and_without_the_old_slot(
    start_learner,  # noqa: F811
    compared_sizes,
    device,
):
    learner = start_learner(workers_per_agent=1, gateway_count=1)
    engine = start_engine(learner, device)
    assert_patched(learner, engine, learner.publish_steps())
    assert_patched(learner, engine, learner.publish_steps())
    head_version = learner.publish_steps(4)
    assert 3 not in learner.versions.list_resident_versions()
    assert_patched(learner, engine, head_version, step_count=4)

    async def load_old_version():
        async with weightcast.Client() as client:
            await client.generate("a", max_tokens=1, weight_version=2)

    asyncio.run(load_old_version())
    assert_patched(learner, engine, 2, step_count=5)
    assert_patched(learner, engine, head_version, step_count=5)
    assert load_version(learner, engine, head_version) == (0, 0)
    assert not compared_sizes


@pytest.mark.parametrize("device", DEVICES)
def test_dense_updates_rollbacks_and_other_layouts_are_loaded(start_learner, device):  # noqa: F811
    learner = start_learner()
    engine = start_engine(learner, device)
    assert_patched(learner, engine, learner.publish_steps())
    written_share, repaired_share = load_version(
        learner, engine, learner.publish_tensors(create_tensors(seed=10))
    )
    assert written_share > 0.99 and not repaired_share
    version = weightcast.roll_back_to(1).version
    learner.tensors[learner.versions.wait_for_version(version)] = learner.tensors[1]
    assert load_version(learner, engine, version)[1] == 0
    tensors = learner.tensors[2] | {"0": torch.ones(1001, dtype=torch.float64)}
    assert_patched(learner, engine, learner.publish_tensors(tensors, allow_schema_change=True))


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("limit_bytes", [0, 1 << 30])
def test_patches_that_do_not_fit_on_the_device_wait_on_the_host(
    start_learner,  # noqa: F811
    monkeypatch,
    device,
    limit_bytes,
):
    def move_patch(patch, target):
        if target.type != "cpu" and threading.current_thread() is not threading.main_thread():
            assert limit_bytes
            raise torch.OutOfMemoryError
        return move_to(patch, target)

    learner, move_to = start_learner(), Patch.move_to
    engine = start_engine(learner, device)
    monkeypatch.setattr(Patch, "move_to", move_patch)
    monkeypatch.setattr(patcher_module, "_measure_staging_limit", lambda _: limit_bytes)
    assert_patched(learner, engine, learner.publish_steps())


def test_without_a_history_the_changes_are_found_by_comparison(start_learner, compared_sizes):  # noqa: F811
    learner = start_learner(agent_arguments=["--history-bytes=0"])
    engine = start_engine(learner)
    assert_patched(learner, engine, learner.publish_steps(4), step_count=4)
    assert compared_sizes


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.usefixtures("each_implementation")
def test_faults_in_the_engine_are_repaired_or_refused(start_learner, monkeypatch, device):  # noqa: F811
    learner = start_learner()
    engine = start_engine(learner, device)
    write_patch = Destination.write_patch

    def lose_one_write(destination, patch):
        write_patch(destination, type(patch)(patch.offsets[1:], patch.bits[1:]))

    def misplace_writes(destination, patch):
        write_patch(destination, patch._replace(offsets=patch.offsets ^ (patch.offsets & 1)))

    for write_wrongly in (lose_one_write, misplace_writes):
        with monkeypatch.context() as context:
            context.setattr(Destination, "write_patch", write_wrongly)
            assert load_version(learner, engine, learner.publish_steps())[1]

    version = learner.publish_steps()
    is_unchanged = learner.tensors[version]["a"] == learner.tensors[version - 1]["a"]
    view_bits(engine.parameters["whole"])[tuple(is_unchanged.nonzero()[-1])] ^= -(1 << 15)
    assert 0 < load_version(learner, engine, version)[1] < 0.2

    engine.parameters["whole"].copy_(learner.tensors[1]["a"])  # Another base than it recorded.
    assert load_version(learner, engine, learner.publish_steps())[1]

    with monkeypatch.context() as context, pytest.raises(ChecksumMismatchError, match="whole"):
        context.setattr(Destination, "write_patch", lose_one_write)
        context.setattr(Destination, "copy_bits", lambda *_: None)
        learner.load_version(engine.patcher, version := learner.publish_steps())
    assert load_version(learner, engine, version) == (1, 0)
    assert_patched(learner, engine, learner.publish_steps())


def test_a_damaged_or_forged_history_changes_no_value(start_learner, monkeypatch):  # noqa: F811
    learner = start_learner()
    engine = start_engine(learner)
    call_agent, generator = ChangeReader._call_agent, random.Random(0)

    def damage_payload(payload):
        payload = bytearray(payload)
        payload[generator.randrange(generator.choice([18, len(payload)]))] ^= (
            1 << generator.randrange(8)
        )
        return memoryview(payload)

    forgeries = [
        lambda deltas: deltas[1:],
        lambda deltas: [(deltas[index - 1][0], item[1]) for index, item in enumerate(deltas)],
        lambda deltas: [(part, payload[:-9]) for part, payload in deltas],
        lambda deltas: [(part._replace(offset=-2), payload) for part, payload in deltas],
        *[lambda deltas: [(deltas[0][0], damage_payload(deltas[0][1])), *deltas[1:]]] * 60,
    ]
    versions, repair_count = (learner.publish_steps(), 1), 0
    for index, forge in enumerate(forgeries):
        monkeypatch.setattr(ChangeReader, "_call_agent", lambda *a, f=forge: f(call_agent(*a)))
        repair_count += bool(load_version(learner, engine, versions[index % 2])[1])
    assert repair_count


def test_an_update_that_was_staged_for_another_base_is_repaired(start_learner):  # noqa: F811
    learner = start_learner()
    engine = start_engine(learner)
    with learner.versions.pin_version(learner.publish_steps()) as pin:
        update = engine.patcher.stage_update(Checkpoint(pin.directory))
        assert update.wait(60)
        assert "whole" in engine.patcher.find_changed_names(update)
        assert "whole" in engine.patcher.find_different_names(update)
        engine.assert_holds(learner.tensors[1])
        load_version(learner, engine, learner.publish_steps())
        assert engine.patcher.apply_update(update).repaired_bytes
    engine.assert_holds(learner.tensors[2])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_an_agent_that_fails_during_staging_costs_a_comparison(
    start_learner,  # noqa: F811
    compared_sizes,
    monkeypatch,
    fault,
):
    learner = start_learner()
    engine = start_engine(learner)
    connect = ChangeReader._connect

    def connect_and_fail(*arguments):
        connection = connect(*arguments)
        getattr(learner.agent, fault)()
        return connection

    with monkeypatch.context() as context:
        context.setattr(ChangeReader, "_connect", connect_and_fail)
        assert_patched(learner, engine, learner.publish_steps())
    assert compared_sizes
    learner.agent.resume() if fault == "pause" else learner.agent.restart()
    assert_patched(learner, engine, learner.publish_steps())


def test_a_deleted_socket_is_created_again(start_learner, compared_sizes):  # noqa: F811
    learner = start_learner()
    engine = start_engine(learner)
    (learner.agent.data_directory / CHANGES_SOCKET_FILE).unlink()
    wait_for_step(learner, 1, version := learner.publish_steps())
    assert_patched(learner, engine, version)
    assert not compared_sizes
