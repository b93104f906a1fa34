"""The plugin's mapping, patches and verification, on a model that shards and fuses as vLLM does."""

from types import SimpleNamespace

import pytest
import torch

from weightcast.engines.vllm_plugin import patches
from weightcast.engines.vllm_plugin.mapping import WeightMapping
from weightcast.errors import InvalidWeightsError

SHAPES = {"model.q": (8, 7), "model.k": (4, 7), "model.experts": (3, 10, 9), "model.scale": ()}


class RankModel(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        for name, shape in {"qk": (7, 7), "experts": (3, 9, 5), "scale": (1,)}.items():
            value = torch.full(shape, torch.nan, dtype=torch.bfloat16)
            self.register_parameter(name, torch.nn.Parameter(value, requires_grad=False))

    def load_weights(self, tensors) -> None:
        for name, tensor in tensors:
            if name == "model.q":
                self.qk.data[:4].copy_(tensor[4:])
                self.qk.data[6:].fill_(0)
            elif name == "model.k":
                self.qk[4:6] = tensor.narrow(0, 2, 2)
            elif name == "model.experts":
                self.experts.copy_(tensor.transpose(1, 2).chunk(2, dim=2)[1])
            elif name == "model.scale":
                self.scale.copy_(tensor)
            elif name == "model.log_scale":
                self.scale.copy_(tensor.exp())


def create_tensors(seed: int, dtype=torch.bfloat16) -> dict[str, torch.Tensor]:
    generator = torch.Generator().manual_seed(seed)
    return {name: torch.randn(s, generator=generator).to(dtype) for name, s in SHAPES.items()}


def load_model(tensors, process_model=lambda model: None) -> tuple[RankModel, WeightMapping]:
    model = RankModel()
    mapping = WeightMapping(model, model.load_weights, tensors)
    with mapping.trace_processing():
        process_model(model)
    mapping.finish_processing(tensors)
    return model, mapping


def read_bits(model) -> list[list[int]]:
    return [parameter.view(torch.int16).flatten().tolist() for parameter in model.parameters()]


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(patches, "BLOCK_ELEMENT_COUNT", 21)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32])
@pytest.mark.parametrize("density", [0, 0.05, 1])
@pytest.mark.parametrize("has_base", [True, False])
def test_updated_model_has_the_bits_of_a_new_one(dtype, density, has_base):
    torch.manual_seed(0)
    model, mapping = load_model(base := create_tensors(1))
    tensors = {
        name: torch.where(torch.rand(tensor.shape) < density, tensor, base[name].to(dtype))
        for name, tensor in create_tensors(2, dtype).items()
    }
    mapping.apply_update(mapping.prepare_update(tensors, base if has_base else None))
    assert read_bits(model) == read_bits(load_model(tensors)[0])
    assert not mapping.find_different_names(mapping.prepare_update(tensors))
    assert not mapping.unverified_names and not mapping.incomplete_names


def test_patch_has_only_the_changed_values_of_this_rank():
    _, mapping = load_model(base := create_tensors(1))
    tensors = create_tensors(1)
    tensors["model.q"][0, 0] = tensors["model.q"][5, 3] = torch.nan
    assert mapping.apply_update(mapping.prepare_update(tensors, base)) == 4 + 2
    assert not mapping.find_different_names(mapping.prepare_update(tensors))


def test_every_flipped_value_and_a_swap_are_found():
    model, mapping = load_model(tensors := create_tensors(1))
    for name, parameter in model.named_parameters():
        bits = (parameter[:6] if name == "qk" else parameter).view(torch.int16).view(-1)
        for index in range(len(bits)):
            bits[index] ^= (mask := -(1 << 15) >> index % 16)
            assert mapping.find_different_names(mapping.prepare_update(tensors)) == {name}
            bits[index] ^= mask
    model.qk[[0, 2]] = model.qk[[2, 0]]
    assert mapping.find_different_names(mapping.prepare_update(tensors)) == {"qk"}


def test_patch_from_a_wrong_base_is_found():
    _, mapping = load_model(create_tensors(1))
    mapping.apply_update(mapping.prepare_update(tensors := create_tensors(2), create_tensors(2)))
    assert mapping.find_different_names(mapping.prepare_update(tensors)) == {
        "qk",
        "experts",
        "scale",
    }


def test_partly_filled_and_computed_parameters_are_named():
    tensors = create_tensors(1)
    tensors["model.log_scale"] = tensors.pop("model.scale")
    del tensors["model.k"]
    _, mapping = load_model(tensors)
    assert (mapping.incomplete_names, mapping.unverified_names) == ({"qk"}, {"scale"})


@pytest.mark.parametrize(
    "process_model",
    [
        lambda model: setattr(model, "packed", model.qk.t().contiguous()),
        lambda model: setattr(model.qk, "data", model.qk.float()),
        lambda model: model.qk.mul_(1),
        lambda model: delattr(model, "qk"),
    ],
)
def test_processed_parameter_is_named(process_model):
    assert load_model(create_tensors(1), process_model)[1].unverified_names == {"qk"}


def test_persistent_buffer_that_the_checkpoint_lacks_is_named():
    model = RankModel()
    model.register_buffer("layer_scalar", torch.ones(1))
    model.register_buffer("normalizer", torch.ones(1), persistent=False)
    model.register_buffer("_q_scale", torch.ones(1))
    model.register_buffer("position_ids", torch.arange(4))

    def load_with_buffer(items):
        model.load_weights(items)
        model.layer_scalar.copy_(tensors["layer_scalar"])

    tensors = create_tensors(1) | {"layer_scalar": torch.zeros(1)}
    assert WeightMapping(model, model.load_weights, tensors).incomplete_names == {"layer_scalar"}
    assert not WeightMapping(model, load_with_buffer, tensors).incomplete_names


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_sinks_that_the_first_forward_pass_copies_are_unverified(dtype):
    model = RankModel().to(dtype)
    model.impl = SimpleNamespace(sinks=model.scale)
    mapping = WeightMapping(model, model.load_weights, create_tensors(1))
    assert mapping.unverified_names == ({"scale"} if dtype == torch.float16 else set())


def test_update_must_keep_the_sinks_that_the_first_forward_pass_copies():
    model, tensors = RankModel().to(torch.float16), create_tensors(1)
    model.impl = SimpleNamespace(sinks=model.scale)
    mapping = WeightMapping(model, model.load_weights, tensors)
    sinks = {"model.scale": tensors["model.scale"]}
    mapping.check_forward_copies(mapping.prepare_update(create_tensors(2) | sinks))
    with pytest.raises(InvalidWeightsError, match="first copy of scale"):
        mapping.check_forward_copies(mapping.prepare_update(create_tensors(2)))


def test_names_may_differ_only_in_a_prefix():
    _, mapping = load_model(create_tensors(1) | {"v_head": torch.ones(1)})
    tensors = {name.removeprefix("model."): tensor for name, tensor in create_tensors(2).items()}
    assert mapping.match_tensors(tensors)[1:] == ([], [])
    del tensors["k"]
    tensors |= {"q": torch.ones(7, 8), "v_head": torch.ones(1)}
    assert mapping.match_tensors(tensors)[1:] == (["model.k", "model.q"], ["v_head"])


def test_copy_of_a_parameter_onto_itself_is_no_processing():
    assert load_model(create_tensors(1), lambda m: m.qk.data.copy_(m.qk.data))[1].is_patchable


@pytest.mark.parametrize("fault", ["no load", "no processing"])
def test_reload_must_reproduce_the_first_load(fault):
    model, mapping = load_model(tensors := create_tensors(1), lambda model: model.qk.mul_(2))
    mapping.check_reload(lambda: (model.load_weights(tensors.items()), model.qk.mul_(2)))
    with pytest.raises(InvalidWeightsError, match="first load in qk:"):
        mapping.check_reload(lambda: fault == "no load" or model.load_weights(tensors.items()))


def test_accelerator_and_host_compute_equal_checksums(monkeypatch):
    tensor = create_tensors(1)["model.experts"]
    expected = patches.compute_checksums(tensor)
    monkeypatch.setattr(torch.Tensor, "is_cpu", False)
    assert patches.compute_checksums(tensor) == expected


def test_matrix_that_fills_two_parts_of_a_parameter_is_reported():
    model, mapping = load_model(tensors := create_tensors(1))
    assert mapping.duplicated_tensor_names == []

    def load_keys_as_values(items):
        model.load_weights(item for item in items if item[0] != "model.q")
        model.qk[:2] = tensors["model.k"].narrow(0, 2, 2)

    assert WeightMapping(model, load_keys_as_values, tensors).duplicated_tensor_names == ["model.k"]
