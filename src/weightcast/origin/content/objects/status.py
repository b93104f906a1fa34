"""Combines the results of an origin's requests into the error that `/health` reports."""

import logging

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.errors import (
    InsufficientSpaceError,
    StorageUnavailableError,
    WeightcastError,
)

logger = logging.getLogger(__name__)


class StorageStatus:
    def __init__(self, catalog: ObjectCatalog) -> None:
        self.is_reachable = True  # As of the last heartbeat or successful scan.
        self.heartbeat_error: WeightcastError | None = None  # Of the last one.
        self._upload_error: WeightcastError | None = None  # If the last upload did not fit.
        self._catalog = catalog

    def record_error(self, error: WeightcastError) -> None:
        """Report `error` until the next successful scan."""
        if not self._catalog.storage_error:
            logger.error("cannot use the archive's storage: error=%r", str(error))
        self._catalog.storage_error = str(error)
        self._catalog.is_space_error = isinstance(error, InsufficientSpaceError)

    def record_scan(self) -> None:
        """A scan may write nothing, so it does not clear the error of a write."""
        self.is_reachable = True
        if error := self.heartbeat_error or self._upload_error:
            self.record_error(error)
        else:
            self._catalog.storage_error = ""

    def record_heartbeat(self, error: WeightcastError | None) -> None:
        self.heartbeat_error = error
        self.is_reachable = error is None or isinstance(error, InsufficientSpaceError)

    def record_stalled_heartbeat(self) -> None:
        message = f"a request to the archive {self._catalog.bucket.url} has stalled"
        self.heartbeat_error = StorageUnavailableError(message)
        self.record_error(self.heartbeat_error)

    def record_full_storage(self) -> None:
        self._upload_error = InsufficientSpaceError(
            f"the last upload did not fit in the archive {self._catalog.bucket.url}"
        )
        self.record_error(self._upload_error)

    def clear_upload_error(self) -> None:
        self._upload_error = None
