"""One node of three, which holds no log, cannot reach etcd. etcd has all its members, and the group ships.
Whenever `status` happens to ask that node, it says that etcd has no quorum and that every group is
`not-shipping`, and never names the node.

Right: etcd is `up`, and the group `protected`. Needs root: the cut is a rule in a network namespace of the
case's own. With CONTROL=1 the link is not cut.
"""

import json
import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh


@main
def scenario():
    sh("ip", "link", "set", "lo", "up")
    with Lab() as lab:
        lab.kill("node3")
        time.sleep(2)
        subprocess.run(
            [BIN / "varve-lab", "start", lab.home, "node3"],
            stdout=subprocess.DEVNULL,
            group=52000,
            check=True,
        )
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", "node1", "node2")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        ports = ",".join(str(port) for member in lab.processes("etcd").values() for port in member["ports"])
        if not os.environ.get("CONTROL"):
            sh(
                "nft",
                "add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o"
                " meta skgid 52000 tcp dport { %s } drop" % ports,
            )
        time.sleep(16)
        false = 0
        for _ in range(12):
            status = json.loads(lab.varve("status", "--json").stdout)
            false += status["etcd"] != "up"
            say(
                status["etcd"], status["groups"][0]["state"], [entry["fact"] for entry in status["attention"]]
            )
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        return (
            false,
            f"{false} of 12 statuses said that etcd has no quorum, while it had one and the group shipped",
        )
