"""A store outage fills the journals. `status` says to start the nodes that are down,
though all are up.

Right: it names the store or the journals, and no node that is up.
"""

import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say


@main
def scenario():
    lab = Lab("--set", "node.effort=1")
    lab.options[lab.options.index("--journal-size") + 1] = "64MiB"
    with lab:
        groups = [f"g{number}" for number in range(12)] + ["idle"]
        for group in groups:
            lab.varve("group", "create", group)
        lab.protect("h", *[f"{group}/v={lab.primary(group, bytes(8 * MiB))}" for group in groups])
        for group in groups:
            lab.varve("wait", group, "--protected", "--shipped")
        lab.lab("store", "--store-errors", "1")
        exports = [f"nbd+unix:///{group}/v?socket={lab.dir}/h.sock" for group in groups[:-1]]
        load = "--data random --sizes 4MiB --depth 4 --duration 5m --patience 5m --threads 1".split()
        lab.children.append(
            subprocess.Popen([BIN / "varve-lab", "load", *load, *exports], stdout=subprocess.DEVNULL)
        )
        for _ in range(20):
            time.sleep(3)
            status = lab.varve("status", check=False).stdout
            if "nodes that are down" in status:
                say(status)
                assert all(process["pid"] for process in lab.processes().values())
                return True, "status says to start nodes, and all are up"
        say(status)
        return False, "status blamed no node"
