"""The services of one model on an origin: its log replica, its archive and its fleet."""

import contextlib
from pathlib import Path

from weightcast.archive.space import ArchiveSpace
from weightcast.fleet.messages import OriginHealth
from weightcast.log.entry import get_version
from weightcast.origin.content.pins.pinned_versions import PinnedVersions
from weightcast.origin.content.service import ContentService
from weightcast.origin.fleet.adapter_service import AdapterService
from weightcast.origin.fleet.service import FleetService
from weightcast.origin.log.service import LogService
from weightcast.origin.models.health import get_health
from weightcast.sessions.file import remove_session_file
from weightcast.system.tasks import run_all
from weightcast.timeline.origin_recorder import OriginRecorder
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.server import Server


class ModelServices:
    """Serves `server.config.model` from its `directory`, which it reads now. `stack` closes it."""

    def __init__(
        self,
        server: Server,
        address: str,
        directory: Path,
        space: ArchiveSpace,
        stack: contextlib.ExitStack,
    ) -> None:
        config, router = server.config, server.router
        self.peers = peers = OriginConnections(config, Role.PUBLISH)
        stack.callback(peers.close)
        self.log: LogService = LogService(
            address, directory, router, peers, lambda entry: self.content.can_accept(entry)
        )
        stack.callback(self.log.close)
        if self.log.is_disk_copied:  # Its sessions may have been deleted since the copy.
            remove_session_file(directory)
        self.fleet = FleetService(config, address, router, peers, self.log, directory)
        self.adapter_hosts = AdapterService(router)
        recorder = OriginRecorder(router)
        self.log.add_change_callback(lambda: recorder.record_head(get_version(self.log.head)))
        self.content: ContentService = ContentService(
            config, address, directory, server, peers, self.log, PinnedVersions(self.fleet), space
        )

    @property
    def is_busy(self) -> bool:
        """Whether periodic work has something to finish, although the model is healthy."""
        return bool(
            self.log.get_undecided_entries()
            or self.log.registry.accepted
            or self.log.leases.lease_count
            or self.content.is_busy
            or self.fleet.sessions.get_open_counts()
        )

    def get_health(self) -> OriginHealth:
        return get_health(self.log, self.content, self.fleet)

    def skip_recovery(self) -> None:
        """This origin has never voted in the model, nor stored one of its sessions."""
        self.log.skip_recovery()
        self.fleet.sessions.has_caught_up.set()

    async def run(self) -> None:
        await run_all([self.log.run(), self.content.run(), self.fleet.run()])
