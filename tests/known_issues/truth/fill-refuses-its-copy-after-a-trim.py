"""An application on an unfinished fill writes two blocks, and discards the first. The fill is killed, and
run again on an exact copy of its target, which it refuses.

Right: a copy that shows what the application wrote passes. CONTROL=1 discards another block.
"""

import os
import time

from case_lab import Lab, MiB, main, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('old', os.urandom(16 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "b")
        lab.varve("wait", "g", "--shipped")
        path = lab.primary("new", b"")
        fill = [
            "serve",
            "g@b",
            "--from-store",
            lab.kit,
            "--listen",
            f"unix:{lab.dir}/f.sock",
            "--yes",
            "--state",
            lab.dir / "fill",
            "--fill",
            f"v={path}",
        ]
        lab.lab("store", "--store-bandwidth", "500KB/s")
        server = lab.spawn(*fill, log="f")
        assert lab.listens("f", server), lab.log("f")
        client = lab.connect("f", "g/v")
        client.pwrite(os.urandom(4096), 0)
        client.pwrite(os.urandom(4096), MiB)
        client.trim(4096, 8192 if os.environ.get("CONTROL") else 0)
        client.flush()
        server.kill()
        server.wait()
        assert "filled:" not in lab.log("f")
        lab.lab("store", "--store-bandwidth", "400MB/s")
        sh("cp", path, lab.dir / "copy")
        os.rename(lab.dir / "copy", path)
        server = lab.spawn(*fill, log="f")
        while server.poll() is None and "filled:" not in lab.log("f"):
            time.sleep(0.1)
        return server.poll() is not None, lab.log("f").splitlines()[-1]
