"""The nodes' clocks are right, and the store's and a host's are 10 s fast. The store's is mended, and the
group's leader is then killed. Every time since the store was wrong is refused for good.

Right: they restore, as before the failover. MOVE=1 moves the group instead. CONTROL=1 leaves the host's
clock right.
"""

import os
import time
from unittest import mock

from case_lab import Lab, MiB, main, say, stamp

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        store = list(lab.processes("store"))[0]
        lab.set_clock(store, 10)
        lab.set_clock("h", 0 if CONTROL else 10)
        lab.own_clocks(store)
        time.sleep(12)
        lab.varve("group", "create", "g")
        with mock.patch.dict(os.environ, lab.clock_env("h")):
            lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        times = []
        for n in range(8):
            lab.write("h", "g/v", 0, b"%d" % n)
            time.sleep(0.5)
            times.append(stamp())
            time.sleep(4)
        assert lab.restore(f"g@{times[0]}")[0] == 0
        lab.set_clock(store, 0)
        say("the store's clock is mended")
        time.sleep(8)
        shown = lab.show("g")
        if os.environ.get("MOVE"):
            lab.varve("group", "move", "g", *[n for n in lab.nodes if n != shown["leader"]])
        else:
            lab.kill(shown["leader"])
        for _ in range(36):
            lab.write("h", "g/v", 4096, b"x")
            time.sleep(1)
        lab.varve("wait", "g", "--shipped")
        answers = [(n, *lab.restore(f"g@{times[n]}", alone)) for n in (0, 4, 7) for alone in (False, True)]
        bad = [n for n, code, images in answers if code or images["v"][:1] != b"%d" % n]
        return bad, f"{len(bad)} of {len(answers)} restores of rightly labelled times fail"
