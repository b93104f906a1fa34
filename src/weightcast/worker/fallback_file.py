"""Passes the version in service to the next worker at the same address, while a newer one fails."""

import contextlib
from pathlib import Path
from urllib.parse import quote

import msgspec

from weightcast.errors import ErrorCode, RequestRefusedError


class Fallback(msgspec.Struct, frozen=True):
    agent_id: str  # A file from the time of another agent may be an outdated copy.
    version: int
    digest: str


class FallbackFile:
    """While the file exists, no worker at `address` has admitted a version above its one (P3)."""

    def __init__(self, agent_directory: Path, address: str) -> None:
        self._path = agent_directory / f"fallback-{quote(address, safe='')}"
        self._written: Fallback | None = None

    def read_fallback(self, agent_id: str) -> Fallback | None:
        try:
            fallback = msgspec.json.decode(self._path.read_bytes(), type=Fallback)
        except (OSError, msgspec.DecodeError):
            return None
        return fallback if fallback.agent_id == agent_id else None

    def write_fallback(self, fallback: Fallback) -> None:
        if fallback != self._written:
            with contextlib.suppress(OSError):  # The next worker then admits only the head.
                self._path.write_bytes(msgspec.json.encode(fallback))
                self._written = fallback

    def remove_fallback(self) -> None:
        """Must precede the first admission on each version. Raises RequestRefusedError."""
        self._written = None
        try:
            if self._path.exists():  # On a read-only mount, `unlink` fails for a missing file too.
                self._path.unlink(missing_ok=True)
        except OSError as error:
            message = f"cannot remove {self._path}: {error.strerror}"
            raise RequestRefusedError(message, ErrorCode.NOT_READY) from error
