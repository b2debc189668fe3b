"""A primary goes back to an old copy, so the moment before is pinned for seven days: no other has its saved
writes. The nodes' clocks then jump eight days ahead for a few seconds. A collection drops the pinned moment
for good, though it is not a minute old.

Right: a wrong clock, or a cluster that was off, expires nothing. CONTROL=1 moves the clocks by six days.
"""

import os
import re
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    assert (BIN / "clock-step.so").exists()
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def collect():
            time.sleep(10)
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")

        lab.own_clocks(*lab.nodes)
        lab.varve("group", "create", "g", "--keep-all", "5s")
        old, saved = os.urandom(MiB), os.urandom(MiB)
        primary = lab.primary("a", old)
        splitter = lab.protect("a", f"g/a={primary}")
        lab.protect("b", f"g/b={lab.primary('b', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.write("a", "g/a", 0, saved)
        time.sleep(2)
        splitter.terminate()
        splitter.wait()
        time.sleep(1.5)
        overwrite(primary, old)
        splitter = lab.protect("a", f"g/a={primary}")
        lab.varve("wait", "g", "--protected")
        promise = re.search(r"pinned until .*`varve rollback (\S+)`", lab.varve("group", "show", "g").stdout)
        say(promise[0])
        collect()
        assert lab.restore(promise[1])[1]["a"] == saved

        for node in lab.nodes:
            lab.set_clock(node, (6 if os.environ.get("CONTROL") else 8) * 86400)
        collect()
        for node in lab.nodes:
            lab.set_clock(node, 0)
        code, images = lab.restore(promise[1])
        return images.get("a") != saved, f"the pinned moment's restore exits with {code}"
