"""`weightcast publish --dry-run`"""

import contextlib
import json

from weightcast.system.diagnostics import escape_unprintable
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.source import Source
from weightcast.tensors.validation import check_model_layout


def print_selected_files(path: str, patterns: FilePatterns, *, json_output: bool) -> None:
    """Run the checks of a publish that need no cluster, and list what it takes and omits."""
    with contextlib.closing(InputFiles(patterns)) as input_files:
        source = Source(input_files.open_files(path))
        check_model_layout(source)
    omissions = input_files.omissions.items()
    if json_output:
        files = [{"name": file.name, "size": file.length} for file in source.files]
        omitted = [{"name": name, "reason": reason} for name, reason in omissions]
        print(json.dumps({"files": files, "omitted": omitted, "total_size": source.total_size}))
        return
    for file in source.files:
        print(f"{file.length:>17,}  {file.name}")
    for name, reason in omissions:
        print(f"{'omitted':>17}  {escape_unprintable(name)} ({reason})")
    print(f"{source.total_size:>17,}  bytes would be published")
