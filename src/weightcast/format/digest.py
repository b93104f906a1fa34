"""Content digests: a BLAKE3 Merkle tree per file, so that no digest depends on the chunk size.

Leaves are 256 KiB. Each level pairs neighbors and carries an odd last node up unchanged, so an
aligned chunk of any power-of-two size is a subtree. The version digest then costs no second pass.
"""

from collections.abc import Iterable

from blake3 import blake3

from weightcast.format.manifest import MIN_CHUNK_SIZE, ChunkLayout, Manifest

DIGEST_SIZE = 32
LEAF_SIZE = MIN_CHUNK_SIZE
_PARENT_KEY = b"weightcast merkle parent node v1"
_VERSION_KEY = b"weightcast version root digest 1"


def _compute_root(nodes: list[bytes]) -> bytes:
    while len(nodes) > 1:
        parents = [
            blake3(left + right, key=_PARENT_KEY).digest()
            for left, right in zip(nodes[::2], nodes[1::2], strict=False)
        ]
        nodes = parents + nodes[2 * len(parents) :]
    return nodes[0] if nodes else blake3().digest()


def hash_chunk(content: memoryview) -> bytes:
    """Return the digest of one chunk's content. Releases the GIL while it hashes."""
    return hash_blocks([content])


def hash_blocks(blocks: Iterable[memoryview]) -> bytes:
    """Return the digest of consecutive `blocks`. All but the last are whole leaves."""
    return _compute_root(
        [
            blake3(block[start : start + LEAF_SIZE]).digest()
            for block in blocks
            for start in range(0, len(block), LEAF_SIZE)
        ]
    )


def compute_version_digest(manifest: Manifest, chunk_digests: bytes | bytearray) -> str:
    """Combine file names, sizes and the concatenated chunk digests into the version digest."""
    layout = ChunkLayout(manifest)
    table = bytes(chunk_digests)
    hasher = blake3(key=_VERSION_KEY)
    for file_index, file in enumerate(manifest.files):
        name = file.name.encode()
        indexes = layout.get_file_chunks(file_index)
        root = _compute_root([table[i * DIGEST_SIZE : (i + 1) * DIGEST_SIZE] for i in indexes])
        hasher.update(
            len(name).to_bytes(8, "little") + name + file.size.to_bytes(8, "little") + root
        )
    return hasher.hexdigest()
