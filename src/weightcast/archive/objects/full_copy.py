"""A full copy of a version, which the ranks that hold its content write without coordination.

Every chunk is raw, so the chunk table determines the segments and the index. Whichever rank finds
all segments present writes the index.
"""

from collections.abc import Callable
from functools import partial

import numpy

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.packs import (
    SEGMENT_SIZE,
    SEGMENT_STRIDE,
    PackName,
    list_pack_objects,
    write_index,
)
from weightcast.archive.objects.parity import append_parity
from weightcast.archive.pack import ChunkRecord
from weightcast.codec.base_ranges import copy_bytes
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.format.version_data import VersionData
from weightcast.system.parallel import run_in_parallel
from weightcast.system.threads import ThreadPool

THREAD_COUNT = 4


def write_own_files(
    bucket: Bucket,
    name: PackName,
    data: VersionData,
    run_request: Callable[[Callable[[], None]], None],
    on_written: Callable[[ChunkRange], object],
) -> None:
    """Write the files that `data` holds; those of other ranks are empty. Blocks.

    `run_request` calls its argument, may repeat it, and may raise while that still runs.
    """

    def write_segment(segment: ChunkRange) -> None:
        indexes = data.layout.find_chunks(segment)
        copy_bytes(
            content := numpy.empty(segment.length, numpy.uint8).data, data.get_range(segment)
        )
        chunks = []
        for index in indexes:
            _, offset, length = data.layout.locate_chunk(index)
            chunk = content[offset - segment.offset :][:length]
            if not data.table.get_row(index).matches_content(chunk):
                raise ChecksumMismatchError(f"chunk {index=} has changed in the publisher's memory")
            chunks.append(chunk)
        segment_name = name.get_segment_name(indexes.start)
        run_request(partial(bucket.write_object, segment_name, append_parity(chunks)))
        on_written(segment)

    def write_index_if_complete() -> None:
        if not list_pack_objects(bucket, name).find_missing_chunks(records):
            write_index(bucket, name, data.manifest, records, table)

    segments, records = _list_segments(data.manifest), list_records(data.manifest, data.table)
    table = ChunkTable(data.manifest, bytes(data.table.rows))
    own_segments = [segment for segment in segments if data.files[segment.file_index].size]
    with ThreadPool(THREAD_COUNT, "weightcast-full-copy") as pool:
        run_in_parallel(write_segment, own_segments, THREAD_COUNT, pool)
    run_request(write_index_if_complete)


def list_records(manifest: Manifest, table: ChunkTable) -> list[ChunkRecord]:
    records, layout = [], ChunkLayout(manifest)
    for segment in _list_segments(manifest):
        for index in (indexes := layout.find_chunks(segment)):
            _, offset, length = layout.locate_chunk(index)
            offset += indexes.start * SEGMENT_STRIDE - segment.offset
            records.append(ChunkRecord(offset, length, Encoding.RAW, table.get_row(index).digest))
    return records


def _list_segments(manifest: Manifest) -> list[ChunkRange]:
    return [
        ChunkRange(file_index, offset, min(SEGMENT_SIZE, file.size - offset))
        for file_index, file in enumerate(manifest.files)
        for offset in range(0, file.size, SEGMENT_SIZE)
    ]
