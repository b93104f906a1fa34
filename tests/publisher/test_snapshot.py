import resource
import subprocess
import sys

PROGRAM = """
import resource
import numpy
from weightcast.publisher.file_pool import FilePool
from weightcast.tensors.input_files import InputFiles
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.source import Source
from weightcast.tensors.tensor_files import build_shard_files, collect_tensors, split_into_shards

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
tensors, aliases = collect_tensors({f"w{i}": numpy.full(8, i) for i in range(256)})
source = Source(build_shard_files(split_into_shards(tensors, max_shard_size=64), aliases))
snapshots = [Snapshot(source, InputFiles(), FilePool()) for _ in range(2)]
for snapshot in snapshots:
    snapshot.copy_all()
print(sum(len(snapshot.data.files) for snapshot in snapshots))
"""


def test_two_snapshots_of_257_files_fit_despite_the_default_descriptor_limit():
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= 2048
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=60, check=False
    )
    assert (result.stdout.strip(), result.stderr) == ("514", "")
