"""The operator renews every certificate that `credentials list` and `doctor` name. etcd's members have
certificates too, with the same lifetime, which neither names. Open connections outlive them, so the day of
their end passes in silence. The next routine restarts of two nodes then stop every write, and `status`
advises starting etcd members that are running.

Right: `doctor` with the cluster file, which talks to each member, warns of a member's certificate as it
does of a node's. CONTROL=1 gives the short certificates to the nodes instead, and stops at the warning.
"""

import os
import threading
import time

from case_lab import Lab, MiB, main, say

CONTROL = os.environ.get("CONTROL")


def scenario():
    with Lab() as lab:
        cluster = ("--config", lab.home / "cluster.toml")
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        ends = time.time() + 45
        for name in lab.nodes if CONTROL else lab.etcd:
            lab.varve(*cluster, "credentials", "renew", lab.home / f"config/{name}.toml", "--valid", "45s")
            lab.kill(name)
            lab.start(name)
        time.sleep(5)
        told = "".join(
            lab.varve(*words, check=False).stdout
            for words in (
                (*cluster, "doctor"),
                ("doctor",),
                ("status",),
                ("credentials", "list"),
                (*cluster, "etcd", "list"),
            )
        )
        assert time.time() < ends, "the certificates ended before the questions"
        warnings = [
            line for line in told.splitlines() if "expire" in line and line.startswith(("warning", "problem"))
        ]
        say("warnings before the end:", warnings)
        if warnings:
            return 0, "it warns"

        time.sleep(ends + 15 - time.time())
        say("status after the end:", lab.varve("status", check=False).stdout[:400])
        say("doctor after the end:", lab.varve(*cluster, "doctor", check=False).stdout)
        for name in lab.nodes[:2]:
            lab.kill(name)
            lab.spawn("node", config=f"config/{name}.toml", log=name)
            time.sleep(5)
        threading.excepthook = lambda _: None  # It fails when the lab goes.
        writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, os.urandom(4096)), daemon=True)
        writer.start()
        writer.join(20)
        status = lab.varve("status", check=False)
        say("status after two restarts:", status.stdout[:900], status.stderr[-300:])
        say("a node's log:", lab.log(lab.nodes[0])[-900:])
        return (
            1,
            f"no warning; after two nodes' restarts a write {'waits' if writer.is_alive() else 'goes on'}",
        )


main(scenario)
