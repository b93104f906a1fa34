"""The threads and processes that rebuild chunks from small deltas, and hash large versions."""

import functools
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import Any, TypeVar

from weightcast.config import GIB, MIB
from weightcast.format.codec_pool import CodecPool
from weightcast.format.codec_process import SOCKETS_PER_PROCESS
from weightcast.format.manifest import Manifest
from weightcast.format.parallel import get_thread_count

# Each block releases the GIL, so more threads take more CPU time and finish no sooner.
MAX_DECODER_THREAD_COUNT = 2
# Processes cost memory and a second set of page tables. See journal/large-models.md.
MIN_SIZE_FOR_PROCESSES = 1 * GIB
MIN_CORES_FOR_PROCESSES = 3
# Every commit waits for the origins' decoders, so an origin also uses processes for smaller
# versions. Only a sparse one has chunks of this size.
MIN_ORIGIN_SIZE_FOR_PROCESSES = 128 * MIB
MIN_ORIGIN_CHUNK_SIZE_FOR_PROCESSES = 4 * MIB

ResultT = TypeVar("ResultT")

decoder_processes = CodecPool(is_background=True)  # They end with this process.
_is_origin = False


class _PartitionedExecutor(Executor):
    """One thread per socket of a decoder process. A task's first argument is its chunk index."""

    def __init__(self, process_count: int) -> None:
        self._executors = [
            ThreadPoolExecutor(SOCKETS_PER_PROCESS, "decoder") for _ in range(process_count)
        ]

    def submit(self, fn: Callable[..., ResultT], /, *args: Any, **kwargs: Any) -> Future[ResultT]:
        index: int = args[0]
        return self._executors[index % len(self._executors)].submit(fn, *args, **kwargs)


def configure_origin_decoders() -> None:
    """Apply an origin's thresholds to this process. Call it before the first download."""
    global _is_origin
    _is_origin = True


def uses_processes(manifest: Manifest) -> bool:
    is_large = manifest.total_size >= MIN_SIZE_FOR_PROCESSES or (
        _is_origin
        and manifest.total_size >= MIN_ORIGIN_SIZE_FOR_PROCESSES
        and manifest.chunk_size >= MIN_ORIGIN_CHUNK_SIZE_FOR_PROCESSES
    )
    return (
        is_large and manifest.base_extents is None and get_thread_count() >= MIN_CORES_FOR_PROCESSES
    )


def count_decoders(manifest: Manifest) -> int:
    if uses_processes(manifest):
        return get_thread_count()
    return min(MAX_DECODER_THREAD_COUNT, get_thread_count())


def start_processes(manifest: Manifest) -> CodecPool | None:
    """Return the processes if the version should use them. They may not be ready yet."""
    if not uses_processes(manifest):
        return None
    decoder_processes.start_processes(count_decoders(manifest))
    return decoder_processes


@functools.cache
def get_decoder_pool(thread_count: int, is_partitioned: bool) -> Executor:
    if is_partitioned:
        return _PartitionedExecutor(thread_count)
    return ThreadPoolExecutor(thread_count, "decoder")
