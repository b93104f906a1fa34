"""Writes the data directories of a used cluster to a tar file, for the upgrade test.

Usage, with the Python of the earlier release: python upgrade_fixture.py OUTPUT.tar.xz [BYTE_COUNT]
"""

import json
import os
import random
import sys
import tarfile
import urllib.request
from pathlib import Path

import numpy as np

import weightcast

try:
    from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
except ImportError:  # Release 0.1.0.
    from weightcast.cluster.local import ClusterSpec, LocalCluster

STORED_VERSION_COUNT = 4
DEFAULT_BYTE_COUNT = 32_768


def create_tensors(version, byte_count):
    """Versions 1 and 3 are dense and differ in their layout. Every other one is sparse."""
    dense_version = 1 if version < 3 else 3
    content = random.Random(dense_version).randbytes(byte_count)
    values = np.frombuffer(content, np.int16).copy()
    for sparse_version in range(dense_version + 1, version + 1):
        values[sparse_version::101] ^= 1
    if dense_version == 1:
        return {"weight": values}
    return {"bias": values[:100], "weight": values[100:].reshape(2, -1)}


def post_json(cluster, path, body, session_id=None):
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    headers |= {"X-Weightcast-Session": session_id} if session_id else {}
    url = f"http://{cluster.gateways[0].address}{path}"
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=60) as response:
        return json.load(response)


def write_fixture(output_path, byte_count):
    # The session must never expire.
    spec = ClusterSpec(
        agent_count=1, init_arguments=["--lease-seconds=2", "--max-pin-seconds=3000000000"]
    )
    summary = {"byte_count": byte_count, "records": []}
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            for version in range(1, STORED_VERSION_COUNT + 1):
                tensors = create_tensors(version, byte_count)
                publisher.publish(tensors, request_id=f"step{version}", allow_schema_change=True)
                cluster.wait_until_serving()
                request, response = {"prompt": "a", "max_tokens": 8, "seed": 0}, {}
                while response.get("weight_version") != version:
                    response = post_json(cluster, "/v1/completions", request)
                summary["records"].append({"request": request, "response": response})
                if version == 2:
                    summary["session_id"] = post_json(cluster, "/v1/sessions", {})["session_id"]
        summary["versions"] = json.loads(cluster.run_command("versions", "--json").stdout)
        for process in reversed(cluster.processes):
            assert process.terminate() == 0, process.name
        summary_path = cluster.disk_directory / "summary.json"
        summary_path.write_text(json.dumps(summary))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(summary_path, summary_path.name)
            for process in [*cluster.origins, *cluster.agents]:
                archive.add(process.data_directory, process.name)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else DEFAULT_BYTE_COUNT)
