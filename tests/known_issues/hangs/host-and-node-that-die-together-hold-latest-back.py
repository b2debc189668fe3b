"""A `slow` group has two hosts. One dies together with the node that leads, as when they share a machine. The
other host goes on, but the group's `latest` lacks its saved writes until the node or the host is back.

Right: `latest` has every saved write. CONTROL=1 leaves the node running.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        first = lab.protect("a", f"g/a={lab.primary('a', bytes(MiB))}")
        lab.protect("b", f"g/b={lab.primary('b', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        leader = lab.show("g")["leader"]
        first.kill()
        if not os.environ.get("CONTROL"):
            lab.kill(leader)
        lab.write("b", "g/b", 0, b"x" * 4096)
        time.sleep(15)
        lacks = lab.restore("g@latest")[1].get("b", b"")[:1] != b"x"
        return lacks, f"`latest` lacks the saved write: {lacks}"
