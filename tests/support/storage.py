"""Inspects and damages the objects of a cluster that has an archive URL."""

import asyncio
import contextlib
import sys
from pathlib import Path

from obstore.store import from_url

from tests.support.archive import Archive
from tests.support.cluster import wait_until
from weightcast.archive.fetch import fetch_version
from weightcast.archive.objects.bucket import ROOT_PREFIX, Bucket
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.errors import VersionUnavailableError
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def call_origin(archive, index, message, reply_type):
    """Call with the publish token."""

    async def call():
        async with OriginConnections(archive.cluster.config, Role.PUBLISH) as origins:
            return await origins[index].call(message, reply_type, timeout_seconds=60)

    return asyncio.run(call())


class StoredArchive(Archive):
    is_fetch_direct = False  # Otherwise it goes through the origins.

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.url = self.cluster.spec.archive_url
        self.bucket = Bucket(self.url)

    def open_store(self):
        options = {"client_options": {"allow_http": True}} if self.url.startswith("s3:") else {}
        return from_url(self.url, **options)

    def fetch(self, version: int) -> Path:
        directory, url = self.directory / "fetched", self.url if self.is_fetch_direct else None
        asyncio.run(
            fetch_version(self.cluster.config, version, directory, archive_url=url, overwrite=True)
        )
        return directory

    def assert_fetchable(self, *versions: int) -> None:
        for self.is_fetch_direct in (True, False):
            super().assert_fetchable(*versions)

    def wait_until_fetchable(self, *versions: int) -> None:
        """It reads without the origins, so that it tells them of no damage."""

        def is_fetchable(version: int) -> bool:
            self.is_fetch_direct = True
            with contextlib.suppress(VersionUnavailableError):
                return bool(self.fetch(version))
            return False

        wait_until(lambda: all(map(is_fetchable, versions or self.weights)))
        self.assert_fetchable(*versions)

    def list_objects(self, prefix: str, version: int | None = None) -> dict[str, int]:
        update_id = self.read_update_id(version) if version else ""
        sizes = self.bucket.list_objects(prefix)
        return {f"{prefix}/{name}": sizes[name] for name in sorted(sizes) if update_id in name}

    def count_stored_bytes(self, version: int | None = None) -> int:
        return sum(self.list_objects("segments", version).values())

    def damage_object(self, name: str, damage: str) -> None:
        content = bytearray(self.bucket.read_object(name))
        middle = len(content) // 2
        if damage == "overwritten":  # More than a segment's parity corrects.
            content[middle : middle + 65536] = bytes(
                byte ^ 0xFF for byte in content[middle : middle + 65536]
            )
        else:
            content[middle] ^= 1
        if damage == "missing":
            self.open_store().delete(ROOT_PREFIX + name)
        else:
            self.bucket.write_object(name, [content[: 10 if damage == "truncated" else None]])

    def restart_with_scrub_interval(self, interval_seconds: float) -> None:
        self.restart_with_patch(
            "from weightcast.origin.content.objects import scrubber\n"
            f"scrubber.CHAIN_INTERVAL_SECONDS = {interval_seconds}\n"
            f"scrubber.HISTORY_INTERVAL_SECONDS = {interval_seconds}\n"
        )

    def restart_with_patch(self, statements: str) -> None:
        program = f"{statements}\nfrom weightcast.cli.main import main; main()"
        for origin in self.origins:
            origin.terminate()
        for origin in self.origins:
            origin.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-c", program]
            origin.start()
        self.wait_for_origins()

    def kill_cluster(self) -> None:
        for process in self.cluster.processes:
            process.kill()
