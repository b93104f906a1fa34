"""The copy of a source into a snapshot's files, which the caller and the upload share."""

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

BLOCK_SIZE = SPARSE_CHUNK_SIZE


class SourceCopy:
    """Copies each block once, on whichever thread needs it first. Thread-safe."""

    def __init__(self, source: Source, input_files: InputFiles, destination: VersionData) -> None:
        self._source: Source | None = source
        self._input_files = input_files
        self._destination = destination
        manifest = msgspec.structs.replace(destination.manifest, chunk_size=BLOCK_SIZE)
        self._layout = ChunkLayout(manifest)
        # A thread reads the source only while it holds `_read_lock` or the lock of a block.
        self._read_lock = threading.Lock()
        self._block_locks = [threading.Lock() for _ in range(self._layout.chunk_count)]
        self._copied_indexes: set[int] = set()
        self._copy_all_lock = threading.RLock()  # Makes `finish` and `close` wait for `copy_all`.
        self._failure: BaseException | None = None

    def copy_all(self, on_start: Callable[[], None]) -> None:
        """Call `on_start`, copy the remaining blocks, and `finish`.

        Once this returns or raises, no thread reads the source again. If it raises, so does every
        other thread's `finish`, so a thread that `on_start` started publishes nothing.
        """
        with self._copy_all_lock:
            try:
                on_start()
                if (source := self._source) is not None:
                    copy = self._copy_and_unmap_block if source.is_spooled else self._copy_block
                    run_in_parallel(copy, range(self._layout.chunk_count), MAX_THREAD_COUNT)
                self.finish()
            except BaseException as error:
                self._failure = error
                self.close()
                raise

    def copy_range(self, byte_range: ChunkRange) -> None:
        """Return once `byte_range` is in the destination."""
        if self._source is not None:
            file_index, offset, length = byte_range
            indexes = self._layout.get_file_chunks(file_index)
            for index in indexes[offset // BLOCK_SIZE : (offset + length - 1) // BLOCK_SIZE + 1]:
                self._copy_block(index)
        self._raise_if_failed()

    def read_range(self, byte_range: ChunkRange, output: memoryview) -> None:
        """Read a range without copying its blocks."""
        with self._read_lock:
            if (source := self._source) is None:
                output[:] = self._get_range(byte_range)
            else:
                source.copy_range(byte_range, output)

    def finish(self) -> None:
        """Call it once every block is copied. Raises if a source file changed meanwhile."""
        with self._copy_all_lock:
            self._raise_if_failed()
            self._input_files.verify_unchanged()
            self.close()

    def close(self) -> None:
        """Stop reading the source and writing the destination."""
        with self._copy_all_lock:
            if self._source is not None:
                self._source = None
                for lock in (self._read_lock, *self._block_locks):
                    with lock:
                        pass
            self._input_files.close()

    def _raise_if_failed(self) -> None:
        if self._failure is not None:
            raise InvalidWeightsError(f"the copy of the weights failed: {self._failure!r}")

    def _get_range(self, byte_range: ChunkRange) -> memoryview:
        file_index, offset, length = byte_range
        return self._destination.files[file_index].view[offset : offset + length]

    def _copy_block(self, index: int) -> None:
        with self._block_locks[index]:
            if (source := self._source) is not None and index not in self._copied_indexes:
                byte_range = self._layout.locate_chunk(index)
                source.copy_range(byte_range, self._get_range(byte_range))
                self._copied_indexes.add(index)

    def _copy_and_unmap_block(self, index: int) -> None:
        self._copy_block(index)
        unmap_pages(self._destination, self._layout.locate_chunk(index))
