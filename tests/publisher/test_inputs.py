"""What each kind of input becomes, and how bad input is refused. No cluster is involved."""

import contextlib
import json
import os

import numpy
import pytest
import safetensors.numpy
import safetensors.torch
import torch

from weightcast import InvalidWeightsError, RawTensor, SchemaChangeError, WeightcastError
from weightcast.codec.base_ranges import create_range_reader
from weightcast.format.safetensors import build_schema, read_headers
from weightcast.publisher.schema_check import check_schema
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.source import Source
from weightcast.tensors.tensor_files import build_shard_files, collect_tensors, split_into_shards
from weightcast.tensors.validation import check_model_layout
from weightcast.versions.tensors import map_tensors

EMPTY_GGUF = b"GGUF\3\0\0\0" + bytes(16)  # It has no tensor and no metadata.
ONES = numpy.ones(4, numpy.float32)


def take_snapshot(weights, extra_files=None, after_opening=lambda: None, factory=None, **patterns):
    """Return the content of each file of the version."""
    patterns = FilePatterns.from_arguments(patterns.get("include"), patterns.get("exclude"))
    with contextlib.closing(SnapshotFactory(None)) as own_factory:
        snapshot = (factory or own_factory).create_snapshot(weights, extra_files, patterns)
        after_opening()
        snapshot.copy_all()
    assert (
        build_schema(read_headers(snapshot.data.manifest, create_range_reader(snapshot.data)))
        == snapshot.schema
    )
    specs, files = snapshot.data.manifest.files, snapshot.data.files
    contents = {spec.name: bytes(file.view) for spec, file in zip(specs, files, strict=True)}
    snapshot.release()
    return contents


def load_torch_tensors(weights):
    """Return the stored tensors and the header's metadata."""
    content = take_snapshot(weights)["model.safetensors"]
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
    return safetensors.torch.load(content), header["__metadata__"]


def get_bits(tensor):
    flat = tensor.detach().clone(memory_format=torch.contiguous_format).reshape(-1)
    content = bytes(flat.untyped_storage())
    return tensor.dtype, tensor.shape, content


@pytest.fixture
def model_directory(tmp_path):
    weight_map = {name: f"model-0000{n}-of-00002.safetensors" for n, name in enumerate("ab", 1)}
    for name, file_name in weight_map.items():
        safetensors.numpy.save_file({name: ONES}, tmp_path / file_name)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (tmp_path / "config.json").write_text('{"limit": Infinity}')
    return tmp_path


def test_numpy_layouts_keep_their_values():
    matrix = numpy.arange(12, dtype=numpy.float32).reshape(3, 4)
    arrays = {
        "transposed": matrix.T,
        "strided": numpy.arange(10, dtype=numpy.int16)[::2],
        "reversed": numpy.arange(3, dtype=numpy.uint8)[::-1],
        "broadcast": numpy.broadcast_to(numpy.float16(2), (2, 3)),
        "big_endian": matrix.astype(">f8"),
        "scalar": numpy.int64(383),
        "empty": numpy.zeros((0, 3), numpy.float32),
        "flags": matrix > 5,
        "same_object": matrix,
        "same_object_again": matrix,
    }
    loaded = safetensors.numpy.load(take_snapshot(arrays)["model.safetensors"])
    assert {name: (a.dtype.name, a.shape, a.tolist()) for name, a in loaded.items()} == {
        name: (a.dtype.name, a.shape, a.tolist()) for name, a in arrays.items()
    }


def test_torch_layouts_and_dtypes_are_bit_identical():
    """Scenarios B10 and B11."""
    tensors = {
        "transposed": torch.arange(12.0).reshape(3, 4).T,
        "step_2": torch.arange(10.0)[::2],
        "one_strided": torch.arange(10.0)[3::9],
        "zero_dimensional": torch.tensor(1.5),
        "empty": torch.zeros(0, 4),
        "routing": torch.tensor([383]),
        "fp8": torch.tensor([0.5, -3.0, 448.0]).to(torch.float8_e4m3fn),
        "weight_scale_inv": torch.tensor([1e-30, -0.0]),
        "nan_payload": torch.tensor([0x7FC1, -1], dtype=torch.int16).view(torch.bfloat16),
        "parameter": torch.nn.Parameter(torch.ones(2, 2)),
        "mask": torch.tensor([True, False]),
    }
    for weights in (tensors, iter(tensors.items())):
        loaded, _ = load_torch_tensors(weights)
        assert {n: get_bits(t) for n, t in loaded.items()} == {
            n: get_bits(t) for n, t in tensors.items()
        }
    assert tensors["parameter"].untyped_storage().resizable()


@pytest.mark.parametrize("make_weights", [dict, lambda pairs: iter(pairs.items())])
def test_tied_weights_are_stored_once_and_slices_separately(make_weights):
    """Scenario B9."""
    embedding, fused = torch.randn(8, 4), torch.randn(8)
    tensors = {"embed": embedding, "a_head": embedding.detach(), "q": fused[:4], "k": fused[4:]}
    loaded, metadata = load_torch_tensors(make_weights(tensors))
    assert loaded.keys() == {"embed", "q", "k"}
    assert all(torch.equal(loaded[metadata.get(n, n)], tensor) for n, tensor in tensors.items())


@pytest.mark.parametrize("bypasses_write_count", [False, True])
def test_generator_that_refills_or_frees_its_buffer_has_no_aliases(bypasses_write_count):
    def generate_tensors():
        buffer = torch.empty(1000)
        for index in range(5):
            (buffer.data if bypasses_write_count else buffer).fill_(index)
            yield f"refilled{index}", buffer
            yield f"freed{index}", torch.ones(1000)

    iterable = type("Iterable", (), {"__iter__": lambda _: generate_tensors()})()
    loaded, _ = load_torch_tensors(iterable)
    assert len(loaded) == 10
    assert [float(loaded[f"refilled{index}"].mean()) for index in range(5)] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("make_weights", [dict, iter])
def test_tied_weights_are_stored_under_the_embeddings_name_in_any_order(make_weights):
    names = ["lm_head.weight", "model.embed_tokens.weight"]
    with contextlib.closing(SnapshotFactory(None)) as factory:
        for step, order in enumerate([names, names, names[::-1], names]):
            tensor = torch.full((8, 4), float(step))
            files = take_snapshot(make_weights([(name, tensor) for name in order]), factory=factory)
            loaded = safetensors.torch.load(files["model.safetensors"])
            assert {name: float(item.mean()) for name, item in loaded.items()} == {names[1]: step}


@pytest.mark.parametrize("is_collection", [False, True])
def test_buffer_refilled_with_equal_values_keeps_every_tensor(is_collection):
    tensors = {f"layers.{index}.norm.weight": torch.full((8,), index // 2) for index in range(4)}

    def generate_tensors():
        buffer = torch.empty(8, dtype=torch.int64)
        for name, tensor in tensors.items():
            buffer.data.copy_(tensor)
            yield name, buffer

    methods = {"__iter__": lambda _: generate_tensors(), "__len__": len, "__contains__": len}
    weights = type("Weights", (), methods)() if is_collection else generate_tensors()
    assert take_snapshot(weights) == take_snapshot(tensors)


def test_lazy_views_are_resolved():
    values = torch.tensor([1 + 2j, 3 - 4j])
    tensors = {"plain": values, "conjugate": values.conj(), "negated": values.conj().imag}
    loaded, _ = load_torch_tensors(tensors)
    assert {n: t.tolist() for n, t in loaded.items()} == {n: t.tolist() for n, t in tensors.items()}


def test_packed_four_bit_tensor_is_stored_as_the_reference_writer_does(tmp_path):
    with contextlib.closing(SnapshotFactory(None)) as factory:
        for width in (3, 3, 6):  # The last shape is the stored shape of the first.
            content = torch.arange(2 * width, dtype=torch.uint8).reshape(2, width)
            tensors = {"w": content.view(torch.float4_e2m1fn_x2)}
            stored = take_snapshot(tensors, factory=factory)["model.safetensors"]
            expected = safetensors.torch.save(tensors)
            assert safetensors.deserialize(stored) == safetensors.deserialize(expected)
    (tmp_path / "model.safetensors").write_bytes(stored)
    assert torch.equal(map_tensors(tmp_path)["w"].to_torch().view(torch.uint8), content)


def test_files_do_not_depend_on_order_framework_or_container():
    arrays = {"b": numpy.arange(3, dtype=numpy.uint8), "a": ONES, "c": numpy.arange(5)}
    expected = take_snapshot(arrays)
    assert take_snapshot(reversed(list(arrays.items()))) == expected
    assert take_snapshot([(n, torch.from_numpy(a)) for n, a in arrays.items()]) == expected
    assert take_snapshot({**arrays, "a": RawTensor("F32", (4,), ONES.tobytes())}) == expected


def test_large_model_becomes_shards_with_an_index():
    tensors, aliases = collect_tensors({f"layer{index}": ONES for index in range(5)})
    source = Source(build_shard_files(split_into_shards(tensors, max_shard_size=32), aliases))
    check_model_layout(source)
    assert [file.name for file in source.files] == [
        *(f"model-0000{number}-of-00003.safetensors" for number in (1, 2, 3)),
        "model.safetensors.index.json",
    ]


@pytest.mark.parametrize(
    ("weights", "expected_message"),
    [
        (None, "has type NoneType"),
        (ONES, "has type ndarray"),
        ("", "empty"),
        ({}, "no tensor"),
        ([ONES], "not a .str, tensor. pair"),
        ({1: ONES}, "not a .str, tensor. pair"),
        ([("a", ONES), ("a", ONES)], "occurs twice"),
        ({"__metadata__": ONES}, "__metadata__"),
        ({"\ud800": ONES}, "printable"),
        ({"a": [1.0]}, "'a' has type list"),
        ({"a": numpy.array(["text"])}, "'a'.*no dtype"),
        ({"a": numpy.array([object()])}, "'a'.*no dtype"),
        ({"a": numpy.ma.masked_less([1.0, 2.0], 2)}, "'a'.*masked"),
        ({"a": RawTensor("U8", (2, 3), numpy.zeros((3, 2), numpy.uint8).T)}, "contiguous"),
        ({"a": RawTensor("BF16", (3,), bytes(4))}, "has 4 bytes"),
        ({"a": RawTensor("BF16", (-1, -2), bytes(4))}, "shape"),
        ({"a": RawTensor("bf16", (2,), bytes(4))}, "not one of"),
        ({"a": torch.empty(2, device="meta")}, "device=meta"),
        ({"a": torch.eye(2).to_sparse()}, "layout=torch.sparse"),
    ],
)
def test_bad_tensors_are_refused(weights, expected_message):
    with pytest.raises(InvalidWeightsError, match=expected_message):
        take_snapshot(weights)


def test_tensor_whose_storage_was_freed_is_refused():
    tensor = torch.ones(1000)
    tensor.untyped_storage().resize_(0)
    with pytest.raises(InvalidWeightsError, match="'freed'"):
        take_snapshot({"freed": tensor})


def test_directory_follows_symbolic_links(tmp_path):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/hash").write_bytes(EMPTY_GGUF)
    (tmp_path / "model").mkdir()
    (tmp_path / "model/model.gguf").symlink_to("../blobs/hash")
    (tmp_path / "model/linked").symlink_to("../blobs")
    (tmp_path / "model/empty").touch()
    expected = {"empty": b"", "linked/hash": EMPTY_GGUF, "model.gguf": EMPTY_GGUF}
    assert take_snapshot(tmp_path / "model", include="*") == expected
    assert take_snapshot(str(tmp_path / "model/model.gguf")) == {"model.gguf": EMPTY_GGUF}


def write_files(directory, names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        path = directory / name
        if path.suffix == ".npy":
            numpy.save(path, ONES)
        else:
            path.write_bytes(EMPTY_GGUF if path.suffix == ".gguf" else b"{}")


def test_extra_files_add_everything_but_weights(model_directory):
    weight_names = [
        "pytorch_model.bin",
        "last.ckpt",
        "tf_model.h5",
        "flax_model.msgpack",
        "rust_model.ot",
        "onnx/model.onnx_data",
        "fsdp/__0_0.distcp",
        "MODEL.PT",
    ]
    write_files(model_directory, [*weight_names, "tokenizer.model", "templates/chat.jinja"])
    assert take_snapshot({"a": ONES}, model_directory, include="*").keys() == {
        "config.json",
        "model.safetensors",
        "templates/chat.jinja",
        "tokenizer.model",
    }


def test_extra_file_yields_to_the_file_of_the_weights_directory(model_directory, tmp_path_factory):
    extra_directory = tmp_path_factory.mktemp("extra")
    write_files(extra_directory, ["config.json", "tokenizer.json"])
    expected = take_snapshot(model_directory) | {"tokenizer.json": b"{}"}
    assert take_snapshot(model_directory, extra_directory) == expected


@pytest.mark.parametrize("is_extra", [False, True])
def test_private_files_stay_in_the_source_directory(tmp_path, is_extra):
    directory = tmp_path / ".cache/snapshot"
    private_names = [
        ".env",
        ".git/config",
        "sub/.netrc",
        "sub/.cache/token",
        "cluster.env",
        "tls.KEY",
        "id_ed25519",
        "credentials.json",
        "wandb/run/config.yaml",
        "optimizer.pt",
        "rng_state_0.pth",
        "training_args.bin",
        "global_step5/zero_pp_rank_0_optim_states.pt",
        "lost+found/1",
    ]
    write_files(directory, [*private_names, "tokenizer.json", "sub/tokens.txt"])
    write_files(tmp_path, [".cache/blobs/0a1b", ".ssh/config", ".cache/token"])
    for name, target in [
        ("config.json", "../blobs/0a1b"),
        ("settings", ".env"),
        ("history", ".git"),
        ("login", "../token"),
        ("hosts", "../../.ssh/config"),
    ]:
        (directory / name).symlink_to(target)
    arguments = ({"a": ONES}, directory) if is_extra else (directory,)
    files = take_snapshot(*arguments, include="*")
    expected_names = {"config.json", "sub/tokens.txt", "tokenizer.json"}
    assert files.keys() - {"model.safetensors"} == expected_names


@pytest.mark.parametrize("extra_files", ["", ["config.json"]])
def test_extra_files_that_is_no_path_is_refused(extra_files):
    with pytest.raises(InvalidWeightsError, match=r"empty|cannot read"):
        take_snapshot({"a": ONES}, extra_files)


def test_variant_and_stale_index_are_omitted(model_directory):
    tensors = {"a": ONES, "b": ONES}
    expected = take_snapshot(model_directory)
    safetensors.numpy.save_file(tensors, model_directory / "model.fp16.safetensors")
    assert take_snapshot(model_directory) == expected

    for path in model_directory.glob("model-*"):
        path.unlink()
    safetensors.numpy.save_file(tensors, model_directory / "model.safetensors")
    safetensors.numpy.save_file({"c": ONES}, model_directory / "model.value_head.safetensors")
    assert take_snapshot(model_directory, include="*value_head*").keys() == {
        "config.json",
        "model.safetensors",
        "model.value_head.safetensors",
    }


def test_directory_that_is_replaced_while_it_is_opened_is_refused(tmp_path, monkeypatch):
    write_files(tmp_path, ["old/a", "old/b", "new/a", "new/b"])
    (tmp_path / "latest").symlink_to("old")
    (tmp_path / "next").symlink_to("new")
    open_file = os.open

    def replace_link_and_open(path, *arguments):
        if path == tmp_path / "latest/b":
            (tmp_path / "next").replace(tmp_path / "latest")
        return open_file(path, *arguments)

    monkeypatch.setattr(os, "open", replace_link_and_open)
    with pytest.raises(InvalidWeightsError, match="latest/a was replaced"):
        take_snapshot(tmp_path / "latest", include="*")


SHARD = "model-00002-of-00002.safetensors"


@pytest.mark.parametrize(
    ("damage", "expected_message"),
    [
        (lambda path: (path / SHARD).unlink(), f"{SHARD}.*is missing"),
        (lambda path: os.truncate(path / SHARD, 70), f"{SHARD}.*not a valid safetensors"),
        (lambda path: safetensors.numpy.save_file({"c": ONES}, path / SHARD), "lacks tensors.*: b"),
        (lambda path: (path / "model.safetensors.index.json").write_text("[]"), "shard index"),
        (
            lambda path: [(path / n).unlink() for n in (SHARD, "model.safetensors.index.json")],
            f"shard {SHARD} is missing",
        ),
        (lambda path: (path / "model.safetensors.index.json").unlink(), "index.json is missing"),
        (lambda path: (path / "config.json").write_text("{"), "config.json is not valid JSON"),
        (lambda path: (path / "config.json").write_text("{}", "utf-8-sig"), "config.json.*BOM"),
        (lambda path: (path / "tokenizer.json").write_text('{"a": ['), "tokenizer.json is not"),
        (lambda path: (path / "parent").symlink_to(".."), "directory that contains it"),
        (lambda path: (path / "link").symlink_to("absent"), "link target absent does not exist"),
        (lambda path: (path / "cycle").symlink_to("."), "directory that contains it"),
        (lambda path: (path / "self").symlink_to("self"), "symbolic links"),
        (lambda path: os.mkfifo(path / "pipe"), "pipe is neither a regular file"),
        (lambda path: (path / "two\nlines").touch(), "not a printable"),
        (lambda path: [file.unlink() for file in path.iterdir()], "contains no file"),
    ],
)
def test_damaged_directory_is_refused(model_directory, damage, expected_message):
    assert len(take_snapshot(model_directory)) == 4
    damage(model_directory)
    with pytest.raises(WeightcastError, match=expected_message):
        take_snapshot(model_directory, include="*")


def test_file_written_during_the_copy_is_refused_but_deleting_it_is_harmless(tmp_path):
    path = tmp_path / "weights.bin"
    for change, expected_message in [(b"after!", "modified"), (b"cut", "truncated")]:
        path.write_bytes(b"before")
        os.utime(path, (0, 0))
        with pytest.raises(InvalidWeightsError, match=expected_message):
            take_snapshot(path, after_opening=lambda change=change: path.write_bytes(change))
    assert take_snapshot(path, after_opening=path.unlink) == {"weights.bin": b"cut"}


def test_schema_error_names_the_tensors_and_stays_short():
    head_schema = {f"layer{index:03}": ("BF16", (2, 2)) for index in range(100)}
    schema = {"layer000": ("F32", (2, 3)), "base_layer": ("BF16", ())}
    with pytest.raises(SchemaChangeError) as error:
        check_schema(schema, head_schema, 7)
    assert (
        "version 7 (missing: layer001, layer002, layer003, layer004, layer005, layer006, layer007, "
        "layer008 and 91 more; unexpected: base_layer; "
        "changed: layer000 from BF16[2, 2] to F32[2, 3])"
    ) in str(error.value)


@pytest.mark.parametrize(
    "template", ["model-0000{}-of-00002.gguf", "pytorch_model-0000{}-of-00002.bin"]
)
def test_missing_shard_of_another_format_is_refused(tmp_path, template):
    write_files(tmp_path, [template.format(1)])
    with pytest.raises(InvalidWeightsError, match=f"shard {template.format(2)} is missing"):
        take_snapshot(tmp_path)
    write_files(tmp_path, [template.format(2)])
    assert len(take_snapshot(tmp_path)) == 2


def test_index_of_torch_shards_without_any_shard_is_refused(tmp_path):
    write_files(tmp_path, ["config.json"])
    index = {"weight_map": {"a": "pytorch_model-00001-of-00001.bin"}}
    (tmp_path / "pytorch_model.bin.index.json").write_text(json.dumps(index))
    with pytest.raises(InvalidWeightsError, match="bin', which is missing"):
        take_snapshot(tmp_path)


def test_torch_shards_of_a_model_need_their_index(tmp_path):
    write_files(tmp_path, ["config.json", "pytorch_model-00001-of-00001.bin"])
    with pytest.raises(InvalidWeightsError, match=r"bin\.index\.json is missing"):
        take_snapshot(tmp_path)


def test_layers_that_add_adapter_injects_are_refused_unless_the_model_has_code(tmp_path):
    names = ("base_layer.weight", "lora_A.default.weight", "lora_B.default.weight")
    weights = {f"model.layers.0.self_attn.q_proj.{name}": ONES for name in names}
    write_files(tmp_path, ["config.json"])
    with pytest.raises(InvalidWeightsError, match=r"base_layer\.weight.*merged model"):
        take_snapshot(weights, tmp_path)
    (tmp_path / "config.json").write_text('{"auto_map": {}}')
    assert take_snapshot(weights, tmp_path).keys() == {"config.json", "model.safetensors"}
    (tmp_path / "config.json").write_text('{"auto_map": {"AutoModel": "modeling.Model"}}')
    (tmp_path / "modeling.py").write_text("from peft import get_peft_model")
    assert "modeling.py" in take_snapshot(weights, tmp_path)
    (tmp_path / "modeling.py").write_text("q_lora_rank = 8")
    with pytest.raises(InvalidWeightsError, match=r"base_layer\.weight.*merged model"):
        take_snapshot(weights, tmp_path)
    (tmp_path / "config.json").write_text('{"auto_map": {"AutoModel": "a/b--modeling.Model"}}')
    assert "model.safetensors" in take_snapshot(weights, tmp_path)


@pytest.mark.parametrize("other_name", ["policy/model.safetensors", "rollouts.pt"])
def test_unreadable_component_is_refused(tmp_path, monkeypatch, other_name):
    def deny_listing(list_directory):
        def list_or_raise(path):
            if os.path.basename(path) == "value":
                raise PermissionError(13, "Permission denied", path)
            return list_directory(path)

        return list_or_raise

    for name in (other_name, "value/model.safetensors"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        safetensors.numpy.save_file({"a": ONES}, tmp_path / name)
    with monkeypatch.context() as patch:  # Permissions do not stop root.
        patch.setattr(os, "listdir", deny_listing(os.listdir))
        patch.setattr(os, "scandir", deny_listing(os.scandir))
        with pytest.raises(InvalidWeightsError, match="value: Permission denied"):
            take_snapshot(tmp_path)


def test_empty_raw_tensor_whose_dimensions_overflow_is_refused():
    with pytest.raises(InvalidWeightsError, match="overflow"):
        take_snapshot({"a": RawTensor("F32", (1 << 40, 1 << 40, 0), b"")})
