"""A reserve of file descriptors that ordinary connections must not keep.

The kernel assigns the lowest free number, so a descriptor's number shows that all lower ones were
in use. The reserve is the highest numbers below the limit, and needs no count.
"""

import errno
import os
import resource

MIN_RESERVED_COUNT = 64
MAX_RESERVED_COUNT = 1024
RESERVED_SHARE = 1 / 8


def get_reserved_descriptors() -> range:
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    count = min(max(int(limit * RESERVED_SHARE), MIN_RESERVED_COUNT), MAX_RESERVED_COUNT)
    return range(limit - min(count, limit // 2), limit)


def is_descriptor_reserved(descriptor: int) -> bool:
    return descriptor in get_reserved_descriptors()


def are_descriptors_exhausted() -> bool:
    """Return whether only reserved descriptors are free, or none."""
    try:
        descriptor = os.open(os.devnull, os.O_RDONLY)
    except OSError as error:
        return error.errno == errno.EMFILE
    os.close(descriptor)
    return is_descriptor_reserved(descriptor)


def describe_descriptor_limit() -> str:
    reserve = get_reserved_descriptors()
    return (
        f"the process is at its limit of {reserve.stop} file descriptors, of which {len(reserve)} "
        "are reserved, and refuses further connections; raise its `ulimit -Hn`"
    )
