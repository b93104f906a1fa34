"""The client of upgrade_check.py. It runs on every release, and prints one line of JSON.

upgrade_learner.py publish FIRST_STEP LAST_STEP
upgrade_learner.py fetch LAST_VERSION
"""

import contextlib
import hashlib
import json
import os
import sys
import tempfile
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

import weightcast
from weightcast.cli.main import main

VALUE_COUNT = 3_000_001  # Of each shard: several chunks, and no multiple of 8 bytes.
# Step 3 also adds a tensor. A step that is not dense changes 1% of the values.
DENSE_STEPS = range(1, 100, 2) if os.environ.get("HAS_MANY_DENSE_STEPS") else (1, 3)
PARTITION_OPTIONS = {"partition_count": 2} if os.environ.get("IS_PARTITIONED") else {}


def write_checkpoint(step, directory):
    dense_step = max(number for number in DENSE_STEPS if number <= step)
    weight_map = {}
    for index in (1, 2):
        values = np.random.default_rng([index, dense_step]).standard_normal(VALUE_COUNT, "f4")
        values = values.astype("f2")
        for number in range(dense_step + 1, step + 1):
            generator = np.random.default_rng([index, number])
            values.view("u2")[generator.integers(VALUE_COUNT, size=VALUE_COUNT // 100)] ^= 1
        tensors = {f"layers.{index}.weight": values}
        if dense_step > 1:
            tensors[f"layers.{index}.bias"] = values[:7].astype("f4")
        name = f"model-{index:05}-of-00002.safetensors"
        save_file(tensors, directory / name)
        weight_map |= dict.fromkeys(tensors, name)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (directory / "config.json").write_text('{"hidden_size": 8}')


def publish_steps(directory, first_step, last_step):
    """Return the number of encoded bytes, if the release reports it."""
    with weightcast.Publisher(**PARTITION_OPTIONS) as publisher:
        for step in range(first_step, last_step + 1):
            write_checkpoint(step, directory)
            while True:
                with contextlib.suppress(weightcast.InsufficientSpaceError):  # Until pins expire.
                    publisher.publish(directory, {"step": step}, allow_schema_change=step == 3)
                    break
        return getattr(publisher, "encoded_bytes", None)


def fetch_versions(directory, last_version):
    """Return each version's SHA-256 by file name, or None if `fetch` has failed."""
    hashes = []
    for version in range(1, last_version + 1):
        sys.argv[1:] = ["fetch", str(version), str(directory), "--overwrite"]
        try:
            main()  # In this process, which saves the imports.
        except SystemExit as error:
            has_failed = bool(error.code)
        files = {p.name: hashlib.sha256(p.read_bytes()).hexdigest() for p in directory.iterdir()}
        hashes.append(None if has_failed else files)
    return hashes


if __name__ == "__main__":
    function = {"publish": publish_steps, "fetch": fetch_versions}[sys.argv[1]]
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(function(Path(name), *map(int, sys.argv[2:]))))
