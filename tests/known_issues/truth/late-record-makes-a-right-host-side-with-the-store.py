"""Only the store's clock is wrong: 6 s slow. The nodes stall for 7 s, and a host dies meanwhile, so its
last record is labelled late. The store's clock is mended, and the group is moved. Its times are refused for
good.

Right: a wrong store alone refuses nothing. CONTROL=1 leaves the stall out.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, say, stamp

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        store = list(lab.processes("store"))[0]
        lab.set_clock(store, -6)
        lab.own_clocks(store)
        time.sleep(12)
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        times = []
        for n in range(8):
            time.sleep(4)
            lab.write("h", "g/v", 0, b"%d" % n)
            time.sleep(0.2)
            times.append(stamp())
        if not CONTROL:
            lab.signal(signal.SIGSTOP, *lab.nodes)
        time.sleep(7)
        splitter.kill()
        lab.signal(signal.SIGCONT, *lab.nodes)
        time.sleep(8)
        assert lab.restore(f"g@{times[0]}")[0] == 0
        lab.set_clock(store, 0)
        say("the store's clock is mended")
        time.sleep(8)
        leader = lab.show("g")["leader"]
        lab.varve("group", "move", "g", *[n for n in lab.nodes if n != leader])
        time.sleep(36)
        lab.varve("bookmark", "create", "g", "b", check=False)
        lab.varve("wait", "g", "--shipped", "--timeout", "10s", check=False)
        answers = [(n, *lab.restore(f"g@{times[n]}")) for n in (0, 3, 6)]
        bad = [n for n, code, images in answers if code or images["v"][:1] != b"%d" % n]
        return bad, f"{len(bad)} of {len(answers)} restores of rightly labelled times fail"
