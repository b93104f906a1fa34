"""Where a local cluster's hosts live: on loopback, or in rate-capped network namespaces."""

import contextlib
import ipaddress
import json
import os
import secrets
import shutil
import socket
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from weightcast.errors import ConfigurationError
from weightcast.system.reaper import Reaper

# RFC 2544 reserves this range for benchmarks. Each network takes one /22 of it.
SUBNETS = list(ipaddress.IPv4Network("198.18.0.0/15").subnets(new_prefix=22))
MAX_NAMESPACE_COUNT = 1000
MTU = 9000
FIRST_PORT = 17400
END_PORT = 32700  # Below the ephemeral range, so that no outgoing connection takes a port.
PORT_BLOCK_SIZE = 100
COMMAND_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class NetworkHost:
    ip_address: str
    namespace: str | None = None

    def wrap_command(self, command: Iterable[str]) -> list[str]:
        """Return a command line that runs `command` on this host, in the same process."""
        prefix = [] if self.namespace is None else ["ip", "netns", "exec", self.namespace]
        return [*prefix, *command]


def reserve_ports(ip_address: str) -> Iterator[int]:
    """Yield ports that no other process gets from this function while the iterator exists.

    A port stays free until its server has started, so a test bind alone does not claim it. The
    lock on a block of ports is an abstract socket, which the kernel releases with its process.
    """
    with contextlib.ExitStack() as locks:
        for first_port in range(FIRST_PORT, END_PORT, PORT_BLOCK_SIZE):
            lock = socket.socket(socket.AF_UNIX)
            try:
                lock.bind(f"\0weightcast-ports-{first_port}-{ip_address:.64}")
            except OSError:
                lock.close()
                continue
            locks.enter_context(lock)
            yield from range(first_port, first_port + PORT_BLOCK_SIZE)


class LoopbackNetwork:
    """Every host shares one address. A random one in 127/8 keeps parallel clusters apart."""

    def __init__(self, ip_address: str | None = None) -> None:
        octets = ".".join(str(2 + secrets.randbelow(250)) for _ in range(3))
        self.local_host = NetworkHost(ip_address or f"127.{octets}")
        self._ports = reserve_ports(self.local_host.ip_address)

    def add_host(self, zone_index: int = 0) -> NetworkHost:
        return self.local_host

    def allocate_address(self, host: NetworkHost) -> str:
        """Return a free address that no other network on this machine will allocate."""
        last_error: OSError | str = f"every port from {FIRST_PORT} to {END_PORT - 1} is reserved"
        for port in self._ports:
            try:
                socket.create_server((self.local_host.ip_address, port)).close()
            except OSError as error:
                last_error = error
                continue
            return f"{host.ip_address}:{port}"
        raise ConfigurationError(f"cannot listen on {self.local_host.ip_address}: {last_error}")


def run_network_command(*command: str, input_lines: Iterable[str] = ()) -> str:
    result = subprocess.run(
        command,
        input="".join(f"{line}\n" for line in input_lines),
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
        check=False,
    )
    if result.returncode:
        raise ConfigurationError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")
    return result.stdout


def run_ip_batch(namespace: str, lines: Iterable[str]) -> None:
    run_network_command("ip", "-n", namespace, "-batch", "-", input_lines=lines)


def set_egress_rate(namespace: str, device: str, rate_mbit: float) -> None:
    burst_kib = max(256, int(rate_mbit / 4))  # At least 2 ms of traffic, or timers cap the rate.
    arguments = f"qdisc replace dev {device} root tbf rate {rate_mbit}mbit burst {burst_kib}kb"
    run_network_command("tc", "-n", namespace, *arguments.split(), "latency", "50ms")


def format_mac_address(ip_address: str) -> str:
    return "02:00:" + ipaddress.IPv4Address(ip_address).packed.hex(":")


class NamespaceNetwork(LoopbackNetwork):
    """One namespace per host, capped at `link_mbit` in each direction. Requires root.

    A hub namespace has one bridge per zone. Each further zone has one link to zone 0, capped at
    `zone_link_mbit`. The caller's namespace is `local_host`, in zone 0 and not capped.
    """

    def __init__(
        self,
        reaper: Reaper,
        link_mbit: float,
        zone_count: int = 1,
        zone_link_mbit: float | None = None,
    ) -> None:
        if os.geteuid() != 0 or not (shutil.which("ip") and shutil.which("tc")):
            raise ConfigurationError(
                f"{link_mbit=} uses network namespaces, which require root and iproute2 (ip, tc)"
            )
        self._reaper = reaper
        self._link_mbit = link_mbit
        self._hub = f"weightcast-{secrets.token_hex(4)}"
        self._hosts: list[NetworkHost] = []
        self._create_namespace(self._hub)
        for zone in range(zone_count):
            run_ip_batch(self._hub, [f"link add bridge{zone} up mtu {MTU} type bridge"])
        for zone in range(1, zone_count):
            self._connect_zone(zone, zone_link_mbit)
        self._subnet = self._connect_caller()
        super().__init__(str(self._subnet[1]))

    def add_host(self, zone_index: int = 0) -> NetworkHost:
        index = len(self._hosts)
        if index == MAX_NAMESPACE_COUNT:
            raise ConfigurationError(f"a network has at most {MAX_NAMESPACE_COUNT} namespaces")
        namespace = f"{self._hub}-{index}"
        host = NetworkHost(str(self._subnet[index + 2]), namespace)
        self._create_namespace(namespace)
        peer = f"eth0 address {format_mac_address(host.ip_address)} mtu {MTU} netns {namespace}"
        run_ip_batch(
            self._hub,
            [
                f"link add host{index} mtu {MTU} type veth peer name {peer}",
                f"link set host{index} master bridge{zone_index} up",
            ],
        )
        # All namespaces share one ARP cache of 1,024 entries. Permanent entries do not count.
        neighbors = (
            f"neighbor add {address} lladdr {format_mac_address(str(address))} dev eth0"
            for address in list(self._subnet)[2 : index + 2]
        )
        run_ip_batch(
            namespace,
            [
                f"address add {host.ip_address}/{self._subnet.prefixlen} dev eth0",
                "link set eth0 up",
                "link set lo up",
                *neighbors,
            ],
        )
        set_egress_rate(namespace, "eth0", self._link_mbit)
        set_egress_rate(self._hub, f"host{index}", self._link_mbit)
        self._hosts.append(host)
        return host

    def set_upload_rate(self, host: NetworkHost, rate_mbit: float) -> None:
        assert host.namespace is not None, f"{host=} is not in a namespace"
        set_egress_rate(host.namespace, "eth0", rate_mbit)

    def set_download_rate(self, host: NetworkHost, rate_mbit: float) -> None:
        set_egress_rate(self._hub, f"host{self._hosts.index(host)}", rate_mbit)

    def read_cross_zone_bytes(self) -> int:
        """Return the bytes that have crossed the links between zones, in both directions."""
        links = json.loads(run_network_command("ip", "-n", self._hub, "-j", "-s", "link"))
        return sum(
            link["stats64"]["tx"]["bytes"]
            for link in links
            if link["ifname"].startswith(("uplink", "downlink"))
        )

    def _create_namespace(self, name: str) -> None:
        self._reaper.register_resource("namespace", name)
        run_network_command("ip", "netns", "add", name)

    def _connect_zone(self, zone: int, rate_mbit: float | None) -> None:
        run_ip_batch(
            self._hub,
            [
                f"link add uplink{zone} mtu {MTU} type veth peer name downlink{zone} mtu {MTU}",
                f"link set uplink{zone} master bridge{zone} up",
                f"link set downlink{zone} master bridge0 up",
            ],
        )
        if rate_mbit is not None:
            for device in (f"uplink{zone}", f"downlink{zone}"):
                set_egress_rate(self._hub, device, rate_mbit)

    def _connect_caller(self) -> ipaddress.IPv4Network:
        """Claim a subnet that has no route yet. The device's name makes the claim atomic."""
        routes = json.loads(run_network_command("ip", "-j", "-4", "route") or "[]")
        used = [ipaddress.IPv4Network(r["dst"], False) for r in routes if r["dst"] != "default"]
        for index, subnet in enumerate(SUBNETS):
            if any(subnet.overlaps(network) for network in used):
                continue
            device = f"weightcast{index}"
            peer = f"caller mtu {MTU} netns {self._hub}"
            try:
                run_network_command(
                    *f"ip link add {device} up mtu {MTU} type veth peer name {peer}".split()
                )
            except ConfigurationError as error:
                if "File exists" in str(error):
                    continue
                raise
            run_ip_batch(self._hub, ["link set caller master bridge0 up"])
            run_network_command(
                "ip", "address", "add", f"{subnet[1]}/{subnet.prefixlen}", "dev", device
            )
            return subnet
        raise ConfigurationError("every subnet of 198.18.0.0/15 already has a route")
