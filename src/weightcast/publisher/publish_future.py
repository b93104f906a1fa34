"""The result of `publish_async`, whose failure is reported even if the caller drops it."""

import logging
import os
import weakref
from concurrent.futures import Future

from weightcast.errors import WeightcastError
from weightcast.publisher.request import PublishedVersion, PublishRequest

logger = logging.getLogger(__name__)


class PublishFuture(Future[PublishedVersion]):
    """Its error counts as retrieved once `result` or `exception` has delivered it."""

    def __init__(self, request: PublishRequest) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self._description = f"request_id={request.request_id}, metadata={request.metadata!r:.200}"
        self._waiting_calls: list[None] = []  # A counter that needs no lock.
        self._report: weakref.finalize[..., PublishFuture] | None = None  # Alive until retrieved.

    @property
    def has_failed(self) -> bool:
        return self._report is not None

    @property
    def has_unretrieved_error(self) -> bool:
        return not self._waiting_calls and self._report is not None and self._report.alive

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
