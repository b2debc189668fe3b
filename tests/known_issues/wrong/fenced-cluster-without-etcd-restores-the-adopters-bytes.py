"""A second site has adopted the bucket. The first still runs, with its host, says `fenced`, and refuses
restores. Then its etcd loses its quorum. `restore g@TIME` through it now exits 0 with no warning, and gives
the other site's bytes, without the write that its own host had flushed before that time.

Right: it goes on refusing, with 1 or 3. CONTROL=1 leaves etcd running.
"""

import os
import time

from case_lab import BEGAN, Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as old:
        old.varve("group", "create", "g")
        old.protect("h", f"g/v={old.primary('v', os.urandom(MiB))}")
        old.varve("wait", "g", "--protected", "--shipped")
        with Lab("--kit", old.kit) as new:
            new.varve("adopt", "--yes")
            new.varve("restore", "g@latest", "--to", new.dir / "restored")
            new.protect("h", f"g/v={new.dir}/restored/v.img")
            new.varve("wait", "g", "--protected")
            ours, theirs = os.urandom(4096), os.urandom(4096)
            old.write("h", "g/v", 0, ours)
            new.write("h", "g/v", 0, theirs)
            moment = stamp()
            new.varve("wait", "g", "--shipped")
            while old.show("g")["state"] != "fenced":
                assert time.monotonic() < BEGAN + 120
                time.sleep(1)
            assert old.restore(f"g@{moment}")[0] == 1
            if not os.environ.get("CONTROL"):
                old.kill(*old.etcd[:2])
            code, images = old.restore(f"g@{moment}")
            whose = {ours: "its own host's write", theirs: "the other site's write"}.get(
                images.get("v", b"")[:4096], "nothing"
            )
            return code == 0, f"the fenced cluster exits {code}, and gives {whose}"
