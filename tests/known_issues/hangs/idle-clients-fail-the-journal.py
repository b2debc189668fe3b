"""The nodes may open 1,024 files. For a few seconds, 1,000 idle connections without credentials sit on each
node's two ports.
A journal that cannot open its next segment (EMFILE) counts as a failed disk, for as long as the process
lives. The nodes do not exit, so nothing restarts them: when the connections are long gone, all writes still
wait, and `status` says to replace the disks.

Right: writes go on once the connections are gone, or a node refuses to start with so low a limit. CONTROL=1
opens no idle connections.
"""

import json
import os
import resource
import socket
import subprocess
import threading
import time

import nbd

from case_lab import BIN, Lab, MiB, main, say


def scenario():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with Lab("--store-list-delay", "1s") as lab:
        listed = lab.processes()
        lab.kill(*lab.nodes)
        with open(lab.dir / "nodes.log", "w") as log:
            nodes = [
                subprocess.Popen(
                    [
                        "prlimit",
                        "--nofile=1024:1024",
                        BIN / "varve",
                        "node",
                        "--config",
                        lab.home / f"config/{name}.toml",
                        "--data-dir",
                        listed[name]["data_dir"],
                    ],
                    stdout=log,
                    stderr=log,
                )
                for name in lab.nodes
            ]
        lab.children += nodes
        time.sleep(3)
        if all(node.poll() for node in nodes):
            return 0, "the nodes refuse to start: " + lab.log("nodes").splitlines()[-1]
        lab.varve("group", "create", "g")
        lab.protect("host", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        handle, last = lab.connect("host", "g/v"), [0.0]

        def write():
            try:
                while True:
                    handle.pwrite(os.urandom(MiB // 4), 0)
                    last[0] = time.monotonic()
                    time.sleep(0.05)
            except nbd.Error:
                pass

        addresses = [
            node["address"].split(":") for node in json.loads(lab.varve("node", "list", "--json").stdout)
        ]
        idle = [
            socket.create_connection((host, int(port) + (i >= 750)))
            for host, port in addresses
            for i in range(0 if os.environ.get("CONTROL") else 1000)
        ]
        threading.Thread(target=write, daemon=True).start()
        time.sleep(8)
        for one in idle:
            one.close()
        closed = time.monotonic()
        say("the idle connections are closed")
        while time.monotonic() - closed < 45 and last[0] < closed + 2:
            time.sleep(1)
        print(*[line for line in lab.log("nodes").splitlines() if "has failed, and" in line], sep="\n")
        print(lab.varve("node", "list", check=False).stdout)
        stuck = last[0] < closed + 2
        return stuck, "no write was answered in the 45 s since" if stuck else "writes go on"


main(scenario)
