"""Publishes each checkpoint directory in which a trainer has written a marker file."""

import contextlib
import logging
import os
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    InvalidMetadataError,
    InvalidWeightsError,
    LimitExceededError,
    PublisherFencedError,
    RequestConflictError,
    WeightcastError,
)
from weightcast.publisher.request import PublishedVersion

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.05
RETRY_DELAY_SECONDS = 1.0


class Checkpoint(NamedTuple):
    directory: Path
    marker_time_ns: int

    @property
    def request_id(self) -> str:
        """The same after a restart of the watcher, and new if the trainer rewrites the marker."""
        identity = b"%s %d" % (os.fsencode(self.directory), self.marker_time_ns)
        return f"watch-{blake3(identity).hexdigest(16)}"


class CheckpointQueue:
    """The subdirectories of `directory` that are complete and not yet handled, oldest first."""

    def __init__(self, directory: Path, marker_name: str) -> None:
        if not directory.is_dir():
            raise ConfigurationError(f"cannot watch {directory}: it is not a directory")
        self._directory = directory.resolve()
        self._marker_name = marker_name
        self._handled = set(self._list_checkpoints()[:-1])  # The fleet needs only the newest.

    def find_next(self) -> Checkpoint | None:
        """Skips to the newest checkpoint if the trainer has outpaced the watcher."""
        checkpoints = self._list_checkpoints()
        self._handled.intersection_update(checkpoints or self._handled)
        pending = [checkpoint for checkpoint in checkpoints if checkpoint not in self._handled]
        if len(pending) > MAX_VERSION_LAG:
            logger.warning("skipping to the newest checkpoint: skipped_count=%d", len(pending) - 1)
            self._handled.update(pending[:-1])
            return pending[-1]
        return pending[0] if pending else None

    def mark_handled(self, checkpoint: Checkpoint) -> None:
        self._handled.add(checkpoint)

    def _list_checkpoints(self) -> list[Checkpoint]:
        """Ordered by the marker's time, because step numbers go backward after a restart."""
        checkpoints = []
        with contextlib.suppress(FileNotFoundError), os.scandir(self._directory) as entries:
            for entry in entries:
                # A link such as `latest`, or a hidden directory that is about to be renamed, would
                # repeat a checkpoint.
                if entry.is_dir(follow_symlinks=False) and not entry.name.startswith("."):
                    with contextlib.suppress(FileNotFoundError):
                        status = os.stat(os.path.join(entry.path, self._marker_name))
                        checkpoints.append(Checkpoint(Path(entry.path), status.st_mtime_ns))
        return sorted(checkpoints, key=_get_sort_key)


def _get_sort_key(checkpoint: Checkpoint) -> tuple[int, list[int], Path]:
    numbers = [int(digits) for digits in re.findall("[0-9]+", checkpoint.directory.name)]
    return checkpoint.marker_time_ns, numbers, checkpoint.directory


def watch_checkpoints(
    queue: CheckpointQueue, publish: Callable[[Checkpoint], PublishedVersion]
) -> Iterator[PublishedVersion]:
    """Publish forever. A malformed checkpoint is skipped and an outage is waited out."""
    while True:
        checkpoint = queue.find_next()
        if checkpoint is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            continue
        try:
            yield publish(checkpoint)
        except (
            AuthenticationError,
            ConfigurationError,
            InvalidMetadataError,
            PublisherFencedError,
        ):
            raise
        except (InvalidWeightsError, LimitExceededError, RequestConflictError) as error:
            logger.error("skipped: directory=%s error=%r", checkpoint.directory, str(error))
        except WeightcastError as error:
            logger.warning("retrying: directory=%s error=%r", checkpoint.directory, str(error))
            time.sleep(RETRY_DELAY_SECONDS)
            continue
        queue.mark_handled(checkpoint)
