"""Factors and row scales are refused for a weight whose rows the engine's loader permutes."""

import pytest
import torch
from safetensors.torch import save_file

from weightcast.engines.rank.handler import RankHandler
from weightcast.engines.rank.mapping import WeightMapping
from weightcast.engines.rank_protocol import RankReport, RankRequest

MODULE = "model.layers.0.self_attn.q_proj"
ROW_COUNT, COLUMN_COUNT = 16, 12


def permute_for_rotary(tensor):
    """As the loaders for Llama 4."""
    return tensor.view(2, 4, 2, -1).transpose(1, 2).reshape(tensor.shape)


REORDERINGS = {
    "rotary": permute_for_rotary,
    "rotary after a cast": lambda tensor: permute_for_rotary(tensor.double()),
    "rotary and shard": lambda tensor: permute_for_rotary(tensor)[8:],
    "interleaved": lambda tensor: torch.cat([tensor[::2], tensor[1::2]]),
    "index": lambda tensor: tensor[torch.arange(ROW_COUNT).flip(0)],
    "index_select": lambda tensor: tensor.index_select(0, torch.arange(ROW_COUNT).flip(0)),
    "columns": lambda tensor: tensor.view(ROW_COUNT, 2, -1).transpose(1, 2).reshape(tensor.shape),
}
SLICES = {
    "whole": lambda tensor: tensor,
    "rows": lambda tensor: tensor[4:8],
    "one row": lambda tensor: tensor[4],
    "columns": lambda tensor: tensor[:, 6:].contiguous(),
    "transposition": lambda tensor: tensor.t()[:6].contiguous(),
    "heads": lambda tensor: tensor.view(4, 4, -1)[2:].double(),
    "flat groups": lambda tensor: tensor.view(-1, 2 * COLUMN_COUNT) * 2,
    "padding": lambda tensor: torch.nn.functional.pad(tensor, (0, 4, 0, 4)),
}


class Handler(RankHandler):
    def __init__(self, mapping: WeightMapping) -> None:
        super().__init__()
        self._mapping = mapping

    def get_mapping(self) -> WeightMapping:
        return self._mapping

    def check_engine(self, is_update: bool) -> None:
        pass

    def list_unadapted_names(self) -> list[str]:
        return []


@pytest.fixture
def query_rank(tmp_path):
    def query(convert_weight, convert_scale=SLICES["whole"], scale_shape=(ROW_COUNT, 1)):
        shapes = {"weight": (ROW_COUNT, COLUMN_COUNT), "weight_scale": scale_shape}
        conversions = {"weight": convert_weight, "weight_scale": convert_scale}
        model, mapping = torch.nn.Module(), WeightMapping()
        for name, shape in shapes.items():
            value = torch.zeros(conversions[name](torch.zeros(shape)).shape)
            model.register_parameter(name, torch.nn.Parameter(value, requires_grad=False))
        tensors = {f"{MODULE}.{name}": torch.rand(shape) for name, shape in shapes.items()}
        save_file(tensors, tmp_path / "model.safetensors")

        def load_weights(items) -> None:
            for name, tensor in items:
                parameter_name = name.rpartition(".")[2]
                model.get_parameter(parameter_name).copy_(conversions[parameter_name](tensor))

        mapping.load_model(model, load_weights, tmp_path)
        # A kernel's repacking keeps the order of the layer's outputs.
        model.weight.data = model.weight.view(-1, 2, 2).transpose(1, 2).contiguous()
        mapping.finish_load()
        Handler(mapping).answer_request(RankRequest(), False, report := RankReport(0))
        return report

    return query


@pytest.mark.parametrize("name", REORDERINGS)
def test_reordered_weight_is_reported_as_unadapted(query_rank, name):
    report = query_rank(REORDERINGS[name], scale_shape=(1, 1))
    assert (report.error, report.unadapted_names) == ("", [f"{MODULE}.weight"])


@pytest.mark.parametrize("name", SLICES)
def test_sliced_weight_is_accepted(query_rank, name):
    report = query_rank(SLICES[name])
    assert (report.error, report.unadapted_names) == ("", [])


@pytest.mark.parametrize("scale_shape", [(ROW_COUNT, 1), (ROW_COUNT,), (ROW_COUNT, 3)])
def test_row_scales_in_another_order_than_their_weight_are_refused(query_rank, scale_shape):
    report = query_rank(permute_for_rotary, scale_shape=scale_shape)
    assert f"{MODULE}.weight_scale" in report.error and "keep_dtype" in report.error


@pytest.mark.parametrize("scale_shape", [(ROW_COUNT, 1), (ROW_COUNT,), (ROW_COUNT, 3)])
def test_row_scales_in_the_order_of_their_weight_are_accepted(query_rank, scale_shape):
    assert query_rank(permute_for_rotary, permute_for_rotary, scale_shape).error == ""


def test_row_scales_are_accepted_if_only_columns_are_reordered(query_rank):
    assert query_rank(REORDERINGS["columns"]).error == ""
