"""A version's mapped tensors, and where they differ from those of another version."""

import functools
import os
from bisect import bisect_right
from pathlib import Path

import numpy
import torch

from weightcast.patcher.placement import Indexes
from weightcast.versions.changes import ChangeReader, read_slot_identity
from weightcast.versions.tensors import decode_tensors, map_safetensors_files


class Checkpoint:
    """The safetensors files in `directory`. A slot must stay pinned while they are in use."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory)
        self.slot = read_slot_identity(self.directory)  # None for any other directory.
        self.files = map_safetensors_files(self.directory, is_copy_on_write=True)
        self._addresses = sorted(
            (numpy.frombuffer(view, numpy.uint8).ctypes.data, name)
            for name, view in self.files.items()
            if view
        )

    @functools.cached_property
    def tensors(self) -> dict[str, torch.Tensor]:
        """By name, as in `VersionPin.load_tensors`."""
        return {name: view.to_torch() for name, view in decode_tensors(self.files).items()}

    def find_changes(
        self, reader: ChangeReader, tensor: torch.Tensor, start_byte: int, end_byte: int
    ) -> Indexes | None:
        """Answer a ChangeFinder's call. The result is None unless `tensor` is a view of `files`."""
        index = bisect_right(self._addresses, tensor.data_ptr(), key=lambda item: item[0]) - 1
        if index < 0:
            return None
        address, file_name = self._addresses[index]
        if (offset := tensor.data_ptr() - address) + end_byte > len(self.files[file_name]):
            return None
        offsets = reader.find_changes(file_name, offset, start_byte, end_byte)
        if offsets is not None and offset % 2:  # A pair of the file overlaps two of the tensor.
            offsets = numpy.concatenate([offsets - 1, offsets + 1])
            offsets = offsets.compress((offsets >= start_byte - 1) & (offsets < end_byte))
        return offsets
