"""Content digests: a BLAKE3 Merkle tree per file, so that no digest depends on the chunk size.

Leaves are 256 KiB. Each level pairs neighbors and carries an odd last node up unchanged, so an
aligned chunk of any power-of-two size is a subtree. The version digest then costs no second pass.
"""

from blake3 import blake3

from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.kernels.interface import LEAF_SIZE
from weightcast.kernels.loader import get_kernels

DIGEST_SIZE = 32
_PARENT_KEY = b"weightcast merkle parent node v1"
_VERSION_KEY = b"weightcast version root digest 1"


def compute_root(nodes: list[bytes]) -> bytes:
    if (kernels := get_kernels()) and (root := kernels.compute_root(nodes, _PARENT_KEY)):
        return root
    while len(nodes) > 1:
        parents = [
            blake3(left + right, key=_PARENT_KEY).digest()
            for left, right in zip(nodes[::2], nodes[1::2], strict=False)
        ]
        nodes = parents + nodes[2 * len(parents) :]
    return nodes[0] if nodes else blake3().digest()


def hash_chunk(content: bytes | memoryview) -> bytes:
    """Return the digest of one chunk's content. Releases the GIL while it hashes."""
    view, leaves = memoryview(content), []
    whole_length = len(view) - len(view) % LEAF_SIZE
    if whole_length > LEAF_SIZE and (kernels := get_kernels()):
        leaves = kernels.hash_leaves(view[:whole_length])
    for start in range(LEAF_SIZE * len(leaves), len(view), LEAF_SIZE):
        leaves.append(blake3(view[start : start + LEAF_SIZE]).digest())
    return compute_root(leaves)


def compute_version_digest(
    manifest: Manifest, chunk_digests: list[bytes], partition: Partition = WHOLE_VERSION
) -> str:
    """Combine the names, sizes and chunk digests of the files of `partition`."""
    layout = ChunkLayout(manifest)
    hasher = blake3(key=_VERSION_KEY)
    for file_index, file in enumerate(manifest.files):
        if not file.is_in_partition(partition):
            continue
        name = file.name.encode()
        indexes = layout.get_file_chunks(file_index)
        root = compute_root(chunk_digests[indexes.start : indexes.stop])
        hasher.update(
            len(name).to_bytes(8, "little") + name + file.size.to_bytes(8, "little") + root
        )
    return hasher.hexdigest()
