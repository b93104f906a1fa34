"""A learner, or one rank of it: one `Publisher`, one JSON line in and one out per publish.

It is a separate process so that it can be killed, paused and partitioned like any other node.
"""

import itertools
import json
import os
import signal
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import numpy as np

import weightcast
from tests.faults.history import CorruptionStage, Setup
from tests.faults.models import create_model
from tests.faults.reference import Content, create_partition_options


def install_crash_point(crash_step: int) -> None:
    """SIGKILL this process at step `crash_step`; sending a call and its reply are a step each."""
    from weightcast.transport.connection import Connection

    steps = itertools.count(1)
    original_call = Connection.call

    def count_step(description: str) -> None:
        if next(steps) == crash_step:
            print(f"crash_step={crash_step} {description}", file=sys.stderr, flush=True)
            os.kill(os.getpid(), signal.SIGKILL)

    async def call_with_crash_point(self, message, *arguments, **options):
        count_step(f"before {type(message).__name__}")
        reply = await original_call(self, message, *arguments, **options)
        count_step(f"after {type(message).__name__}")
        return reply

    Connection.call = call_with_crash_point


def pause_before_commit() -> AbstractContextManager:
    """SIGSTOP this process once the upload is durable, before any origin gets its log entry."""
    from weightcast.log.client import LogClient

    original_append = LogClient.append

    async def append_after_pause(self, **options):
        signal.raise_signal(signal.SIGSTOP)  # After `os.kill`, this thread would run on briefly.
        return await original_append(self, **options)

    return mock.patch.object(LogClient, "append", append_after_pause)


@contextmanager
def corrupt_deltas(stage: CorruptionStage) -> Iterator[None]:
    """Alternately flip a byte of a delta, and send the previous one, which has another base."""
    from weightcast.codec import delta_encoder
    from weightcast.format.digest import hash_chunk
    from weightcast.format.encoding import Encoding
    from weightcast.publisher.upload_buffer import UploadBuffer
    from weightcast.publisher.window_encoder import WindowEncoder

    encode_changes, encode_window = delta_encoder.encode_changes, WindowEncoder.encode_window
    encoding = Encoding.COMPRESSED if stage == "compressed_before_digest" else Encoding.DELTA
    payloads: list[bytes] = []
    lock = threading.Lock()

    def corrupt_payload(payload: bytes) -> bytes:
        with lock:
            payloads.append(bytes(payload))
            count, previous = len(payloads), payloads[-2:][0]
        # A short chunk cannot carry a long payload.
        if count % 2 == 0 and payload != previous and len(previous) <= 2 * len(payload):
            return previous
        corrupt = bytearray(payload)
        corrupt[count * 997 % len(corrupt)] ^= 0xFF
        return bytes(corrupt)

    def encode_corrupt_changes(*arguments) -> bytes:
        return corrupt_payload(encode_changes(*arguments))

    def corrupt_result(result):
        if result.encoding is not encoding or not result.payload:
            return result
        payload, row = corrupt_payload(result.payload), result.row
        if stage != "after_digest":
            row = row._replace(payload_digest=hash_chunk(payload))
        return result._replace(payload=payload, row=row)

    def encode_corrupt_window(*arguments, **options):
        return [corrupt_result(result) for result in encode_window(*arguments, **options)]

    if stage == "before_proof":
        with mock.patch.object(delta_encoder, "encode_changes", encode_corrupt_changes):
            yield
    elif encoding is Encoding.COMPRESSED:
        with (
            mock.patch.object(UploadBuffer, "is_limited_by_link", lambda _: True),
            mock.patch.object(WindowEncoder, "encode_window", encode_corrupt_window),
        ):
            yield
    else:
        with mock.patch.object(WindowEncoder, "encode_window", encode_corrupt_window):
            yield


def select_rank_tensors(tensors: dict[str, np.ndarray], rank: int, mesh: Any) -> dict[str, Any]:
    """Return views that are in turn sharded by rows, local to one rank, and replicated."""
    import torch
    from torch.distributed.tensor import DTensor, Shard

    weights = {}
    for index, (name, array) in enumerate(tensors.items()):
        tensor = torch.from_numpy(array)
        if index % 3 == 0:
            shard = tensor.chunk(mesh.size())[rank]
            weights[name] = DTensor.from_local(
                shard, mesh, [Shard(0)], shape=tensor.shape, stride=tensor.stride()
            )
        elif index % 3 == 2 or rank == (index // 3 + 1) % mesh.size():
            weights[name] = tensor
    return weights


def join_process_group(rank: int, rank_count: int, store_path: str) -> Any:
    """Return the device mesh of all ranks."""
    from torch import distributed
    from torch.distributed.device_mesh import init_device_mesh

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    return init_device_mesh("cpu", (rank_count,))


def publish_and_overwrite(
    publisher: weightcast.Publisher, tensors: dict[str, np.ndarray], weights: Any, **options
) -> weightcast.PublishedVersion:
    """Change every element as soon as `publish_async` returns, as the next optimizer step would."""

    def invert_tensors() -> None:
        for tensor in tensors.values():
            np.invert(tensor.view(np.uint16), out=tensor.view(np.uint16))

    future = publisher.publish_async(weights, **options)
    invert_tensors()
    try:
        return future.result()
    finally:
        invert_tensors()  # The builder derives the next content from these tensors.


def write_constant_file(directory: Path) -> Path:
    """A file that never changes is a delta even in a dense update."""
    directory.mkdir(exist_ok=True)
    (directory / "tokenizer_config.json").write_text(json.dumps({"chat_template": "x" * 200}))
    return directory


def run_learner(setup: Setup, rank: int, directory: Path) -> None:
    """`directory` is shared by the ranks."""
    model = create_model(setup)
    write_files = write_constant_file if setup.has_extra_file else model.write_extra_files
    extra_files = write_files(Path(tempfile.mkdtemp(dir=directory)))
    is_distributed = setup.rank_count > 1
    if is_distributed:
        mesh = join_process_group(rank, setup.rank_count, str(directory / "store"))
    publisher_type = weightcast.DistributedPublisher if is_distributed else weightcast.Publisher
    options = create_partition_options(setup.partition_count)
    with publisher_type(model=setup.model, **options) as publisher:
        for line in sys.stdin:
            request = json.loads(line)
            model.select_content(content := Content(*request["content"]))
            tensors = model.tensors
            weights = select_rank_tensors(tensors, rank, mesh) if is_distributed else tensors
            if request["crash_step"] is not None:
                install_crash_point(request["crash_step"])
            patches = ExitStack()
            if request["pauses_before_commit"]:
                patches.enter_context(pause_before_commit())
            if stage := request["corruption_stage"]:
                patches.enter_context(corrupt_deltas(stage))
            print("started", flush=True)
            sys.stdin.readline()  # The recorder answers once it has noted the start time.
            try:
                publish = partial(publish_and_overwrite, publisher, tensors)
                published = (publish if request["is_async"] else publisher.publish)(
                    weights,
                    base=setup.base_model and (setup.base_model, content.base_version),
                    extra_files=extra_files,
                    metadata={"request_id": request["request_id"], **request["metadata"]},
                    allow_schema_change=True,
                    request_id=request["request_id"],
                    timeout_seconds=request["timeout_seconds"],
                )
                reply = {"version": published.version, "digest": published.digest}
            except weightcast.WeightcastError as error:
                reply = {"error": type(error).__name__, "detail": str(error)}
            patches.close()
            print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    run_learner(msgspec.json.decode(sys.argv[1], type=Setup), int(sys.argv[2]), Path(sys.argv[3]))
