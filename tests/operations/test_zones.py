import json
import os
import shutil
import subprocess

import pytest

from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND

MAX_CROSS_ZONE_COPIES = 1.5


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")
@pytest.mark.parametrize("zone_link_mbit", [200, 40])  # At 40, a push outlasts the idle limit.
def test_about_one_copy_crosses_to_a_zone_of_eight_hosts(zone_link_mbit):
    arguments = (
        *("--agent-count=16", "--zone-count=2", "--link-mbit=1000"),
        f"--zone-link-mbit={zone_link_mbit}",
        *("--model-mib=32", "--update=incompressible", "--version-count=2"),
        *("--publish-interval-seconds=0", "--warmup-seconds=1", "--baseline-seconds=1"),
        *("--concurrency-per-worker=1", "--median-tokens=5", "--max-tokens=60", "--json"),
    )
    result = subprocess.run([*WEIGHTCAST_COMMAND, "bench", *arguments], capture_output=True)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    copies = [v["cross_zone_copies"] for v in (report["cold_version"], *report["versions"])]
    assert len(copies) == 3
    assert all(1 <= count <= MAX_CROSS_ZONE_COPIES for count in copies), copies
