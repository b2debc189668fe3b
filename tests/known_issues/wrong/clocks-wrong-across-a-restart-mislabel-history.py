"""After a power cut the nodes boot with clocks that are 15 s ahead. They lose power again for longer than
that, and boot with right clocks. A time between the two cuts restores with exit 0, and lacks a write that was
saved before it.

Right: it has that write, or is refused. CONTROL=1 keeps the clocks right.
"""

import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, stamp

AHEAD = 15


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") else AHEAD))
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, os.urandom(4096))

        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.write("h", "g/v", 0, os.urandom(4096))
        time.sleep(3)
        at, truth = stamp(), disk.read_bytes()
        time.sleep(1)

        lab.kill(*lab.nodes)
        time.sleep(AHEAD + 2)
        lab.start(*lab.nodes)
        lab.write("h", "g/v", 4096, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        code, images = lab.restore(f"g@{at}")
        is_wrong = code == 0 and images["v"] != truth
        return is_wrong, f"it exited {code}" + ", without a write that was saved 3 s before" * is_wrong
