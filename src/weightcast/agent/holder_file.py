"""Passes the ID of a lease holder to the next agent of its directory, which releases the lease."""

import contextlib
import re
from pathlib import Path

from weightcast.system.runtime import read_boot_id
from weightcast.versions.layout import ADMISSION_FILE

HOLDER_FILE = "lease_holder"
_HOST_ID_PATTERN = re.compile(r"[0-9a-f]+\.([0-9a-f]+)@")


def read_host_id(directory: Path, address: str) -> str:
    """Return the host ID of the last holder that wrote this admission file, or an empty string.

    An agent with that ID confirms revocations for that holder's workers. A path proves nothing:
    another mount namespace can have another file there.
    """
    with contextlib.suppress(OSError):  # `revoke` then waits for that holder as for a lost host.
        holder_id = _read_holder_id(directory, _read_file_identity(directory, address))
        if match := _HOST_ID_PATTERN.match(holder_id):
            return match[1]
    return ""


def exchange_holder_id(directory: Path, address: str, holder_id: str) -> str:
    """Store `holder_id`. Return the previous ID if its lease admits nothing, or an empty string.

    The caller has locked `directory` and closed admission. Workers read the admission record for
    each request, so that ended the lease of any holder that wrote the same file. The holder named
    in a copy of the directory may still be admitting, so the file's identity must match.
    """
    previous_id = ""
    with contextlib.suppress(OSError):  # The previous lease then expires by itself.
        identity = _read_file_identity(directory, address)
        previous_id = _read_holder_id(directory, identity)
        (directory / HOLDER_FILE).write_text(f"{identity}\n{holder_id}")
    return previous_id


def _read_file_identity(directory: Path, address: str) -> str:
    status = (directory / ADMISSION_FILE).stat()
    return f"{read_boot_id()} {status.st_dev} {status.st_ino} {address}"


def _read_holder_id(directory: Path, identity: str) -> str:
    if not (path := directory / HOLDER_FILE).exists():
        return ""
    stored_identity, _, stored_id = path.read_text(errors="replace").partition("\n")
    return stored_id if stored_identity == identity else ""
