"""Both copies of an unshipped write are lost. Until the volume's new copy reaches the store, lag counts only
from the failover, so it says that the store has writes which it lacks. Right: a lag that reaches back to the
write, or an unknown one, for as long as `shipped_until` is before it. With CONTROL=1 the two nodes come back
with their disks.
"""

import os
import shutil
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-errors", 0) as lab:
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", "node2", "node3")
        lab.protect("h", f"g/v={lab.primary('v', bytes(4 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-errors", 1)
        sent = stamp()
        lab.write("h", "g/v", 0, os.urandom(MiB))
        written = time.monotonic()
        time.sleep(30)
        lab.kill("node2", "node3")
        time.sleep(1)
        for name in () if os.environ.get("CONTROL") else ("node2", "node3"):
            shutil.rmtree(lab.processes()[name]["data_dir"])
        lab.lab("store", "--store-errors", 0, "--store-latency", "1s-1s")
        lab.start("node2", "node3")
        worst = 0
        while time.monotonic() < written + 100:
            age, shown = time.monotonic() - written, lab.show("g")
            if shown["shipped_until"] and shown["shipped_until"] > sent:
                break
            if shown["lag_seconds"] is not None:
                say(
                    f"state {shown['state']}, lag {shown['lag_seconds']:.1f} s; the store lacks a write of"
                    f" {age:.1f} s ago"
                )
                worst = max(worst, age - shown["lag_seconds"])
            time.sleep(1)
        return worst > 1, f"the lag was understated by up to {worst:.0f} s"
