"""Tells the agents which upload they may download ahead of its commit.

It also passes their confirmations of that upload on to a publisher that trusts them.
"""

from functools import partial
from itertools import islice

from msgspec.structs import replace

from weightcast.archive.messages import (
    UploadAbandoned,
    UploadConfirmed,
    UploadStaged,
    WatchConfirmations,
    WatchUploads,
)
from weightcast.errors import PublisherFencedError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.format.manifest import Manifest
from weightcast.log.entry import get_version
from weightcast.origin.log.service import LogService
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router

STALL_TIMEOUT_SECONDS = 5.0  # Applies once the publisher disconnects or an entry names the upload.
CONFIRMING_AGENT_COUNT = 8  # Their replies arrive just before the commit, on the log's event loop.


class UploadAnnouncer:
    def __init__(self, router: Router, log: LogService) -> None:
        self._log = log
        self._fan_out = router.fan_out
        self._watchers: set[Connection] = set()
        self._publishers: set[Connection] = set()
        self._asked_agents: set[Connection] = set()  # Each may confirm the staged upload once.
        self._staged: UploadStaged | None = None
        log.add_head_callback(self._forget_committed_upload)
        router.add(WatchUploads, self._add_watcher)
        router.add(
            WatchConfirmations,
            lambda item, _: _add_connection(item, self._publishers),
            Role.PUBLISH,
        )
        router.add(UploadConfirmed, self._forward_confirmation)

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
        settings, head_version = self._log.settings, get_version(self._log.head)
        if settings is not None:  # Skipped numbers must not make the notice look stale.
            head_version = settings.get_next_version(head_version) - 1
        self._staged = UploadStaged(manifest, head_version)
        request = replace(self._staged, needs_confirmation=True)
        asked_count = CONFIRMING_AGENT_COUNT if self._publishers else 0
        self._asked_agents = set(islice(self._watchers, asked_count))
        self._fan_out.send((c for c in self._watchers if c in self._asked_agents), request)
        self._fan_out.send((c for c in self._watchers if c not in self._asked_agents), self._staged)

    def forget_upload(self, update_id: str) -> None:
        """Stop announcing it to the agents that connect."""
        if self.find_manifest(update_id):
            self._staged = None

    def abandon_upload(self, update_id: str) -> None:
        self.forget_upload(update_id)
        self._fan_out.send(self._watchers, UploadAbandoned(update_id))

    def _forget_committed_upload(self) -> None:
        if self._staged is not None:
            versions = range(self._staged.head_version + 1, get_version(self._log.head) + 1)
            for version in self._log.list_versions(versions):
                self.forget_upload(self._log.get_update_id(version))

    def _add_watcher(self, connection: Connection, message: WatchUploads) -> None:
        _add_connection(connection, self._watchers)
        if self._staged is not None:
            connection.send(self._staged)

    def _forward_confirmation(self, connection: Connection, message: UploadConfirmed) -> None:
        is_valid = max(map(len, message.digests)) <= 2 * DIGEST_SIZE
        if is_valid and connection in self._asked_agents and self.find_manifest(message.update_id):
            self._asked_agents.remove(connection)
            for publisher in self._publishers:
                publisher.send(message)


def _add_connection(connection: Connection, connections: set[Connection]) -> None:
    if connection not in connections:
        connections.add(connection)
        connection.add_close_callback(partial(connections.discard, connection))
