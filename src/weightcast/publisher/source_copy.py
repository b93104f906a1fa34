"""The copy of a source into a snapshot's files, and what another thread may do meanwhile."""

import threading
from collections.abc import Callable

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.manifest import ChunkLayout, ChunkRange
from weightcast.format.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.format.version_data import VersionData
from weightcast.publisher.input_files import InputFiles
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE
from weightcast.publisher.source import Source
from weightcast.publisher.spool import unmap_pages

_MIN_BLOCKS_PER_THREAD = 4  # Waking a thread takes about as long as copying one block.


class SourceCopy:
    """During `copy_all`, another thread may call any method except `copy_range`."""

    def __init__(self, source: Source, input_files: InputFiles, destination: VersionData) -> None:
        self._source: Source | None = source
        self._input_files = input_files
        self._destination = destination
        self._is_spooled = source.is_spooled
        self._copy_lock = threading.RLock()  # Held throughout `copy_all`.
        self._read_lock = threading.Lock()  # Keeps `read_range` from outlasting `close`.
        self._failure_message: str | None = None

    def copy_all(self, on_start: Callable[[], None]) -> None:
        """Call `on_start`, copy everything, and `finish`.

        Once this returns or raises, no thread reads the source again. If it raises, so does
        `wait_for_copy`, so a thread that `on_start` started publishes nothing.
        """
        with self._copy_lock:
            try:
                on_start()
                if self._source is not None:
                    self._copy_blocks()
                self.finish()
            except BaseException as error:
                self._failure_message = f"the copy of the weights failed: {error!r}"
                self.close()
                raise

    def wait_for_copy(self) -> None:
        """Return once no `copy_all` is running. Raises if one has failed."""
        with self._copy_lock:
            if self._failure_message is not None:
                raise InvalidWeightsError(self._failure_message)

    def copy_range(self, byte_range: ChunkRange) -> None:
        """Does nothing after `finish`."""
        if self._source is not None:
            self._source.copy_range(byte_range, self._get_range(byte_range))

    def read_range(self, byte_range: ChunkRange, output: memoryview) -> None:
        with self._read_lock:
            if self._source is None:
                output[:] = self._get_range(byte_range)
            else:
                self._source.copy_range(byte_range, output)

    def finish(self) -> None:
        """Call it once everything is copied. Raises if a source file changed meanwhile."""
        self.wait_for_copy()
        self._input_files.verify_unchanged()
        self.close()

    def close(self) -> None:
        """Stop reading the source and writing the destination."""
        with self._copy_lock, self._read_lock:
            self._source = None
            self._input_files.close()

    def _get_range(self, byte_range: ChunkRange) -> memoryview:
        file_index, offset, length = byte_range
        return self._destination.files[file_index].view[offset : offset + length]

    def _copy_blocks(self) -> None:
        manifest = self._destination.manifest
        layout = ChunkLayout(msgspec.structs.replace(manifest, chunk_size=SPARSE_CHUNK_SIZE))

        def copy_block(index: int) -> None:
            byte_range = layout.locate_chunk(index)
            self.copy_range(byte_range)
            if self._is_spooled:
                unmap_pages(self._destination, byte_range)

        thread_count = min(MAX_THREAD_COUNT, layout.chunk_count // _MIN_BLOCKS_PER_THREAD)
        run_in_parallel(copy_block, range(layout.chunk_count), max(1, thread_count))
