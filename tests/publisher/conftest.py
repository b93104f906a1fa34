import functools
import signal
import threading

import pytest

from weightcast.kernels import compiler, loader

compile_kernels_once = functools.cache(compiler.compile_kernels)


@pytest.fixture(params=["numpy", "kernels"])
def each_implementation(request, monkeypatch):
    kernels = compile_kernels_once() if request.param == "kernels" else None
    monkeypatch.setattr(loader, "_kernels", kernels)


@pytest.fixture
def send_interrupt():
    """Return a function with which any thread raises KeyboardInterrupt on the main one."""
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, previous_handler)


@pytest.fixture
def cluster(start_cluster):
    """Three origins and no fleet."""
    return start_cluster(agent_count=0, gateway_count=0, init_arguments=["--lease-seconds", "2"])


@pytest.fixture
def fetch_version(cluster, tmp_path):
    """Return the directory of a verified copy of a version, rebuilt from the origins' archives."""

    def fetch(version):
        output_directory = tmp_path / f"fetched-{version}"
        result = cluster.run_command("fetch", str(version), output_directory)
        assert result.returncode == 0, result.stderr
        return output_directory

    return fetch
