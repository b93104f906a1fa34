"""Encodes and rebuilds a sparse update on threads and in processes, with numpy and the kernels.

    taskset -c 0-7 python experiments/codec_processes/compare.py --size-mib 2048 --worker-counts 8

The product uses threads and the kernels; see journal/sparse-path.md. A process cannot read the
learner's tensors, so its thread first copies each chunk to a shared buffer.
"""

import argparse
import itertools
import multiprocessing
import os
import queue
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy
from xxhash import xxh3_128_digest

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.delta_decoder import patch_and_hash, patch_by_leaf
from weightcast.config import MIB
from weightcast.format.encoding import Encoding
from weightcast.format.linear_checksum import compute_linear_checksum
from weightcast.format.manifest import MAX_CHUNK_SIZE as CHUNK_SIZE
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.kernels import loader
from weightcast.publisher.file_pool import create_memory_file
from weightcast.publisher.window_encoder import WindowEncoder

ROUND_COUNT = 4


class ChunkEncoder:
    """The product's encoder, with stand-ins for a snapshot and a base of one chunk."""

    def __init__(self):
        manifest = Manifest("", (), CHUNK_SIZE, is_sparse=True)
        data = SimpleNamespace(manifest=manifest, files=(), get_range=lambda _: self._base)
        self._version = SimpleNamespace(
            data=data,
            linear_checksums={},
            read_changes=lambda _: None,
            list_views=lambda *_: [self._content],
            read_unit=lambda *_: self._base,
            is_intact=lambda _: xxh3_128_digest(self._base) == self._base_checksum,
            add_uncommitted_delta=lambda *_: None,
        )
        self._encoder = WindowEncoder(self._version, manifest, self._version)

    def encode_chunk(self, content, base, base_checksum, linear_checksum):
        window = ChunkRange(0, 0, CHUNK_SIZE)
        self._content, self._base, self._base_checksum = content, base, base_checksum
        self._version.linear_checksums[window] = linear_checksum
        chunks = self._encoder.compare_window(window, may_be_dense=False, hashes_leaves=True)
        return self._encoder.encode_window(chunks, compress=False)[0]


class Workload:
    """The base alternates between two versions."""

    def __init__(self, size, changed_fraction):
        generator = numpy.random.default_rng(0)
        words = generator.integers(0, 1 << 16, CHUNK_SIZE // 2, numpy.uint16)
        shares = [1 - changed_fraction, changed_fraction / 2, changed_fraction / 2]
        steps = generator.choice(numpy.array([0, 1, 65535], numpy.uint16), len(words), p=shares)
        self.offsets = range(0, size, CHUNK_SIZE)
        self.checksums = [xxh3_128_digest(item) for item in (words, words + steps)]
        self._linear_checksums = [compute_linear_checksum(item) for item in (words, words + steps)]
        self._files = [create_memory_file(size) for _ in range(3)]
        self.base, *self.versions = (file.view for file in self._files)
        for file, content in zip(self._files, (words, words, words + steps), strict=True):
            numpy.frombuffer(file.view, numpy.uint16).reshape(-1, len(words))[:] = content
        self.payloads = {
            index: self.encode_chunk(ChunkEncoder(), self.versions[index][:CHUNK_SIZE], 0, index)
            for index in (1, 0)
        }

    def encode_chunk(self, encoder, content, offset, version_index):
        checksums = self.checksums[1 - version_index], self._linear_checksums[1 - version_index]
        result = encoder.encode_chunk(content, self.base[offset:][:CHUNK_SIZE], *checksums)
        assert (result.encoding, result.row.checksum) == (
            Encoding.DELTA,
            self.checksums[version_index],
        )
        return result.payload

    def rebuild_chunk(self, encoder, content, offset, version_index):
        base, output = (
            x[offset:][:CHUNK_SIZE] for x in (self.versions[1 - version_index], self.base)
        )
        arguments = self.payloads[version_index], base, output
        _, checksum = patch_and_hash(*arguments) or patch_by_leaf(*arguments)
        assert checksum == self.checksums[version_index]
        return checksum


class ThreadWorker:
    def __init__(self, stage, needs_content):
        self._stage, self._encoder = stage, ChunkEncoder()

    def run_job(self, *job):
        return self._stage(self._encoder, *job)

    def close(self):
        pass


class ProcessWorker(ThreadWorker):
    def __init__(self, stage, needs_content):
        super().__init__(stage, needs_content)
        self._staging = create_memory_file(CHUNK_SIZE * needs_content)
        self._connection, child_connection = multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        self._process = context.Process(target=self._serve_jobs, args=(child_connection,))
        self._process.start()

    def run_job(self, content, offset, version_index):
        copy_bytes(self._staging.view, content[: self._staging.size])
        self._connection.send_bytes(b"%d %d" % (offset, version_index))
        return self._connection.recv_bytes()

    def close(self):
        self._connection.send_bytes(b"")
        self._process.join()

    def _serve_jobs(self, connection):
        while job := connection.recv_bytes():
            connection.send_bytes(super().run_job(self._staging.view, *map(int, job.split())))


def measure_stage(workload, stage, worker_class, worker_count, is_pinned):
    """Return the median GB/s, and the CPU milliseconds per GB."""

    def run_job(offset, version_index):
        content = workload.versions[version_index][offset:][:CHUNK_SIZE]
        (worker := idle_workers.get()).run_job(content, offset, version_index)
        idle_workers.put(worker)

    def pin_thread():
        os.sched_setaffinity(0, {next(cores)})

    cores = itertools.cycle(os.sched_getaffinity(0))
    start_cpu_seconds, idle_workers, durations = sum(os.times()[:4]), queue.SimpleQueue(), []
    for _ in range(worker_count):
        idle_workers.put(worker_class(stage, stage == workload.encode_chunk))
    with ThreadPoolExecutor(worker_count, initializer=pin_thread if is_pinned else None) as pool:
        for round_number in range(1, ROUND_COUNT + 1):
            time.sleep(0.3)  # Publishes start on idle cores.
            start_seconds = time.perf_counter()
            list(pool.map(run_job, workload.offsets, itertools.repeat(round_number % 2)))
            durations.append(time.perf_counter() - start_seconds)
    for _ in range(worker_count):
        idle_workers.get().close()
    size_gb, cpu_seconds = len(workload.base) / 1e9, sum(os.times()[:4]) - start_cpu_seconds
    return size_gb / statistics.median(durations[1:]), 1e3 * cpu_seconds / ROUND_COUNT / size_gb


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--worker-counts", type=int, nargs="+", default=[8])
    options = parser.parse_args()
    workload = Workload(options.size_mib * MIB, options.changed_fraction)
    variants = {
        "threads": (ThreadWorker, False),
        "pinned": (ThreadWorker, True),
        "processes": (ProcessWorker, False),
    }
    print("GB/s (CPU ms per GB):", *variants)
    for code in ("numpy", "kernels"):
        if code == "kernels":
            loader.load_kernels()
        for stage in (workload.encode_chunk, workload.rebuild_chunk):
            for count in options.worker_counts:
                rates = [
                    measure_stage(workload, stage, kind, count, is_pinned)
                    for kind, is_pinned in variants.values()
                ]
                print(
                    code,
                    stage.__name__,
                    count,
                    *(f"{a:.1f} ({b:.0f})" for a, b in rates),
                    flush=True,
                )


if __name__ == "__main__":
    main()
