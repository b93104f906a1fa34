"""Applies patches. A malformed one raises ChecksumMismatchError."""

import contextlib
from collections.abc import Iterator, Sequence
from itertools import islice, pairwise
from typing import NamedTuple

import numpy
from blake3 import blake3
from numpy.typing import NDArray
from xxhash import xxh3_128

from weightcast.codec.byte_planes import (
    BATCH_LENGTH,
    PayloadReader,
    PlaneDecoder,
    decompress_planes,
)
from weightcast.codec.patch_format import BIAS, PATCH_HEADER, PatchKind, Words, split_words
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import compute_root
from weightcast.kernels.interface import (
    GAP_PLANE_COUNT,
    LEAF_SIZE,
    Changes,
    ChunkHashes,
    ChunkPatch,
)
from weightcast.kernels.loader import get_kernels
from weightcast.system.heap import allocate_buffer

MAX_PATCH_COUNT = 8192  # A chain has up to 200 deltas of up to 30 patches.
MAX_KERNEL_PATCH_COUNT = 200  # The kernel visits each in every step.


class ContentHashes(NamedTuple):
    digest: bytes  # `hash_chunk`.
    checksum: bytes  # XXH3-128.


def apply_delta(reader: PayloadReader, content: memoryview) -> None:
    """Read patches to the end of the payload, and apply them to the base in `content`."""
    for _ in range(MAX_PATCH_COUNT):
        _apply_patch(reader, content)
        if reader.is_at_end:
            return
    raise ChecksumMismatchError(f"a delta has more than {MAX_PATCH_COUNT} patches")


def patch_and_hash(
    payload: bytes | memoryview, base_content: memoryview, content: memoryview
) -> ContentHashes | None:
    """Like `patch_by_leaf`, in one call of a kernel, if one is loaded. It also takes a chain."""
    deltas = [(patch, 1) for patch in _split_chain(payload, len(content))]
    hashes = _call_kernel(deltas, base_content, content, hashes_leaves=True)
    return hashes and ContentHashes(compute_root(hashes.leaf_digests), hashes.checksum)


def patch_by_leaf(
    payload: bytes | memoryview, base_content: memoryview, content: memoryview
) -> ContentHashes | None:
    """Write `content` from its base and the delta in `payload`, and hash it.

    Each leaf is copied, patched and hashed while it is in the cache, which hands the GIL over each
    time. Return None, and write nothing, unless the delta is one sparse patch.
    """
    if _split_single_sparse_patch(payload, len(content)) is None:
        return None
    reader, hasher = PayloadReader(payload), xxh3_128()
    _, gap_plane_count, change_count, _, _ = PATCH_HEADER.unpack(
        reader.read_bytes(PATCH_HEADER.size)
    )
    words, base_words = split_words(content)[0], split_words(base_content)[0]
    position, leaf_word_count, leaf_digests = 0, LEAF_SIZE // 2, list[bytes]()
    for indexes, differences in _read_changes(reader, len(words), gap_plane_count, change_count):
        change_count -= len(indexes)
        batch_end = int(indexes[-1]) + 1 if change_count else len(words)
        leaf_end = (len(leaf_digests) + 1) * leaf_word_count
        bounds = [position, *range(leaf_end, batch_end, leaf_word_count), batch_end]
        change_bounds = pairwise(indexes.searchsorted(bounds).tolist())
        for (start, end), (first, last) in zip(pairwise(bounds), change_bounds, strict=True):
            words[start:end] = base_words[start:end]
            numpy.add.at(words, indexes[first:last], differences[first:last])
            if start < end and (end % leaf_word_count == 0 or end == len(words)):
                leaf = content[len(leaf_digests) * LEAF_SIZE : 2 * end]
                leaf_digests.append(blake3(leaf).digest())
                hasher.update(leaf)
        position = batch_end
    return ContentHashes(compute_root(leaf_digests), hasher.digest())


def subtract_delta(payload: bytes | memoryview, content: memoryview, output: memoryview) -> None:
    """Undo a delta. `output` may be `content`. The old bytes of a literal patch are lost."""
    if patch_in_kernel([(payload, -1)], content, output):
        return
    differences = allocate_buffer(len(content)) if output is content else output
    numpy.frombuffer(differences, numpy.uint8).fill(0)
    apply_delta(PayloadReader(payload), differences)
    (words, tail), (output_words, output_tail) = split_words(content), split_words(output)
    numpy.subtract(words, split_words(differences)[0], out=output_words)
    output_tail[:] = tail


def is_reversible(payload: bytes | memoryview) -> bool:
    """Return whether `subtract_delta` restores every byte. False for a malformed delta."""
    reader = PayloadReader(payload)
    with contextlib.suppress(ChecksumMismatchError):
        for _ in range(MAX_PATCH_COUNT):
            kind, gap_plane_count, change_count, _, length = PATCH_HEADER.unpack(
                reader.read_bytes(PATCH_HEADER.size)
            )
            if kind not in (PatchKind.SPARSE, PatchKind.DENSE) or length % 8:
                break
            sparse_plane_count = gap_plane_count + 2 if change_count else 0
            reader.read_stored_planes(4 if kind == PatchKind.DENSE else sparse_plane_count)
            if reader.is_at_end:
                return True
    return False


def patch_in_kernel(
    deltas: Sequence[tuple[bytes | memoryview, int]],
    source: memoryview,
    output: memoryview,
    *,
    returns_digest: bool = False,
) -> bytes | None:
    """Write `source` plus the deltas, each times its sign, to `output`. Return its XXH3-128.

    With `returns_digest`, return its `hash_chunk` instead. Return None, and write nothing, unless a
    loaded kernel supports every delta.
    """
    hashes = _call_kernel(deltas, source, output, hashes_leaves=returns_digest)
    return hashes and (compute_root(hashes.leaf_digests) if returns_digest else hashes.checksum)


def _call_kernel(
    deltas: Sequence[tuple[bytes | memoryview, int]],
    source: memoryview,
    output: memoryview,
    *,
    hashes_leaves: bool,
) -> ChunkHashes | None:
    kernels = get_kernels(len(output))
    if kernels is None or not (decoded := read_planes([(p, len(output)) for p, _ in deltas])):
        return None
    patches = [(changes, sign) for changes, (_, sign) in zip(decoded, deltas, strict=True)]
    chunks = [ChunkPatch(source, patches, output)]
    if not (hashes := kernels.patch_chunks(chunks, hashes_leaves=hashes_leaves)[0]):
        raise ChecksumMismatchError(f"a patch changes a word beyond {len(output)} bytes")
    return hashes


def read_planes(deltas: list[tuple[bytes | memoryview, int]]) -> list[Changes] | None:
    """Decode payloads, each given with its content's length.

    Return None unless each is one sparse patch, with planes no larger than the content.
    """
    stored_planes: list[tuple[memoryview, int]] = []
    plane_counts = []
    for payload, content_length in deltas:
        if (patch := _split_single_sparse_patch(payload, content_length)) is None:
            return None
        count, patch_planes = patch
        plane_counts.append(plane_count := len(patch_planes))
        if count and (
            not 1 <= plane_count - 2 <= GAP_PLANE_COUNT or count * plane_count > content_length
        ):
            return None
        stored_planes += [(plane, count) for plane in patch_planes]
    planes = iter(decompress_planes(stored_planes))
    groups = (list(islice(planes, count)) or [memoryview(b"")] * 2 for count in plane_counts)
    return [Changes(group[:-2], group[-2:]) for group in groups]


def _split_single_sparse_patch(
    payload: bytes | memoryview, content_length: int
) -> tuple[int, list[memoryview]] | None:
    """Return the change count and the stored planes, if it is one sparse patch of all content."""
    patch = _read_sparse_patch(reader := PayloadReader(payload), content_length)
    return patch if reader.is_at_end else None


def _split_chain(payload: bytes | memoryview, content_length: int) -> list[bytes | memoryview]:
    """Divide it only if all patches are sparse, and all planes are no larger than the content."""
    reader, bounds, plane_bytes = PayloadReader(payload), [0], 0
    while not reader.is_at_end:
        if (patch := _read_sparse_patch(reader, content_length)) is None:
            return [payload]
        plane_bytes += patch[0] * len(patch[1])
        if plane_bytes > content_length or len(bounds) > MAX_KERNEL_PATCH_COUNT:
            return [payload]
        bounds.append(len(payload) - reader.remaining_length)
    return [memoryview(payload)[start:end] for start, end in pairwise(bounds)] or [payload]


def _read_sparse_patch(
    reader: PayloadReader, content_length: int
) -> tuple[int, list[memoryview]] | None:
    kind, gap_plane_count, change_count, offset, length = PATCH_HEADER.unpack(
        reader.read_bytes(PATCH_HEADER.size)
    )
    if (kind, offset, length) != (PatchKind.SPARSE, 0, content_length) or length % 8:
        return None
    return change_count, reader.read_stored_planes(gap_plane_count + 2 if change_count else 0)


def _apply_patch(reader: PayloadReader, content: memoryview) -> None:
    header = PATCH_HEADER.unpack(reader.read_bytes(PATCH_HEADER.size))
    kind, gap_plane_count, change_count, offset, length = header
    if offset + length > len(content):
        raise ChecksumMismatchError(
            f"a patch with {offset=} {length=} exceeds {len(content)} bytes"
        )
    words, tail = split_words(content[offset : offset + length])
    if kind == PatchKind.LITERAL:
        tail = content[offset : offset + length]
    elif kind == PatchKind.DENSE:
        decoder = PlaneDecoder(reader, 4, len(words) // 2)
        for start in range(0, len(words), 2 * BATCH_LENGTH):
            batch = words[start : start + 2 * BATCH_LENGTH]
            differences = numpy.empty_like(batch)
            decoder.read_values(differences.view(numpy.uint32))
            differences -= BIAS
            batch += differences
    elif kind == PatchKind.SPARSE:
        for indexes, differences in _read_changes(
            reader, len(words), gap_plane_count, change_count
        ):
            words[indexes] += differences  # Unlike `numpy.add.at`, it releases the GIL.
    else:
        raise ChecksumMismatchError(f"a patch has the invalid {kind=}")
    tail[:] = reader.read_bytes(len(tail))


def _read_changes(
    reader: PayloadReader, word_count: int, gap_plane_count: int, change_count: int
) -> Iterator[tuple[NDArray[numpy.int64], Words]]:
    """Yield the ascending indexes and the differences of a sparse patch, in one or more batches."""
    if change_count == 0:
        yield numpy.empty(0, numpy.int64), numpy.empty(0, numpy.uint16)
        return
    if change_count > word_count or not 1 <= gap_plane_count <= 4:
        raise ChecksumMismatchError(
            f"invalid patch: {gap_plane_count=} {change_count=} {word_count=}"
        )
    gap_decoder = PlaneDecoder(reader, gap_plane_count, change_count)
    difference_decoder = PlaneDecoder(reader, 2, change_count)
    last_index = 0
    for start in range(0, change_count, BATCH_LENGTH):
        gaps = numpy.empty(min(BATCH_LENGTH, change_count - start), numpy.uint32)
        gap_decoder.read_values(gaps)
        indexes = gaps.cumsum(dtype=numpy.int64)
        if last_index:
            indexes += last_index
        if (last_index := indexes[-1]) >= word_count:
            raise ChecksumMismatchError(f"a patch changes word {last_index} of {word_count}")
        differences = numpy.empty(len(gaps), numpy.uint16)
        difference_decoder.read_values(differences)
        differences -= BIAS
        yield indexes, differences
