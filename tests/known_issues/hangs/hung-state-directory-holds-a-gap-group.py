"""A `gap` group's state directory hangs, and the cluster then stalls. A write waits without a limit, whatever
`--max-stall` says.

Right: it goes on, inside a gap. CONTROL=1 lets the directory work.
"""

import os
import threading

from case_lab import Lab, MiB, main, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        (state := lab.dir / "h.state").mkdir()
        sh("mkfs.ext4", "-q", "-b", "4096", lab.dir / "state.raw", "64M")
        sh("mount", "-o", "loop", lab.dir / "state.raw", state)
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        client = lab.connect("h", "g/v")
        if is_frozen := not os.environ.get("CONTROL"):
            sh("fsfreeze", "--freeze", state)
        lab.kill(*lab.nodes)
        (writer := threading.Thread(target=client.pwrite, args=(os.urandom(4096), 0), daemon=True)).start()
        writer.join(20)
        waits = writer.is_alive()
        if is_frozen:
            sh("fsfreeze", "--unfreeze", state)
        writer.join(20)
        sh("umount", "-l", state)
        return waits, "a write waited for 20 s" if waits else "a write went through"
