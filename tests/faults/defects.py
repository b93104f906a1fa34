"""Runs `weightcast` with one safety mechanism patched out, to show that the checker notices.

Usage: python -m tests.faults.defects DEFECT COMMAND [ARGUMENTS]
"""

import sys
from unittest import mock


def disable_pinning() -> None:
    """The agent refills slots that are in use, and workers do not notice."""
    from weightcast.agent.slot import Slot
    from weightcast.versions.pin import VersionPin

    mock.patch.object(Slot, "try_lock_exclusively", lambda self: True).start()
    mock.patch.object(VersionPin, "is_valid", lambda self: True).start()
    mock.patch.object(VersionPin, "get_eviction", lambda self: None).start()


def disable_verification() -> None:
    """Every payload, rebuilt chunk, stored chunk and table matches its digest or checksum."""
    from weightcast.archive import rebuild
    from weightcast.broadcast import chunk_writer
    from weightcast.format.chunk_table import ChunkRow, UploadDigests
    from weightcast.format.version_data import VersionData
    from weightcast.store import content

    decode_chunk = content.decode_and_hash_chunk
    for target, name, replacement in (
        (chunk_writer.ChunkWriter, "_verify_payload", lambda *_: None),
        (content, "decode_and_hash_chunk", lambda *args: decode_chunk(*args) and [mock.ANY] * 2),
        (content, "hash_chunk", lambda _: mock.ANY),
        (rebuild, "hash_chunk", lambda _: mock.ANY),
        (ChunkRow, "matches_checksum", lambda *_: True),
        (ChunkRow, "matches_digest", lambda *_: True),
        (UploadDigests, "__eq__", lambda *_: True),
        (UploadDigests, "__ne__", lambda *_: False),
        (VersionData, "compute_digest", lambda _: mock.ANY),
    ):
        mock.patch.object(target, name, replacement).start()


def disable_lease() -> None:
    """A host admits requests whenever it has a version."""
    from weightcast.versions.admission import AdmissionRecord

    def get_refusal_code(self: AdmissionRecord, now_boot_seconds: float) -> str:
        return "" if self.current_version else "not_ready"

    mock.patch.object(AdmissionRecord, "get_refusal_code", get_refusal_code).start()


def disable_group_pin() -> None:
    """Each member of a replica serves its own host's current version."""
    from weightcast.replica.member import Member
    from weightcast.versions.local import LocalVersions

    def pin_current_version(self: Member, *_: object) -> object:
        version = self._versions.read_admission_record().current_version
        return LocalVersions.pin_version(self._versions, version)

    mock.patch.object(Member, "_pin_partition", pin_current_version).start()


def share_adapter_weights() -> None:
    """An engine applies the adapter that it loaded first to the requests of every adapter."""
    from weightcast.engines.standin import _StandinModel

    start_sequence, loaded = _StandinModel._start_sequence, {}

    def start_with_first(self: _StandinModel, request, sink, adapter) -> object:
        return start_sequence(self, request, sink, adapter and loaded.setdefault(0, adapter))

    mock.patch.object(_StandinModel, "_start_sequence", start_with_first).start()


DEFECTS = {
    "adapter_weights": share_adapter_weights,
    "group_pin": disable_group_pin,
    "pinning": disable_pinning,
    "verification": disable_verification,
    "lease": disable_lease,
}

if __name__ == "__main__":
    from weightcast.cli.main import main

    DEFECTS[sys.argv.pop(1)]()
    main()
