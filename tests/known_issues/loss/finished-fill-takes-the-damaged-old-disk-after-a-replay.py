"""A database on an unfinished fill only replays its log, so the volume's old disk has all of its writes. The
fill is killed, and at the next run its path leads to the old disk. That is taken for a copy, and filled.

Right: the old disk is refused, and stays as it is. CONTROL=1 adds a write that the old disk lacks.
"""

import os
import time

from case_lab import Lab, MiB, differing, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old, page = lab.primary("old", os.urandom(16 * MiB)), os.urandom(4096)
        splitter = lab.protect("h", f"g/v={old}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "b")
        lab.write("h", "g/v", 0, page)
        lab.write("h", "g/v", 8 * MiB, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        splitter.terminate()
        splitter.wait()
        before = old.read_bytes()

        path = lab.dir / "disk"
        path.symlink_to(lab.primary("new", b""))
        fill = ["serve", "g@b", "--from-store", lab.kit, "--listen", f"unix:{lab.dir}/f.sock", "--yes"]
        fill += ["--state", lab.dir / "fill", "--fill", f"v={path}"]
        lab.lab("store", "--store-bandwidth", "500KB/s")
        server = lab.spawn(*fill, log="f")
        assert lab.listens("f", server), lab.log("f")
        lab.write("f", "g/v", 0, page)
        if os.environ.get("CONTROL"):
            lab.write("f", "g/v", MiB, os.urandom(4096))
        server.kill()
        server.wait()
        assert "filled:" not in lab.log("f")

        lab.lab("store", "--store-bandwidth", "400MB/s")
        path.unlink()
        path.symlink_to(old)
        server = lab.spawn(*fill, log="f")
        while server.poll() is None and "filled:" not in lab.log("f"):
            time.sleep(0.1)
        changed = differing(old.read_bytes(), before)
        return changed, f"{changed} pages of the old disk have been overwritten"
