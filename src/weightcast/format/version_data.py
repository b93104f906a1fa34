"""One version's bytes in mapped files, addressed by chunk."""

from collections.abc import Sequence

from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow, ChunkTable
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.system.mapped_file import MappedFile
from weightcast.system.parallel import run_in_parallel


class VersionData:
    """A manifest, one mapped file per entry of `manifest.files`, and the chunk table.

    It does not own the files: a slot or a publisher reuses them for later versions.
    The files outside `partition` are empty, and their rows may be unset.
    """

    def __init__(
        self, manifest: Manifest, files: Sequence[MappedFile], partition: Partition = WHOLE_VERSION
    ) -> None:
        self.manifest = manifest
        self.files = files
        self.partition = partition
        self.size = sum(file.size for file in manifest.select_files(partition))
        self.layout = ChunkLayout(manifest)
        self.table = ChunkTable(manifest)

    @property
    def update_id(self) -> str:
        return self.manifest.update_id

    def compute_chunk_mask(self) -> int:
        """Return the mask of the chunks that `files` can hold."""
        return sum(self.layout.get_file_mask(i) for i, file in enumerate(self.files) if file.size)

    def get_range(self, byte_range: ChunkRange) -> memoryview:
        file_index, offset, length = byte_range
        if file_index >= len(self.files) or offset + length > self.files[file_index].size:
            raise ChecksumMismatchError(f"update_id={self.update_id} has no {byte_range}")
        return self.files[file_index].get_range(offset, length)

    def get_chunk(self, index: int) -> memoryview:
        return self.get_range(self.layout.locate_chunk(index))

    def compute_digest(self) -> str:
        """Return the digest of `partition` that the chunk table implies; reads no content."""
        return self.table.compute_digests(self.partition).digest


def hash_all_chunks(data: VersionData) -> None:
    """Fill the chunk table of `data` from its content. Blocks; call it off the loop."""

    def hash_one_chunk(index: int) -> None:
        data.table.set_row(index, ChunkRow.from_content(data.get_chunk(index)))

    run_in_parallel(hash_one_chunk, data.layout.list_chunks(data.partition))
