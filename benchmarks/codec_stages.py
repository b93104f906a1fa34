"""Throughput of each per-chunk stage against memcpy and hashing, on the cores of this process.

taskset -c 0-1 python benchmarks/codec_stages.py --size-mib 256 --changed-fraction 0.01
"""

import argparse
import statistics
import time

import numpy

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_and_hash_chunk, decode_chunk
from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import KIB, MIB
from weightcast.format.digest import hash_chunk
from weightcast.format.manifest import FileSpec, Manifest
from weightcast.format.parallel import MAX_THREAD_COUNT, get_thread_count, run_in_parallel
from weightcast.publisher.file_pool import FilePool

PATTERN_WORD_COUNT = 8 * MIB


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=256, help="A multiple of 16.")
    parser.add_argument("--chunk-kib", type=int, default=4096)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--repeat-count", type=int, default=7)
    arguments = parser.parse_args()
    size = arguments.size_mib * MIB
    manifest = Manifest("0" * 32, (FileSpec("weights", size),), arguments.chunk_kib * KIB)
    base, source, target = (FilePool().acquire(manifest) for _ in range(3))
    generator = numpy.random.default_rng(0)
    values = generator.standard_normal(PATTERN_WORD_COUNT, numpy.float32) * 0.02
    words = (values.view(numpy.uint32) >> 16).astype(numpy.uint16)
    steps = generator.choice(numpy.array([1, 65535], numpy.uint16), len(words))
    steps *= generator.random(len(words)) < arguments.changed_fraction
    for data, pattern in ((base, words), (source, words + steps), (target, words)):
        numpy.frombuffer(data.files[0].view, numpy.uint16).reshape(-1, len(words))[:] = pattern
    indexes = range(source.layout.chunk_count)
    deltas = [encode_chunk(source, index, base, compress=False) for index in indexes]
    compressed = [encode_chunk(source, index, None, compress=True) for index in indexes]

    def copy_and_hash(index: int) -> None:
        copy_bytes(target.get_chunk(index), source.get_chunk(index))
        hash_chunk(target.get_chunk(index))

    def publish_chunk(index: int) -> None:
        copy_and_hash(index)
        encode_chunk(target, index, base, compress=False)

    def receive_chunk(index: int) -> None:
        decode_chunk(deltas[index], target, index, base)
        hash_chunk(target.get_chunk(index))

    def receive_blocks(index: int) -> None:
        decode_and_hash_chunk(deltas[index], target, index, base)

    stages = {
        "copy": lambda index: copy_bytes(target.get_chunk(index), source.get_chunk(index)),
        "hash": lambda index: hash_chunk(source.get_chunk(index)),
        "copy + hash (the bound)": copy_and_hash,
        "encode delta": lambda index: encode_chunk(source, index, base, compress=False),
        "publisher: copy, hash, encode": publish_chunk,
        "decode delta": lambda index: decode_chunk(deltas[index], target, index, base),
        "decode, then hash": receive_chunk,
        "host: decode and hash by block": receive_blocks,
        "compress": lambda index: encode_chunk(source, index, None, compress=True),
        "decompress": lambda index: decode_chunk(compressed[index], target, index, None),
    }
    rates: dict[str, list[float]] = {name: [] for name in stages}
    for _ in range(arguments.repeat_count):
        for name, stage in stages.items():
            start_seconds = time.perf_counter()
            run_in_parallel(stage, indexes, MAX_THREAD_COUNT)
            rates[name].append(size / (time.perf_counter() - start_seconds) / 1e9)
    assert all(hash_chunk(target.get_chunk(i)) == hash_chunk(source.get_chunk(i)) for i in indexes)
    delta_ratio, compressed_ratio = (
        sum(len(chunk.payload) for chunk in chunks) / size for chunks in (deltas, compressed)
    )
    print(f"thread_count={get_thread_count()} {delta_ratio=:.4f} {compressed_ratio=:.4f}")
    for name, samples in rates.items():
        median = statistics.median(samples)
        print(f"{name:30} {median:6.1f} GB/s ({min(samples):.1f}-{max(samples):.1f})")


if __name__ == "__main__":
    main()
