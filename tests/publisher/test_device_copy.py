"""A learner's tensors are compared on their device. Without a GPU, the CPU stands for one."""

import contextlib
import threading
from unittest import mock

import numpy
import pytest
import torch

import weightcast
from tests.publisher.conftest import compile_kernels_once
from tests.publisher.test_distributed import RANK_COUNT, load_tensors, run_ranks
from tests.publisher.test_quantization import get_bytes
from weightcast.config import KIB, MIB
from weightcast.format.linear_checksum import BLOCK_SIZE, LinearChecksum, compute_linear_checksum
from weightcast.format.manifest import ChunkRange
from weightcast.kernels import loader
from weightcast.publisher import device_copy
from weightcast.publisher.device_copy import DeviceCopy
from weightcast.publisher.device_window import DeviceWindow
from weightcast.publisher.log_writer import LogWriter
from weightcast.tensors import flat_tensor, tensor_layout
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.device_segments import DeviceSegment, use_stream
from weightcast.tensors.source import Source, read_segment
from weightcast.tensors.tensor_files import build_shard_files, collect_tensors, split_into_shards
from weightcast.tensors.torch_tensors import view_as_bytes

needs_gpu = [pytest.mark.gpu, pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU")]
CHUNK_SIZE = 256 * KIB
MATRIX_NAME = "model.layers.0.mlp.down_proj.weight"


@pytest.fixture(params=["cpu", pytest.param("cuda:0", marks=needs_gpu)])
def device(request, monkeypatch):
    """CPU tensors become the segments that a GPU's do. The weights have several windows."""
    monkeypatch.setattr(device_copy, "WINDOW_SIZE", 4 * MIB)
    if request.param == "cpu":
        monkeypatch.setattr(tensor_layout, "open_host_tensors", lambda *_: None)
        monkeypatch.setattr(
            flat_tensor, "describe_content", lambda tensor: DeviceSegment(view_as_bytes(tensor))
        )
    return torch.device(request.param)


@pytest.fixture
def weights(device):
    torch.manual_seed(0)
    tensors = {
        MATRIX_NAME: torch.randn(2048, 2048).bfloat16(),
        "transposed": torch.randn(1001, 333).T,
        "odd": torch.randn(77_777).bfloat16(),
        "flags": torch.rand(13) < 0.5,
        "empty": torch.zeros(0),
        "scalar": torch.tensor(3),
    }
    return {name: tensor.to(device) for name, tensor in tensors.items()} | {"host": numpy.ones(9)}


def train_step(weights, changed_share=0.01):
    for name in (MATRIX_NAME, "odd"):
        words = weights[name].view(torch.int16)
        words += torch.rand(words.shape, device=words.device) < changed_share


def create_source(weights):
    tensors, aliases = collect_tensors(weights)
    return Source(build_shard_files(split_into_shards(tensors), aliases))


def read_file(source):
    return read_segment(source.files[0], source.total_size)


def copy_tensors(weights):
    return {
        name: torch.as_tensor(item).cpu().contiguous().clone() for name, item in weights.items()
    }


def assert_version_equals(fetch_version, version, expected):
    actual, expected = (
        get_bytes({name: item.reshape(-1) for name, item in tensors.items() if item.numel()})
        for tensors in (load_tensors(fetch_version(version)), expected)
    )
    assert actual == expected


@contextlib.contextmanager
def count_bytes_read():
    """Yield a list of the lengths that are read from the device copy in full."""
    lengths, read_tensor = [], DeviceWindow.read_tensor

    def record_length(self, start, length):
        lengths.append(length)
        return read_tensor(self, start, length)

    with mock.patch.object(DeviceWindow, "read_tensor", record_length):
        yield lengths


@pytest.mark.parametrize("changed_share", [0.0, 0.0005, 0.05])
def test_changes_and_checksums_equal_those_of_the_host(weights, changed_share):
    copy = DeviceCopy(True)
    first = copy.capture(create_source(weights))
    assert first.read_changes(ChunkRange(0, 0, CHUNK_SIZE)) is None
    old_content = read_file(first)
    train_step(weights, changed_share)
    source = create_source(weights)
    content, captured = read_file(source), copy.capture(source)
    train_step(weights, 1.0)
    assert read_file(captured) == content
    length = len(content) // BLOCK_SIZE * BLOCK_SIZE
    for offset in range(0, length, CHUNK_SIZE):
        chunk = slice(offset, min(length, offset + CHUNK_SIZE))
        changes = captured.read_changes(ChunkRange(0, offset, chunk.stop - offset))
        new, old = (numpy.frombuffer(item[chunk], "u2") for item in (content, old_content))
        assert changes.indexes.tolist() == (new != old).nonzero()[0].tolist()
        assert changes.differences.tolist() == (new - old)[new != old].tolist()
        assert changes.checksum == compute_linear_checksum(content[chunk])


def test_dense_chunks_and_windows_have_no_changes(weights):
    copy = DeviceCopy(True)
    copy.capture(create_source(weights))
    weights["transposed"] += 1  # The first third of the first window.
    weights[MATRIX_NAME][700:] *= -1
    captured = copy.capture(create_source(weights))
    assert captured.read_changes(ChunkRange(0, 0, CHUNK_SIZE)) is None
    assert len(captured.read_changes(ChunkRange(0, 2 * MIB, CHUNK_SIZE)).indexes) == 0
    assert captured.read_changes(ChunkRange(0, 6 * MIB, CHUNK_SIZE)) is None


@pytest.mark.parametrize("dtype", ["bfloat16", "float16", "float32"])
@pytest.mark.parametrize("source_dtype", [torch.float64, torch.float32, torch.bfloat16])
def test_cast_on_a_device_gives_the_bytes_of_the_host(device, source_dtype, dtype):
    values = torch.randn(5000, dtype=torch.float64) * 10.0 ** torch.randint(-45, 39, (5000,))
    values = values.to(source_dtype)
    overflows = values.isfinite() & values.to(getattr(torch, dtype)).isinf()
    if overflows.any():
        tensor = flat_tensor.flatten_tensor("a", values.to(device))
        with pytest.raises(weightcast.InvalidWeightsError, match="would become infinite"):
            read_segment(TensorCast.from_arguments(dtype, None).cast_tensor(tensor).content, MIB)
    values[overflows] = 0
    values = torch.cat([values, torch.tensor([torch.inf, -0.0])]).to(source_dtype)
    values = torch.cat([values, torch.full((1,), torch.nan, dtype=source_dtype)])
    content = values.view(torch.uint8).numpy()
    raw = weightcast.RawTensor(flat_tensor.get_safetensors_dtype(source_dtype), (5003,), content)
    expected, actual = (
        TensorCast.from_arguments(dtype, None).cast_tensor(flat_tensor.flatten_tensor("a", item))
        for item in (raw, values.to(device))
    )
    expected_content = read_segment(expected.content, MIB)
    assert read_segment(actual.content, MIB) == expected_content
    actual.content.copy_to(3, part := memoryview(bytearray(6)))
    assert part == expected_content[3:9]


@pytest.mark.parametrize("quantization", [None, "fp8-block", "int8-channel"])
def test_digests_equal_those_of_the_host(cluster, weights, tmp_path, quantization):
    (tmp_path / "config.json").write_text("{}")
    options, inputs, digests = {"extra_files": tmp_path, "dtype": "bfloat16"}, [], []
    with weightcast.Publisher(quantization=quantization, device_copy=True) as publisher:
        for changed_share in (0.01, 1.0, 0.01, 0.0, 0.2):
            inputs.append(copy_tensors(weights))
            future = publisher.publish_async(weights, **options)
            train_step(weights, changed_share)
            digests.append(future.result().digest)
    with weightcast.Publisher(quantization=quantization, device_copy=False) as publisher:
        assert [publisher.publish(item, **options).digest for item in inputs] == digests


@pytest.fixture
def publisher(cluster, weights, monkeypatch):
    """It has the kernels, has published `weights` twice, and reads only their changes next."""
    monkeypatch.setattr(loader, "_kernels", compile_kernels_once())
    with weightcast.Publisher(device_copy=True) as publisher:
        for _ in range(2):
            publisher.publish(weights)
            train_step(weights)
        yield publisher


def publish_changes(publisher, weights):
    """Return the version and its tensors. Only samples and the file's last chunk are read."""
    expected, initial_bytes = copy_tensors(weights), publisher.encoded_bytes
    with count_bytes_read() as lengths:
        future = publisher.publish_async(weights)
        train_step(weights)
        version = future.result().version
    assert sum(lengths) < 2 * MIB and publisher.encoded_bytes - initial_bytes < 200 * KIB
    return version, expected


def test_call_returns_before_the_host_reads_anything(publisher, fetch_version, weights):
    has_returned, read_changes = threading.Event(), DeviceWindow.read_changes

    def read_after_return(*arguments):
        assert has_returned.wait(60)
        return read_changes(*arguments)

    expected = copy_tensors(weights)
    with mock.patch.object(DeviceWindow, "read_changes", read_after_return):
        future = publisher.publish_async(weights)
        train_step(weights)
        has_returned.set()
        assert_version_equals(fetch_version, future.result().version, expected)
    assert_version_equals(fetch_version, *publish_changes(publisher, weights))


@pytest.mark.parametrize("failing_step", ["schema", "capture", "commit"])
def test_publish_after_a_failed_one_is_exact(publisher, fetch_version, weights, failing_step):
    capture = DeviceWindow.capture

    def capture_first_window(self, file, offset):
        if offset:
            raise weightcast.WeightcastError("injected")
        capture(self, file, offset)

    faults = {
        "schema": mock.patch.dict(weights, scalar=weights["scalar"].double()),
        "capture": mock.patch.object(DeviceWindow, "capture", capture_first_window),
        "commit": mock.patch.object(LogWriter, "commit", side_effect=weightcast.WeightcastError),
    }
    with faults[failing_step], pytest.raises(weightcast.WeightcastError):
        publisher.publish(weights)
    train_step(weights)
    initial_bytes = publisher.encoded_bytes
    assert_version_equals(fetch_version, publisher.publish(weights).version, copy_tensors(weights))
    assert publisher.encoded_bytes - initial_bytes < 200 * KIB
    assert_version_equals(fetch_version, *publish_changes(publisher, weights))


CHANGE_FAULTS = {
    "lost": lambda item: item._replace(indexes=item.indexes[1:], differences=item.differences[1:]),
    "moved": lambda item: item._replace(indexes=item.indexes + 1),
    "outside": lambda item: item._replace(indexes=item.indexes + (1 << 22)),
    "high_bit": lambda item: item._replace(differences=item.differences ^ 0x8000),
    "checksum": lambda item: item._replace(checksum=item.checksum + LinearChecksum(1, 0)),
}


@pytest.mark.parametrize("fault", [*CHANGE_FAULTS, "host_base", "device_base"])
def test_fault_never_reaches_the_version(publisher, fetch_version, weights, fault):
    read_changes = DeviceWindow.read_changes

    def read_wrong_changes(*arguments):
        return CHANGE_FAULTS.get(fault, lambda item: item)(read_changes(*arguments))

    if fault == "host_base":
        publisher._session._bases.base.data.files[0].view[5 * MIB] ^= 1
    elif fault == "device_base":
        publisher._snapshots._device_copy._windows["model.safetensors"][1]._content[12345] ^= 1
    with (
        mock.patch.object(DeviceWindow, "read_changes", read_wrong_changes),
        count_bytes_read() as lengths,
    ):
        version = publisher.publish(weights).version
    assert sum(lengths) > 4 * MIB
    assert_version_equals(fetch_version, version, copy_tensors(weights))
    assert_version_equals(fetch_version, *publish_changes(publisher, weights))


def test_device_without_room_is_read_in_full(cluster, fetch_version, weights):
    capture, versions = DeviceWindow.capture, []

    def capture_first_window(self, file, offset):
        if offset:
            raise torch.OutOfMemoryError
        capture(self, file, offset)

    with weightcast.Publisher(device_copy=True) as publisher:
        for method in (capture, capture_first_window, capture, capture):
            versions.append(copy_tensors(weights))
            with mock.patch.object(DeviceWindow, "capture", method):
                future = publisher.publish_async(weights)
            train_step(weights)
            future.result()
        assert publisher.encoded_bytes < 1.1 * create_source(weights).total_size
    for version, expected in enumerate(versions, 1):
        assert_version_equals(fetch_version, version, expected)


@pytest.mark.parametrize(("peak_gib", "expected"), [(30, True), (50, False)])
def test_room_is_what_the_learner_leaves_at_its_peak(peak_gib, expected):
    with mock.patch.multiple(
        torch.cuda,
        mem_get_info=lambda _: (60 << 30, 80 << 30),
        memory_reserved=lambda _: 20 << 30,
        max_memory_reserved=lambda _: peak_gib << 30,
    ):
        assert device_copy.has_capacity("cuda:0", 15 << 30) is expected


def test_thread_never_selects_a_stream_of_another_gpu():
    """A new thread's device is 0, and restoring that device's stream creates a context on it."""
    device, stream = torch.device("cuda:3"), mock.sentinel.stream
    with mock.patch.object(torch, "cuda", cuda := mock.MagicMock()), use_stream(device, stream):
        pass
    assert [name for name, *_ in cuda.mock_calls] == [
        *("device", "device().__enter__", "stream", "stream().__enter__"),
        *("stream().__exit__", "device().__exit__"),
    ]
    assert (cuda.device.call_args.args, cuda.stream.call_args.args) == ((device,), (stream,))


def test_damaged_copy_is_never_read(weights):
    captured = DeviceCopy(True).capture(create_source(weights))
    captured.files[0].segments[1]._content[12345] ^= 0x80
    with pytest.raises(weightcast.ChecksumMismatchError, match="copy on device"):
        read_file(captured)


@pytest.mark.parametrize("device", [pytest.param("cuda:0", marks=needs_gpu)], indirect=True)
@pytest.mark.parametrize("mode", [None, False])
def test_publish_is_ordered_between_steps_on_any_stream(cluster, fetch_version, weights, mode):
    """Each step is still queued behind a slow kernel when `publish_async` is called."""
    expected_words, futures = weights["odd"].view(torch.int16).cpu(), []
    with weightcast.Publisher(device_copy=mode) as publisher, count_bytes_read() as lengths:
        for stream in (torch.cuda.Stream() for _ in range(4)):
            with torch.cuda.stream(stream):
                torch.cuda._sleep(200_000_000)
                weights["odd"].view(torch.int16)[::100] += 1
            futures.append(publisher.publish_async(weights))
    assert bool(lengths) == (mode is None)
    for future in futures:
        expected_words[::100] += 1
        words = load_tensors(fetch_version(future.result().version))["odd"].view(torch.int16)
        assert torch.equal(words, expected_words)


def test_ranks_exchange_shards_on_their_devices(fetch_version, tmp_path, device):
    shapes = {"a": (1001, 512), "b": (700, 333), "c": (300, 300), "d": (2, 7), "replica": (99, 999)}
    tensors = {name: torch.randn(shape).bfloat16() for name, shape in shapes.items()}
    torch.save(tensors, tmp_path / "tensors.pt")
    results = run_ranks(f"device={device}", tmp_path)
    assert len(results) == RANK_COUNT
    for _, *updates, failure in results:
        assert [item["outcome"] for item in updates] == [2, 3, 4, 5, 6]
        assert [item["on_host"] for item in updates] == [False, False, True, False, False]
        assert "'replica' has different values on ranks 0 and 2" in failure["outcome"]
    for version in range(2, 7):
        assert_version_equals(fetch_version, version, tensors)
        for tensor in tensors.values():
            tensor[:, ::100] += 1
