"""A volume is restored to a new disk, protected there, and written. A splitter is then started on a copy of
the old disk with an empty state directory, and its old content becomes `latest`.

Right: it is refused, as it lacks every later write. CONTROL=1 takes the old disk itself, touched.
"""

import os

from case_lab import Lab, MiB, differing, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old = lab.primary("old", os.urandom(8 * MiB))
        splitter = lab.protect("h", f"g/v={old}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", MiB, os.urandom(4096))
        splitter.kill()
        splitter.wait()

        lab.varve("restore", "g@latest", "--to", lab.dir / "new")
        new = lab.dir / "new/v.img"
        splitter = lab.protect("h2", f"g/v={new}")
        lab.varve("wait", "g", "--protected")
        for i in range(200):
            lab.write("h2", "g/v", 4 * MiB + 4096 * i, os.urandom(4096))
        splitter.terminate()
        splitter.wait()

        os.utime(old)
        if not os.environ.get("CONTROL"):
            old = lab.primary("copy", old.read_bytes())
        splitter = lab.protect("h3", f"g/v={old}", wait=False)
        if not lab.listens("h3", splitter):
            assert "looks stale" in lab.log("h3"), lab.log("h3")
            return 0, "it was refused"
        lab.varve("wait", "g", "--protected")
        lacking = differing(lab.restore("g@latest")[1]["v"], new.read_bytes())
        return 1, f"the stale disk was taken, and latest lacks {lacking} flushed pages"
