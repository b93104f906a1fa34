"""`weightcast publish --dry-run`"""

import contextlib
import json
from collections import Counter
from typing import Any

from weightcast.format.safetensors import DTYPE_NAMES
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.system.diagnostics import escape_unprintable
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.partitioning import Partitioning
from weightcast.tensors.source import SourceFile


def print_selected_files(
    path: str, patterns: FilePatterns, cast: TensorCast, partition_count: int, *, json_output: bool
) -> None:
    """Run the checks of a publish that need no cluster, and list what it takes and omits."""
    factory = SnapshotFactory(None, partitioning=Partitioning(partition_count))
    with contextlib.closing(InputFiles(patterns)) as input_files, contextlib.closing(factory):
        source = factory.lay_out_checkpoint(input_files.open_files(path), cast)
    omissions = input_files.omissions.items()
    if json_output:
        files = [
            {"name": file.name, "size": file.length, **_describe_content(file)}
            for file in source.files
        ]
        omitted = [{"name": name, "reason": reason} for name, reason in omissions]
        print(json.dumps({"files": files, "omitted": omitted, "total_size": source.total_size}))
        return
    for file in source.files:
        content = _describe_content(file)
        notes = [f"{dtype} tensors: {count}" for dtype, count in content.get("dtypes", {}).items()]
        notes += [f"partition {file.partition}"] if "partition" in content else []
        print(f"{file.length:>17,}  {file.name}" + (f" ({', '.join(notes)})" if notes else ""))
    for name, reason in omissions:
        print(f"{'omitted':>17}  {escape_unprintable(name)} ({reason})")
    print(f"{source.total_size:>17,}  bytes would be published")


def _describe_content(file: SourceFile) -> dict[str, Any]:
    """Return the tensor count by dtype, and the partition, of a file that has them."""
    if file.header is None:
        return {}
    dtypes = Counter(DTYPE_NAMES.get(tensor.dtype, tensor.dtype) for tensor in file.header.tensors)
    return {"dtypes": dtypes} | ({} if file.partition is None else {"partition": file.partition})
