"""The rate at which one process can read TLS with Python's `ssl`, on loopback, and do nothing else.

    python benchmarks/tls_limit.py --stream-counts 1 3 8

Each stream has a thread in the reader, and a sending process. The library returns one record of
16 KiB per call, and hands the GIL over each time.
"""

import argparse
import multiprocessing
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from weightcast.config import MIB, TlsConfig
from weightcast.transport.certificates import create_certificates

ADDRESS = "127.0.0.1"


def send_stream(listener: socket.socket, tls: TlsConfig, size_mib: int) -> None:
    with tls.server_context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        content = bytes(MIB)
        connection.recv(1)
        for _ in range(size_mib):
            connection.sendall(content)


def receive_stream(connection: socket.socket, size_mib: int) -> None:
    with connection:
        buffer = memoryview(bytearray(MIB))
        connection.sendall(b"\0")
        remaining_bytes = size_mib * MIB
        while remaining_bytes and (byte_count := connection.recv_into(buffer)):
            remaining_bytes -= byte_count


def measure_rate(tls: TlsConfig, stream_count: int, size_mib: int) -> float:
    connections, size_mib = [], size_mib // stream_count
    with socket.create_server((ADDRESS, 0)) as listener:
        for _ in range(stream_count):
            arguments = listener, tls, size_mib
            multiprocessing.get_context("fork").Process(target=send_stream, args=arguments).start()
        for _ in range(stream_count):
            connection = socket.create_connection(listener.getsockname())
            connections.append(tls.client_context.wrap_socket(connection, server_hostname=ADDRESS))
    start_seconds = time.monotonic()
    with ThreadPoolExecutor(stream_count) as pool:
        list(pool.map(receive_stream, connections, [size_mib] * stream_count))
    return stream_count * size_mib * MIB / 1e9 / (time.monotonic() - start_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stream-counts", type=int, nargs="+", default=[1, 3, 8])
    parser.add_argument("--size-mib", type=int, default=1024)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        tls = create_certificates(Path(directory), [ADDRESS], "server", 1)
        for count in options.stream_counts:
            rates = sorted(measure_rate(tls, count, options.size_mib) for _ in range(3))
            print(f"{count} streams:", *(f"{rate:.2f}" for rate in rates), "GB/s")


if __name__ == "__main__":
    main()
