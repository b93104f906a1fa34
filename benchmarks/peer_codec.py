"""Times ModelExpress's delta codec alone on the synthetic model: no network, disk or commit.

    pip install --no-deps modelexpress==0.7.0
    python benchmarks/peer_codec.py --model-mib 1024 --core-count 16

Like its trainer, the sender copies each tensor as the next base, XORs it with the previous base,
compresses the result and computes the checksum. Like its receiver, the other side then decompresses
by blocks, patches its copy in place and checks the checksum. Each tensor is a task, the largest
first, which balances the threads better than its trainer's buckets of 512 MiB.

`modelexpress-bound` is more than its code can do: the tensors are split into equal pieces, and the
sender copies nothing. An untimed comparison with the model follows each update of either method.
"""

import argparse
import importlib.util
import json
import os
import runpy
import statistics
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import zstandard

from weightcast.config import MIB
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import Layout, ModelSpec, UpdateKind

APPLY_BLOCK_BYTES = 2 * MIB  # As in its receiver.
SPLIT_BYTES = 4 * MIB
CHECKSUM_FORMAT = "adler32"  # Its only one.


def load_peer_functions() -> SimpleNamespace:
    """Run `modelexpress_rl.utils` by itself: its package imports gRPC, boto3 and PyTorch."""
    if (spec := importlib.util.find_spec("modelexpress_rl")) is None:
        raise SystemExit("error: run `pip install --no-deps modelexpress==0.7.0` first")
    return SimpleNamespace(**runpy.run_path(str(Path(spec.origin).with_name("utils.py"))))


class PeerCodec:
    """A sender's base and a receiver's copy of `pieces`, which are views of the model."""

    def __init__(self, pieces: list[np.ndarray], thread_count: int, *, has_snapshot: bool) -> None:
        self._peer = load_peer_functions()
        self._thread_count = thread_count
        self._pieces = sorted(pieces, key=len, reverse=True)
        self._has_snapshot = has_snapshot
        self._replicas = [piece.copy() for piece in self._pieces]
        self._bases = [piece.copy() for piece in self._pieces] if has_snapshot else self._replicas

    def time_update(self) -> tuple[float, int]:
        """Return the seconds and the size of the deltas."""
        start_seconds = time.perf_counter()
        deltas = list(filter(None, self._map_items(self._encode_piece, range(len(self._pieces)))))
        self._map_items(self._apply_delta, deltas)
        seconds = time.perf_counter() - start_seconds
        if not all(map(np.array_equal, self._pieces, self._replicas)):
            raise SystemExit("error: the receiver's copy differs from the model")
        return seconds, sum(len(payload) for _, payload, _ in deltas)

    def _map_items(self, function, items) -> list:
        options = {"max_workers": self._thread_count, "thread_name_prefix": "peer"}
        return list(self._peer.threadpool_map(items, function, **options))

    def _encode_piece(self, index: int) -> tuple[int, np.ndarray, str] | None:
        content, base = self._pieces[index], self._bases[index]
        if self._has_snapshot:
            content = self._bases[index] = content.copy()
        difference, _ = self._peer.compute_delta(content, base)
        if difference is None:
            return None
        checksum = self._peer.checksum_factory(CHECKSUM_FORMAT)
        checksum.update(content)
        return index, self._peer.compress_delta(difference), checksum.hexdigest()

    def _apply_delta(self, delta: tuple[int, np.ndarray, str]) -> None:
        index, payload, expected_checksum = delta
        checksum = self._peer.checksum_factory(CHECKSUM_FORMAT)
        with zstandard.ZstdDecompressor().stream_reader(payload.data) as stream:
            for block in split_array(self._replicas[index], APPLY_BLOCK_BYTES):
                block ^= np.frombuffer(stream.read(len(block)), np.uint8)
                checksum.update(block)
        if checksum.hexdigest() != expected_checksum:
            raise SystemExit(f"error: piece {index=} does not match {expected_checksum=}")


def split_array(array: np.ndarray, length: int) -> list[np.ndarray]:
    return [array[offset : offset + length] for offset in range(0, len(array), length)]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model-mib", type=int, default=1024)
    parser.add_argument("--layout", type=Layout, choices=list(Layout), default=Layout.BF16)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--update", type=UpdateKind, default=UpdateKind.SPARSE)
    parser.add_argument("--core-count", type=int, default=16)
    parser.add_argument("--version-count", type=int, default=5)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.core_count])
    size, fraction = options.model_mib * MIB, options.changed_fraction
    model = SyntheticModel(
        ModelSpec(size_bytes=size, layout=options.layout, changed_fraction=fraction)
    )
    model.apply_update(UpdateKind.DENSE)
    tensors = [np.frombuffer(tensor.data, np.uint8) for tensor in model.get_tensors().values()]
    split_tensors = [piece for tensor in tensors for piece in split_array(tensor, SPLIT_BYTES)]
    for method, pieces in {"modelexpress": tensors, "modelexpress-bound": split_tensors}.items():
        codec = PeerCodec(pieces, len(os.sched_getaffinity(0)), has_snapshot=pieces is tensors)
        rows = []
        for _ in range(1 + options.version_count):
            model.apply_update(options.update)
            rows.append(codec.time_update())
        seconds, sizes = zip(*rows[1:], strict=True)  # The first update grows the heap.
        result = {"method": method, "median_seconds": statistics.median(seconds)}
        result |= {"seconds": seconds, "upload_copies": statistics.median(sizes) / size}
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
