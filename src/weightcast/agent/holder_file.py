"""Passes the ID of a lease holder to the next agent of its directory, which releases the lease."""

import contextlib
from pathlib import Path

from blake3 import blake3

from weightcast.system.runtime import read_boot_id
from weightcast.versions.layout import ADMISSION_FILE

HOLDER_FILE = "lease_holder"


def compute_host_id(directory: Path, address: str) -> str:
    """Return an ID that is equal for the agents whose workers read the same admission path."""
    identity = (read_boot_id(), directory.stat().st_dev, str(directory.absolute()), address)
    return blake3(repr(identity).encode()).hexdigest(length=5)


def exchange_holder_id(directory: Path, address: str, holder_id: str) -> str:
    """Store `holder_id`. Return the previous ID if its lease admits nothing, or an empty string.

    The caller has locked `directory` and closed admission. Workers read the admission record for
    each request, so that ended the lease of any holder that wrote the same file. The holder named
    in a copy of the directory may still be admitting, so the file's identity must match.
    """
    previous_id = ""
    with contextlib.suppress(OSError):  # The previous lease then expires by itself.
        status = (directory / ADMISSION_FILE).stat()
        identity = f"{read_boot_id()} {status.st_dev} {status.st_ino} {address}"
        path = directory / HOLDER_FILE
        if path.exists():
            stored_identity, _, stored_id = path.read_text(errors="replace").partition("\n")
            previous_id = stored_id if stored_identity == identity else ""
        path.write_text(f"{identity}\n{holder_id}")
    return previous_id
