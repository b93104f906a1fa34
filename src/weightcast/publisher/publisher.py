"""The learner's API."""

import contextlib
import functools
import itertools
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from weightcast.config import MIB, TlsConfig, load_config
from weightcast.errors import ConfigurationError, WeightcastError
from weightcast.fleet.readiness import wait_for_fleet
from weightcast.format.manifest import Manifest
from weightcast.kernels.loader import start_loading_kernels
from weightcast.publisher.call_guard import CallGuard
from weightcast.publisher.comparison import Comparison
from weightcast.publisher.metrics import PublisherMetrics
from weightcast.publisher.publish_future import PublishFuture
from weightcast.publisher.ranks.rank_group import RankGroup
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.publisher.reservation import PublishReservation
from weightcast.publisher.session import PublishSession
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.system.loop_thread import LoopThread
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.file_selection import FilePatterns, Patterns
from weightcast.tensors.input_files import PathLike
from weightcast.tensors.partitioning import Partitioning

Weights = PathLike | Mapping[str, Any] | Iterable[tuple[str, Any]]
ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

MIN_SIZE_FOR_KERNELS = 64 * MIB
MIN_SPOOLED_SIZE_FOR_KERNELS = 1024 * MIB  # That caller is short of memory.


def _guard_call(
    method: Callable[Concatenate["Publisher", ParametersT], ResultT],
) -> Callable[Concatenate["Publisher", ParametersT], ResultT]:
    @functools.wraps(method)
    def call_method(
        self: "Publisher", /, *arguments: ParametersT.args, **options: ParametersT.kwargs
    ) -> ResultT:
        with self._call_guard.enter_call(lambda: self._close(raises_unretrieved_error=False)):
            return method(self, *arguments, **options)

    return call_method


class Publisher:
    """Publishes versions, one at a time, from any thread. Keep one for the whole training run.

        with weightcast.Publisher() as publisher:
            published = publisher.publish(model.state_dict(), metadata={"step": 120})

    Arguments override the `WEIGHTCAST_*` environment variables. It holds one copy of the weights
    in memory. An iterator's copies are in `spool_directory` (default: the temporary directory).
    Unless `preallocate` is false, the first publish of a large model prepares faster later ones.

    For replicas of several hosts, `partition_count` spreads whole tensors evenly over partitions.
    `partition_of` chooses instead: it takes a tensor's published name, and returns an index.
    """

    _group = RankGroup()

    def __init__(
        self,
        origins: str | Sequence[str] | None = None,
        *,
        publish_token: str | None = None,
        fleet_token: str | None = None,
        tls: TlsConfig | None = None,
        spool_directory: PathLike | None = None,
        preallocate: bool = True,
        partition_count: int | None = None,
        partition_of: Callable[[str], int] | None = None,
    ) -> None:
        partitioning = Partitioning(partition_count, partition_of)
        config = load_config(origins, publish_token=publish_token, fleet_token=fleet_token, tls=tls)
        if spool_directory is not None and not os.path.isdir(spool_directory):
            raise ConfigurationError(f"spool_directory={spool_directory} is not a directory")
        self._config = config
        self._session = PublishSession(config, self._group)
        self.metrics = PublisherMetrics(self._session)
        self._snapshots = SnapshotFactory(
            None if spool_directory is None else os.fspath(spool_directory),
            partitioning=partitioning,
        )
        self._snapshots.memory_pool.max_free_versions = 0
        self._publish_lock = threading.Lock()  # Held from the snapshot until the outcome.
        self._call_guard = CallGuard()
        self._call_indexes = itertools.count()
        self._async_publishes: dict[PublishFuture, threading.Thread] = {}  # Until checked.
        self._should_preallocate = preallocate
        self._preallocation: threading.Thread | None = None
        self._resources = contextlib.ExitStack()
        for resource in (self._snapshots, self._session):
            self._resources.callback(resource.close)
        # Frees an unclosed Publisher. The garbage collector may run on its own loop's thread.
        self._finalizer = weakref.finalize(self, _close_in_background, self._resources, os.getpid())
        self._finalizer.atexit = False
        self._process_id = os.getpid()
        self._is_closed = False

    @property
    def encoded_bytes(self) -> int:
        """The size of the chunks after encoding, over all publishes."""
        return self._session.encoded_bytes

    @property
    def uploaded_bytes(self) -> int:
        """The bytes sent so far. A chunk that a slow origin delays is also sent to the others."""
        return self._session.uploaded_bytes

    def get_uploaded_fraction(self) -> float:
        """Return how much of the publish in progress the origins have taken, from 0 to 1."""
        return self._session.get_uploaded_fraction()

    @_guard_call
    def publish(
        self,
        weights: Weights,
        metadata: Mapping[str, Any] | None = None,
        *,
        allow_schema_change: bool = False,
        timeout_seconds: float | None = None,
        request_id: str | None = None,
        extra_files: PathLike | None = None,
        include: Patterns = None,
        exclude: Patterns = None,
        dtype: object = None,
        keep_dtype: Patterns = None,
    ) -> PublishedVersion:
        """Return once a majority of the origins has stored the version durably.

        `weights` is a path, or a mapping or iterable of name and tensor; it must not change until
        this returns. `extra_files` is a directory whose configuration and tokenizer join the
        version. Of a directory, only a model's files are published; `include` patterns add others,
        and `exclude` patterns remove files. `dtype` casts the floating-point tensors, except those
        whose names match a `keep_dtype` pattern. Every error but PublishOutcomeUnknownError means
        that this call published nothing; a retry with the same `request_id` publishes once.
        """
        request = PublishRequest(
            next(self._call_indexes),
            metadata,
            allow_schema_change,
            timeout_seconds,
            request_id,
            FilePatterns.from_arguments(include, exclude),
            TensorCast.from_arguments(dtype, keep_dtype),
        )
        reservation = PublishReservation(self._publish_lock)
        try:
            self._start_publish(weights, extra_files, request, reservation, is_async=False)
            return self._finish_publish(request, reservation, None)
        finally:
            reservation.release()
            self.metrics.record_call(request)

    @_guard_call
    def publish_async(
        self,
        weights: Weights,
        metadata: Mapping[str, Any] | None = None,
        *,
        allow_schema_change: bool = False,
        timeout_seconds: float | None = None,
        request_id: str | None = None,
        extra_files: PathLike | None = None,
        include: Patterns = None,
        exclude: Patterns = None,
        dtype: object = None,
        keep_dtype: Patterns = None,
    ) -> Future[PublishedVersion]:
        """Like `publish`, but return as soon as the weights are read and may change again.

        It first waits for the previous publish. Malformed input raises here; every other error is
        in the future, which cannot be cancelled. An error that the caller does not retrieve is
        logged, and raised by `close` or by the next publish call, which then publishes nothing.
        """
        request = PublishRequest(
            next(self._call_indexes),
            metadata,
            allow_schema_change,
            timeout_seconds,
            request_id,
            FilePatterns.from_arguments(include, exclude),
            TensorCast.from_arguments(dtype, keep_dtype),
        )
        reservation, future = PublishReservation(self._publish_lock), PublishFuture(request)

        def finish_publish() -> None:
            if not reservation.take_ownership():
                return
            try:
                published = self._finish_publish(request, reservation, comparison)
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(published)

        thread = threading.Thread(target=finish_publish, name="weightcast-publish")
        try:
            comparison = self._start_publish(
                weights, extra_files, request, reservation, is_async=True
            )
            self._async_publishes[future], has_thread = thread, False
            with contextlib.suppress(RuntimeError):  # At the thread limit, or at exit.
                thread.start()
                has_thread = True
            if comparison is not None:
                comparison.run()
            if not has_thread:
                finish_publish()
        except BaseException as error:
            if reservation.take_ownership():
                self._async_publishes.pop(future, None)
                reservation.release()
            elif comparison is not None and comparison.fail_upload(error):
                future.add_done_callback(lambda _: future.exception())  # The caller gets it now.
            raise
        self.metrics.record_call(request)
        return future

    def wait_for_fleet(
        self, version: int, fraction: float = 1.0, timeout_seconds: float = 60.0
    ) -> None:
        """Return once `fraction` of the connected workers admits `version` or a newer one.

        Raises VersionLoadError if their engines fail on it, or else OperationTimeoutError. Both
        give the workers' causes. A worker that drains or keeps an old version is not counted.
        """
        with contextlib.closing(LoopThread()) as loop:
            loop.run(wait_for_fleet(self._config, version, fraction, timeout_seconds))

    def close(self) -> None:
        """Wait for the publish in progress, then free the connections and the copies.

        Raises the error of a `publish_async` if the caller has not retrieved it. In a signal
        handler that has interrupted a publish call, it returns at once, and that call closes.
        """
        self._close(raises_unretrieved_error=True, waits_for_hosts=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *exception_info: object) -> None:
        self._close(
            raises_unretrieved_error=error_type in (None, SystemExit),
            waits_for_hosts=error_type is None,
        )

    def _close(self, *, raises_unretrieved_error: bool, waits_for_hosts: bool = False) -> None:
        if os.getpid() != self._process_id or self._call_guard.defer_close():
            return
        with self._call_guard.enter_call(close=lambda: None), self._publish_lock:
            if not self._is_closed:
                self._is_closed = True
                self._wait_for_preallocation()
                self._finalizer.detach()
                with contextlib.closing(self._group), self._resources:
                    if waits_for_hosts:
                        self._session.wait_for_hosts()
        self._wait_for_futures(timeout_seconds=None)
        if raises_unretrieved_error:
            _raise_unretrieved_error(list(self._async_publishes))

    def _start_publish(
        self,
        weights: Weights,
        extra_files: PathLike | None,
        request: PublishRequest,
        reservation: PublishReservation,
        *,
        is_async: bool,
    ) -> Comparison | None:
        """Take the lock and lay out the weights. The caller releases `reservation`.

        With `is_async`, it copies them, unless it returns a comparison for the caller to run.
        """
        if os.getpid() != self._process_id:
            raise ConfigurationError("a Publisher cannot be used after fork; create a new one")
        self._wait_for_futures(request.remaining_seconds)
        if not reservation.acquire_lock(request.remaining_seconds):
            raise request.create_timeout_error("the previous publish has not finished")
        if self._is_closed:
            raise ConfigurationError("this Publisher is closed")
        with self._group.disconnect_on_local_error():
            self._check_request(request)
            self._wait_for_preallocation()
            reservation.snapshot = snapshot = self._create_snapshot(weights, extra_files, request)
            self._prepare_later_publishes(snapshot)
            comparison = self._session.plan_comparison(snapshot, request) if is_async else None
            if is_async and comparison is None:
                self._group.run_on_all(snapshot.copy_all, None, request)
        return comparison

    def _wait_for_futures(self, timeout_seconds: float | None) -> None:
        """A future gets its outcome after the lock is released, so that callbacks may publish."""
        for thread in list(self._async_publishes.values()):
            if thread.is_alive() and thread is not threading.current_thread():
                thread.join(timeout_seconds)

    def _check_request(self, request: PublishRequest) -> None:
        """Raise for invalid arguments, or for an earlier failure that no rank has retrieved."""
        futures = [future for future in list(self._async_publishes) if future.done()]

        def has_retrieved_error() -> bool:
            request.validate_arguments()
            failed_futures = [future for future in futures if future.has_failed]
            return bool(failed_futures) and not any(f.has_unretrieved_error for f in failed_futures)

        if any(self._group.run_on_all(has_retrieved_error, bool, request)):
            for future in futures:
                future.exception()
        self._group.run_on_all(lambda: _raise_unretrieved_error(futures), None, request)
        for future in futures:
            del self._async_publishes[future]

    def _create_snapshot(
        self, weights: Weights, extra_files: PathLike | None, request: PublishRequest
    ) -> Snapshot:
        snapshot = self._snapshots.create_snapshot(
            weights, extra_files, request.file_patterns, request.cast
        )
        request.scale_default_timeout(snapshot.data.manifest.total_size)
        return snapshot

    def _finish_publish(
        self,
        request: PublishRequest,
        reservation: PublishReservation,
        comparison: Comparison | None,
    ) -> PublishedVersion:
        assert reservation.snapshot is not None, "the publish has not started"
        try:
            with self._group.disconnect_on_local_error():
                entry = self._session.publish(reservation.snapshot, request, comparison)
        except BaseException:
            self.metrics.record_failure()
            raise
        else:
            self.metrics.record_commit(request, entry.version)
            return PublishedVersion.from_entry(entry)
        finally:
            reservation.release()

    def _prepare_later_publishes(self, snapshot: Snapshot) -> None:
        min_size = MIN_SPOOLED_SIZE_FOR_KERNELS if snapshot.is_spooled else MIN_SIZE_FOR_KERNELS
        if self._should_preallocate and snapshot.local_manifest.total_size >= min_size:
            start_loading_kernels()
        if snapshot.data.files and not snapshot.is_spooled:  # It has the shards of other ranks.
            self._keep_second_copy(snapshot.local_manifest)

    def _keep_second_copy(self, manifest: Manifest) -> None:
        pool = self._snapshots.memory_pool

        def allocate_files() -> None:
            with contextlib.suppress(WeightcastError):  # The next publish retries, and reports it.
                pool.prepare(manifest)

        is_first_call, pool.max_free_versions = not pool.max_free_versions, 1
        if is_first_call and self._should_preallocate and not self._session.has_base:
            thread = threading.Thread(target=allocate_files)
            with contextlib.suppress(RuntimeError):  # It is only an optimization.
                thread.start()
                self._preallocation = thread

    def _wait_for_preallocation(self) -> None:
        if self._preallocation is not None:
            self._preallocation.join()


def _raise_unretrieved_error(futures: list[PublishFuture]) -> None:
    for future in futures:
        if future.has_unretrieved_error:
            raise future.retrieve_error()


def _close_in_background(resources: contextlib.ExitStack, owner_process_id: int) -> None:
    if os.getpid() == owner_process_id:
        with contextlib.suppress(RuntimeError):  # The interpreter is exiting.
            threading.Thread(target=resources.close, daemon=True).start()
