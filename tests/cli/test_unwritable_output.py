"""A full disk or a closed pipe on standard output changes no finished operation's exit status."""

import os
import subprocess

from tests.support.operations import prepare_client_commands
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND


def test_exit_status_reports_the_operation(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=1)
    commands = {command[0]: command for command in prepare_client_commands(cluster, tmp_path)}

    def run_command(name, stdout, stderr=subprocess.PIPE):
        command = [*WEIGHTCAST_COMMAND, *commands[name]]
        return subprocess.run(
            command, stdout=stdout, stderr=stderr, env=cluster.environment, text=True, timeout=120
        )

    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w") as closed_pipe, open("/dev/full", "w") as full_file:
        assert run_command("audit", closed_pipe, closed_pipe).returncode == 0
        result = run_command("publish", full_file)
        assert result.returncode == 0 and "published version 2" in result.stderr, result
        commands |= {"config": ["config", "set", "keep_every", "3"], "init": ["init"]}
        for name in ("config", "init", "fetch"):
            assert (result := run_command(name, full_file)).returncode == 0, result
        result = run_command("versions", full_file)  # Its output is its only effect.
        assert result.returncode == 1 and "No space left" in result.stderr, result
