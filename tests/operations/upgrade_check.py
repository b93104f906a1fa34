"""Upgrades a used cluster in place, from the real code of an earlier release to this one.

    git archive 4932f74 src | tar -x -C /tmp/earlier
    python -m tests.operations.upgrade_check /tmp/earlier/src --archive s3 --crash

It needs that source, so CI runs test_upgrade.py on stored directories instead.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.operations import is_healthy, read_metrics
from tests.support.upgrade_fixture import post_json
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

LEARNER_PATH = Path(__file__).with_name("upgrade_learner.py")
REQUEST = {"prompt": "a", "max_tokens": 8, "seed": 0}
STREAM_REQUEST = REQUEST | {"max_tokens": 2000, "stream": True}
TIMEOUT_SECONDS = 600
STEP_COUNT = 36  # More than one chain of deltas in the archive.
PINNED_STEP = 30
REVOKED_STEP = 33


def run_learner(cluster, *arguments):
    command = [sys.executable, LEARNER_PATH, *map(str, arguments)]
    output = subprocess.check_output(command, env=cluster.environment, timeout=TIMEOUT_SECONDS)
    return json.loads(output.splitlines()[-1])


def run_command(cluster, *arguments):
    result = cluster.run_command(*map(str, arguments), timeout_seconds=TIMEOUT_SECONDS)
    assert result.returncode == 0, result
    return result.stdout


def wait_for_output(cluster, version):
    def get_record():
        with contextlib.suppress(urllib.error.URLError):
            response = post_json(cluster, "/v1/completions", REQUEST)
            if response["weight_version"] == version:
                return {"request": REQUEST, "response": response}
        return None

    return wait_until(get_record, TIMEOUT_SECONDS)


def read_stream(cluster, request, max_event_count):
    """Return the token IDs and the last event."""
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    url, content = f"{cluster.gateway_url}/v1/completions", json.dumps(request).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    events = []
    with opener.open(urllib.request.Request(url, content, headers), timeout=120) as response:
        for line in (line for line in response if line.startswith(b"data: {")):
            events.append(json.loads(line.removeprefix(b"data: ")))
            if len(events) == max_event_count:
                break
    return [token for event in events for token in event["choices"][0]["token_ids"]], events[-1]


def store_history(cluster, has_rollbacks):
    run_learner(cluster, "publish", 1, PINNED_STEP)
    stored = {"records": [wait_for_output(cluster, PINNED_STEP)]}
    stored["session_id"] = post_json(cluster, "/v1/sessions", {})["session_id"]
    token_ids, event = read_stream(cluster, STREAM_REQUEST, 3)
    stored["resume"] = {"resume_token": event["resume_token"], "token_ids": token_ids}
    stored["token_ids"] = read_stream(cluster, STREAM_REQUEST, None)[0]
    run_learner(cluster, "publish", PINNED_STEP + 1, STEP_COUNT)
    if has_rollbacks:
        run_command(cluster, "rollback", REVOKED_STEP - 1)
        run_command(cluster, "revoke", REVOKED_STEP)
    if has_rollbacks and cluster.spec.partition_count == 1:  # A replica has no slot left for it.
        post_json(cluster, "/v1/completions", REQUEST | {"weight_version": PINNED_STEP - 1})
    stored["versions"] = json.loads(run_command(cluster, "versions", "--json"))
    stored["records"].append(wait_for_output(cluster, len(stored["versions"])))
    stored["files"] = run_learner(cluster, "fetch", len(stored["versions"]))
    return stored


def upgrade_processes(cluster, should_crash):
    for process in reversed(cluster.processes):
        process.kill() if should_crash else process.terminate(TIMEOUT_SECONDS)
    del cluster.spec.environment["PYTHONPATH"]
    for process in cluster.processes:
        del process.environment["PYTHONPATH"]
        process.start()


def check_history(cluster, stored, has_rollbacks):
    head_version, records = len(stored["versions"]), stored["records"]
    response = wait_for_output(cluster, head_version)["response"]
    assert response["choices"] == records[-1]["response"]["choices"]
    metrics = read_metrics(cluster, cluster.agents[0])
    print("downloaded_bytes", metrics["weightcast_agent_downloaded_bytes_total"])
    versions = json.loads(run_command(cluster, "versions", "--json"))
    for listed, earlier in zip(versions, stored["versions"], strict=True):
        assert listed | earlier == listed
    assert run_learner(cluster, "fetch", head_version) == stored["files"]

    response = post_json(cluster, "/v1/completions", REQUEST, stored["session_id"])
    assert response["choices"] == records[0]["response"]["choices"]
    token_ids, _ = read_stream(cluster, STREAM_REQUEST | {"resume": stored["resume"]}, None)
    assert stored["resume"]["token_ids"] + token_ids == stored["token_ids"]
    if has_rollbacks:
        try:
            post_json(cluster, "/v1/completions", REQUEST | {"weight_version": REVOKED_STEP})
            raise AssertionError("the revoked version was served")
        except urllib.error.HTTPError as error:
            assert json.load(error)["error"]["code"] == "version_revoked"

    print("encoded_bytes", run_learner(cluster, "publish", STEP_COUNT + 1, STEP_COUNT + 6))
    run_command(cluster, "rollback", PINNED_STEP)
    records.append(wait_for_output(cluster, head_version + 7))
    assert records[-1]["response"]["weight_digest"] == records[0]["response"]["weight_digest"]
    files = run_learner(cluster, "fetch", head_version + 7)
    assert all(files) and files[:head_version] == stored["files"]
    for process in [*cluster.origins, *cluster.agents]:
        process.restart(erase_data=True)
        wait_until(lambda process=process: is_healthy(cluster, process), TIMEOUT_SECONDS)
    assert run_learner(cluster, "fetch", head_version + 7) == files
    path = cluster.disk_directory / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    run_command(cluster, "audit", path)
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def check_retention(cluster, should_crash):
    """The earlier release has removed versions at its archive's limit, and this one continues."""
    run_learner(cluster, "publish", 1, STEP_COUNT)
    stored_files = run_learner(cluster, "fetch", STEP_COUNT)
    assert not stored_files[0] and stored_files[-1]
    upgrade_processes(cluster, should_crash)
    wait_for_output(cluster, STEP_COUNT)
    assert run_learner(cluster, "fetch", STEP_COUNT) == stored_files
    run_learner(cluster, "publish", STEP_COUNT + 1, STEP_COUNT + 12)
    files = run_learner(cluster, "fetch", STEP_COUNT + 12)
    assert files.count(None) > stored_files.count(None) and all(files[-4:])
    print("removed_count", stored_files.count(None), "then", files.count(None))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("--archive", choices=["origins", "directory", "s3"], default="origins")
    parser.add_argument("--crash", action="store_true", help="stop the earlier release by SIGKILL")
    parser.add_argument("--partitioned", action="store_true", help="a replica of two hosts")
    parser.add_argument("--retention", action="store_true", help="an archive at its size limit")
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    environment, archive_url = {"PYTHONPATH": str(options.source_directory.resolve())}, None
    environment["HAS_MANY_DENSE_STEPS"] = "1" * options.retention
    environment["IS_PARTITIONED"] = "1" * options.partitioned
    max_pin_seconds = 5 if options.retention else 3600
    has_rollbacks = (options.source_directory / "weightcast/cli/rollback.py").exists()
    with contextlib.ExitStack() as stack:
        if options.archive == "directory":
            archive_url = Path(stack.enter_context(tempfile.TemporaryDirectory())).as_uri()
        elif options.archive == "s3":
            address = stack.enter_context(s3.start_server())
            environment |= s3.CREDENTIALS | {"AWS_ENDPOINT": f"http://{address}"}
            archive_url = f"s3://{s3.BUCKET}/run"
        spec = ClusterSpec(
            environment=environment,
            archive_url=archive_url,
            init_arguments=["--lease-seconds=10", f"--max-pin-seconds={max_pin_seconds}"],
            origin_arguments=["--archive-limit-bytes=150000000"] * options.retention,
            partition_count=2 if options.partitioned else 1,
            worker_arguments=["--step-interval-seconds=0.001", "--step-read-bytes=1024"],
            log_directory=options.log_directory,
        )
        cluster = stack.enter_context(LocalCluster(spec))
        if options.retention:
            check_retention(cluster, options.crash)
        else:
            stored = store_history(cluster, has_rollbacks)
            upgrade_processes(cluster, options.crash)
            check_history(cluster, stored, has_rollbacks)
    print("passed")


if __name__ == "__main__":
    main()
