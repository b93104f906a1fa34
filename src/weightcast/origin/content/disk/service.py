"""Routes the uploads of a cluster whose archive is on the origins' disks."""

from collections.abc import Callable

from weightcast.archive import messages
from weightcast.errors import ConfigurationError, NotReadyError
from weightcast.origin.content.disk.archive import DiskArchive
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.origin.log.service import LogService
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router


class DiskService:
    def __init__(
        self, router: Router, log: LogService, open_archive: Callable[[], DiskArchive]
    ) -> None:
        self._log = log
        self._open_archive = open_archive
        self._archive: DiskArchive | None = None
        router.add(messages.BeginUpload, self._begin_upload, Role.PUBLISH)
        router.add(messages.CheckUpload, self._check_upload, Role.PUBLISH)
        router.add(messages.FinishUpload, self._finish_upload, Role.PUBLISH)
        router.add(messages.AbortUpload, self._abort_upload, Role.PUBLISH)
        router.add(messages.ConfirmStoredState, self._confirm_stored_state)

    def get_archive(self) -> DiskArchive | None:
        """Return None until the settings are known, and if they have a URL."""
        settings = self._log.settings
        if self._archive is None and settings is not None and not settings.archive_url:
            self._archive = self._open_archive()
        return self._archive

    def _require_receiver(self) -> UploadReceiver:
        if (archive := self.get_archive()) is not None:
            return archive.receiver
        if self._log.settings is None:
            raise NotReadyError(self._log.inactive_reason)
        raise ConfigurationError("the cluster was initialized with --archive-url")

    async def _confirm_stored_state(
        self, connection: Connection, message: messages.ConfirmStoredState
    ) -> None:
        log, archive = self._log, self.get_archive()
        if archive is None or not log.is_active:
            raise NotReadyError(log.inactive_reason)
        if (
            log.chosen_version < message.head_version
            or log.registry.latest.ballot < message.registry_ballot
            or not set(log.revoked_versions).issuperset(message.revoked_versions)
        ):
            raise NotReadyError("the origin's log is behind")
        if versions := archive.refill.list_missing_versions(message.head_version):
            raise NotReadyError(f"the origin lacks the weights of version {versions[0]}")
        await log.save_replica()

    async def _begin_upload(self, connection: Connection, message: messages.BeginUpload) -> None:
        await self._require_receiver().begin_upload(connection, message)

    def _check_upload(self, connection: Connection, message: messages.CheckUpload) -> None:
        self._require_receiver().check_upload(connection, message)

    async def _finish_upload(self, connection: Connection, message: messages.FinishUpload) -> None:
        await self._require_receiver().finish_upload(connection, message)

    def _abort_upload(self, connection: Connection, message: messages.AbortUpload) -> None:
        if (archive := self.get_archive()) is not None:
            archive.receiver.abort_upload(connection, message)
