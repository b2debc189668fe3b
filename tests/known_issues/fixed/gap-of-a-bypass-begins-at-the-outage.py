"""Every node is killed, and 6 s later a `slow` group's host is bypassed. When the nodes are back, the gap
begins at their death, so `--unproven` no longer gives the moments before the bypass.

Right: it begins at the bypass. CONTROL=1 pauses the nodes instead.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(3)
        pauses = os.environ.get("CONTROL")
        lab.signal(signal.SIGSTOP if pauses else signal.SIGKILL, *lab.nodes)
        time.sleep(6)
        ordered = stamp()
        lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.signal(signal.SIGCONT, *lab.nodes) if pauses else lab.start(*lab.nodes)
        time.sleep(3)
        lab.varve("wait", "g", "--protected")
        began = lab.show("g")["gaps"][0]["from"]
        return began < ordered, f"the bypass was ordered at {ordered}, and the gap begins at {began}"
