"""The publisher's encoder threads, and their buffers."""

from collections.abc import Callable, Sequence

from weightcast.format.manifest import ChunkRange
from weightcast.kernels.loader import get_kernels
from weightcast.publisher.window_encoder import ChunkResult, WindowEncoder, WindowJob
from weightcast.system.control_group import get_core_count
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT, run_in_parallel
from weightcast.system.threads import ThreadPool

MAX_ENCODER_COUNT = 16  # More threads are slower, because they queue for the GIL.


class EncoderPool:
    """Thread-safe."""

    def __init__(self) -> None:
        self._idle_encoders: list[WindowEncoder] = []
        # Threads that wait for the network must leave enough for a comparison.
        self._threads = ThreadPool(2 * MAX_ENCODER_COUNT, "weightcast-encoder")

    def run_in_parallel(
        self,
        function: Callable[[ChunkRange], object],
        windows: Sequence[ChunkRange],
        max_thread_count: int = MAX_ENCODER_COUNT,
    ) -> None:
        useful_count = MAX_ENCODER_COUNT if get_kernels() else MAX_CODING_THREAD_COUNT
        thread_count = min(get_core_count(), useful_count, max_thread_count)
        run_in_parallel(function, windows, thread_count, self._threads)

    def run_job(self, job: WindowJob) -> list[ChunkResult]:
        try:
            encoder = self._idle_encoders.pop()
        except IndexError:
            encoder = WindowEncoder()
        results = encoder.encode_window(job)
        self._idle_encoders.append(encoder)
        return results

    def close(self) -> None:
        self._threads.shutdown(wait=False)
        self._idle_encoders.clear()
