"""Holds a rebuilt chunk in the page cache, so that slow receivers cost an origin no memory."""

import contextlib
import os
import tempfile
import weakref
from pathlib import Path

from weightcast.codec.base_ranges import copy_bytes
from weightcast.config import MIB
from weightcast.store.interface import FileRange

MAX_MEMORY_LENGTH = 1 * MIB


class RebuiltChunk:
    """Large content moves to a file without a name in `directory`, if there is one with space."""

    def __init__(self, content: memoryview, directory: Path | None) -> None:
        self._content: memoryview | FileRange = content
        if directory is not None and len(content) > MAX_MEMORY_LENGTH:
            with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=directory) as file:
                file.write(content)
                file.flush()
                self._content = FileRange(os.dup(file.fileno()), 0, len(content))
                weakref.finalize(self, os.close, self._content.descriptor)

    def open_payload(self) -> memoryview | FileRange:
        if isinstance(self._content, FileRange):
            return self._content._replace(descriptor=os.dup(self._content.descriptor))
        return self._content

    def copy_range(self, offset: int, output: memoryview) -> None:
        if isinstance(self._content, FileRange):
            os.preadv(self._content.descriptor, [output], offset)
        else:
            copy_bytes(output, self._content[offset : offset + len(output)])
