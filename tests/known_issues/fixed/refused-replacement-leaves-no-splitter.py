"""A replacement whose disk is refused ends the running splitter first, and then itself.

An administrator moves an idle volume to another file with `protect --replace`, but that copy lacks a write.
The new splitter takes over, and prints the `exports` by which `systemctl reload` succeeds. The old one exits
with 0. Only then is the disk judged: it is refused, and the new splitter exits too. Nobody serves the volume.

Right: the replacement is refused, and the old splitter serves on.
CONTROL=1 makes the copy after the write, so it is taken.
"""

import os
import shutil
import time

from case_lab import Lab, MiB, main, say


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        primary, copy = lab.primary("data", os.urandom(8 * MiB)), lab.dir / "copy.img"
        old = lab.protect("a", f"shop/data={primary}")
        lab.varve("wait", "shop", "--protected")
        shutil.copy(primary, copy)
        lab.write("a", "shop/data", 0, b"last")
        if os.environ.get("CONTROL"):
            shutil.copy(primary, copy)
        time.sleep(1)

        new = lab.protect("a", "--replace", "--json", f"shop/data={copy}", wait=False)
        time.sleep(15)
        say(lab.log("a"))
        if old.poll() is not None and new.poll() is not None:
            return 1, f"the old splitter has exited with {old.poll()}, and the new one with {new.poll()}"
        return lab.connect("a", "shop/data").pread(4, 0) != b"last", "the volume is served"


main(scenario)
