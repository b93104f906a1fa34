"""One version's bytes in mapped files, addressed by chunk."""

from collections.abc import Sequence

from weightcast.format.digest import DIGEST_SIZE, compute_version_digest
from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.format.mapped_file import MappedFile


class VersionData:
    """A manifest, one mapped file per entry of `manifest.files`, and the chunk digest table.

    It does not own the files: a slot, an origin or a publisher reuses them for later versions.
    """

    def __init__(self, manifest: Manifest, files: Sequence[MappedFile]) -> None:
        self.manifest = manifest
        self.files = files
        self.layout = ChunkLayout(manifest)
        self.chunk_digests = bytearray(self.layout.chunk_count * DIGEST_SIZE)

    @property
    def update_id(self) -> str:
        return self.manifest.update_id

    def get_chunk(self, index: int) -> memoryview:
        file_index, offset, length = self.layout.locate_chunk(index)
        return self.files[file_index].view[offset : offset + length]

    def get_chunk_digest(self, index: int) -> bytes:
        return bytes(self.chunk_digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE])

    def set_chunk_digest(self, index: int, digest: bytes) -> None:
        self.chunk_digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE] = digest

    def compute_digest(self) -> str:
        """Return the version digest that the chunk digest table implies; reads no content."""
        return compute_version_digest(self.manifest, self.chunk_digests)
