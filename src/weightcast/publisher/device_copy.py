"""Keeps the last published bytes on the learner's device, so that only changes reach the host.

A capture copies the new weights there, and compares them with the previous ones. It needs no
knowledge of what was committed: the changes come with a checksum of the new bytes, and wherever
they do not lead from the host's base to that checksum, the encoder reads the copy itself.
See journal/device-learner.md. Importing this module does not import torch.
"""

import logging
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from weightcast.config import MIB
from weightcast.errors import ConfigurationError
from weightcast.format.manifest import ChunkRange
from weightcast.tensors.device_segments import find_main_device, synchronize_devices, use_stream
from weightcast.tensors.source import (
    MemorySegment,
    Segment,
    Source,
    SourceFile,
    WordChanges,
    read_segment,
)

if TYPE_CHECKING:
    from weightcast.publisher.device_window import DeviceWindow

logger = logging.getLogger(__name__)

WINDOW_SIZE = 512 * MIB  # A multiple of every chunk size. Each window costs one synchronization.
_SCRATCH_WINDOW_COUNT = 4
_MEMORY_PER_BYTE = 2  # The copy, at most half as much for changes, and as much again to spare.


class CapturedSource(Source):
    """It does not refer to the caller's tensors or files, and is valid until the next capture."""

    is_captured = True

    def __init__(self, source: Source, windows: dict[str, list["DeviceWindow"]]) -> None:
        self._windows = windows
        super().__init__(map(self._replace_content, source.files))

    def read_changes(self, byte_range: ChunkRange) -> WordChanges | None:
        windows = self._windows.get(self.files[byte_range.file_index].name)
        index, start = divmod(byte_range.offset, WINDOW_SIZE)
        return windows[index].read_changes(start, byte_range.length) if windows else None

    def _replace_content(self, file: SourceFile) -> SourceFile:
        if file.is_local:
            segments = self._windows.get(file.name)
            return file.replace_segments(
                segments or [MemorySegment.from_buffer(read_segment(file, file.length))]
            )
        return file


class DeviceCopy:
    """`mode` is the Publisher's `device_copy`: None keeps a copy if it fits a CUDA device."""

    def __init__(self, mode: bool | None) -> None:
        if not isinstance(mode, bool | None):
            raise ConfigurationError(f"device_copy={mode!r} is not True, False or None")
        self._mode = mode
        self._has_published = False
        self._layout: object = None
        self._context: Any = None
        self._windows: dict[str, list[DeviceWindow]] = {}

    def capture(self, source: Source) -> Source:
        """Return a CapturedSource, or `source` once any thread may read it."""
        files = [file for file in source.files if file.is_local and file.header is not None]
        segments = [segment for file in files for segment in _iterate_segments(file)]
        synchronize_devices(segments)
        device, is_first_call = self._choose_device(segments), not self._has_published
        self._has_published = True
        if (layout := (device, [file.spec for file in files])) != self._layout:
            self.close()
            size = sum(file.length for file in files)
            # The learner's peak memory is known only after a step, so after the first publish.
            if device is None or not (
                self._mode or (not is_first_call and has_capacity(device, size))
            ):
                return source
        torch = sys.modules["torch"]
        try:
            if layout != self._layout:
                self._create_windows(device, files)
                self._layout = layout
            with use_stream(device, self._context.stream):
                for file in files:
                    for index, window in enumerate(self._windows[file.name]):
                        window.capture(file, index * WINDOW_SIZE)
        except torch.OutOfMemoryError:
            logger.warning("the device lacks memory for a copy of the weights: device=%s", device)
            self.close()
            return source
        finally:  # Afterward no kernel reads the caller's tensors.
            torch.get_device_module(device).synchronize(device)
        return CapturedSource(source, self._windows)

    def close(self) -> None:
        self._layout, self._windows = None, {}

    def _choose_device(self, segments: list[Segment]) -> Any:
        """Return the device that has most of the bytes, if it may keep a copy."""
        if self._mode is False or "torch" not in sys.modules or not segments:
            return None
        device = find_main_device(segments)
        return device if self._mode or device.type == "cuda" else None

    def _create_windows(self, device: Any, files: list[SourceFile]) -> None:
        from weightcast.publisher.device_window import DeviceContext, DeviceWindow

        if self._context is None or self._context.device != device:
            self._context = DeviceContext(device)
        self._windows = {
            file.name: [
                DeviceWindow(self._context, min(WINDOW_SIZE, file.length - offset))
                for offset in range(0, file.length, WINDOW_SIZE)
            ]
            for file in files
        }


def has_capacity(device: Any, size: int) -> bool:
    """Return whether a copy of `size` bytes fits beside the learner at its peak."""
    cuda = sys.modules["torch"].cuda
    released_bytes = cuda.max_memory_reserved(device) - cuda.memory_reserved(device)
    required_bytes = _MEMORY_PER_BYTE * size + _SCRATCH_WINDOW_COUNT * min(size, WINDOW_SIZE)
    return bool(required_bytes <= cuda.mem_get_info(device)[0] - released_bytes)


def _iterate_segments(file: SourceFile) -> Iterator[Segment]:
    for segment in file.segments:
        yield from _iterate_segments(segment) if isinstance(segment, SourceFile) else (segment,)
