"""The nodes' clocks jump ten minutes back, so the log's time stands still, and every write gets the time of
the jump. The operator mends the clocks and restarts the nodes. Nothing records that step forward. A time
between the jump and the restart restores with exit 0 and no warning, and has writes that were made after it.

Right: the bytes of that time, or exit 5, as when the clocks are mended without a restart (CONTROL=1).
"""

import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(bytes(8))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        disk = lab.primary("v", b"good".ljust(MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        overwrite(step, struct.pack("q", -600))
        time.sleep(10)
        at = stamp()
        time.sleep(10)
        lab.write("h", "g/v", 0, b"spoiled".ljust(4096))
        if os.environ.get("CONTROL"):
            overwrite(step, struct.pack("q", 0))
            time.sleep(6)
        else:
            lab.kill(*lab.nodes)
            lab.start(*lab.nodes)
        lab.varve("wait", "g", "--protected", "--shipped")
        say("asked for", at, "; listed as restorable:", lab.show("g")["restorable"])
        answers = [lab.restore(f"g@{at}"), lab.restore(f"g@{at}", from_store=True)]
        wrong = [images["v"][:7] for code, images in answers if code == 0 and images["v"][:4] != b"good"]
        return (
            wrong,
            (
                f"{len(wrong)} of 2 restores exited 0 with a write that was made 10 s after their moment:"
                f" {wrong}"
            ),
        )
