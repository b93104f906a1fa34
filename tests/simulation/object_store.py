"""An S3 bucket in memory. It replaces the storage library, beneath the product's `Bucket`.

A request takes effect at one instant, in a kernel callback, and nothing cancels it once it is
sent. So a write can take effect after its caller has timed out, retried or died.
"""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import partial
from types import SimpleNamespace
from typing import Any

import obstore.store
from obstore.exceptions import AlreadyExistsError, GenericError

from tests.simulation.kernel import Machine, Process, Thread, kernel
from tests.simulation.network import MAX_RETRANSMISSION_SECONDS, network

ARCHIVE_URL = "s3://simulated/run"
OBJECT_OVERHEAD_BYTES = 512  # So that a full store also refuses an empty object.
MEAN_LATENCY_SECONDS = 0.004  # Each way.
FIRST_BACKOFF_SECONDS = 0.1

# Gets the writer, the path and its previous content, right after a write or a removal.
WriteObserver = Callable[[Process | None, str, bytes | None], None]


@dataclass(eq=False)
class Impairment:
    """A fault of the requests that `machines` send. The defaults change nothing."""

    machines: list[Machine]
    path_part: str = ""  # It affects only the paths that contain this.
    is_write_only: bool = False
    refusal_probability: float = 0.0  # Status 503, without an effect.
    lost_reply_probability: float = 0.0  # The connection breaks after the effect.
    # The connection breaks at once or the request times out, and its effect comes later.
    delayed_write_probability: float = 0.0
    max_write_delay_seconds: float = 0.0
    holds_writes: bool = False  # Delayed writes take effect only when the impairment ends.
    resets_held_writes: bool = False  # Their connections break. Otherwise they time out.
    latency_seconds: float = 0.0  # Added on average, each way.
    held_writes: list[Callable[[], None]] = field(default_factory=list)


def get_path_prefix(url: str) -> str:
    """Return what precedes the paths of a model's archive. The default model's have no prefix."""
    return f"{url}/".removeprefix(f"{ARCHIVE_URL}/")


class _ConnectionError(GenericError):
    """The library repeats the request."""


class ObjectStore:
    def __init__(self, machine: Machine) -> None:
        """A partition or a power loss of `machine` makes requests time out."""
        self.machine = machine
        self.objects: dict[str, bytes] = {}
        self.write_times: dict[str, datetime] = {}  # In whole seconds, as on S3.
        self.capacity_bytes: int | None = None
        self.impairments: list[Impairment] = []
        self.observers: list[WriteObserver] = []
        self.late_write_count = 0  # Those that took effect after their request had ended.
        obstore.store.from_url = lambda url, client_options, retry_config: _Client(
            self, get_path_prefix(url), client_options["read_timeout"], retry_config
        )

    @property
    def used_bytes(self) -> int:
        return sum(len(content) + OBJECT_OVERHEAD_BYTES for content in self.objects.values())

    @contextlib.contextmanager
    def add_impairment(self, impairment: Impairment) -> Iterator[None]:
        self.impairments.append(impairment)
        yield
        self.impairments.remove(impairment)
        for apply_write in impairment.held_writes:
            kernel.call_later(kernel.generator.expovariate(1 / MEAN_LATENCY_SECONDS), apply_write)

    def write_object(self, writer: Process | None, path: str, content: bytes, mode: str) -> None:
        if mode == "create" and path in self.objects:
            raise AlreadyExistsError(f"{path} already exists")
        if self.capacity_bytes is not None and (
            self.used_bytes + len(content) + OBJECT_OVERHEAD_BYTES > self.capacity_bytes
        ):
            raise GenericError("status code: 507 Insufficient Storage")
        previous, self.objects[path] = self.objects.get(path), content
        self.write_times[path] = datetime.fromtimestamp(int(kernel.now_seconds), UTC)
        for observer in self.observers:
            observer(writer, path, previous)

    def remove_objects(self, writer: Process | None, paths: list[str]) -> None:
        for path in filter(self.objects.__contains__, paths):
            previous = self.objects.pop(path)
            for observer in self.observers:
                observer(writer, path, previous)

    def read_object(self, path: str) -> bytes:
        if path not in self.objects:
            raise FileNotFoundError(path)
        return self.objects[path]

    def list_paths(self, prefix: str) -> list[str]:
        return sorted(path for path in self.objects if path.startswith(f"{prefix}/"))


class _Request:
    """One attempt, from the calling thread to the store and back."""

    def __init__(self, store: ObjectStore, operation: Callable[[], Any], is_write: bool) -> None:
        self._store, self._operation, self._is_write = store, operation, is_write
        self._process, self._machine = kernel.process, kernel.process.machine
        self._latency_seconds = MEAN_LATENCY_SECONDS
        self._is_reply_lost = self._has_ended = False
        self._outcomes: list[tuple[Any, Exception | None]] = []
        self._waiters: list[Thread] = []

    def send(self, path: str, timeout_seconds: float) -> Any:
        draw, delayed_by = kernel.generator.random, None
        for item in self._store.impairments:
            is_affected = self._machine in item.machines and item.path_part in path
            if is_affected and (self._is_write or not item.is_write_only):
                self._latency_seconds += item.latency_seconds
                self._is_reply_lost |= draw() < item.lost_reply_probability
                if draw() < item.refusal_probability:
                    self._operation, self._is_write = self._refuse, False
                if self._is_write and draw() < item.delayed_write_probability:
                    delayed_by = item
        if delayed_by is None:
            self._transmit(self._machine, self._store.machine, self._apply)
        else:
            self._transmit(self._machine, self._store.machine, partial(self._delay, delayed_by))
        has_outcome = kernel.wait_until(lambda: self._outcomes, self._waiters, timeout_seconds)
        self._has_ended = True
        if not has_outcome:
            raise GenericError("operation timed out")
        result, error = self._outcomes[0]
        if error is not None:
            raise error
        return result

    def _refuse(self) -> None:
        raise _ConnectionError("status code: 503 Service Unavailable")

    def _transmit(self, source: Machine, destination: Machine, deliver: Callable[[], None]) -> None:
        """A blocked packet is retransmitted while the caller waits."""
        if network.is_reachable(source, destination):
            kernel.call_later(kernel.generator.expovariate(1 / self._latency_seconds), deliver)
        elif self._process.is_alive and not self._has_ended:
            retransmit = partial(self._transmit, source, destination, deliver)
            kernel.call_later(MAX_RETRANSMISSION_SECONDS, retransmit)

    def _delay(self, impairment: Impairment) -> None:
        if impairment.holds_writes and impairment in self._store.impairments:
            impairment.held_writes.append(self._apply)
            if impairment.resets_held_writes:
                self._receive(None, _ConnectionError("connection reset"))
            return
        kernel.call_later(
            kernel.generator.uniform(0, impairment.max_write_delay_seconds), self._apply
        )
        if kernel.generator.random() < 0.5:
            self._receive(None, _ConnectionError("connection reset"))

    def _apply(self) -> None:
        result = error = None
        try:
            result = self._operation()
        except (GenericError, AlreadyExistsError, FileNotFoundError) as operation_error:
            error = operation_error
        if self._is_write and error is None and (self._has_ended or not self._process.is_alive):
            self._store.late_write_count += 1
        if self._is_reply_lost:
            result, error = None, _ConnectionError("connection reset")
        self._transmit(self._store.machine, self._machine, partial(self._receive, result, error))

    def _receive(self, result: Any, error: Exception | None) -> None:
        self._outcomes.append((result, error))
        kernel.wake_all(self._waiters)


class _Client:
    """The part of `obstore.store.S3Store` that the product uses. Its calls block.

    In a kernel callback, and inside `access_directly`, they take effect at once.
    """

    def __init__(
        self, store: ObjectStore, prefix: str, timeout: timedelta, retries: dict[str, Any]
    ) -> None:
        self._store, self._prefix = store, prefix
        self._timeout_seconds = timeout.total_seconds()
        self._retry_seconds = retries["retry_timeout"].total_seconds()
        self._max_retry_count = retries["max_retries"]

    def put(
        self,
        path: str,
        content: bytes | Iterable[bytes],
        *,
        mode: str = "overwrite",
        use_multipart: bool = False,
    ) -> None:
        content = content if isinstance(content, bytes) else b"".join(content)
        write = partial(self._store.write_object, _get_caller(), self._prefix + path, content, mode)
        self._call(path, write, is_write=True)

    def delete(self, paths: str | list[str]) -> None:
        if paths := [paths] if isinstance(paths, str) else paths:
            remove = partial(
                self._store.remove_objects, _get_caller(), [self._prefix + path for path in paths]
            )
            self._call(paths[0], remove, is_write=True)

    def get(self, path: str) -> SimpleNamespace:
        content = self._call(path, partial(self._store.read_object, self._prefix + path))
        return SimpleNamespace(bytes=lambda: content)

    def get_range(self, path: str, *, start: int, length: int) -> bytes:
        if start >= len(content := self.get(path).bytes()):
            raise GenericError("status code: 416 Range Not Satisfiable")
        return content[start : start + length]

    def list(
        self, prefix: str, offset: str | None, chunk_size: int
    ) -> Iterator[list[dict[str, Any]]]:
        """Each page is a request, so a listing is no snapshot."""

        def list_page(last_path: str) -> list[dict[str, Any]]:
            paths = [path for path in self._list_paths(prefix) if path > last_path]
            objects, write_times = self._store.objects, self._store.write_times
            return [
                {"path": path, "size": len(objects[key]), "last_modified": write_times[key]}
                for path in paths[:chunk_size]
                for key in [self._prefix + path]
            ]

        yield (page := self._call(prefix, partial(list_page, offset or "")))
        while len(page) == chunk_size:
            yield (page := self._call(prefix, partial(list_page, page[-1]["path"])))

    def list_with_delimiter(self, prefix: str) -> dict[str, Any]:
        paths = self._call(prefix, partial(self._list_paths, prefix))
        parts = (path[len(prefix) + 1 :].partition("/") for path in paths)
        return {"common_prefixes": sorted({f"{prefix}/{name}" for name, _, rest in parts if rest})}

    def _list_paths(self, prefix: str) -> Iterable[str]:
        return [path[len(self._prefix) :] for path in self._store.list_paths(self._prefix + prefix)]

    def _call(self, path: str, operation: Callable[[], Any], *, is_write: bool = False) -> Any:
        if kernel.thread is None:
            return operation()
        kernel.enter_system_call()
        deadline_seconds = kernel.now_seconds + self._retry_seconds
        backoff_seconds = FIRST_BACKOFF_SECONDS
        for retry_count in itertools.count():
            try:
                return _Request(self._store, operation, is_write).send(path, self._timeout_seconds)
            except _ConnectionError as error:
                kernel.record_trace(path.encode())
                if kernel.now_seconds > deadline_seconds or retry_count == self._max_retry_count:
                    raise GenericError(str(error)) from None
            kernel.sleep(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, 1.0)


def _get_caller() -> Process | None:
    return kernel.process if kernel.thread else None


@contextlib.contextmanager
def access_directly() -> Iterator[None]:
    """Let a check use the product's readers of the store, while no other thread runs."""
    thread, kernel.thread = kernel.thread, None
    try:
        yield
    finally:
        kernel.thread = thread
