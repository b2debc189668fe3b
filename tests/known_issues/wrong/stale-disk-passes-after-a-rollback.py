"""A volume goes on with a new disk, whose first writes are rolled back. The application then flushes 200
other pages. A splitter with an empty state directory is started on the old disk, touched, which becomes
`latest`.

Right: it is refused as stale. CONTROL=1 leaves the rollback out.
"""

import os
import time

from case_lab import Lab, MiB, differing, main

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old = lab.primary("old", os.urandom(8 * MiB))
        splitter = lab.protect("h", f"g/v={old}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, os.urandom(4096))
        splitter.terminate()
        splitter.wait()
        lab.varve("restore", "g@latest", "--to", lab.dir / "new")
        new = lab.dir / "new/v.img"
        splitter = lab.protect("h2", f"g/v={new}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "before")
        for i in range(20):
            lab.write("h2", "g/v", MiB + 65536 * i, os.urandom(4096))
        if not CONTROL:
            time.sleep(0.5)
            lab.varve("rollback", "g@before", "--yes")
        for i in range(200):
            lab.write("h2", "g/v", 4 * MiB + 4096 * i, os.urandom(4096))
        splitter.terminate()
        splitter.wait()
        os.utime(old)
        splitter = lab.protect("h3", f"g/v={old}", wait=False)
        if not lab.listens("h3", splitter):
            assert "looks stale" in lab.log("h3"), lab.log("h3")
            return 0, "it was refused"
        lab.varve("wait", "g", "--protected")
        lacking = differing(lab.restore("g@latest")[1]["v"], new.read_bytes())
        return 1, f"the stale disk was taken, and latest lacks {lacking} flushed pages"
