"""Tracks the upload that the origins expect to commit next."""

from collections import OrderedDict
from collections.abc import Callable

from weightcast.archive.messages import UploadAbandoned, UploadConfirmed, UploadStaged, WatchUploads
from weightcast.format.manifest import Manifest, validate_manifest
from weightcast.format.version_data import VersionData
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

REMEMBERED_MANIFEST_COUNT = 16


class StagedUploads:
    """Notices are hints from single origins; only a log entry makes an upload a version."""

    def __init__(self, origins: OriginConnections, on_change: Callable[[], object]) -> None:
        self.expected: Manifest | None = None
        self._head_version = 0  # The owner's newest committed version.
        self._announced_head_version = 0  # The highest in the notices of `expected`.
        self._on_change = on_change
        self._manifests: OrderedDict[str, Manifest] = OrderedDict()
        self._announcing_origins: set[str] = set()
        self._asking_origins: list[Connection] = []  # They await a confirmation of `expected`.
        origins.router.add(UploadStaged, self._handle_staged)
        origins.router.add(UploadAbandoned, self._handle_abandoned)
        for origin in origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchUploads()))

    def set_head_version(self, version: int) -> None:
        """The owner may skip the head that committed `expected`, and must not download it later."""
        self._head_version = version
        if self.expected is not None and self._is_stale(self._announced_head_version):
            self.dismiss(self.expected.update_id)

    def get_manifest(self, update_id: str) -> Manifest | None:
        return self._manifests.get(update_id)

    def is_expected(self, update_id: str) -> bool:
        return self.expected is not None and self.expected.update_id == update_id

    def dismiss(self, update_id: str) -> None:
        if self.is_expected(update_id):
            self.expected = None
            self._on_change()

    def confirm_upload(self, data: VersionData) -> None:
        """Call it once the publisher's own payloads have given content that matches every row."""
        if self._asking_origins and self.is_expected(data.update_id):
            message = UploadConfirmed(data.update_id, data.table.compute_digests(data.partition))
            while self._asking_origins:
                self._asking_origins.pop().send(message)

    def _is_stale(self, announced_head_version: int) -> bool:
        return announced_head_version < self._head_version - 1  # Its origin may lag by one commit.

    def _handle_staged(self, connection: Connection, notice: UploadStaged) -> None:
        manifest = notice.manifest
        is_stale = self._is_stale(notice.head_version)
        if manifest.update_id not in self._manifests and not is_stale:
            validate_manifest(manifest)
            self._manifests[manifest.update_id] = self.expected = manifest
            if len(self._manifests) > REMEMBERED_MANIFEST_COUNT:
                self._manifests.popitem(last=False)
            self._announcing_origins.clear()
            self._asking_origins.clear()
            self._announced_head_version = 0
            self._on_change()
        if self.is_expected(manifest.update_id):
            self._announcing_origins.add(connection.peer)
            if notice.needs_confirmation:
                self._asking_origins.append(connection)
            self._announced_head_version = max(self._announced_head_version, notice.head_version)

    def _handle_abandoned(self, connection: Connection, notice: UploadAbandoned) -> None:
        if self.is_expected(notice.update_id):
            self._announcing_origins.discard(connection.peer)
            if not self._announcing_origins:
                self.dismiss(notice.update_id)
