"""`varve host setup` and `teardown`, in a mount namespace whose systemctl is a stand-in."""

import json
import os
import select
import shlex
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from lab.harness.programs import VARVE, MiB, run

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root for its own /etc, /run and /var/lib")

UNIT = (Path(__file__).parents[2] / "packaging/systemd/varve-protect.service.in").read_text()

# It runs the splitter by the unit's own command, and only notes the rest.
SYSTEMCTL = r"""#!/bin/sh
printf '%s\n' "$*" >> /run/calls
wants=/etc/systemd/system/multi-user.target.wants
eval "unit=\${$#}"
case $1 in
  enable) touch "$wants/$unit" ;;
  disable) rm -f "$wants/$unit" ;;
esac
[ "$unit" = varve-protect.service ] || exit 0
runs() { [ -e /run/pid ] && grep -qs protect "/proc/$(cat /run/pid)/cmdline"; }
if [ "$1" = disable ]; then
  ! runs || kill "$(cat /run/pid)"
  while runs; do sleep 0.05; done
elif ! runs; then
  LISTEN=unix:/run/varve/nbd.sock
  : > /run/out
  setsid COMMAND --json > /run/out 2>> /run/splitter.log &
  echo $! > /run/pid
  until grep -q exports /run/out; do kill -0 $! || exit 1; sleep 0.05; done
fi
"""


class Machine:
    def __init__(self, lab, root):
        self.lab, self.root = lab, root
        for path in ("etc/systemd/system/multi-user.target.wants", "run/systemd/system", "lib", "bin"):
            (root / path).mkdir(parents=True)
        command = UNIT.split("\nExecStart=@bindir@/varve")[1].splitlines()[0]
        (root / "bin/systemctl").write_text(SYSTEMCTL.replace("COMMAND", shlex.quote(str(VARVE)) + command))
        (root / "bin/systemctl").chmod(0o755)
        shutil.copy("/etc/ld.so.cache", root / "etc")

    def varve(self, *arguments, **options):
        script = 'mount --bind "$0/run" /run && mount --bind "$0/lib" /var/lib && mount --bind "$0/etc" /etc'
        env = self.lab.env | {"PATH": f"{self.root}/bin:{os.environ['PATH']}"}
        enter = ("unshare", "--mount", "sh", "-c", f'{script} && exec "$@"', self.root)
        return run(*enter, VARVE, "host", *arguments, env=env, **options)

    def enabled(self):
        return {path.name for path in (self.root / "etc/systemd/system/multi-user.target.wants").iterdir()}

    def read(self, volume):
        client = nbd.NBD()
        client.connect_uri(f"nbd+unix:///{volume}?socket={self.root}/run/varve/nbd.sock")
        data = client.pread(5, 0)
        client.shutdown()
        return data

    def kill_splitter(self):
        with suppress(OSError):
            pid = int((self.root / "run/pid").read_text())
            if "/etc/varve/host.toml" in Path(f"/proc/{pid}/cmdline").read_text():
                with open(os.pidfd_open(pid)) as process:
                    os.kill(pid, signal.SIGKILL)
                    select.select([process], [], [])  # Until then its socket would take a command.


@pytest.fixture
def machine(shared_lab, folder):
    yield (machine := Machine(shared_lab, folder / "m"))
    machine.kill_splitter()


def disk(lab, volume):
    lab.primary(volume).write_bytes(b"hello".ljust(MiB))
    return f"{volume}={lab.primary(volume)}"


def test_one_command_sets_a_host_up_and_may_be_repeated_and_undone(machine):
    lab = machine.lab
    lab.create_group("my-db")
    token = lab.varve("invite", "db7", "--groups", "my-*").stdout.strip()
    data, logs = disk(lab, "my-db/data"), disk(lab, "my-db/logs")
    machine.varve("setup", data, expect=2)
    machine.varve("setup", token, f"{data}.missing", expect=2)
    assert machine.enabled() == set()

    for _ in range(2):
        assert "Use /dev/varve/my-db/data" in machine.varve("setup", token, data).stdout
    assert (
        json.loads(machine.varve("setup", logs, "--no-devices", "--json").stdout)["volumes"][0]["device"]
        is None
    )
    assert machine.enabled() == {"varve-protect.service", r"varve-attach@my\x2ddb-data.service"}
    lab.wait("my-db", "protected")
    assert machine.read("my-db/data") == machine.read("my-db/logs") == b"hello"
    assert "is limited to my-*" in machine.varve("setup", disk(lab, "other/v"), expect=1).stderr
    stranger = lab.varve("invite", "db8").stdout.strip()
    assert "is for the host db7" in machine.varve("setup", stranger, expect=1).stderr

    machine.varve("teardown", expect=2)
    client = nbd.NBD()
    client.connect_uri(f"nbd+unix:///my-db/logs?socket={machine.root}/run/varve/nbd.sock")
    machine.varve("teardown", "--yes", expect=1)
    assert machine.enabled() == {"varve-protect.service", r"varve-attach@my\x2ddb-data.service"}
    machine.kill_splitter()
    for _ in range(2):
        machine.varve("teardown", "--yes")
    assert machine.enabled() == set()
    assert lab.group("my-db")["state"] != "protected"

    machine.varve("setup", data, logs)
    lab.wait("my-db", "protected")


def test_the_splitter_starts_after_the_devices_that_it_serves(machine):
    lab = machine.lab
    lab.create_group("late")
    disk(lab, "late/v")
    device = run("losetup", "--find", "--show", lab.primary("late/v")).stdout.strip()
    order = machine.root / "etc/systemd/system/varve-protect.service.d/primaries.conf"
    try:
        machine.varve("setup", lab.varve("invite", "late1").stdout.strip(), f"late/v={device}")
        assert f"After=dev-{Path(device).name}.device" in order.read_text()
        machine.varve("teardown", "--yes")
        assert not order.exists()
    finally:
        machine.kill_splitter()
        run("losetup", "--detach", device)
