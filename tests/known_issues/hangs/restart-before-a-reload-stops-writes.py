"""The new release is installed, and two nodes of three restart before they are reloaded. Each waits for the
switch, which leaves one old node, so every write waits for it too.

Right: writes go on. CONTROL=1 restarts only one node.
"""

import os
import threading

from case_lab import BIN, MiB, main
from released_lab import RELEASED, ReleasedLab, wait_until


@main
def scenario():
    with ReleasedLab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        for name in lab.nodes[: 1 if os.environ.get("CONTROL") else 2]:
            lab.kill(name)
            lab.programs = BIN
            lab.restart_node(name)
            lab.programs = RELEASED
            wait_until(lambda name=name: "waits for `varve upgrade`" in lab.log(name), "the node to wait")
        client = lab.connect("h", "g/v")
        writer = threading.Thread(target=client.pwrite, args=(os.urandom(4096), 0), daemon=True)
        writer.start()
        writer.join(15)
        return writer.is_alive(), "a write waited for 15 s" if writer.is_alive() else "a write went through"
