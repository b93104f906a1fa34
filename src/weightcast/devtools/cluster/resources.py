"""Whether this machine has the memory and disk that a local cluster needs."""

import shutil
import tempfile

from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, get_memory_parent
from weightcast.system.available_memory import read_available_memory_bytes

PROCESS_BYTES = 60 * MIB
LEARNER_COPY_COUNT = 4


def find_resource_shortage(
    spec: ClusterSpec, model_bytes: int, slot_count: int, archived_copy_count: int
) -> str | None:
    """Return a description of the first resource that is too small, or None."""
    slot_bytes = spec.agent_count * slot_count * (model_bytes + MIB // 8)
    process_count = spec.origin_count + spec.agent_count * (1 + spec.workers_per_agent) + 4
    memory_bytes = slot_bytes + LEARNER_COPY_COUNT * model_bytes + process_count * PROCESS_BYTES
    # An origin may use half of the free disk. The audit needs one more copy.
    archive_bytes = ((spec.origin_count + 1) * archived_copy_count + 1) * model_bytes + 64 * MIB
    memory_parent = get_memory_parent(spec)
    disk_parent = spec.disk_directory or tempfile.gettempdir()
    for name, required_bytes, available_bytes in (
        (str(memory_parent), slot_bytes, shutil.disk_usage(memory_parent).free),
        ("memory", memory_bytes, read_available_memory_bytes()),
        (str(disk_parent), archive_bytes, shutil.disk_usage(disk_parent).free),
    ):
        if required_bytes > available_bytes:
            return (
                f"{spec.agent_count} hosts with a {model_bytes / MIB:g} MiB model need "
                f"{required_bytes // MIB:,} MiB of {name}, which has {available_bytes // MIB:,} MiB"
            )
    return None
