"""All nodes' clocks are 20 s slow from a group's start, and are then stepped right. The host's clock is
right, and the store's is 3 s fast. A time of that spell restores with writes that were made 20 s later.

Right: the volume as it was, or exit 5. CONTROL=1 leaves the store's clock right.
"""

import os
import time

from case_lab import Lab, MiB, main, stamp

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        store = list(lab.processes("store"))[0]
        for node in lab.nodes:
            lab.set_clock(node, -20)
        lab.set_clock(store, 0 if CONTROL else 3)
        lab.own_clocks(store)
        lab.own_clocks(*lab.nodes)
        time.sleep(25)  # Until their certificates are valid.
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        times = []
        for n in range(30):
            lab.write("h", "g/v", 0, b"%02d" % n)
            time.sleep(0.4)
            times.append(stamp())
            time.sleep(0.6)
        for node in lab.nodes:
            lab.set_clock(node, 0)
        time.sleep(15)
        figures = [
            (n, code, images.get("v", b"")[:2])
            for n in (1, 4, 7)
            for code, images in [lab.restore(f"g@{times[n]}")]
        ]
        return [
            n for n, code, got in figures if code != 5 and got != b"%02d" % n
        ], f"(last saved write, exit, write restored): {figures}"
