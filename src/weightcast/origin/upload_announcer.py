"""Tells the agents which upload they may download ahead of its commit."""

from functools import partial

from weightcast.archive.messages import UploadAbandoned, UploadStaged, WatchUploads
from weightcast.errors import PublisherFencedError
from weightcast.format.manifest import Manifest
from weightcast.log.entry import get_version
from weightcast.origin.log_service import LogService
from weightcast.transport.connection import Connection
from weightcast.transport.router import Router


class UploadAnnouncer:
    def __init__(self, router: Router, log: LogService) -> None:
        self._log = log
        self._watchers: set[Connection] = set()
        self._staged: UploadStaged | None = None
        log.add_head_callback(self._forget_committed_upload)
        router.add(WatchUploads, self._add_watcher)

    def check_epoch(self, publisher_epoch: int) -> None:
        """Raise PublisherFencedError if the log has granted a newer publisher an epoch.

        An upload's epoch fences nobody: it may be one that a restore has lost.
        """
        if publisher_epoch < (highest_epoch := self._log.highest_epoch):
            raise PublisherFencedError(
                f"a newer publisher has taken over: {publisher_epoch=}, {highest_epoch=}"
            )

    def find_manifest(self, update_id: str) -> Manifest | None:
        """Return the manifest of `update_id` if that upload is staged."""
        manifest = self._staged.manifest if self._staged else None
        return manifest if manifest and manifest.update_id == update_id else None

    def stage_upload(self, manifest: Manifest) -> None:
        self._staged = UploadStaged(manifest, get_version(self._log.head))
        self._notify_watchers(self._staged)

    def forget_upload(self, update_id: str) -> None:
        """Stop announcing it to the agents that connect."""
        if self.find_manifest(update_id):
            self._staged = None

    def abandon_upload(self, update_id: str) -> None:
        self.forget_upload(update_id)
        self._notify_watchers(UploadAbandoned(update_id))

    def _forget_committed_upload(self) -> None:
        if self._staged is not None:
            for version in range(self._staged.head_version + 1, get_version(self._log.head) + 1):
                self.forget_upload(self._log.get_update_id(version))

    def _add_watcher(self, connection: Connection, message: WatchUploads) -> None:
        if connection not in self._watchers:
            self._watchers.add(connection)
            connection.add_close_callback(partial(self._watchers.discard, connection))
        if self._staged is not None:
            connection.send(self._staged)

    def _notify_watchers(self, message: UploadStaged | UploadAbandoned) -> None:
        for connection in self._watchers:
            connection.send(message)
