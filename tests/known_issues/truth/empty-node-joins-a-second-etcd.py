"""etcd's three first members are replaced, and their services are then started on empty disks. They found a
second etcd. A node whose config names only them loses its disk, joins theirs, and lists no groups.

Right: that node lists the group, or gives no answer. CONTROL=1 leaves the node its disk.
"""

import json
import os
import shutil
import socket
import time
from contextlib import suppress

from case_lab import Lab, main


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
        etcd, processes, node = ("--config", lab.home / "cluster.toml", "etcd"), lab.processes(), lab.nodes[0]
        for founder in lab.etcd:
            address, config = free_address(), lab.dir / f"after-{founder}.toml"
            lab.varve(*etcd, "add", address, "--out", config)
            lab.spawn("etcd", "--data-dir", config.with_suffix(".data"), config=config, log=config.stem)
            deadline = time.monotonic() + 60
            while any(
                each["state"] != "up" for each in json.loads(lab.varve(*etcd, "list", "--json").stdout)
            ):
                assert time.monotonic() < deadline, "the new member did not start"
            lab.varve(*etcd, "remove", processes[founder]["address"])
        time.sleep(3)

        lab.kill(*lab.nodes, *(name for name, each in lab.processes("etcd").items() if each["pid"]))
        for name in lab.etcd + ([] if os.environ.get("CONTROL") else [node]):
            shutil.rmtree(processes[name]["data_dir"])
        lab.start(*lab.etcd)
        lab.start(node)
        listing = lab.varve("group", "list", "--json", check=False)
        is_wrong = listing.returncode == 0 and '"g"' not in listing.stdout
        return is_wrong, f"`group list` exited {listing.returncode}: {listing.stdout.strip()[:80]}"
