"""The publisher neither hangs nor kills the learner, whatever it does with signals and hosts."""

import os
import signal
import socket
import subprocess
import sys

import numpy
import pytest

from weightcast import ConfigurationError, Publisher
from weightcast.publisher import gloo_interface

SIGPIPE_PROGRAM = """
import os, signal, socket, sys
from weightcast.system.loop_thread import LoopThread
from weightcast.system.threads import ThreadPool, start_daemon_thread

def send_to_closed_socket():
    own_end, other_end = socket.socketpair()
    other_end.close()
    try:
        os.sendfile(own_end.fileno(), os.open(sys.executable, os.O_RDONLY), 0, 1)
    except BrokenPipeError:
        print("failed", flush=True)

signal.signal(signal.SIGPIPE, signal.SIG_DFL)
start_daemon_thread(send_to_closed_socket, "stream").join()
ThreadPool().submit(send_to_closed_socket).result()
LoopThread().call(send_to_closed_socket)
send_to_closed_socket()
"""


def test_only_the_learners_own_write_raises_sigpipe():
    result = subprocess.run([sys.executable, "-c", SIGPIPE_PROGRAM], capture_output=True, text=True)
    assert (result.stdout.split(), result.returncode) == (["failed"] * 3, -signal.SIGPIPE)


@pytest.mark.parametrize("is_async", [False, True])
def test_signal_handler_may_close_the_publisher_that_it_interrupts(start_cluster, is_async):
    def generate_weights():
        signal.raise_signal(signal.SIGUSR1)
        yield "weight", numpy.ones(8)

    def handle_signal(signal_number, frame):
        with pytest.raises(ConfigurationError, match="signal handler"):
            publisher.publish({"weight": numpy.zeros(8)})
        publisher.close()

    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    publisher = Publisher()
    previous_handler = signal.signal(signal.SIGUSR1, handle_signal)
    try:
        if is_async:
            assert publisher.publish_async(generate_weights()).result().version == 1
        else:
            assert publisher.publish(generate_weights()).version == 1
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    with pytest.raises(ConfigurationError, match="is closed"):
        publisher.publish({"weight": numpy.zeros(8)})


@pytest.mark.parametrize(
    ("host_address", "own_choice", "expected_name"),
    [("127.0.1.1", None, "eth1"), ("127.0.1.1", "ib0", "ib0"), ("192.0.2.1", None, None)],
)
def test_gloo_avoids_a_loopback_host_name(monkeypatch, host_address, own_choice, expected_name):
    variable = gloo_interface.INTERFACE_VARIABLE
    monkeypatch.setattr(os, "environ", {variable: own_choice} if own_choice else {})
    monkeypatch.setattr(socket, "gethostname", lambda: host_address)
    assert gloo_interface._find_interface("127.0.0.1") is None
    monkeypatch.setattr(gloo_interface, "_find_interface", {"remote-origin": "eth1"}.get)
    with gloo_interface.select_gloo_interface(["local-origin", "remote-origin"]):
        assert os.environ.get(variable) == expected_name
    assert os.environ.get(variable) == own_choice
