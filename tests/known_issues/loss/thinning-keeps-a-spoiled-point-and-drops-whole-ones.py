"""A pack is lost before a period of a retention tier begins, and no check runs. Early in the period the
volume is overwritten, so its later points are whole. Thinning keeps only the period's first instant, which
needs the lost pack.

Right: the period keeps a point that can be restored. CONTROL=1 loses no pack.
"""

import os
import time

from case_lab import Lab, MiB, main, stamp

PERIOD, SECOND = 10, 10**9


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g", "--keep-all", "1h", "--keep", f"{PERIOD}s:2h")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(2 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        packs = list((lab.home / "data/store/objects/varve/packs").glob("*"))
        assert packs
        time.sleep(20)  # The journals let go of what is shipped.
        for node in lab.nodes:
            lab.kill(node)
            lab.start(node)
        lab.varve("wait", "g", "--protected")
        begins = (int(time.time()) + 2) // PERIOD * PERIOD + PERIOD

        def sleep_until(seconds):
            time.sleep(max(0, begins + seconds - time.time()))

        sleep_until(-1)
        for pack in [] if os.environ.get("CONTROL") else packs:
            pack.unlink()
        sleep_until(1)
        lab.write("h", "g/v", 0, os.urandom(2 * MiB))
        sleep_until(6)
        inside = stamp()
        assert lab.restore(f"g@{inside}")[0] == 0
        sleep_until(PERIOD + 3)
        lab.varve("group", "set", "g", "--keep-all", "1s", "--yes")  # In place of waiting for the hour.
        for _ in range(3):
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc", check=False)
        low, high = stamp(begins * SECOND), stamp((begins + PERIOD) * SECOND)
        points = {low, inside, *(span["from"] for span in lab.show("g")["restorable"])}
        whole = [at for at in points if low <= at < high and lab.restore(f"g@{at}")[0] == 0]
        return not whole, f"the period has {len(whole)} points that can be restored"
