"""Stores the content of each chunk whose payload the archive's storage has lost or changed.

A delta can be subtracted, so the content comes from any later version of the same chain: from a
full copy, which the next publish writes if the chain is still damaged, or from a host.
"""

import contextlib
import logging
import time
from collections.abc import AsyncGenerator
from functools import partial
from typing import NamedTuple

import numpy

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.packs import PackName
from weightcast.archive.rebuild import PackSource
from weightcast.codec.delta_decoder import subtract_delta
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError, VersionUnavailableError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.origin.content.objects.host_reader import HostReader
from weightcast.system.idle import wait_for_poll

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.2
MIN_RETRY_SECONDS = 2.0
MAX_RETRY_SECONDS = 600.0
MAX_SUBTRACTED_DELTA_COUNT = 128  # Four times the distance between full copies.
_UNREADABLE_ERRORS = (ChecksumMismatchError, VersionUnavailableError)


class _Attempt(NamedTuple):
    end_seconds: float
    retry_seconds: float
    newest_copy: PackName | None
    lost_indexes: frozenset[int]


def _extend_to_chunks(manifest: Manifest, byte_range: ChunkRange) -> ChunkRange:
    layout = ChunkLayout(manifest)
    indexes = layout.find_chunks(byte_range)
    first, last = layout.locate_chunk(indexes[0]), layout.locate_chunk(indexes[-1])
    return first._replace(length=last.offset + last.length - first.offset)


class ObjectRepair:
    """Every origin repairs the damage that it knows of. They write equal objects."""

    def __init__(self, catalog: ObjectCatalog, hosts: HostReader) -> None:
        self._catalog = catalog
        self._hosts = hosts
        self._attempts: dict[PackName, _Attempt] = {}  # The last one for each damaged pack.
        self._successors: dict[str | None, list[PackName]] = {}  # The uploads, by their base.

    def list_pending_packs(self) -> list[PackName]:
        """Return those with new damage or a new source, for whose repair readers wait."""
        damaged_indexes = self._catalog.damaged_indexes.copy()
        newest_copy = self._find_newest_copy() if damaged_indexes else None
        return [
            name
            for name, indexes in damaged_indexes.items()
            if (attempt := self._attempts.get(name)) is None
            or attempt.newest_copy != newest_copy
            or not indexes <= attempt.lost_indexes
        ]

    async def repair_packs(self) -> None:
        """Call it repeatedly. The newest pack is first, because most readers need its version."""
        await wait_for_poll(POLL_SECONDS)
        await self._rewrite_corrected_segment()
        catalog, now_seconds = self._catalog, time.monotonic()
        self._attempts = {n: a for n, a in self._attempts.items() if n in catalog.damaged_indexes}
        due_names = [
            name
            for name, attempt in self._attempts.items()
            if now_seconds - attempt.end_seconds > attempt.retry_seconds
        ]
        if not (names := {*due_names, *self.list_pending_packs()}):
            return
        await self._hosts.update_holders()
        newest_copy, self._successors = self._find_newest_copy(), {}
        for name, pack in catalog.stored_packs.items():
            if pack.summary.base_update_id and pack.summary.manifest.base_extents is None:
                self._successors.setdefault(pack.summary.base_update_id, []).append(name)
        for name in sorted(names, reverse=True):
            retry_seconds = MIN_RETRY_SECONDS
            if name in due_names:
                retry_seconds = min(2 * self._attempts[name].retry_seconds, MAX_RETRY_SECONDS)
            lost_indexes = catalog.damaged_indexes.get(name, frozenset())
            try:
                lost_indexes = await self._repair_pack(name)
            finally:
                self._attempts[name] = _Attempt(
                    time.monotonic(), retry_seconds, newest_copy, lost_indexes
                )

    async def _rewrite_corrected_segment(self) -> None:
        """After a failure, the next read of the damaged payload records the segment again."""
        catalog = self._catalog
        if catalog.corrected_segments:
            name, number = catalog.corrected_segments.pop()
            with contextlib.suppress(*_UNREADABLE_ERRORS, InsufficientSpaceError):
                await catalog.call_storage(catalog.rewrite_segment, name, number)

    def _find_newest_copy(self) -> PackName | None:
        return max((name for name in self._catalog.stored_packs if name.is_full_copy), default=None)

    async def _repair_pack(self, name: PackName) -> frozenset[int]:
        """Return the chunks that stay damaged."""
        catalog = self._catalog
        await catalog.check_objects(name)  # Another origin may have repaired it.
        indexes = catalog.damaged_indexes.get(name, frozenset())
        try:
            await catalog.call_storage(catalog.verify_index, name)
        except _UNREADABLE_ERRORS:
            if name not in catalog.stored_packs and name in self._attempts:
                catalog.forget_pack(name)  # A read has marked it during its removal.
            return indexes
        repaired_indexes = [i for i in sorted(indexes) if await self._repair_chunk(name, i)]
        catalog.mark_repaired(name, repaired_indexes)
        if repaired_indexes:
            logger.warning(
                "repaired pack: update_id=%s chunk_count=%d", name.update_id, len(repaired_indexes)
            )
        return indexes.difference(repaired_indexes)

    async def _repair_chunk(self, name: PackName, index: int) -> bool:
        catalog = self._catalog
        with contextlib.suppress(*_UNREADABLE_ERRORS):
            header, read_payload = await catalog.call_storage(
                catalog.open_stored_payload, name, index
            )
            with contextlib.suppress(ChecksumMismatchError):
                await catalog.call_storage(read_payload)
                return True
            manifest = catalog.get_pack(name.update_id).summary.manifest
            byte_range = ChunkLayout(manifest).locate_chunk(index)
            other_name = name._replace(is_full_copy=not name.is_full_copy)
            contents = self._recover_range(other_name, byte_range, MAX_SUBTRACTED_DELTA_COUNT)
            async with contextlib.aclosing(contents):
                async for content in contents:
                    if hash_chunk(content) != header.row.digest:
                        continue
                    if header.encoding is Encoding.DELTA and manifest.base_extents is None:
                        await catalog.call_storage(self._store_base_content, name, manifest, index)
                    await catalog.call_storage(catalog.store_repaired_chunk, name, index, content)
                    return True
        return False

    def _store_base_content(self, name: PackName, manifest: Manifest, index: int) -> None:
        """Store the result of subtracting a lost delta, for a later repair of its bases."""
        byte_range = ChunkLayout(manifest).locate_chunk(index)
        content = numpy.empty(byte_range.length, numpy.uint8).data
        with contextlib.suppress(*_UNREADABLE_ERRORS):
            base = PackSource.open_pack(self._catalog, manifest.base_update_id or "")
            base.read_range(byte_range, content)
            self._catalog.bucket.write_object(name.get_base_content_name(index), [content])

    async def _recover_range(
        self, name: PackName, byte_range: ChunkRange, delta_count: int
    ) -> AsyncGenerator[memoryview, None]:
        """Yield whole chunks of the upload of `name`: from that pack, a host, or each successor.

        Subtraction does not restore what a delta has replaced, so the caller verifies each result.
        """
        catalog = self._catalog
        manifest = catalog.get_pack(name.update_id).summary.manifest
        if name in catalog.stored_packs:
            with contextlib.suppress(*_UNREADABLE_ERRORS):
                yield await catalog.call_storage(self._read_range, name, manifest, byte_range)
                return
        for address in self._hosts.list_holders(manifest, byte_range.file_index):
            table = await catalog.call_storage(catalog.read_table, name.update_id)
            if content := await self._hosts.read_range(address, manifest, table, byte_range):
                yield content
                return
        for successor in self._successors.get(name.update_id, ()) if delta_count else ():
            with contextlib.suppress(*_UNREADABLE_ERRORS):
                later_manifest = catalog.get_pack(successor.update_id).summary.manifest
                later_range = _extend_to_chunks(later_manifest, byte_range)
                copy_name = successor._replace(is_full_copy=True)
                contents = self._recover_range(copy_name, later_range, delta_count - 1)
                async with contextlib.aclosing(contents):
                    async for content in contents:
                        await catalog.call_storage(
                            self._subtract_deltas, successor, later_manifest, later_range, content
                        )
                        yield content[byte_range.offset - later_range.offset :][: byte_range.length]

    def _read_range(self, name: PackName, manifest: Manifest, byte_range: ChunkRange) -> memoryview:
        open_payload = partial(self._catalog.open_stored_payload, name)
        source = PackSource(self._catalog, manifest, manifest.base_update_id, open_payload)
        source.read_range(byte_range, content := numpy.empty(byte_range.length, numpy.uint8).data)
        return content

    def _subtract_deltas(
        self, name: PackName, manifest: Manifest, byte_range: ChunkRange, content: memoryview
    ) -> None:
        layout = ChunkLayout(manifest)
        for index in layout.find_chunks(byte_range):
            header, read_payload = self._catalog.open_stored_payload(name, index)
            _, offset, length = layout.locate_chunk(index)
            chunk = content[offset - byte_range.offset :][:length]
            if header.encoding is Encoding.DELTA:
                subtract_delta(read_payload(), chunk, chunk)
            else:  # The result is empty unless a repair has replaced a delta.
                base = self._catalog.bucket.read_range(name.get_base_content_name(index), 0, length)
                chunk[: len(base)] = base
