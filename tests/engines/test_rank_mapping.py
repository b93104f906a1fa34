"""A rank's mapping, on a model that shards, fuses and repacks as the engines' kernels do."""

import itertools
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy
import pytest
import torch
from safetensors.torch import save_file

from weightcast.engines.rank.mapping import WeightMapping, map_torch_tensors
from weightcast.engines.rank.placements import ReplayPlacement
from weightcast.engines.rank.program import view_storage
from weightcast.engines.rank.tracing import suspend_tracing
from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.patcher.checkpoint import Checkpoint

SHAPES = {"model.q": (8, 7), "model.k": (4, 7), "model.scale": ()}
SHAPES |= {f"model.experts.{index}": (256, 256) for index in range(2)}


class RankModel(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        for name, shape in {"qk": (7, 7), "experts": (2, 256, 128), "scale": (1,)}.items():
            value = torch.full(shape, torch.nan, dtype=torch.bfloat16)
            self.register_parameter(name, torch.nn.Parameter(value, requires_grad=False))

    def load_weights(self, tensors) -> None:
        for name, tensor in tensors:
            self.load_tensor(name, tensor)

    def load_tensor(self, name, tensor) -> None:
        if name == "model.q":
            self.qk.data[:4].copy_(tensor[4:])
            self.qk.data[6:].fill_(0)
        elif name == "model.k":
            self.qk[4:6] = tensor.narrow(0, 2, 2)
        elif name.startswith("model.experts"):
            self.load_expert(self.experts.data[int(name[-1])], tensor.t().chunk(2, dim=1)[1])
        elif name == "model.scale":
            self.scale.copy_(tensor)

    def load_expert(self, destination, source) -> None:
        destination.copy_(source)


class ThreadedModel(RankModel):
    """As SGLang's loaders for DeepSeek."""

    def load_weights(self, tensors) -> None:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda item: self.load_tensor(*item), tensors))


class PaddedModel(RankModel):
    """As vLLM's loader for padded experts on CUDA."""

    def __init__(self) -> None:
        super().__init__()
        self.experts.data = torch.zeros(2, 256, 160, dtype=torch.bfloat16)
        self.experts.weight_loader_numel = 2 * 256 * 128

    def load_expert(self, destination, source) -> None:
        for rows, values in zip(
            destination[:, :128].chunk(4), source.contiguous().chunk(4), strict=True
        ):
            rows.copy_(values)


def create_tensors(seed: int, dtype=torch.bfloat16) -> dict[str, torch.Tensor]:
    generator = torch.Generator().manual_seed(seed)
    return {name: torch.randn(s, generator=generator).to(dtype) for name, s in SHAPES.items()}


def change_tensors(base, density: float):
    generator = torch.Generator().manual_seed(0)
    return {
        name: torch.where(torch.rand(t.shape, generator=generator) < density, t, base[name])
        for name, t in create_tensors(2).items()
    }


class Rank:
    def __init__(self, directories, tensors, process_model, model_class, run_model) -> None:
        self._directories = directories
        self.model, self.mapping = model_class(), WeightMapping(2)
        self.state = SimpleNamespace()  # The engine's objects outside the model.
        self.mapping.load_model(self.model, self.model.load_weights, self.save_tensors(tensors))
        try:
            process_model(self)
        except BaseException:
            self.mapping.tracer.stop()
            raise
        self.mapping.finish_load(run_model and (lambda: run_model(self)), ("weightcast_test",))

    def save_tensors(self, tensors):
        (directory := next(self._directories)).mkdir()
        save_file(tensors, directory / "model.safetensors")
        return directory

    def stage_update(self, tensors):
        checkpoint = Checkpoint(self.save_tensors(tensors))
        matched_tensors = self.mapping.match_tensors(map_torch_tensors(checkpoint))[0]
        return self.mapping.stage_update(checkpoint, matched_tensors)

    def apply_update(self, tensors):
        return self.mapping.apply_update(self.stage_update(tensors))

    def read_bytes(self) -> list[bytes]:
        tensors = (*self.model.parameters(), *self.model.buffers(), *vars(self.state).values())
        return [view_storage(tensor.untyped_storage()).numpy().tobytes() for tensor in tensors]

    def list_replayed_names(self) -> set[str]:
        return {p.name for p in self.mapping.placements if isinstance(p, ReplayPlacement)}


@pytest.fixture
def start_rank(tmp_path):
    directories = (tmp_path / str(index) for index in itertools.count())

    def start(tensors, process_model=id, model_class=RankModel, run_model=lambda rank: {}):
        return Rank(directories, tensors, process_model, model_class, run_model)

    return start


def derive_in_new_thread(rank) -> None:
    thread = threading.Thread(target=lambda: setattr(rank.state, "doubled", 2 * rank.model.qk))
    thread.start()
    thread.join()


def interleave_pairs(rank) -> None:
    """The layout of AMX and VNNI kernels."""
    tiles = rank.model.experts.view(2, 8, 32, 64, 2)
    rank.model.experts.data = tiles.transpose(2, 3).contiguous()


def shuffle_rows(rank) -> None:
    """As FlashInfer's layouts: the halves are swapped within blocks, through a table."""
    rows = torch.arange(256).view(8, 8, 4).transpose(1, 2).flatten()
    rank.model.experts.data = torch.stack([expert[rows] for expert in rank.model.experts])


def pad_columns(rank) -> None:
    rank.model.experts.data = torch.nn.functional.pad(rank.model.experts, (0, 32))


def reverse_rows(rank) -> None:
    rank.model.experts.copy_(rank.model.experts.flip(1))


def replace_one_value(rank) -> None:
    """As the conversion of fp8 for ROCm, which replaces the bits of negative zero."""
    bits = rank.model.experts.data.view(torch.int16)
    bits.masked_fill_(bits == -(1 << 15), 0)


def repack_nibbles(rank) -> None:
    """As Marlin: the 4-bit fields of a word go to different words."""
    shifts = 4 * torch.arange(8, dtype=torch.int32)
    fields = (rank.model.experts.view(torch.int32)[..., None] >> shifts) & 15
    tiles = fields.view(2, 16, 16, 32, 16).permute(0, 1, 3, 4, 2).reshape(2, -1, 8)
    rank.model.experts.data = (tiles[..., [0, 2, 4, 6, 1, 3, 5, 7]] << shifts).sum(2).int()


def requantize_in_place(rank) -> None:
    """As DeepGEMM: the values depend on new scales, which are in aligned columns."""
    scales = torch.empty_strided((2, 1, 1), (4, 1, 1))
    for expert, scale in zip(rank.model.experts, scales, strict=True):
        scale.copy_(expert.float().abs().amax().log2().ceil().exp2())
        expert.copy_(expert / scale)
    rank.model.register_buffer("scales", scales)


def store_in_smaller_storage(rank) -> None:
    """As `replace_parameter` in vLLM 0.36."""
    values = rank.model.experts.to(torch.float8_e4m3fn)
    bytes_view = rank.model.experts.data.view(-1).view(values.dtype)
    rank.model.experts.data = bytes_view[: values.numel()].copy_(values.view(-1))


def derive_outside_the_model(rank) -> None:
    """As latent attention, and the model runner of GLM."""
    rank.state.product = rank.model.qk.float() @ rank.model.qk.float().t()


def grow_in_place(rank) -> None:
    """As SGLang pads int4 experts for Marlin."""
    values = torch.cat([rank.model.qk, 2 * rank.model.qk])
    rank.model.qk.resize_(values.shape).copy_(values)
    rank.state.joined = torch.cat([values, values], out=torch.empty(0, dtype=values.dtype))


def collect_scalars(rank) -> None:
    rank.state.values = torch.tensor([rank.model.qk[0, 0], rank.model.qk[4, 1]])
    rank.state.array = torch.asarray([rank.model.qk[1, 0], rank.model.qk[5, 1]])


def pack_with_numpy(tensor):
    return torch.from_numpy(numpy.roll(tensor.view(torch.int16).numpy(), 1))


def call_recorded_extension(rank) -> None:
    rank.mapping.tracer.record_function(library := SimpleNamespace(pack=pack_with_numpy), "pack")
    rank.model.qk.data = library.pack(rank.model.qk)


def negate_through_pointers(source, destination) -> None:
    with suspend_tracing():  # The dispatcher sees neither Triton nor an extension's own bindings.
        destination.data.copy_(-source)


def launch_recorded_kernel(rank) -> None:
    kernel = SimpleNamespace(run=negate_through_pointers)
    rank.mapping.tracer.record_function(kernel, "run", is_in_place=True)
    kernel.run(rank.model.qk, result := torch.empty_like(rank.model.qk))
    rank.state.result = result


@pytest.mark.parametrize("density", [0, 0.01, 1])
@pytest.mark.parametrize(
    ("model_class", "process_model", "replayed_names"),
    [
        (RankModel, id, set()),
        (ThreadedModel, id, set()),
        (PaddedModel, id, set()),
        (RankModel, lambda rank: rank.model.qk.data.copy_(rank.model.qk.data), set()),
        (RankModel, interleave_pairs, set()),
        (RankModel, shuffle_rows, set()),
        (RankModel, pad_columns, set()),
        (RankModel, reverse_rows, {"experts"}),
        (RankModel, replace_one_value, {"experts"}),
        (ThreadedModel, repack_nibbles, {"experts"}),
        (RankModel, requantize_in_place, {"experts", "scales"}),
        (RankModel, store_in_smaller_storage, {"experts"}),
        (RankModel, lambda rank: rank.model.qk[1:5, 0].zero_(), {"qk"}),
        (RankModel, derive_outside_the_model, {"a copy of model.k, model.q"}),
        (RankModel, derive_in_new_thread, {"a copy of model.k, model.q"}),
        (RankModel, grow_in_place, {"qk", "a copy of model.k, model.q"}),
        (RankModel, collect_scalars, {"a copy of model.k, model.q"}),
        (RankModel, call_recorded_extension, {"qk"}),
        (RankModel, launch_recorded_kernel, {"qk", "a copy of model.k, model.q"}),
    ],
)
def test_updated_rank_has_the_bits_of_a_fresh_one(
    start_rank, model_class, process_model, replayed_names, density
):
    rank = start_rank(base := create_tensors(1), process_model, model_class)
    assert not rank.mapping.unverified_names and not rank.mapping.incomplete_names
    assert rank.list_replayed_names() == replayed_names
    result = rank.apply_update(tensors := change_tensors(base, density))
    assert rank.read_bytes() == start_rank(tensors, process_model, model_class).read_bytes()
    assert result.repaired_bytes == 0
    assert result.written_bytes <= (0.01 + 10 * density) * result.verified_bytes


@pytest.mark.parametrize("is_extension", [False, True])
@pytest.mark.parametrize("value", [0.0, torch.inf])
def test_replacement_of_a_value_is_no_permutation(start_rank, value, is_extension):
    def replace_in_one_row(rank) -> None:
        library = SimpleNamespace(replace=lambda row: row.masked_fill(row == value, 1))
        if is_extension:
            rank.mapping.tracer.record_function(library, "replace")
        rank.model.experts[1, 7] = library.replace(rank.model.experts[1, 7])

    rank = start_rank(tensors := create_tensors(1), replace_in_one_row)
    tensors["model.experts.1"].fill_(value)
    rank.apply_update(tensors)
    assert rank.read_bytes() == start_rank(tensors, replace_in_one_row).read_bytes()


def test_plain_copies_may_be_published_in_another_dtype(start_rank):
    rank = start_rank(create_tensors(1))
    rank.apply_update(tensors := create_tensors(2, torch.float32))
    assert rank.read_bytes() == start_rank(tensors).read_bytes()
    with pytest.raises(InvalidWeightsError, match=r"dtype=torch\.float32"):
        start_rank(create_tensors(1), reverse_rows).apply_update(tensors)


BYTE_FORMATS = ("float8_e5m2", "float8_e8m0fnu", "float4_e2m1fn_x2")  # torch 2.6 has the first.


@pytest.mark.parametrize("dtype", [getattr(torch, n) for n in BYTE_FORMATS if hasattr(torch, n)])
def test_formats_that_the_loader_copies_as_bytes(start_rank, dtype):
    class ByteModel(torch.nn.Module):
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(4, 8, dtype=torch.uint8), False)

        def load_weights(self, tensors) -> None:
            self.weight.copy_(dict(tensors)["weight"].view(torch.uint8)[4:])

    values = torch.arange(64, dtype=torch.uint8).view(8, 8)
    rank = start_rank({"weight": values.view(dtype)}, model_class=ByteModel)
    rank.apply_update({"weight": (values + 100).view(dtype)})
    assert torch.equal(rank.model.weight, values[4:] + 100)


@pytest.mark.parametrize("process_model", [id, interleave_pairs, repack_nibbles])
def test_flipped_bit_is_named_and_repaired(start_rank, process_model):
    rank = start_rank(tensors := create_tensors(1), process_model)
    expected = rank.read_bytes()
    for name, parameter in rank.model.named_parameters():
        view_storage(parameter.untyped_storage())[1] ^= 1
        assert rank.mapping.find_different_names(rank.stage_update(tensors)) == {name}
        assert rank.apply_update(tensors).repaired_bytes
        assert rank.read_bytes() == expected


def test_thread_that_outlives_the_load_is_no_longer_recorded(start_rank):
    has_loaded, results = threading.Event(), []

    def start_thread(rank) -> None:
        run = lambda: has_loaded.wait(60) and results.append(2 * rank.model.qk)  # noqa: E731
        rank.thread = threading.Thread(target=run)
        rank.thread.start()

    rank = start_rank(create_tensors(1), start_thread)
    has_loaded.set()
    rank.thread.join()
    assert torch.equal(results[0], 2 * rank.model.qk)
    assert rank.mapping.tracer.find_view(results[0]) is None


def test_partly_filled_parameter_is_named(start_rank):
    del (tensors := create_tensors(1))["model.k"]
    assert start_rank(tensors).mapping.incomplete_names == {"qk"}


def test_persistent_buffer_that_the_checkpoint_lacks_is_named(start_rank):
    class BufferModel(RankModel):
        def __init__(self) -> None:
            super().__init__()
            self.register_buffer("layer_scalar", torch.ones(1))
            self.register_buffer("normalizer", torch.ones(1), persistent=False)
            self.register_buffer("_q_scale", torch.ones(1))
            self.register_buffer("position_ids", torch.arange(4))

        def load_tensor(self, name, tensor) -> None:
            super().load_tensor(name, tensor)
            if name == "layer_scalar":
                self.layer_scalar.copy_(tensor)

    tensors = create_tensors(1)
    assert start_rank(tensors, id, BufferModel).mapping.incomplete_names == {"layer_scalar"}
    tensors["layer_scalar"] = torch.zeros(1)
    assert not start_rank(tensors, id, BufferModel).mapping.incomplete_names


def test_constant_buffer_of_sglangs_gemma_2_is_not_required(start_rank):
    class GemmaModel(RankModel):
        __module__ = "sglang.srt.models.gemma2"

        def __init__(self) -> None:
            super().__init__()
            self.register_buffer("normalizer", torch.ones(1))

    assert not start_rank(create_tensors(1), id, GemmaModel).mapping.incomplete_names


@pytest.mark.parametrize(
    "read_scale",
    [
        lambda scale: scale.item(),
        lambda scale: scale.tolist(),
        lambda scale: torch.FloatTensor([scale[0]]),
        lambda scale: scale.float().numpy(),
        lambda scale: bool(scale > 0),
        lambda scale: len((scale > 0).nonzero()),
    ],
)
def test_value_that_python_has_read_must_not_change(start_rank, read_scale):
    def create_version(seed, scale):
        return create_tensors(seed) | {"model.scale": torch.tensor(scale).bfloat16()}

    rank = start_rank(create_version(1, 2.0), lambda rank: read_scale(rank.model.scale))
    rank.apply_update(create_version(2, 2.0))
    expected = rank.read_bytes()
    with pytest.raises(InvalidWeightsError, match=r"read model\.scale into Python values"):
        rank.apply_update(create_version(3, -2.0))
    assert rank.read_bytes() == expected


def write_new_tensor_untraced(rank) -> None:
    rank.model.packed = torch.empty_like(rank.model.qk)
    negate_through_pointers(rank.model.qk, rank.model.packed)


def use_untraced_result(rank) -> None:
    negate_through_pointers(rank.model.scale, factor := torch.zeros(1))
    rank.model.qk.mul_(factor)


@pytest.mark.parametrize(
    ("process_model", "name"),
    [
        (write_new_tensor_untraced, "packed"),
        (use_untraced_result, "qk"),
        (lambda rank: pickle.dumps(rank.model.scale.data), "model.scale"),
        (lambda rank: setattr(rank.model, "packed", rank.model.scale.to_mkldnn()), "model.scale"),
        (lambda rank: negate_through_pointers(rank.model.qk, rank.model.qk), "qk"),
        (lambda rank: rank.model.qk.add_(torch.rand_like(rank.model.qk)), "qk"),
    ],
)
def test_state_that_no_replay_reproduces_prevents_updates(start_rank, process_model, name):
    rank = start_rank(create_tensors(1), lambda rank: (reverse_rows(rank), process_model(rank)))
    assert rank.mapping.unverified_names == {name}
    expected = rank.read_bytes()
    with pytest.raises(InvalidWeightsError, match=f"no update can reach {name}"):
        rank.apply_update(create_tensors(2))
    assert rank.read_bytes() == expected


def test_load_that_leaves_other_values_is_refused(start_rank):
    class FaultyModel(RankModel):
        def load_weights(self, tensors) -> None:
            super().load_weights(tensors)
            negate_through_pointers(self.qk, self.qk)

    with pytest.raises(InvalidWeightsError, match="the loader left other values in qk"):
        start_rank(create_tensors(1), id, FaultyModel)


def test_parameter_in_the_pages_of_the_checkpoint_is_refused(start_rank):
    class AliasingModel(RankModel):
        def load_weights(self, tensors) -> None:
            self.qk.data = dict(tensors)["model.q"]

    with pytest.raises(InvalidWeightsError, match="qk is no copy"):
        start_rank(create_tensors(1), id, AliasingModel)


INPUTS = torch.ones(7)
_operator_callbacks = []


@torch.library.custom_op("weightcast_test::run_layer", mutates_args=())
def run_layer(inputs: torch.Tensor) -> torch.Tensor:
    return _operator_callbacks.pop()(inputs)


@pytest.mark.parametrize("is_in_operator", [False, True])
def test_copy_that_the_first_forward_pass_keeps_outside_the_model_is_updated(
    start_rank, is_in_operator
):
    def run_model(rank):
        def multiply(inputs):
            if not vars(rank.state):
                rank.state.weight = rank.model.qk.float() + torch.ones(7)
            rank.model.kv_cache = rank.state.weight @ inputs
            return rank.model.kv_cache.clone()

        _operator_callbacks[:] = [multiply]
        return {"layer": (run_layer if is_in_operator else multiply)(INPUTS)}

    rank = start_rank(create_tensors(1), run_model=run_model)
    assert rank.list_replayed_names() == {"a copy of model.k, model.q"}
    rank.apply_update(tensors := create_tensors(2))
    assert rank.read_bytes() == start_rank(tensors, run_model=run_model).read_bytes()


def create_private_copy(rank) -> None:
    with suspend_tracing():
        rank.state.weight = rank.model.qk.float()


def run_private_copy(rank):
    return {"layer": rank.state.weight @ INPUTS}


def test_kernel_with_a_private_copy_prevents_updates_unless_it_is_refreshed(start_rank):
    def register_refresh(rank) -> None:
        create_private_copy(rank)
        rank.mapping.refresh_functions.append(lambda: create_private_copy(rank))

    rank = start_rank(create_tensors(1), create_private_copy, run_model=run_private_copy)
    assert rank.mapping.unverified_names == {"the output of layer"}
    rank = start_rank(create_tensors(1), register_refresh, run_model=run_private_copy)
    rank.apply_update(tensors := create_tensors(2))
    assert rank.read_bytes() == start_rank(tensors, create_private_copy).read_bytes()


@pytest.mark.parametrize("factor", [0.0, 1.1, torch.nan])
def test_update_that_changes_an_output_fails_the_start(start_rank, factor):
    def register_wrong_refresh(rank) -> None:
        create_private_copy(rank)
        rank.mapping.refresh_functions.append(lambda: rank.state.weight.mul_(factor))

    with pytest.raises(InvalidWeightsError, match="after an update, layer compute"):
        start_rank(create_tensors(1), register_wrong_refresh, run_model=run_private_copy)


def test_only_plain_copies_are_updated_without_a_proof(start_rank):
    start_rank(create_tensors(1), run_model=None).apply_update(create_tensors(2))
    rank = start_rank(create_tensors(1), interleave_pairs, run_model=None)
    assert not rank.mapping.find_different_names(rank.stage_update(create_tensors(1)))
    with pytest.raises(ConfigurationError, match="proven at its start"):
        rank.apply_update(create_tensors(2))


def add_engine_state(rank) -> None:
    rank.model.backend = SimpleNamespace(copies=[], cache=None, scale=rank.model.scale)
    rank.model.register_buffer("table", torch.zeros(1, dtype=torch.float16), persistent=False)


@pytest.mark.parametrize(
    ("run_forward_pass", "name"),
    [
        (lambda model: model.backend.copies.append(model.qk.float()), "backend.copies.0"),
        (lambda model: setattr(model.backend, "cache", model.qk.float()), "backend.cache"),
        (lambda model: model.table.copy_(model.scale), "table"),
        (lambda model: setattr(model, "table", model.scale.float()), "table"),
        (lambda model: setattr(model.qk, "data", model.qk.clone()), "qk"),
    ],
)
def test_state_of_a_later_forward_pass_prevents_any_change(start_rank, run_forward_pass, name):
    rank = start_rank(create_tensors(3), add_engine_state)
    rank.apply_update(create_tensors(1))
    run_forward_pass(rank.model)
    expected = rank.read_bytes()
    for _ in range(2):
        rank.apply_update(create_tensors(1))
        with pytest.raises(InvalidWeightsError, match=f"computed {name} after its load"):
            rank.apply_update(create_tensors(2))
    assert rank.read_bytes() == expected


def test_views_caches_and_cast_constants_permit_updates(start_rank):
    model = (rank := start_rank(create_tensors(1), add_engine_state)).model
    model.row, model.kv_cache, model.table = model.qk[0], [torch.ones(2)], model.table.float()
    for seed in (2, 3):
        rank.apply_update(create_tensors(seed))
    assert rank.read_bytes()[:3] == start_rank(create_tensors(3)).read_bytes()


def test_names_may_differ_only_in_a_prefix(start_rank):
    mapping = start_rank(create_tensors(1) | {"v_head": torch.ones(1)}).mapping
    tensors = {name.removeprefix("model."): tensor for name, tensor in create_tensors(2).items()}
    assert mapping.match_tensors(tensors)[1:] == ([], [])
    del tensors["k"]
    tensors |= {"q": torch.ones(7, 8), "v_head": torch.ones(1)}
    assert mapping.match_tensors(tensors)[1:] == (["model.k", "model.q"], ["v_head"])


def test_head_that_the_engine_has_tied_is_optional(start_rank):
    class TyingModel(RankModel):
        def load_weights(self, tensors) -> None:
            super().load_weights((tensors := dict(tensors)).items())
            assert torch.equal(tensors["lm_head.weight"][4:].clone(), self.qk[:4])

    tensors = create_tensors(1)
    rank = start_rank(tensors | {"lm_head.weight": tensors["model.q"].clone()}, id, TyingModel)
    assert rank.mapping.match_tensors(create_tensors(2))[1:] == ([], [])
    rank.apply_update(create_tensors(2))
    assert rank.read_bytes() == start_rank(create_tensors(2)).read_bytes()


def test_matrix_that_fills_two_parts_of_a_parameter_is_reported(start_rank):
    class SharedKeyModel(RankModel):
        def load_tensor(self, name, tensor) -> None:
            if name == "model.k":
                self.qk[:2] = self.qk[4:6] = tensor[2:]

    assert start_rank(create_tensors(1)).mapping.duplicated_tensor_names == []
    mapping = start_rank(create_tensors(1), id, SharedKeyModel).mapping
    assert mapping.duplicated_tensor_names == ["model.k"]
