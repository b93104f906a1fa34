"""An origin that hosts cannot dial must stop a rolling restart."""

import http.client
import ssl
from contextlib import closing

import pytest

from tests.support.cluster import wait_until
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.transport.certificates import create_certificates


def read_health(origin):
    """Like a probe of Kubernetes, it verifies no certificate."""
    context = ssl._create_unverified_context()
    with closing(
        http.client.HTTPSConnection(origin.address, timeout=60, context=context)
    ) as client:
        try:
            client.request("GET", "/health")
            response = client.getresponse()
        except OSError as error:
            return 0, str(error)
        return response.status, response.read().decode()


@pytest.mark.parametrize("cause", ["CERTIFICATE_VERIFY_FAILED", "WEIGHTCAST_FLEET_TOKEN differs"])
def test_origin_with_a_wrong_certificate_or_fleet_token_is_unhealthy(
    start_cluster, tmp_path, cause
):
    ip_address = LoopbackNetwork().local_host.ip_address
    tls = create_certificates(tmp_path, [ip_address], "server", 1)
    cluster = start_cluster(agent_count=0, gateway_count=0, tls=tls, ip_address=ip_address)
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))
    wrong_tls = create_certificates(tmp_path, ["other-host"], "wrong", 1)
    variables = [
        f"WEIGHTCAST_TLS_CERTIFICATE_FILE={wrong_tls.certificate_file}",
        f"WEIGHTCAST_TLS_KEY_FILE={wrong_tls.key_file}",
    ]
    if "TOKEN" in cause:
        variables = ["WEIGHTCAST_FLEET_TOKEN=another-token-of-valid-length"]
    origin, *peers = cluster.origins
    correct_command = origin.command
    origin.command = ["env", *variables, *correct_command]
    origin.terminate()
    origin.start()

    def is_cause_reported():
        status, text = read_health(origin)
        assert status != 200
        return cause in text

    wait_until(is_cause_reported)
    wait_until(lambda: all(map(cluster.is_healthy, peers)))
    origin.command = correct_command
    origin.restart()
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))
