"""A pack as immutable objects: segments of payloads, and one index. All functions block.

    segments/NAME/NUMBER    one rank's payloads and their parity; NUMBER is the first chunk's index
    indexes/NAME            a pack file without payloads, written last and only if absent
    segments/NAME/INDEX.raw the content of a chunk, which replaces its damaged payload
    segments/NAME/INDEX.base the same range of the base, if that payload was a delta

An empty index is a tombstone: it prevents a pack whose segments are being removed from completing.
"""

import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.pack import ChunkRecord, encode_index, summarize_pack
from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError, PublisherFencedError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import UPDATE_ID_LENGTH, Manifest

INDEX_PREFIX = "indexes"
SEGMENT_PREFIX = "segments"
SEGMENT_SIZE = 32 * MIB
SEGMENT_STRIDE = 1 << 32  # A record's offset is this times its segment's number, plus the offset.
MAX_UNCHECKED_PACK_COUNT = 2  # An upload and a full copy in progress cost no further request.
_PACK_NAME = re.compile(
    rf"([0-9]{{20}})-([0-9]{{10}})-([0-9a-f]{{{UPDATE_ID_LENGTH}}})\.(upload|full)"
)
_SEGMENT_NAME = re.compile(r"([0-9]{8})(\.raw|\.base|\.index)?")


class PackName(NamedTuple):
    """Once an upload is committed, none with a lower `order` can be."""

    publisher_epoch: int
    upload_index: int  # Counts the uploads of one publisher.
    update_id: str
    is_full_copy: bool = False

    def __str__(self) -> str:
        kind = "full" if self.is_full_copy else "upload"
        return f"{self.publisher_epoch:020d}-{self.upload_index:010d}-{self.update_id}.{kind}"

    @property
    def order(self) -> tuple[int, int]:
        return self.publisher_epoch, self.upload_index

    @property
    def index_name(self) -> str:
        return f"{INDEX_PREFIX}/{self}"

    @property
    def segment_prefix(self) -> str:
        return f"{SEGMENT_PREFIX}/{self}"

    @property
    def index_copy_name(self) -> str:
        """Only an upload has that object, which is written after its index."""
        return f"{self.get_segment_name(0)}.index"

    def get_segment_name(self, number: int) -> str:
        return f"{self.segment_prefix}/{number:08d}"

    def get_repaired_chunk_name(self, index: int) -> str:
        return f"{self.get_segment_name(index)}.raw"

    def get_base_content_name(self, index: int) -> str:
        return f"{self.get_segment_name(index)}.base"


class PackObjects(NamedTuple):
    segment_sizes: dict[int, int]  # By segment number.
    repaired_indexes: frozenset[int]
    names: list[str]  # Of all kinds, under the pack's `segment_prefix`.

    @property
    def has_index_copy(self) -> bool:
        return any(name.endswith(".index") for name in self.names)

    def find_missing_chunks(self, records: Iterable[ChunkRecord]) -> list[int]:
        """Return the indexes of the chunks whose segment is absent or ends too early."""
        return [
            index
            for index, record in enumerate(records)
            if index not in self.repaired_indexes
            and record.offset % SEGMENT_STRIDE + record.length
            > self.segment_sizes.get(record.offset // SEGMENT_STRIDE, 0)
        ]


def parse_pack_names(texts: Iterable[str]) -> list[PackName]:
    """Skip the names that weightcast does not write. The result is in ascending order."""
    matches = filter(None, map(_PACK_NAME.fullmatch, texts))
    return sorted(PackName(int(m[1]), int(m[2]), m[3], m[4] == "full") for m in matches)


def list_unindexed_packs(bucket: Bucket, indexed_names: Iterable[PackName]) -> list[PackName]:
    """Return the other packs that may have segments, in ascending order.

    A bucket with versioning can list the prefix of every pack that was ever removed.
    """
    prefixes = set(bucket.list_prefixes(SEGMENT_PREFIX)).difference(map(str, indexed_names))
    if len(names := parse_pack_names(prefixes)) <= MAX_UNCHECKED_PACK_COUNT:
        return names
    return parse_pack_names(bucket.select_nonempty_prefixes(SEGMENT_PREFIX, map(str, names)))


def list_pack_objects(bucket: Bucket, name: PackName) -> PackObjects:
    sizes = bucket.list_objects(name.segment_prefix)
    matches = list(filter(None, map(_SEGMENT_NAME.fullmatch, sizes)))
    return PackObjects(
        {int(match[1]): sizes[match[0]] for match in matches if not match[2]},
        frozenset(int(match[1]) for match in matches if match[2] == ".raw"),
        [match[0] for match in matches],
    )


def write_index(
    bucket: Bucket,
    name: PackName,
    manifest: Manifest,
    records: Sequence[ChunkRecord],
    table: ChunkTable,
) -> bytes:
    """Complete a pack whose segments are durable, and return its index. Idempotent."""
    content = encode_index(summarize_pack(manifest, records, table), records, table, 0)
    if bucket.create_object(name.index_name, content) != content:
        raise PublisherFencedError(f"a later upload superseded update_id={name.update_id}")
    return content


def remove_pack(bucket: Bucket, name: PackName) -> None:
    """The index goes last, so that an interrupted removal is repeated."""
    _remove_segments(bucket, name, list_pack_objects(bucket, name).names)
    bucket.remove_objects(INDEX_PREFIX, [str(name)])


def remove_unfinished_pack(bucket: Bucket, name: PackName) -> None:
    """Do nothing if its writer completes it first."""
    if not (object_names := list_pack_objects(bucket, name).names):
        bucket.remove_directory(name.segment_prefix, _SEGMENT_NAME)  # It fails a write in progress.
        return
    try:
        index = bucket.create_object(name.index_name, b"")
    except InsufficientSpaceError:  # Its writer cannot store the index either.
        index = bucket.read_range(name.index_name, 0, 1).tobytes()
    if not index:
        _remove_segments(bucket, name, object_names)


def _remove_segments(bucket: Bucket, name: PackName, object_names: Sequence[str]) -> None:
    bucket.remove_objects(name.segment_prefix, object_names)
    bucket.remove_directory(name.segment_prefix, _SEGMENT_NAME)
