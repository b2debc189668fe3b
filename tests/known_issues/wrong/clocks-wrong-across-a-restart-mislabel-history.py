"""After a power cut the nodes boot with clocks that are ten minutes ahead, and the time service steps them
back some seconds later. The log notices the step back, but refuses only the times from then on. A restore to
a time between the boot and the step exits 0, with no warning, and lacks writes that were saved before it.

Right: those bytes, or exit 5, as when the same two steps happen without a restart (design/log.md: "if every
clock runs 10 minutes ahead from 12:00 to 12:01, times from 12:00 to 12:11 are refused"). With CONTROL=1 the
clocks go wrong a few seconds after the restart.
"""

import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def set_clocks(seconds):
            overwrite(step, struct.pack("q", seconds))

        step = lab.dir / "step"
        step.write_bytes(bytes(8))
        faked = {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)}
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, b"before the power cut".ljust(4096))
        lab.kill(*lab.nodes)
        set_clocks(0 if os.environ.get("CONTROL") else 600)
        lab.start(*lab.nodes, env=faked)
        lab.varve("wait", "g", "--protected")
        set_clocks(600)
        time.sleep(5)
        lab.write("h", "g/v", 0, b"after the power cut".ljust(4096))
        time.sleep(4)
        at, truth = stamp(), disk.read_bytes()
        time.sleep(4)
        set_clocks(0)
        time.sleep(8)
        lab.write("h", "g/v", 4096, b"the clocks are right".ljust(4096))
        lab.varve("wait", "g", "--shipped")
        say("asked for", at, "; listed as restorable:", lab.show("g")["restorable"])
        answers = [lab.restore(f"g@{at}"), lab.restore(f"g@{at}", from_store=True)]
        wrong = [images["v"][:20] for code, images in answers if code == 0 and images["v"] != truth]
        return (
            wrong,
            (
                f"{len(wrong)} of 2 restores exited 0 without a write that was saved 4 s before their moment:"
                f" {wrong}"
            ),
        )
