"""Two of etcd's three members are moved to other machines, as operate.md says, while the third runs. Later
the third loses its disk, and is started "at the same address with the same config". It looks only for the
two that were removed, and waits for ever, though the others have a quorum and know its address. etcd is
then one restart away from an outage.

Right: it joins again. CONTROL=1 moves only one member.
"""

import json
import os
import shutil
import socket
import time
from contextlib import suppress

from case_lab import Lab, main, say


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

        def all_come_up():
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                done = lab.varve(*etcd, "list", "--json", check=False)
                if done.returncode == 0 and all(each["state"] == "up" for each in json.loads(done.stdout)):
                    return True
                time.sleep(0.5)
            return False

        stays, *others = lab.etcd
        for member in others[: 1 if os.environ.get("CONTROL") else 2]:
            config = lab.dir / f"after-{member}.toml"
            lab.varve(*etcd, "add", free_address(), "--out", config)
            lab.spawn("etcd", "--data-dir", config.with_suffix(".data"), config=config, log=config.stem)
            assert all_come_up(), "the new member did not start"
            lab.varve(*etcd, "remove", processes[member]["address"])
        time.sleep(3)

        lab.kill(stays)
        shutil.rmtree(processes[stays]["data_dir"])
        lab.spawn("etcd", config=processes[stays]["config"], log="emptied")
        has_joined = all_come_up()
        say(lab.varve(*etcd, "list").stdout, lab.log("emptied")[-600:])
        return not has_joined, f"the member has {'' if has_joined else 'not '}joined again within 60 s"
