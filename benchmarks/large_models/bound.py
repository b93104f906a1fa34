"""Upper bounds on an agent's sparse rate: independent processes that receive nothing."""

import multiprocessing
import os
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Barrier

import numpy

from benchmarks.large_models.weights import PATTERN_SIZE, apply_sparse_step, generate_pattern
from weightcast.codec.delta_decoder import rebuild_content
from weightcast.codec.delta_encoder import encode_sparse_delta
from weightcast.format.digest import LEAF_SIZE, hash_chunk
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.format.mapped_file import MappedFile

REPEAT_COUNT = 9
TIMEOUT_SECONDS = 120

_barrier: Barrier  # The forked processes inherit it.


def _time_stages() -> dict[str, list[float]]:
    base, target = (MappedFile.create_in_memory(PATTERN_SIZE).view for _ in range(2))
    numpy.frombuffer(base, numpy.uint16)[:] = generate_pattern(0)
    target[:] = base
    apply_sparse_step(numpy.frombuffer(target, numpy.uint16), 1)
    leaves, chunks = (
        [slice(start, start + size) for start in range(0, PATTERN_SIZE, size)]
        for size in (LEAF_SIZE, MAX_CHUNK_SIZE)
    )
    payloads = [encode_sparse_delta(target[chunk], base[chunk]) or b"" for chunk in chunks]

    def hash_cached_leaves() -> None:
        for _ in leaves:
            hash_chunk(base[:LEAF_SIZE])

    def copy_leaves() -> None:
        for leaf in leaves:
            target[leaf] = base[leaf]

    def copy_and_hash_leaves() -> None:
        for leaf in leaves:
            target[leaf] = base[leaf]
            hash_chunk(target[leaf])

    def rebuild_chunks() -> None:
        for payload, chunk in zip(payloads, chunks, strict=True):
            rebuild_content(payload, base[chunk], target[chunk], LEAF_SIZE)

    seconds: dict[str, list[float]] = {}
    for stage in [
        hash_cached_leaves,
        copy_leaves,
        copy_and_hash_leaves,
        rebuild_chunks,
    ] * REPEAT_COUNT:
        _barrier.wait(TIMEOUT_SECONDS)
        start_seconds = time.perf_counter()
        stage()
        seconds.setdefault(stage.__name__, []).append(time.perf_counter() - start_seconds)
    return seconds


def measure_bounds(cores: set[int]) -> dict[str, float]:
    """Return the sum of the processes' median rates in GB/s, by stage."""
    global _barrier
    context = multiprocessing.get_context("fork")
    _barrier = context.Barrier(len(cores))
    with ProcessPoolExecutor(len(cores), context, os.sched_setaffinity, (0, cores)) as executor:
        futures = [executor.submit(_time_stages) for _ in cores]
        results = [future.result() for future in futures]
    return {
        name: round(sum(PATTERN_SIZE / statistics.median(item[name]) for item in results) / 1e9, 1)
        for name in results[0]
    }
