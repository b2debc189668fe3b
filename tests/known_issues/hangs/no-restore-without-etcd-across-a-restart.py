"""The store is down, and all nodes restart. Then etcd goes down, and the store returns. The leader and both
copies run, and writes go on. But no unshipped moment after the restart can be restored: it exits with 3 after
over half a minute, and blames a healthy node.

Right: it restores, as it does without the restart (CONTROL=1).
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.lab("store", "--store-errors", "1")
        lab.write("h", "g/v", 0, os.urandom(4 * MiB))
        if not os.environ.get("CONTROL"):
            lab.kill(*lab.nodes)
            lab.start(*lab.nodes)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--protected")
        lab.kill(*lab.etcd)
        lab.lab("store", "--store-errors", "0")
        time.sleep(3)
        lab.write("h", "g/v", 0, os.urandom(4096))
        code, images = lab.restore("g@latest")
        return images.get("v") != disk.read_bytes(), f"latest exited {code}"
