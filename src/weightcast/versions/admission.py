"""The admission record: which versions new requests may use, and until when.

The agent writes it and every worker evaluates it against the clock itself, so a paused or dead
agent cannot keep its workers admitting past the lease.
"""

import contextlib
import fcntl
import os
import struct
import zlib
from pathlib import Path

import msgspec

from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import ErrorCode, RequestRefusedError
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.versions.layout import ADMISSION_FILE, LAYOUT_FORMAT_VERSION, check_format_version

REVOCATION_CACHE_SECONDS = 0.1  # How long a worker relies on the `revoked_versions` that it read.
_HEADER = struct.Struct("<HHI")  # Format version, payload length, CRC-32 of the payload.
_MAX_RECORD_SIZE = _HEADER.size + 0xFFFF
_READ_ATTEMPT_COUNT = 8  # A read that overlaps a write fails its checksum.

_REFUSAL_MESSAGES: dict[str, str] = {
    ErrorCode.NOT_READY: "the host has no verified current version or has not reached the origins",
    ErrorCode.VERSION_LAG_EXCEEDED: f"the host is more than {MAX_VERSION_LAG} versions behind",
    ErrorCode.LEASE_EXPIRED: "the host's lease has expired: it cannot reach a majority of origins",
}


class AdmissionRecord(msgspec.Struct, frozen=True, array_like=True):
    agent_id: str = ""  # Random for each start of the agent.
    sequence_number: int = 0
    cluster_id: str = ""
    max_pin_seconds: float | None = None
    current_version: int = 0
    lease_version: int = 0  # The oldest version that the lease covers.
    deadline_boot_seconds: float = 0.0
    refusal_code: str = ErrorCode.NOT_READY  # Applies after the deadline.
    current_copy_id: int = 0  # Changes when a revoked number is activated again.
    refusal_cause: str = ""  # Why the last current version was revoked, until the next activation.
    partition: Partition = WHOLE_VERSION
    replica: str = ""
    leader_address: str = ""  # Of the replica's process with partition 0, if known.
    head_version: int = 0  # Set only for a replica's leader.
    revoked_versions: tuple[int, ...] = ()  # They outlast a restart of the agent.
    progress_boot_seconds: int = 0  # When an update last progressed. Set only for a member.
    clock_offsets: dict[bytes, float] = {}  # A majority of origins' clocks minus this host's.
    is_generation_disabled: bool = False  # Until the next lease, `revoke` ignores this host.
    # No group with this host as a member has admitted a newer version. 0 while that is unknown.
    floor_version: int = 0
    has_named_models: bool = False  # Then no other name stands for the default model.
    own_engine_count: int = 0  # The next agent waits for their reports before its first heartbeat.

    def get_refusal_code(self, now_boot_seconds: float) -> str:
        """Return why the host refuses new requests, or an empty string if it admits them."""
        if now_boot_seconds >= self.deadline_boot_seconds:
            return self.refusal_code or ErrorCode.NOT_READY
        return "" if self.current_version else ErrorCode.NOT_READY

    def check_admitting(self, now_boot_seconds: float) -> None:
        if code := self.get_refusal_code(now_boot_seconds):
            message = _REFUSAL_MESSAGES.get(code, "the host refuses new requests")
            message = self.refusal_cause or message
            raise RequestRefusedError(f"{message} (current_version={self.current_version})", code)


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(AdmissionRecord)


def open_admission_file(directory: Path) -> int:
    """For the agent. Its lock tells readers that the file is up to date even if it is unlinked."""
    descriptor = os.open(directory / ADMISSION_FILE, os.O_RDWR | os.O_CREAT, 0o644)
    with contextlib.suppress(BlockingIOError):  # Readers then rely on it only while it is linked.
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return descriptor


def has_admission_writer(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return False


def write_admission_record(descriptor: int, record: AdmissionRecord) -> None:
    payload = _encoder.encode(record)
    header = _HEADER.pack(LAYOUT_FORMAT_VERSION, len(payload), zlib.crc32(payload))
    os.pwrite(descriptor, header + payload, 0)


def read_admission_record(directory: Path) -> AdmissionRecord:
    """Return the record in `directory`; a missing or damaged one admits nothing."""
    try:
        # Opened by path for each read: the directory may have been replaced.
        descriptor = os.open(f"{directory}/{ADMISSION_FILE}", os.O_RDONLY)
    except OSError:
        return AdmissionRecord()
    try:
        return read_admission_file(descriptor) or AdmissionRecord()
    finally:
        os.close(descriptor)


def read_admission_file(descriptor: int) -> AdmissionRecord | None:
    """Return None if the record is damaged. Raises ConfigurationError for another format."""
    for _ in range(_READ_ATTEMPT_COUNT):
        content = os.pread(descriptor, _MAX_RECORD_SIZE, 0)
        if len(content) > _HEADER.size:
            format_version, length, checksum = _HEADER.unpack_from(content)
            payload = content[_HEADER.size : _HEADER.size + length]
            if payload and zlib.crc32(payload) == checksum:
                check_format_version(format_version)
                return _decoder.decode(payload)
    return None
