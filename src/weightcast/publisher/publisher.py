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

from weightcast.config import DEFAULT_MODEL, MIB, TlsConfig, load_config
from weightcast.errors import ConfigurationError, OperationTimeoutError, WeightcastError
from weightcast.fleet.readiness import wait_for_fleet
from weightcast.format.manifest import Manifest
from weightcast.kernels.loader import start_loading_kernels
from weightcast.publisher.call_guard import CallGuard
from weightcast.publisher.confirmation import DEFAULT_TRUST_HOSTS
from weightcast.publisher.metrics import PublisherMetrics
from weightcast.publisher.pipeline import Pipeline
from weightcast.publisher.publish_future import PublishFuture
from weightcast.publisher.ranks.rank_group import RankGroup
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.publisher.reservation import PublishReservation
from weightcast.publisher.session import PublishSession
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.system.interrupts import call_uninterrupted, is_in_logging_call
from weightcast.system.loop_thread import run_blocking
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.file_selection import FilePatterns, Patterns
from weightcast.tensors.input_files import PathLike
from weightcast.tensors.partitioning import Partitioning

Weights = PathLike | Mapping[str, Any] | Iterable[tuple[str, Any]]
ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

MIN_SIZE_FOR_KERNELS = 64 * MIB
MIN_SPOOLED_SIZE_FOR_KERNELS = 1024 * MIB  # That caller is short of memory.
CLOSE_MARGIN_SECONDS = 90.0  # Beyond a publish's timeout. A request to the storage may take 60 s.


def _guard_call(
    method: Callable[Concatenate["Publisher", ParametersT], ResultT],
) -> Callable[Concatenate["Publisher", ParametersT], ResultT]:
    @functools.wraps(method)
    def call_method(
        self: "Publisher", /, *arguments: ParametersT.args, **options: ParametersT.kwargs
    ) -> ResultT:
        close = functools.partial(self._close, raises_unretrieved_error=False)
        return self._call_guard.run_call(lambda: method(self, *arguments, **options), close)

    return call_method


class Publisher:
    """Publishes versions, one at a time, from any thread. Keep one for the whole training run.

        with weightcast.Publisher() as publisher:
            published = publisher.publish(model.state_dict(), metadata={"step": 120})

    Arguments override the `WEIGHTCAST_*` environment variables. It holds one copy of the weights
    in memory. An iterator's copies are in `spool_directory` (default: the temporary directory).
    Unless `preallocate` is false, the first publish of a large model prepares faster later ones.

    `model` names the model, which the first valid publish creates. Each has its own versions.

    For replicas of several hosts, `partition_count` spreads whole tensors evenly over partitions.
    `partition_of` chooses instead: it takes a tensor's published name, and returns an index.

    With `quantization`, "fp8-block" or "int8-channel", each version is a quantized checkpoint of
    the weights. It needs the model's config.json.

    CUDA tensors are compared with a copy on their device, if it fits there, from the second publish
    on. `device_copy=False` never keeps one, and True always tries, on any device.

    `trust_hosts` lets a host's report replace the second hash of each delta, which saves a third of
    the CPU time. It is off because any holder of the fleet token could send that report, and so
    hide a fault of the first hash. See journal/linear-proof.md.
    """

    _group = RankGroup()

    def __init__(
        self,
        origins: str | Sequence[str] | None = None,
        *,
        model: str = DEFAULT_MODEL,
        publish_token: str | None = None,
        fleet_token: str | None = None,
        tls: TlsConfig | None = None,
        spool_directory: PathLike | None = None,
        preallocate: bool = True,
        partition_count: int | None = None,
        partition_of: Callable[[str], int] | None = None,
        quantization: str | None = None,
        device_copy: bool | None = None,
        trust_hosts: bool = DEFAULT_TRUST_HOSTS,
    ) -> None:
        if not isinstance(trust_hosts, bool):
            raise ConfigurationError(f"{trust_hosts=} is not a boolean")
        TensorCast.from_arguments(None, None, quantization)  # Refuses an unknown name now.
        self._quantization = quantization
        partitioning = Partitioning(partition_count, partition_of)
        config = load_config(
            origins, publish_token=publish_token, fleet_token=fleet_token, tls=tls, model=model
        )
        if spool_directory is not None and not os.path.isdir(spool_directory):
            raise ConfigurationError(f"spool_directory={spool_directory} is not a directory")
        self._config = config
        self._snapshots = SnapshotFactory(
            None if spool_directory is None else os.fspath(spool_directory),
            partitioning=partitioning,
            device_copy=device_copy,
        )
        self._session = PublishSession(config, self._group, trust_hosts=trust_hosts)
        self.metrics = PublisherMetrics(self._session, config.model)
        self._snapshots.memory_pool.max_free_versions = 0
        self._publish_lock = threading.Lock()  # Held from the snapshot until the outcome.
        self._call_guard = CallGuard()
        self._call_indexes = itertools.count()
        self._async_publishes: list[PublishFuture] = []  # Until checked.
        self._request: PublishRequest | None = None  # Of the last call that took the lock.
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
        base: tuple[str, int | str] | None = None,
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
        and `exclude` patterns remove files. `dtype` casts the floating-point tensors. Those whose
        names match a `keep_dtype` pattern are neither cast nor quantized. Every error but
        PublishOutcomeUnknownError means that this call published nothing; a retry with the same
        `request_id` publishes once.

        With `base=(MODEL, VERSION)`, the weights are a LoRA adapter of that version: a directory
        that PEFT has saved, or its state dict with adapter_config.json in `extra_files`.
        """
        request = PublishRequest(
            next(self._call_indexes),
            metadata,
            allow_schema_change,
            timeout_seconds,
            request_id,
            FilePatterns.from_arguments(include, exclude),
            TensorCast.from_arguments(dtype, keep_dtype, self._quantization),
            base,
        )
        try:
            return self._call_publish(weights, extra_files, request, self._publish_snapshot)
        finally:
            self.metrics.record_call(request)

    @_guard_call
    def publish_async(
        self,
        weights: Weights,
        metadata: Mapping[str, Any] | None = None,
        *,
        base: tuple[str, int | str] | None = None,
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
            TensorCast.from_arguments(dtype, keep_dtype, self._quantization),
            base,
        )
        future = self._call_publish(weights, extra_files, request, self._start_async_publish)
        self.metrics.record_call(request)
        return future

    def wait_for_fleet(
        self, version: int, fraction: float = 1.0, timeout_seconds: float = 60.0
    ) -> None:
        """Return once `fraction` of the connected workers admits `version` or a newer one.

        Raises VersionLoadError if their engines fail on it, or else OperationTimeoutError. Both
        give the workers' causes. A worker that drains or keeps an old version is not counted.
        For an adapter, that applies to its base, and the hosts that use it must have `version`.
        Raises VersionRevokedError if the base of its newest version is revoked.
        """
        run_blocking(wait_for_fleet(self._config, version, fraction, timeout_seconds))

    def close(self) -> None:
        """Wait for the publish in progress, then free the connections and the copies.

        Raises the error of a `publish_async` if the caller has not retrieved it. In a signal
        handler that has interrupted a publish call, `logging` or a method of the future, it returns
        at once, and the publisher closes once that call has returned.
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
        close = functools.partial(self._close_resources, waits_for_hosts=waits_for_hosts)
        if is_in_logging_call() or any(item.is_locked_by_caller for item in self._async_publishes):
            threading.Thread(target=close, name="weightcast-close", daemon=False).start()
            return
        self._call_guard.run_call(close, close=lambda: None)
        if raises_unretrieved_error:
            _raise_unretrieved_error(list(self._async_publishes))

    def _close_resources(self, *, waits_for_hosts: bool) -> None:
        reservation = PublishReservation(self._publish_lock)
        try:
            while not reservation.acquire_lock(1.0):
                if (request := self._request) and (
                    request.elapsed_seconds > request.timeout_seconds + CLOSE_MARGIN_SECONDS
                ):
                    raise OperationTimeoutError(
                        "the Publisher is not closed: the publish with "
                        f"request_id={request.request_id} has exceeded its timeout"
                    )
            if not self._is_closed:
                self._is_closed, self._request = True, None
                self._wait_for_preallocation()
                self._finalizer.detach()
                with contextlib.closing(self._group), self._resources:
                    if waits_for_hosts:
                        self._session.wait_for_hosts()
        finally:
            reservation.release()
        self._wait_for_futures(CLOSE_MARGIN_SECONDS)

    def _call_publish(
        self,
        weights: Weights,
        extra_files: PathLike | None,
        request: PublishRequest,
        publish: Callable[[PublishRequest, Snapshot, PublishReservation], ResultT],
    ) -> ResultT:
        """Take the lock, and lay out the weights on the caller's thread, which generators need.

        `publish` does the rest, and releases the reservation.
        """

        def hand_over_reservation() -> ResultT:
            reservation.is_handed_over = True
            with reservation.release_on_error(), self._group.disconnect_on_local_error(request):
                self._prepare_later_publishes(snapshot)
            return publish(request, snapshot, reservation)

        if os.getpid() != self._process_id:
            raise ConfigurationError("a Publisher cannot be used after fork; create a new one")
        self._wait_for_futures(request.remaining_seconds)
        reservation = PublishReservation(self._publish_lock)
        try:
            if not reservation.acquire_lock(request.remaining_seconds):
                raise request.create_timeout_error("the previous publish has not finished")
            if self._is_closed:
                raise ConfigurationError("this Publisher is closed")
            self._request = request
            self._check_request(request)
            self._wait_for_preallocation()
            snapshot = self._create_snapshot(weights, extra_files, request)
            reservation.snapshot = snapshot
            cancel = functools.partial(self._session.cancel_publish, request)
            return call_uninterrupted(hand_over_reservation, cancel)
        except BaseException as error:
            if self._request is request and not reservation.is_handed_over:
                self._group.abort_publish(error, request)
            raise
        finally:
            if not reservation.is_handed_over:
                reservation.release()

    def _start_async_publish(
        self, request: PublishRequest, snapshot: Snapshot, reservation: PublishReservation
    ) -> PublishFuture:
        """Return once the weights are copied, or compared with the base."""

        def copy_weights() -> None:
            if not snapshot.is_captured:
                snapshot.copy_all()

        def finish_publish() -> None:
            try:
                published = self._publish_snapshot(request, snapshot, reservation, pipeline)
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(published)
            finally:
                future.record_thread_end()

        with reservation.release_on_error(), self._group.disconnect_on_local_error(request):
            if (pipeline := self._session.plan_comparison(snapshot, request)) is None:
                self._group.run_on_all(copy_weights, None, request)
        self._async_publishes.append(future := PublishFuture(request))
        future.thread = threading.Thread(
            target=finish_publish, name="weightcast-publish", daemon=False
        )
        try:
            future.thread.start()
        except RuntimeError:  # At the thread limit, or at exit.
            future.thread = None
        try:
            if pipeline is not None:
                pipeline.compare_windows()
        except BaseException:
            future.add_done_callback(lambda _: future.exception())  # The caller gets it now.
            raise
        finally:
            if future.thread is None:
                finish_publish()
        return future

    def _wait_for_futures(self, timeout_seconds: float) -> None:
        """A future gets its outcome after the lock is released, so that callbacks may publish."""
        for future in list(self._async_publishes):
            if future.thread is not threading.current_thread():
                future.has_thread_ended.wait(timeout_seconds)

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
            self._async_publishes.remove(future)

    def _create_snapshot(
        self, weights: Weights, extra_files: PathLike | None, request: PublishRequest
    ) -> Snapshot:
        snapshot = self._snapshots.create_snapshot(
            weights, extra_files, request.file_patterns, request.cast
        )
        request.scale_default_timeout(snapshot.data.manifest.total_size)
        return snapshot

    def _publish_snapshot(
        self,
        request: PublishRequest,
        snapshot: Snapshot,
        reservation: PublishReservation,
        pipeline: Pipeline | None = None,
    ) -> PublishedVersion:
        try:
            with self._group.disconnect_on_local_error(request):
                entry = self._session.publish(snapshot, request, pipeline)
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
            thread = threading.Thread(target=allocate_files, daemon=False)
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
