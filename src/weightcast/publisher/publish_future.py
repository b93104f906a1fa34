"""The result of `publish_async`, whose failure is reported even if the caller drops it."""

import concurrent.futures.thread  # noqa: F401  Registers its exit function before this module's.
import contextlib
import logging
import os
import threading
import weakref
from concurrent.futures import Future

from weightcast.errors import WeightcastError
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.system.interrupts import InterruptibleCondition, Latch

logger = logging.getLogger(__name__)
_futures: list["PublishFuture"] = []  # Those whose threads have not ended.


class PublishFuture(Future[PublishedVersion]):
    """Its error counts as retrieved once `result` or `exception` has delivered it."""

    def __init__(self, request: PublishRequest) -> None:
        super().__init__()
        self._condition = InterruptibleCondition()
        self.request = request
        self.thread: threading.Thread | None = None  # It sets the outcome, and runs the callbacks.
        self.has_thread_ended = Latch()
        self.set_running_or_notify_cancel()
        _futures.append(self)
        self._description = f"request_id={request.request_id}, metadata={request.metadata!r:.200}"
        self._waiting_calls: list[None] = []  # A counter that needs no lock.
        self._report: weakref.finalize[..., PublishFuture] | None = None  # Alive until retrieved.

    @property
    def is_locked_by_caller(self) -> bool:
        """True in a signal handler that has interrupted a method of this future."""
        return bool(self._condition._is_owned())  # type: ignore[attr-defined]

    @property
    def has_failed(self) -> bool:
        return self._report is not None

    @property
    def has_unretrieved_error(self) -> bool:
        return not self._waiting_calls and self._report is not None and self._report.alive

    def record_thread_end(self) -> None:
        _futures.remove(self)
        self.has_thread_ended.set()

    def result(self, timeout: float | None = None) -> PublishedVersion:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._waiting_calls.append(None)
        try:
            error = super().exception(timeout)
            if self._report is not None:
                self._report.detach()
            return error
        finally:
            self._waiting_calls.pop()

    def set_exception(self, exception: BaseException | None) -> None:
        message = f"publish_async({self._description}) failed: {exception!r}"
        if self.request.is_cancelled:  # The caller has got the interrupt instead of this future.
            return super().set_exception(exception)
        # The last resort: it runs when the future is collected, or when the interpreter exits.
        self._report = weakref.finalize(self, _raise_in_owner, message, os.getpid())
        super().set_exception(exception)
        if self.has_unretrieved_error:
            logger.error("publish_async failed: error=%r request=%r", exception, self._description)

    def retrieve_error(self) -> WeightcastError:
        """Return the error for a later call to raise, with the class of the original if it can."""
        error = self.exception()
        cause = str(error) if isinstance(error, WeightcastError) else repr(error)
        error_class = type(error) if isinstance(error, WeightcastError) else WeightcastError
        later_error = error_class(f"an earlier publish_async({self._description}) failed: {cause}")
        later_error.__cause__ = error
        return later_error


def _raise_in_owner(message: str, owner_process_id: int) -> None:
    if os.getpid() == owner_process_id:
        raise WeightcastError(message)


def _wait_for_publishes() -> None:
    """A publish needs the thread pools, which the interpreter stops before it joins threads."""
    for future in list(_futures):
        future.has_thread_ended.wait()


os.register_at_fork(after_in_child=_futures.clear)
with contextlib.suppress(RuntimeError):  # The interpreter is already exiting.
    threading._register_atexit(_wait_for_publishes)  # type: ignore[attr-defined]
