"""A volume is restored to a new disk and protected there. Its application replays its log, which rewrites
pages with the bytes that they have, and then writes 200 new pages. A splitter is started on the old, touched
disk with an empty state directory, and its old content becomes `latest`.

Right: it is refused, as it lacks every later write. CONTROL=1 leaves the replay out.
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
        pages = {4096 * i: os.urandom(4096) for i in range(500, 505)}
        for at, page in pages.items():
            lab.write("h", "g/v", at, page)
        splitter.kill()
        splitter.wait()

        lab.varve("restore", "g@latest", "--to", lab.dir / "new")
        new = lab.dir / "new/v.img"
        splitter = lab.protect("h2", f"g/v={new}")
        lab.varve("wait", "g", "--protected")
        if not os.environ.get("CONTROL"):
            for at, page in pages.items():
                lab.write("h2", "g/v", at, page)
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
