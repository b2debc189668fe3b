"""A pack rots before a period of a retention tier begins, and no check reads it. Early in the period the
volume is overwritten, so its later points are whole. Thinning keeps only the period's first instant, which
needs the rotten pack.

Right: the period keeps a point that can be restored. CONTROL=1 leaves the pack whole.
"""

import os
import time

from case_lab import Lab, MiB, main, overwrite, stamp

PERIOD, SECOND = 20, 10**9


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g", "--keep-all", "1h", "--keep", f"{PERIOD}s:2h")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(2 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        packs = (lab.home / "data/store/objects/varve/packs").rglob("*+object")
        pack = max(packs, key=lambda path: path.stat().st_size)
        time.sleep(20)  # The journals let go of what is shipped.
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes)
        lab.varve("wait", "g", "--protected")
        begins = (int(time.time()) + 2) // PERIOD * PERIOD + PERIOD

        def sleep_until(seconds):
            time.sleep(max(0, begins + seconds - time.time()))

        sleep_until(-1)
        if not os.environ.get("CONTROL"):
            overwrite(pack, os.urandom(64), pack.stat().st_size // 2)
        sleep_until(1)
        lab.write("h", "g/v", 0, os.urandom(2 * MiB))
        inside = stamp()
        low, high = stamp(begins * SECOND), stamp((begins + PERIOD) * SECOND)
        assert inside < high and lab.restore(f"g@{inside}")[0] == 0
        sleep_until(PERIOD + 1)
        lab.write("h", "g/v", 0, os.urandom(4096))  # The last write is kept in any case.
        time.sleep(20)  # History does not age while the nodes are down, so thinning is that far behind.
        lab.varve("group", "set", "g", "--keep-all", "1s", "--yes")  # In place of waiting for the hour.
        for _ in range(3):
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc", check=False)
        spans = lab.show("g")["restorable"]
        assert spans[-1]["from"] >= high, "thinning has not reached the period's end"
        points = {low, inside, *(span["from"] for span in spans)}
        codes = {at: lab.restore(f"g@{at}")[0] for at in sorted(points) if low <= at < high}
        return 0 not in codes.values(), f"the period's points exit with {list(codes.values())}"
