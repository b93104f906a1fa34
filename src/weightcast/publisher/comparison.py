"""The step of `publish_async` that blocks the learner: the base becomes the new version.

It never waits for the network. The upload begins beside it, and takes its deltas afterward.
"""

import threading

import msgspec

from weightcast.errors import WeightcastError
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.publisher.base import Base
from weightcast.publisher.encoder_pool import MAX_ENCODER_COUNT, EncoderPool
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.system.parallel import MAX_THREAD_COUNT


class Comparison:
    """`snapshot` has borrowed the files of `base`. The learner's call waits for `run`."""

    def __init__(
        self,
        snapshot: Snapshot,
        base: Base,
        manifest: Manifest,
        windows: list[ChunkRange],
        encoders: EncoderPool,
        *,
        allows_dense_deltas: bool,
    ) -> None:
        self.manifest = manifest
        self._snapshot = snapshot
        self._base = base
        self._encoders = encoders
        self._allows_dense_deltas = allows_dense_deltas
        self._results: dict[ChunkRange, list[ChunkResult]] = {}
        self._windows = windows
        self._has_ended = threading.Event()
        self._error: WeightcastError | None = None
        self._is_stopped = False
        self._run_lock = threading.Lock()

    def run(self, request: PublishRequest) -> None:
        """Afterward the caller may change its weights. If it raises, the upload fails too."""

        def compare_window(window: ChunkRange) -> None:
            if request.is_cancelled:
                raise request.create_timeout_error("the call was interrupted")
            self._compare_window(window)

        thread_count = MAX_ENCODER_COUNT if self.manifest.is_sparse else MAX_THREAD_COUNT
        try:
            with self._run_lock:
                self._encoders.run_in_parallel(compare_window, self._windows, thread_count)
                if not self._is_stopped:
                    self._snapshot.detach_source()
        except BaseException as error:
            error_class = type(error) if isinstance(error, WeightcastError) else WeightcastError
            self._error = error_class(
                f"nothing was published: reading the weights raised {error!r}"
            )
            raise
        finally:
            self._has_ended.set()

    def take_results(self, window: ChunkRange) -> list[ChunkResult]:
        """Call it after `wait_until_complete`."""
        return self._results.pop(window)

    def wait_until_complete(self, request: PublishRequest) -> None:
        if not self._has_ended.wait(request.remaining_seconds):
            raise request.create_timeout_error("the weights are still being compared")
        if self._error is not None:
            raise self._error

    def stop(self) -> None:
        """Return once nothing writes to the base."""
        self._is_stopped = True
        with self._run_lock:
            self._results.clear()

    def _compare_window(self, window: ChunkRange) -> None:
        if self._is_stopped:
            return
        manifest = self.manifest
        job = self._snapshot.create_job(window, manifest, self._base, self._allows_dense_deltas)
        job = msgspec.structs.replace(
            job, defers_full_chunks=True, is_probably_dense=not manifest.is_sparse
        )
        results = self._encoders.run_job(job)
        self._base.add_uncommitted_deltas(window, manifest.chunk_size, results)
        self._results[window] = results
