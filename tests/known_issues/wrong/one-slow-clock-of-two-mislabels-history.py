"""After a power cut two of three nodes come back, and the clock of one is 20 s slow. Both then go by that
clock, also the one whose clock is right, and the log does not record that its times are in doubt. A restore
to a time T exits 0 with a write that was made after T. That stays so when the third node is back.

Right: the bytes at T, or a refusal ("One node's wrong clock must not mislabel history"). With CONTROL=1 no
clock is slow.
"""

import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, say, stamp


SLOW_BY = 20


@main
def scenario():
    with Lab() as lab:
        right, slow, late = lab.nodes
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", right, slow)
        disk = lab.primary("v", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.kill(*lab.nodes)
        time.sleep(SLOW_BY)
        (lab.dir / "step").write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") else -SLOW_BY))
        lab.start(
            slow, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(lab.dir / "step")}
        )
        lab.start(right)
        lab.write("h", "g/v", 0, b"before".ljust(4096))
        time.sleep(3)
        at = stamp()
        truth = disk.read_bytes()
        time.sleep(3)
        lab.write("h", "g/v", 0, b"after".ljust(4096))
        say("written 3 s after", at)
        time.sleep(SLOW_BY + 3)
        lab.write("h", "g/v", 4096, b"x" * 4096)
        print(lab.varve("status", check=False).stdout)
        answers = [lab.restore(f"g@{at}")]
        lab.start(late)
        time.sleep(15)
        lab.varve("wait", "g", "--shipped")
        say("the third node is back")
        answers += [lab.restore(f"g@{at}"), lab.restore(f"g@{at}", from_store=True)]
        wrong = [images["v"][:6] for code, images in answers if code == 0 and images["v"] != truth]
        return wrong, f"{len(wrong)} of 3 restores exited 0 with a write made after their moment: {wrong}"
