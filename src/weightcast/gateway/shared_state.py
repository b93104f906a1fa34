"""The memory through which the processes of one gateway act as one. See journal/gateway.md.

It has no locks, so a paused or killed process blocks no other. Each counter has one writer.
"""

import copy
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Self

from xxhash import xxh3_64_intdigest

from weightcast.config import KIB
from weightcast.gateway.limits import MAX_PROCESS_COUNT
from weightcast.gateway.route_table import ROUTE_TABLE_BYTES, RouteTable
from weightcast.system.memory_files import create_anonymous_file

MAX_ATTEMPT_COUNT = 0xFFFF
# Workers whose hashes select the same row look busier than they are: 0.2% of 2,000 workers.
_WORKER_ROW_COUNT = 1 << 20
# Of two adapters that share a row, the one with the lower version reads the log for each request.
_ADAPTER_ROW_COUNT = 1 << 20
_RECORD_BYTES = 32 * KIB
_RECORD_HEADER = struct.Struct("<QI")  # The content's checksum and length.
_REQUESTS_END = ROUTE_TABLE_BYTES + 8 * MAX_PROCESS_COUNT
_MEMORY_END = _REQUESTS_END + 8 * MAX_PROCESS_COUNT
_OUTPUTS_END = _MEMORY_END + 8 * MAX_PROCESS_COUNT
_ATTEMPTS_END = _OUTPUTS_END + 2 * MAX_PROCESS_COUNT * _WORKER_ROW_COUNT
_VERSIONS_END = _ATTEMPTS_END + 8 * MAX_PROCESS_COUNT * _ADAPTER_ROW_COUNT
_TOTAL_BYTES = _VERSIONS_END + 2 * _RECORD_BYTES * MAX_PROCESS_COUNT  # Allocated on first access.


@contextmanager
def create_state_file() -> Iterator[int]:
    descriptor = create_anonymous_file("weightcast-gateway")
    try:
        os.ftruncate(descriptor, _TOTAL_BYTES)
        yield descriptor
    finally:
        os.close(descriptor)


class SharedState:
    """Without the `descriptor` of `create_state_file`, it is private to this process."""

    def __init__(self, descriptor: int = -1, process_index: int = 0) -> None:
        flags = mmap.MAP_PRIVATE if descriptor < 0 else mmap.MAP_SHARED
        self.process_index = process_index
        self.own_request_count = 0  # Of this process and model.
        self._row_offset = 0
        self._memory = mmap.mmap(descriptor, _TOTAL_BYTES, flags)
        self.routes = RouteTable(self._memory)
        self._request_counts = memoryview(self._memory)[ROUTE_TABLE_BYTES:_REQUESTS_END].cast("Q")
        self._byte_counts = memoryview(self._memory)[_REQUESTS_END:_MEMORY_END].cast("q")
        self._largest_outputs = memoryview(self._memory)[_MEMORY_END:_OUTPUTS_END].cast("q")
        self._attempt_counts = memoryview(self._memory)[_OUTPUTS_END:_ATTEMPTS_END].cast("H")
        self._adapter_versions = memoryview(self._memory)[_ATTEMPTS_END:_VERSIONS_END].cast("Q")

    def select_model(self, model: str) -> Self:
        """Return a view with its own request count and workers. A worker may serve two models."""
        view = copy.copy(self)
        view.own_request_count, view._row_offset = 0, xxh3_64_intdigest(model.encode())
        return view

    @property
    def request_count(self) -> int:
        """Of all processes and models."""
        return sum(self._request_counts)

    def set_own_request_count(self, request_count: int) -> None:
        self._request_counts[self.process_index] += request_count - self.own_request_count
        self.own_request_count = request_count

    def share_memory_usage(self, byte_count: int) -> int:
        """Set the memory of this process's requests, and return that of all processes."""
        self._byte_counts[self.process_index] = byte_count
        return sum(self._byte_counts)

    def share_largest_output(self, byte_count: int) -> int:
        """Set the size of this process's largest unsent output, and return the maximum of all."""
        self._largest_outputs[self.process_index] = byte_count
        return max(self._largest_outputs)

    def get_attempt_counts(self, worker_hash: int) -> memoryview:
        """Return a live view of each process's number of attempts on one worker."""
        start_index = (worker_hash + self._row_offset) % _WORKER_ROW_COUNT * MAX_PROCESS_COUNT
        return self._attempt_counts[start_index : start_index + MAX_PROCESS_COUNT]

    def get_adapter_version(self, model: str) -> int:
        """Return at least the highest version that any process has given to a new request."""
        return max(self._get_adapter_row(model))

    def record_adapter_version(self, model: str, version: int) -> None:
        row = self._get_adapter_row(model)
        row[self.process_index] = max(row[self.process_index], version)

    def _get_adapter_row(self, model: str) -> memoryview:
        start_index = xxh3_64_intdigest(model.encode()) % _ADAPTER_ROW_COUNT * MAX_PROCESS_COUNT
        return self._adapter_versions[start_index : start_index + MAX_PROCESS_COUNT]

    def clear_counts(self, process_index: int) -> None:
        """Remove the requests of a process that has exited."""
        self._request_counts[process_index] = self._byte_counts[process_index] = 0
        self._largest_outputs[process_index] = 0
        zeros = memoryview(bytes(2 * _WORKER_ROW_COUNT)).cast("H")
        self._attempt_counts[process_index::MAX_PROCESS_COUNT] = zeros

    def write_record(self, process_index: int, content: bytes) -> None:
        """Write two copies, so that one is intact wherever the writer is interrupted."""
        record = _RECORD_HEADER.pack(xxh3_64_intdigest(content), len(content)) + content
        assert len(record) <= _RECORD_BYTES, f"{len(record)=} exceeds {_RECORD_BYTES=}"
        for offset in _list_record_offsets(process_index):
            self._memory[offset : offset + len(record)] = record

    def read_record(self, process_index: int) -> bytes:
        """Return an empty string before the first `write_record`."""
        for offset in 2 * _list_record_offsets(process_index):
            checksum, length = _RECORD_HEADER.unpack_from(self._memory, offset)
            content_offset = offset + _RECORD_HEADER.size
            content = self._memory[content_offset : content_offset + length]
            if xxh3_64_intdigest(content) == checksum:
                return content
        return b""


def _list_record_offsets(process_index: int) -> list[int]:
    offset = _VERSIONS_END + 2 * _RECORD_BYTES * process_index
    return [offset, offset + _RECORD_BYTES]
