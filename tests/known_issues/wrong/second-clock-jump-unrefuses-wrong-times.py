"""A bad time server puts the nodes' clocks ten minutes ahead for some seconds, twice. Nothing restarts. A
time in the first spell is refused with 5, as the manual says. But the second jump is taken for the undoing of
the first correction, and erases the refusal of all times from then on. So a time in the second spell restores
with exit 0 and no warning, and gives the volume as it was before the first jump: every write that was saved
since is missing. `group show` lists it as restorable.

Right: those bytes, or exit 5. CONTROL=1 leaves the first jump out.
"""

import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def set_clocks(seconds, then_wait):
            overwrite(step, struct.pack("q", seconds))
            time.sleep(then_wait)

        step = lab.dir / "step"
        step.write_bytes(bytes(8))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")

        def write(text):
            return lab.write("h", "g/v", 0, text.ljust(4096))

        write(b"before the first jump")
        time.sleep(2)
        set_clocks(0 if os.environ.get("CONTROL") else 600, 6)
        set_clocks(0, 8)
        write(b"between the two jumps")
        time.sleep(6)
        set_clocks(600, 8)
        at, truth = stamp(), disk.read_bytes()
        time.sleep(3)
        set_clocks(0, 12)
        write(b"the clocks are right")
        lab.varve("wait", "g", "--shipped")
        say("asked for", at, "; listed as restorable:", lab.show("g")["restorable"])
        answers = [lab.restore(f"g@{at}"), lab.restore(f"g@{at}", from_store=True)]
        wrong = [images["v"][:21] for code, images in answers if code == 0 and images["v"] != truth]
        return (
            wrong,
            (
                f"{len(wrong)} of 2 restores exited 0 without a write that was saved 14 s before their"
                f" moment: {wrong}"
            ),
        )
