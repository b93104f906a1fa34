"""Prints which secrets cross a cluster's links in clear text. Run it in a new network namespace."""

import json
import socket
import subprocess
import sys
import threading

import numpy as np

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from weightcast.config import load_config
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

ETH_P_IP, SO_RCVBUFFORCE = 0x0800, 33
END_MARKER = b"the last packet"

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
packets = []
receive_packets = iter(lambda: capture.recv(1 << 17), None)
threading.Thread(target=packets.extend, args=[receive_packets], daemon=True).start()
spec = ClusterSpec(
    agent_count=4,
    partition_count=2,
    archive_url=f"file://{sys.argv[1]}",
    tls=load_config().tls,
    ip_address="127.0.0.1",
)
weights = {name: np.random.default_rng(ord(name)).random(20_000) for name in "ab"}
body = {"prompt": "a confidential prompt"}
with LocalCluster(spec) as cluster:
    config = cluster.config
    tokens = {"publish_token": config.publish_token, "fleet_token": config.fleet_token}
    with weightcast.Publisher(config.origins, tls=spec.tls, partition_count=2, **tokens) as learner:
        learner.publish(weights)
        cluster.wait_until_serving()
        assert send_request(cluster, cluster.gateways[0], "/v1/completions", body)[0] == 200
socket.socket(type=socket.SOCK_DGRAM).sendto(END_MARKER, ("127.0.0.1", 9))
wait_until(lambda: any(END_MARKER in packet for packet in packets))
secrets = {"prompt": body["prompt"].encode(), "api_key": config.api_key.encode()}
secrets["weights"] = weights["a"][1000:1002].tobytes()
print(json.dumps({name: any(text in item for item in packets) for name, text in secrets.items()}))
