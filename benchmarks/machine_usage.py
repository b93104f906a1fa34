"""Measures one machine of a run on separate machines. It needs only the standard library.

`sample` prints cumulative CPU ticks and network bytes as CSV until it is killed. `ring` measures
the limit of a dense update: every machine receives and sends a version's bytes at the same time.
"""

import argparse
import json
import os
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROCESS_ROLES = ("agent", "worker", "origin", "gateway")
BLOCK_SIZE = 1 << 20
TIMEOUT_SECONDS = 60.0


def read_cpu_ticks() -> list[int]:
    with open("/proc/stat") as file:
        return list(map(int, file.readline().split()[1 : 1 + len(CPU_FIELDS)]))


def read_process_ticks(process_id: int) -> int:
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return int(fields[11]) + int(fields[12])


def print_samples(arguments: argparse.Namespace) -> None:
    process_ids = [
        [int(path.read_text()) for path in arguments.log_directory.glob(f"{role}-*.pid")]
        for role in PROCESS_ROLES
    ]
    statistics = Path("/sys/class/net", arguments.interface, "statistics")
    print("time", *CPU_FIELDS, *PROCESS_ROLES, "received_kib", "sent_kib", sep=",")
    while True:
        ticks = [sum(map(read_process_ticks, ids)) for ids in process_ids]
        sizes = [int((statistics / name).read_text()) >> 10 for name in ("rx_bytes", "tx_bytes")]
        print(f"{time.time():.2f}", *read_cpu_ticks(), *ticks, *sizes, sep=",", flush=True)
        time.sleep(arguments.interval_seconds)


def measure_ring(arguments: argparse.Namespace) -> None:
    def create_context(purpose: ssl.Purpose) -> ssl.SSLContext:
        context = ssl.create_default_context(purpose, cafile=os.environ["WEIGHTCAST_TLS_CA_FILE"])
        context.load_cert_chain(
            os.environ["WEIGHTCAST_TLS_CERTIFICATE_FILE"], os.environ["WEIGHTCAST_TLS_KEY_FILE"]
        )
        return context

    def send_blocks() -> None:
        block = os.urandom(BLOCK_SIZE)
        peer = socket.create_connection((arguments.next_host, arguments.port), TIMEOUT_SECONDS)
        if arguments.tls:
            context = create_context(ssl.Purpose.SERVER_AUTH)
            peer = context.wrap_socket(peer, server_hostname=arguments.next_host)
        with peer:
            for _ in range(arguments.mib):
                peer.sendall(block)
            peer.recv(1)

    socket.setdefaulttimeout(TIMEOUT_SECONDS)
    with socket.create_server(("", arguments.port)) as listener, ThreadPoolExecutor() as executor:
        time.sleep(max(arguments.start_unix_seconds - time.time(), 0))
        start_ticks, sender = read_cpu_ticks(), executor.submit(send_blocks)
        peer, buffer = listener.accept()[0], bytearray(BLOCK_SIZE)
        start_seconds, remaining_size = time.monotonic(), arguments.mib * BLOCK_SIZE
        if arguments.tls:
            peer = create_context(ssl.Purpose.CLIENT_AUTH).wrap_socket(peer, server_side=True)
        with peer:
            while remaining_size and (size := peer.recv_into(buffer)):
                remaining_size -= size
        seconds = time.monotonic() - start_seconds
        sender.result()
    ticks = (end - start for start, end in zip(start_ticks, read_cpu_ticks(), strict=True))
    result = {"tls": arguments.tls, "seconds": round(seconds, 2), "missing_size": remaining_size}
    print(json.dumps(result | dict(zip(CPU_FIELDS, ticks, strict=True))))


def main() -> None:
    commands = (parser := argparse.ArgumentParser(description=__doc__)).add_subparsers(
        required=True
    )
    sample = commands.add_parser("sample")
    sample.add_argument("log_directory", type=Path, help="as given to start_machine.sh")
    sample.add_argument("interface")
    sample.add_argument("--interval-seconds", type=float, default=0.25)
    sample.set_defaults(run=print_samples)
    ring = commands.add_parser("ring")
    ring.add_argument("next_host")
    ring.add_argument("start_unix_seconds", type=float)
    ring.add_argument("--port", type=int, default=7300)
    ring.add_argument("--mib", type=int, default=256)
    ring.add_argument("--tls", action="store_true", help="with the WEIGHTCAST_TLS_* files")
    ring.set_defaults(run=measure_ring)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
