"""A clone's write is acknowledged as saved while its first copy runs, and its host is then lost. The clone
has no point, so the write cannot be had, though the source's point is pinned and the log has the write.

Right: a rescue gives that write, and over the source's point it makes the clone's disk.
"""

import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        content = bytearray(os.urandom(48 * MiB))
        for group in ("shop", "test"):
            lab.varve("group", "create", group)
        lab.protect("old", f"shop/data={lab.primary('data', content)}")
        lab.varve("wait", "shop", "--protected")
        lab.varve("bookmark", "create", "shop", "good")
        lab.varve("wait", "shop", "--shipped")
        lab.lab("store", "--store-bandwidth", "500KB/s")  # So that this small fill lasts.
        splitter = lab.protect("new", "--from", "test=shop@good", "--fill", f"test/data={lab.dir}/new.img")
        content[:4096] = os.urandom(4096)
        lab.write("new", "test/data", 0, content[:4096])
        splitter.kill()
        splitter.wait()
        lab.lab("store", "--store-bandwidth", "400MB/s")
        assert lab.restore("test@latest")[0] != 0, "the copy has ended"
        rescued = lab.rescue("test", "data", lab.restore("shop@good")[1]["data"])
        return rescued != content, "the rescue " + ("has" if rescued == content else "lacks") + " the write"
