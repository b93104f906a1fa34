"""The process's kernels. Nothing waits for them: until they are compiled, numpy does the work."""

import contextlib
import logging
import random
import threading

from blake3 import blake3
from xxhash import xxh3_128_digest

from weightcast.errors import ChecksumMismatchError
from weightcast.kernels.interface import DIGEST_SIZE, LEAF_SIZE, ChunkPatch, Kernels
from weightcast.system.heap import release_library_pages

logger = logging.getLogger(__name__)

_VERIFIED_NODE_COUNT = 64  # The leaves of the largest chunk.

_kernels: Kernels | None = None
_start_lock = threading.Lock()  # The first caller keeps it.


def get_kernels(chunk_length: int = LEAF_SIZE) -> Kernels | None:
    """Return the kernels if they are loaded, and support `chunk_length`."""
    return _kernels if chunk_length and chunk_length % LEAF_SIZE == 0 else None


def start_loading_kernels() -> None:
    """It costs 20 MiB and a second of CPU time, so call it only for a large model."""
    if _start_lock.acquire(blocking=False):
        with contextlib.suppress(RuntimeError):  # At the thread limit, or at exit.
            threading.Thread(target=load_kernels, name="weightcast-compiler", daemon=False).start()


def load_kernels() -> None:
    global _kernels
    try:
        from weightcast.kernels.compiler import compile_kernels

        _verify_hashes(kernels := compile_kernels())
    except (OSError, ChecksumMismatchError) as error:
        logger.warning("updates are slower without the compiled kernels: error=%r", error)
    else:
        _kernels = kernels
        release_library_pages("libllvmlite.so")  # 70 MiB, which the compiled code does not use.


def _verify_hashes(kernels: Kernels) -> None:
    """The machine code differs between CPUs, and a wrong digest would be committed for good."""
    leaf = memoryview(bytearray(random.Random(0).randbytes(LEAF_SIZE)))
    [hashes] = kernels.patch_chunks([ChunkPatch(leaf, (), leaf)])
    if hashes is None or hashes[:2] != (xxh3_128_digest(leaf), [blake3(leaf).digest()]):
        raise ChecksumMismatchError("a kernel's hashes differ from those of blake3 and xxhash")
    key, *nodes = (bytes(leaf[index:][:DIGEST_SIZE]) for index in range(1 + _VERIFIED_NODE_COUNT))
    root = kernels.compute_root(nodes, key)
    while len(nodes) > 1:
        pairs = zip(nodes[::2], nodes[1::2], strict=True)
        nodes = [blake3(left + right, key=key).digest() for left, right in pairs]
    if [root] != nodes:
        raise ChecksumMismatchError("a kernel's Merkle root differs from that of blake3")
