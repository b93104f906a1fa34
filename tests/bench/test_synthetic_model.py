import msgspec
import numpy as np
import pytest
import torch
import zstandard

from weightcast.devtools.bench.learner import compute_first_token
from weightcast.devtools.bench.synthetic_model import SyntheticModel, get_fp8_quantiles
from weightcast.devtools.bench.workload import Layout, ModelSpec, UpdateKind
from weightcast.errors import ConfigurationError

SPEC = ModelSpec(size_bytes=4 << 20, tensor_count=40, changed_fraction=0.01)


def create_model(*kinds: UpdateKind, spec: ModelSpec = SPEC) -> SyntheticModel:
    model = SyntheticModel(spec)
    for kind in kinds:
        model.apply_update(kind)
    return model


def view_words(tensor):
    return np.frombuffer(tensor.data, f"u{len(tensor.data) // tensor.shape[0]}")


def compute_changed_shares(layout: Layout, *earlier_kinds: UpdateKind) -> dict[str, float]:
    """Return the share of each tensor's elements that a sparse update changes."""
    spec = msgspec.structs.replace(SPEC, layout=layout)
    before = create_model(*earlier_kinds, spec=spec).get_tensors()
    after = create_model(*earlier_kinds, UpdateKind.SPARSE, spec=spec).get_tensors()
    return {name: np.mean(view_words(before[name]) != view_words(after[name])) for name in before}


@pytest.mark.parametrize("layout", Layout)
def test_tensors_are_uneven_and_concatenate_to_the_elements_in_name_order(layout):
    model = create_model(UpdateKind.DENSE, spec=msgspec.structs.replace(SPEC, layout=layout))
    tensors = [bytes(tensor.data) for _, tensor in sorted(model.get_tensors().items())]
    assert b"".join(tensors) == model.elements.tobytes()
    assert len(model.elements.tobytes()) == SPEC.size_bytes
    assert max(map(len, tensors)) > (100 if layout is Layout.BF16 else 20) * min(map(len, tensors))


def test_seed_determines_every_update():
    first, second = create_model(*UpdateKind), create_model(*UpdateKind)
    other = create_model(*UpdateKind, spec=ModelSpec(size_bytes=SPEC.size_bytes, seed=1))
    assert np.array_equal(first.elements, second.elements)
    assert not np.array_equal(first.elements, other.elements)


def test_dense_values_are_normal_bf16():
    values = (create_model(UpdateKind.DENSE).elements.astype(np.uint32) << 16).view(np.float32)
    assert values.mean() == pytest.approx(0, abs=1e-3)
    assert values.std() == pytest.approx(0.1, rel=0.01)
    assert (abs(values) < 0.1).mean() == pytest.approx(0.683, abs=0.005)


def test_incompressible_update_does_not_compress():
    content = create_model(UpdateKind.INCOMPRESSIBLE).elements.tobytes()
    assert len(zstandard.compress(content)) >= len(content)


def test_sparse_update_changes_the_given_fraction_slightly():
    before = create_model(UpdateKind.DENSE).elements
    after = create_model(UpdateKind.DENSE, UpdateKind.SPARSE).elements
    differences = (after - before).view(np.int16)[after != before]
    assert len(differences) / len(before) == pytest.approx(0.01, rel=0.03)
    assert (abs(differences) == 1).mean() == pytest.approx(0.91, abs=0.01)


def test_uneven_update_freezes_and_replaces_some_tensors():
    before = create_model(UpdateKind.DENSE).get_tensors()
    after = create_model(UpdateKind.DENSE, UpdateKind.UNEVEN).get_tensors()
    shares = np.array(
        [
            np.mean(np.frombuffer(before[name].data, "u2") != np.frombuffer(after[name].data, "u2"))
            for name in before
        ]
    )
    assert (shares == 0).sum() >= 16
    assert (shares > 0.9).sum() == 4
    assert ((shares > 0) & (shares < 0.1)).sum() >= 10


def test_mixed_layout_changes_fp32_densely_and_other_dtypes_sparsely():
    spec = msgspec.structs.replace(SPEC, layout=Layout.MIXED)
    tensors = create_model(UpdateKind.DENSE, spec=spec).get_tensors()
    shares = compute_changed_shares(Layout.MIXED, UpdateKind.DENSE)
    for dtype, expected_share in {"F32": 1.0, "BF16": 0.01, "F8_E4M3": 0.01}.items():
        actual = np.mean([shares[name] for name in tensors if tensors[name].dtype == dtype])
        assert actual == pytest.approx(expected_share, rel=0.1)


def test_fp8_values_are_normal_and_fill_the_range():
    values = torch.from_numpy(get_fp8_quantiles().copy()).view(torch.float8_e4m3fn).float()
    assert (values.min(), values.max()) == (-448, 448)
    assert (values.abs() < values.std()).float().mean() == pytest.approx(0.683, abs=0.03)


def test_moe_layout_leaves_other_experts_untouched_in_each_step():
    first = compute_changed_shares(Layout.MOE, UpdateKind.DENSE)
    second = compute_changed_shares(Layout.MOE, UpdateKind.DENSE, UpdateKind.SPARSE)
    untouched = [{name for name in step if not step[name]} for step in (first, second)]
    assert len(first) == 25 * SPEC.tensor_count
    assert [len(names) / len(first) for names in untouched] == pytest.approx([0.5, 0.5], abs=0.1)
    assert len(untouched[0] ^ untouched[1]) > 0.2 * len(first)


def test_more_tensors_than_elements_are_rejected():
    with pytest.raises(ConfigurationError, match="tensor_count=9"):
        SyntheticModel(ModelSpec(size_bytes=16, tensor_count=9))


def test_first_token_matches_the_engine_test_vector():
    weights = memoryview(bytes(range(251)) * 400 + bytes(range(7)) * 3)
    assert compute_first_token(weights, "hello", seed=7, step_read_bytes=65536) == 836767
