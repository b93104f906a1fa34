"""Runs `weightcast` with one safety mechanism patched out, to show that the checker notices.

Usage: python -m tests.faults.defects DEFECT COMMAND [ARGUMENTS]
"""

import sys
from typing import Any
from unittest import mock


def disable_pinning() -> None:
    """The agent refills slots that are in use, and workers do not notice."""
    from weightcast.versions.pin import VersionPin
    from weightcast.versions.slot import Slot

    mock.patch.object(Slot, "try_lock_exclusively", lambda self: True).start()
    mock.patch.object(VersionPin, "is_valid", lambda self: True).start()
    mock.patch.object(VersionPin, "get_eviction", lambda self: None).start()


def disable_verification() -> None:
    """Every received chunk matches the digest that its sender claims."""
    from weightcast.broadcast.chunk_store import ChunkStore

    accept_chunk = ChunkStore._accept_chunk

    def accept_any_chunk(self: ChunkStore, index: int, chunk: Any, digest: bytes, _: bytes) -> None:
        accept_chunk(self, index, chunk, digest, digest)

    mock.patch.object(ChunkStore, "_accept_chunk", accept_any_chunk).start()


def disable_lease() -> None:
    """A host admits requests whenever it has a version."""
    from weightcast.versions.admission import AdmissionRecord

    def get_refusal_code(self: AdmissionRecord, now_boot_seconds: float) -> str:
        return "" if self.current_version else "not_ready"

    mock.patch.object(AdmissionRecord, "get_refusal_code", get_refusal_code).start()


DEFECTS = {"pinning": disable_pinning, "verification": disable_verification, "lease": disable_lease}

if __name__ == "__main__":
    from weightcast.cli.main import main

    DEFECTS[sys.argv.pop(1)]()
    main()
