"""Each release has a path of its own. Two nodes are reloaded for an upgrade, and their supervisors are then
set back to the old program, with no `--cancel`. They still count as ready. The switch ends them, they start
again as the old release and exit, and every write waits.

Right: writes go on. CONTROL=1 leaves the supervisors set to the new program.
"""

import os
import threading

from case_lab import BIN, MiB, main
from released_lab import RELEASED, ReleasedLab, wait_until


@main
def scenario():
    with ReleasedLab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", volume := f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        client = lab.connect("h", "g/v")
        first, *others = lab.nodes
        pids = {name: lab.processes()[name]["pid"] for name in others}
        lab.kill(first)

        lab.programs = BIN
        lab.restart_node(first)
        wait_until(lambda: "waits for `varve upgrade`" in lab.log(first), "the node to wait")
        for name, pid in pids.items():
            lab.varve("--config", lab.home / f"config/{name}.toml", "node", "prepare", pid)
        lab.spawn("upgrade", log="upgrade")
        lab.protect("h", volume, "--replace", wait=False)
        lab.programs = RELEASED
        wait_until(lambda: not any(lab.processes()[name]["pid"] for name in others), "the switch")
        lab.programs = BIN if os.environ.get("CONTROL") else RELEASED
        for name in others:
            lab.restart_node(name)
        lab.programs = RELEASED

        writer = threading.Thread(target=client.pwrite, args=(os.urandom(4096), 0), daemon=True)
        writer.start()
        writer.join(20)
        return writer.is_alive(), "a write waited for 20 s" if writer.is_alive() else "a write went through"
