"""After a power cut the nodes boot with clocks that are 1 s ahead, while the store's and the host's are
right. They lose power again, and boot with right clocks. A time between the two cuts restores with exit 0,
and lacks a write that was saved before it.

Right: it has that write, or is refused. CONTROL=1 keeps the clocks right.
"""

import os
import time

from case_lab import Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")

        lab.kill(*lab.nodes)
        lab.set_clock("nodes", 0 if os.environ.get("CONTROL") else 1)
        lab.start(*lab.nodes, env=lab.clock_env("nodes"))
        truths = {}
        for _ in range(5):
            lab.write("h", "g/v", 0, os.urandom(4096))
            time.sleep(0.2)
            truths[stamp()] = disk.read_bytes()
            time.sleep(2)
        lab.varve("wait", "g", "--shipped")

        lab.kill(*lab.nodes)
        time.sleep(3)
        lab.start(*lab.nodes)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        wrong = 0
        for at, truth in truths.items():
            code, images = lab.restore(f"g@{at}")
            assert code in (0, 5)
            wrong += code == 0 and images["v"] != truth
        return wrong, f"{wrong} of {len(truths)} times lack a write that was saved 0.2 s before"
