"""Debian machines that each boot systemd in their own namespaces, control group and overlay.

They share one bridge, which leads nowhere else, and the directory /shared.
"""

import contextlib
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.cluster import wait_until

CHECKOUT = Path(__file__).resolve().parents[2]
LEARNER_COMMAND = f"/opt/weightcast/bin/python {Path(__file__).resolve().with_name('learner.py')}"
# Without devices, a writable /sys or /proc/sys, or these capabilities, systemd cannot change the
# kernel's settings.
DROPPED_CAPABILITIES = (
    "-sys_module,-sys_time,-sys_boot,-sys_rawio,-mknod,-audit_control,-audit_read"
)
BOOT_SCRIPT = """
mount -t overlay overlay -o "lowerdir=$IMAGE,upperdir=upper,workdir=work" root
for path in "$CHECKOUT" "$PYTHON_PREFIX"; do mount --bind -m -o ro "$path" "root$path"; done
mount --bind -m ../shared root/shared
mount -t tmpfs -o mode=755 tmpfs root/dev
cp -a /dev/{null,zero,full,random,urandom} root/dev
mount -t devpts -m -o newinstance devpts root/dev/pts
mount -t proc proc root/proc
mount --bind -o ro root/proc/sys root/proc/sys
mount -t sysfs -o ro sysfs root/sys
mount -t cgroup2 cgroup2 root/sys/fs/cgroup
cd root
chmod 755 root
rm -rf etc/systemd/system/{{getty,sysinit,timers}.target.wants,*/e2scrub_reap.service}
pivot_root . mnt
umount --lazy /mnt
exec env -i container=other /usr/bin/setpriv --bounding-set="$DROPPED" /lib/systemd/systemd
"""


def enter_namespaces():
    """Run this program again in private namespaces, and remove what it created when it exits."""
    if "MACHINE_CONTROL_GROUP" in os.environ:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", os.getcwd()], check=True)
        os.chdir(os.getcwd())
        return
    mount_point = subprocess.getoutput("findmnt --first-only -n -o TARGET -t cgroup2")
    control_group = Path(tempfile.mkdtemp(prefix="weightcast-machines-", dir=mount_point))
    variables = {"MACHINE_CONTROL_GROUP": control_group, "PYTHONPATH": CHECKOUT}
    variables["IMAGE"] = Path(sys.argv[1]).resolve()
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable]
    try:
        with tempfile.TemporaryDirectory() as directory:
            environment = os.environ | variables
            sys.exit(subprocess.call(command + sys.orig_argv[1:], cwd=directory, env=environment))
    finally:
        wait_until(lambda: "populated 0" in (control_group / "cgroup.events").read_text())
        for path, _, _ in os.walk(control_group, topdown=False):
            os.rmdir(path)


class Machine:
    def __init__(self, name, ip_address, files):
        self.name = name
        for directory in ("upper/opt", "work", "root"):
            Path(name, directory).mkdir(parents=True)
        for path, text in (files | {"/etc/hostname": name, "/etc/resolv.conf": ""}).items():
            Path(f"{name}/upper{path}").parent.mkdir(parents=True, exist_ok=True)
            Path(f"{name}/upper{path}").write_text(text)
        Path(name, "upper/opt/weightcast").symlink_to(sys.prefix)
        (control_group := Path(os.environ["MACHINE_CONTROL_GROUP"], name)).mkdir()
        variables = {"CHECKOUT": CHECKOUT, "PYTHON_PREFIX": sys.base_prefix}
        parent = subprocess.Popen(
            f"echo 0 > {control_group}/cgroup.procs && exec unshare --net --uts --ipc --cgroup "
            f"--mount --pid --kill-child bash -ec {shlex.quote(BOOT_SCRIPT)}",
            shell=True,
            cwd=name,
            env=os.environ | variables | {"DROPPED": DROPPED_CAPABILITIES},
        )
        children_path = Path(f"/proc/{parent.pid}/task/{parent.pid}/children")
        self._init_pid = wait_until(children_path.read_text).strip()
        wait_until(lambda: Path(f"/proc/{self._init_pid}/comm").read_text() == "systemd\n")
        link_command = f"ip link add {name} master bridge0 up type veth peer name eth0 netns"
        subprocess.run([*link_command.split(), self._init_pid], check=True)
        self.run_script(f"ip address add {ip_address}/24 dev eth0; ip link set eth0 up")

    def run_script(self, script):
        """Return its output."""
        variables = ["PATH=/opt/weightcast/bin:/usr/sbin:/usr/bin", "HOME=/root"]
        prefix = ["nsenter", "--all", f"--target={self._init_pid}", "env", "-i", *variables]
        command = [*prefix, "bash", "-ec", f"cd /shared; {script}"]
        return subprocess.check_output(command, text=True, timeout=200).strip()

    def is_successful(self, script):
        with contextlib.suppress(subprocess.CalledProcessError):
            self.run_script(f"exec 2> /dev/null; {script}")
            return True
        return False


def start_machines(names, files):
    """`files` maps absolute paths to the text that each machine has there."""
    subprocess.run("ip link add bridge0 up type bridge; mkdir -m 1777 shared", shell=True)
    addresses = {name: f"10.34.0.{index}" for index, name in enumerate(names, 10)}
    hosts = "".join(f"{address} {name}\n" for name, address in addresses.items())
    files = files | {"/etc/hosts": f"127.0.0.1 localhost\n{hosts}"}
    machines = [Machine(name, address, files) for name, address in addresses.items()]
    for machine in machines:
        wait_until(lambda item=machine: item.is_successful("systemctl is-active multi-user.target"))
    return machines
