"""The digests that earlier releases gave an adapter, whose base_model.json they wrote otherwise."""

import msgspec

from weightcast.format.digest import compute_version_digest, hash_chunk
from weightcast.format.manifest import ChunkRange
from weightcast.format.model_files import BASE_MODEL_NAME
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.base_model import encode_earlier_bindings


def read_binding(snapshot: Snapshot) -> bytes:
    """Return base_model.json if this rank has it as one chunk. Call it before `detach_source`."""
    for index, file in enumerate(snapshot.local_manifest.files):
        if file.name == BASE_MODEL_NAME and 0 < file.size <= snapshot.data.manifest.chunk_size:
            content = bytearray(file.size)
            snapshot.read_range(ChunkRange(index, 0, file.size), memoryview(content))
            return bytes(content)
    return b""


def list_earlier_digests(snapshot: Snapshot, binding: bytes) -> list[str]:
    """`binding` is from `read_binding`. The chunk table must be complete."""
    data, digests = snapshot.data, []
    for content in encode_earlier_bindings(binding):
        files = list(data.manifest.files)
        index = [file.name for file in files].index(BASE_MODEL_NAME)
        files[index] = msgspec.structs.replace(files[index], size=len(content))
        chunk_digests = [data.table.get_row(i).digest for i in range(data.layout.chunk_count)]
        chunk_digests[data.layout.get_file_chunks(index).start] = hash_chunk(content)
        manifest = msgspec.structs.replace(data.manifest, files=tuple(files))
        digests.append(compute_version_digest(manifest, chunk_digests))
    return digests
