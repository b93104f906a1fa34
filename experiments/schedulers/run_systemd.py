"""Installs the units as the manual says, and restarts and kills every server under load."""

import json
import secrets
import time
from pathlib import Path

from experiments.schedulers import machines
from tests.support.cluster import wait_until

PORTS = {"origin": 7000, "agent": 7001, "worker@7100": 7100, "worker@7101": 7101, "gateway": 7200}
HOST_UNITS = ["agent", "worker@7100", "worker@7101"]


def wait_for_health(machine, units):
    urls = " ".join(f"https://{machine.name}:{PORTS[unit]}/health" for unit in units)
    wait_until(lambda: machine.is_successful(f"curl -f --fail-early --cacert tls/ca.pem {urls}"))


def run_systemctl(command, machine, units):
    machine.run_script(f"systemctl -q {command} {' '.join(f'weightcast-{u}' for u in units)}")


machines.enter_namespaces()
example_directory = machines.CHECKOUT / "deploy/systemd"
variables = (example_directory / "cluster.env").read_text()
variables += f"WEIGHTCAST_FLEET_TOKEN={secrets.token_hex(16)}\n"
files = {
    "/etc/weightcast/cluster.env": f"{variables}WORKER_ARGUMENTS=--step-interval-seconds 0.01",
    "/etc/weightcast/worker-7101.env": "WORKER_ARGUMENTS=--step-interval-seconds 0.02",
    "/etc/weightcast/publish.env": f"WEIGHTCAST_PUBLISH_TOKEN={secrets.token_hex(16)}",
    "/etc/weightcast/api.env": f"WEIGHTCAST_API_KEY={secrets.token_hex(16)}",
}
names = [f"{role}-{letter}" for role in ("origin", "host") for letter in "abc"]
fleet = machines.start_machines(names, files)
origins, hosts, learner = fleet[:3], fleet[3:], fleet[0]
groups = [(machine, ["origin"]) for machine in origins]
groups += [(machine, HOST_UNITS) for machine in hosts]
groups += [(machine, ["gateway"]) for machine in hosts[:2]]
learner.run_script("weightcast certificates tls --name origin origin-{a,b,c}")
learner.run_script("weightcast certificates tls --name fleet host-{a,b,c}")
for machine in fleet:
    name = "origin" if machine in origins else "fleet"
    machine.run_script(f"""
        useradd --system weightcast
        cp {example_directory}/*.service /etc/systemd/system/
        install -m 644 tls/ca.pem /etc/weightcast/ca.pem
        install -m 644 tls/{name}.pem /etc/weightcast/server.pem
        install -m 600 -o weightcast tls/{name}.key /etc/weightcast/server.key
    """)
for group in groups:
    run_systemctl("enable --now", *group)
client_prefix = (
    "systemd-run -q --same-dir -pEnvironmentFile=/etc/weightcast/{cluster,publish,api}.env"
)
print(learner.run_script(f"{client_prefix} --pipe weightcast init"))
urls = "https://host-a:7200 https://host-b:7200"
learner.run_script(f"{client_prefix} --unit learner {machines.LEARNER_COMMAND} 10000 {urls}")
for group in groups:
    wait_for_health(*group)
assert hosts[0].run_script("pgrep -fc 'worker.*:7101.*seconds 0[.]02$'") == "1"
errors_path = Path("shared/errors.jsonl")
# A killed gateway loses its connections by design, so gateways are only restarted.
for command, selected_groups in (("restart", groups), ("kill --signal=KILL", groups[:-2])):
    for group in selected_groups:
        run_systemctl(command, *group)
        time.sleep(0.5)
        wait_for_health(*group)
        time.sleep(2)
    print(f"{command}: errors={errors_path.read_text() if errors_path.exists() else None}")
learner.run_script("systemctl is-active learner; systemctl stop learner")
publishes = list(map(json.loads, Path("shared/publishes.jsonl").read_text().splitlines()))
print(f"{len(publishes)} publishes, the slowest in {max(p['seconds'] for p in publishes):.2f} s")
print(
    learner.run_script(f"{client_prefix} --pipe weightcast audit --process-count 2 outputs.jsonl")
)
for machine in fleet:
    log = machine.run_script("journalctl --unit 'weightcast-*'")
    assert "Started" in log and "Traceback" not in log and "exit-code" not in log, log[-5000:]
assert not errors_path.exists()
