"""One of etcd's three members is being moved: the new one is up, and `etcd remove` of the old one has begun
when the power fails. All four machines come back, each on its own disk. Raft still counts four members and
needs three, but the start's rule counts three: the leaving member never starts, and nor does the stalest of
the others. etcd has no quorum, so writes wait, the removal cannot be run again, and a log says that a
member is missing, though none is.

Right: the quorum returns by itself. CONTROL=1 cuts the power just before the removal.
"""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import suppress

from case_lab import BIN, Lab, main, say


def free_address():
    """With the next port free too."""
    while True:
        with suppress(OSError), socket.create_server(("127.0.0.1", 0)) as first:
            with socket.create_server(("127.0.0.1", (port := first.getsockname()[1]) + 1)):
                return f"127.0.0.1:{port}"


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        etcd, processes = ("--config", lab.home / "cluster.toml", "etcd"), lab.processes()

        def reaches(*states):
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                done = lab.varve(*etcd, "list", "--json", check=False)
                if done.returncode == 0 and {each["state"] for each in json.loads(done.stdout)} == {*states}:
                    return True
            return False

        def start_new_member():
            return lab.spawn("etcd", "--data-dir", lab.dir / "new", config=lab.dir / "new.toml", log="new")

        lab.varve(*etcd, "add", free_address(), "--out", lab.dir / "new.toml")
        new = start_new_member()
        assert reaches("up"), "the new member did not start"
        if not os.environ.get("CONTROL"):
            removal = (BIN / "varve", *etcd, "remove", processes["etcd1"]["address"])
            noted = lab.dir / "new/members"
            time.sleep(2)
            before = noted.read_bytes()
            while noted.read_bytes() == before:  # So slow, it may take a member for silent, and refuse.
                command = subprocess.Popen(removal)
                while noted.read_bytes() == before and command.poll() is None:
                    command.send_signal(signal.SIGCONT)
                    time.sleep(0.0005)
                    command.send_signal(signal.SIGSTOP)
                    time.sleep(0.01)
                command.kill()
                command.wait()
            assert reaches("up", "leaving"), "the removal was not caught half way"
        time.sleep(1)

        new.kill()
        new.wait()
        lab.kill(*lab.etcd, *lab.nodes)
        start_new_member()
        for name in lab.etcd + lab.nodes:
            lab.spawn(processes[name]["role"], config=processes[name]["config"], log=name)
        deadline, is_back = time.monotonic() + 60, False
        while not is_back and time.monotonic() < deadline:
            is_back = lab.varve(*etcd, "list", check=False).returncode == 0
        for name in (*lab.etcd, "new"):
            say(name, [line for line in lab.log(name).splitlines() if "Z " in line][-1][:150])
        return not is_back, f"etcd has {'a' if is_back else 'no'} quorum within 60 s of every member's start"
