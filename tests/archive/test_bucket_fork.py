"""A process that is forked after its parent has used the storage library."""

import subprocess
import sys

PROGRAM = """
import os, signal, sys
from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import ConfigurationError

inherited_bucket = Bucket(sys.argv[1])
inherited_bucket.create_directory()
inherited_bucket.write_object("name", [b"content"])
assert inherited_bucket.read_object("name") == b"content"
if not (process_id := os.fork()):
    signal.alarm(60)
    for bucket in (inherited_bucket, Bucket(sys.argv[1])):
        try:
            bucket.read_object("name")
        except ConfigurationError as error:
            print(error, flush=True)
    os._exit(0)
os.waitpid(process_id, 0)
assert inherited_bucket.read_object("name") == b"content"
"""


def test_forked_child_is_refused_and_its_parent_continues(tmp_path):
    command = [sys.executable, "-c", PROGRAM, tmp_path.as_uri()]
    assert subprocess.check_output(command, text=True, timeout=120).count("'spawn' method") == 2
