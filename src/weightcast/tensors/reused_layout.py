"""Writes an iterator's tensors straight to the offsets that they had in the previous version."""

from collections.abc import Mapping

from weightcast.format.safetensors import Header
from weightcast.format.version_data import VersionData
from weightcast.system.mapped_file import NO_DESCRIPTOR
from weightcast.tensors.flat_tensor import FlatTensor
from weightcast.tensors.source import MemorySegment, Segment, SkippedSegment, Source, SourceFile
from weightcast.tensors.spool import Spool


class ReusedLayout:
    """Files with an earlier version's layout, which become the snapshot if it is unchanged."""

    def __init__(self, data: VersionData, headers: Mapping[str, Header], spool: Spool) -> None:
        self.data = data
        self._headers = headers
        self._spool = spool
        self._stored_names: set[str] = set()
        self._files_and_specs = [
            (file, {tensor.name: tensor for tensor in headers[spec.name].tensors})
            for spec, file in zip(data.manifest.files, data.files, strict=True)
            if spec.name in headers
        ]

    def store(self, tensor: FlatTensor) -> Segment:
        """Copy the content to its previous offset, or to the spool if it has none."""
        for file, specs in self._files_and_specs:
            spec = specs.get(tensor.name)
            if spec is not None and spec.dtype == tensor.dtype and spec.shape == tensor.shape:
                self._stored_names.add(tensor.name)
                if file.descriptor == NO_DESCRIPTOR:
                    view = file.view[spec.offset : spec.offset + spec.length]
                    tensor.content.copy_to(0, view)
                    return MemorySegment.from_buffer(view)
                return self._spool.write_segment(tensor.content, file.descriptor, spec.offset)
        return self._spool.store(tensor)

    def skip_stored_tensors(self, source: Source) -> Source | None:
        """Return what remains to be copied into `data`, or None if the layout has changed."""
        if source.file_specs != self.data.manifest.files or source.headers != self._headers:
            return None
        return Source(map(self._skip_tensors, source.files), is_spooled=True)

    def _skip_tensors(self, file: SourceFile) -> SourceFile:
        """A tied tensor that arrived under another name is in the spool, and is not skipped."""
        if file.header is None or len(file.segments) != 1 + len(file.header.tensors):
            return file
        prefix, *contents = file.segments
        segments = [
            SkippedSegment(spec.length) if spec.name in self._stored_names else content
            for spec, content in zip(file.header.tensors, contents, strict=True)
        ]
        return file.replace_segments([prefix, *segments])
