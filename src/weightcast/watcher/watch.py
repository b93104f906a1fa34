"""Publishes each checkpoint directory in which a trainer has written a marker file."""

import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import uvloop

from weightcast.config import ClusterConfig
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    InvalidMetadataError,
    InvalidWeightsError,
    LimitExceededError,
    ModelNotFoundError,
    PublisherFencedError,
    RequestConflictError,
    WeightcastError,
)
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.publisher.publisher import Publisher, Weights
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.input_files import PathLike
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.watcher.checkpoint_directory import Checkpoint
from weightcast.watcher.checkpoint_queue import CheckpointQueue

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

POLL_INTERVAL_SECONDS = 0.05
RETRY_DELAY_SECONDS = 1.0
MAX_RETRY_DELAY_SECONDS = 10.0
_FATAL_ERRORS = (
    AuthenticationError,
    ConfigurationError,
    InvalidMetadataError,
    PublisherFencedError,
)


class _Attempt(NamedTuple):
    retry_time: float = math.inf  # Infinite: the checkpoint is never tried again.
    delay_seconds: float = RETRY_DELAY_SECONDS
    message: str = ""


class WatchPublisher(Publisher):
    # It runs once a publish has opened its files. From then on, the publish detects each write.
    verify_input: Callable[[], None] | None = None

    def acquire_epoch(self) -> None:
        """Fence all older publishers now, so that a later one is newer. An outage is waited out."""
        while True:
            try:
                return self._session.acquire_epoch(PublishRequest(0, None, False, None, None))
            except WeightcastError as error:
                _wait_to_retry(error)

    def _create_snapshot(
        self, weights: Weights, extra_files: PathLike | None, request: PublishRequest
    ) -> Snapshot:
        snapshot = super()._create_snapshot(weights, extra_files, request)
        try:
            if self.verify_input is not None:
                self.verify_input()
        except BaseException:
            snapshot.release()
            raise
        return snapshot


class CheckpointWatcher:
    """`publish` takes a checkpoint's directory, request ID and metadata."""

    def __init__(
        self,
        queue: CheckpointQueue,
        publish: Callable[[Path, str, dict[str, Any]], PublishedVersion],
    ) -> None:
        self._queue = queue
        self._publish = publish
        self._attempts: dict[Checkpoint, _Attempt] = {}

    def publish_forever(self) -> Iterator[PublishedVersion]:
        """An outage is waited out."""
        while True:
            try:
                published = self.publish_next()
            except WeightcastError as error:
                _wait_to_retry(error)
                continue
            if published is None:
                time.sleep(POLL_INTERVAL_SECONDS)
            else:
                yield published

    def publish_next(self) -> PublishedVersion | None:
        """Return None if no checkpoint is ready.

        A malformed one is retried until a newer one is published, because a shared file system may
        show the marker before the other files.
        """
        pending = self._queue.list_pending()
        if pending:
            self._attempts = {
                item: self._attempts[item] for item in self._attempts.keys() & pending
            }
        for checkpoint in pending:
            attempt = self._attempts.get(checkpoint, _Attempt(0))
            if attempt.retry_time > time.monotonic():
                continue
            try:
                published = self._publish_checkpoint(checkpoint)
            except (LimitExceededError, RequestConflictError) as error:
                logger.error("skipped: directory=%s error=%r", checkpoint.directory, str(error))
                published = None
            except InvalidWeightsError as error:
                if (message := str(error)) != attempt.message:
                    logger.error("postponed: directory=%s error=%r", checkpoint.directory, message)
                self._attempts[checkpoint] = _Attempt(
                    time.monotonic() + attempt.delay_seconds,
                    min(2 * attempt.delay_seconds, MAX_RETRY_DELAY_SECONDS),
                    message,
                )
                continue
            self._attempts[checkpoint] = _Attempt()
            if published is not None:
                return published
        return None

    def _publish_checkpoint(self, checkpoint: Checkpoint) -> PublishedVersion | None:
        request_id = self._queue.create_request_id(checkpoint)
        if (original_name := self._queue.find_original(checkpoint)) is not None:
            logger.warning(
                "ignored: directory=%s is a copy of checkpoint=%r",
                checkpoint.directory,
                original_name,
            )
            return None
        if (version := self._queue.find_revoked_version(request_id)) is not None:
            logger.warning(
                "ignored: directory=%s has the weights of version=%d, which is revoked: "
                "to serve them with corrected files, publish it without --watch",
                checkpoint.directory,
                version,
            )
            return None
        metadata = self._queue.create_metadata(checkpoint)
        published = self._publish(checkpoint.directory, request_id, metadata)
        self._queue.mark_published(checkpoint, request_id, published.version, published.metadata)
        return published


async def _query_log(
    config: ClusterConfig, query: Callable[[LogClient], Awaitable[ResultT]]
) -> ResultT | None:
    """Return None if the first publish has yet to create the model."""
    async with OriginConnections(config, Role.PUBLISH) as connections:
        try:
            return await query(LogClient(connections))
        except ModelNotFoundError:
            return None


def read_log_entries(config: ClusterConfig) -> list[LogEntry]:
    """An outage is waited out."""
    while True:
        try:
            return uvloop.run(_query_log(config, LogClient.read_entries)) or []
        except WeightcastError as error:
            _wait_to_retry(error)


def read_head_request_id(config: ClusterConfig) -> str:
    head = uvloop.run(_query_log(config, LogClient.read_head))
    return head.request_id if head else ""


def read_revoked_versions(config: ClusterConfig) -> Collection[int]:
    return uvloop.run(_query_log(config, LogClient.read_revoked_versions)) or ()


def _wait_to_retry(error: WeightcastError) -> None:
    if isinstance(error, _FATAL_ERRORS):
        raise error
    logger.warning("retrying: error=%r", str(error))
    time.sleep(RETRY_DELAY_SECONDS)
