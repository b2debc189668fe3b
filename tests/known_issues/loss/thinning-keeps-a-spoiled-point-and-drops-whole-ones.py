"""A pack is lost just before a period of a retention tier begins. `check` heals it early in that period, and
records which points it spoils. The rest of the period is whole. Thinning then keeps only the period's first
instant, which is known to be spoiled, and deletes all that could be restored. A day or a month has no point.

Right: the tier keeps the first moment of the period that can be restored. CONTROL=1 heals it before the
period begins.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, say, stamp


PERIOD, S = 20, 10**9


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g", "--keep-all", "1h", "--keep", f"{PERIOD}s:2h")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(2 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(20)
        lab.varve("wait", "g", "--shipped")
        for node in lab.nodes:  # The journals let go of what is shipped.
            lab.signal(signal.SIGTERM, node)
            time.sleep(1)
            lab.start(node)
            time.sleep(2)
        for pack in list((lab.home / "data/store/objects/varve/packs").glob("*")):
            pack.unlink()
        begins = (int(time.time()) + 8) // PERIOD * PERIOD + PERIOD

        def until(seconds):
            return time.sleep(max(0, begins + seconds - time.time()))

        until(-7 if os.environ.get("CONTROL") else 1)
        say(lab.varve("check", check=False).stdout.strip())
        until(12)
        inside = stamp()
        assert lab.restore(f"g@{inside}")[0] == 0
        # In place of waiting for the hour.
        until(PERIOD + 3)
        lab.varve("group", "set", "g", "--keep-all", "1s", "--yes")
        for _ in range(3):
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc", check=False)
        assert lab.restore(f"g@{inside}")[0] == 5, "it was not thinned"
        low, high = stamp(begins * S), stamp((begins + PERIOD) * S)
        listed = [span["from"] for span in lab.show("g")["restorable"]]
        say("group show lists", listed)
        works = [t for t in {low, *listed} if low <= t < high and lab.restore(f"g@{t}")[0] == 0]
        return (
            not works,
            f"the period from {low[11:19]} to {high[11:19]} has {len(works)} points that can be restored",
        )
