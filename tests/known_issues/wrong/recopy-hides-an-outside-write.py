"""Another program changes a primary through a mapping, which the kernel does not report. Before any
comparison, the application overwrites those bytes. A bookmark from in between restores with no warning.

Right: that bookmark is suspect. CONTROL=1 runs `varve verify` before they are overwritten.
"""

import mmap
import os

from case_lab import Lab, MiB, main, say

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(8 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        with open(disk, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            lab.varve("verify", "g")  # The splitter has seen the open. This settles that doubt.
            mapping[5 * MiB : 5 * MiB + 8] = b"outsider"
            lab.write("h", "g/v", 0, os.urandom(4096))
            lab.varve("bookmark", "create", "g", "after", "--pin")
            truth = mapping[:]
            if CONTROL:
                say("verify: exit", lab.varve("verify", "g", check=False).returncode)
            lab.write("h", "g/v", 5 * MiB, os.urandom(4096))
        lab.varve("verify", "g")
        lab.varve("wait", "g", "--protected", "--shipped")
        code, images = lab.restore("g@after")
        suspect = lab.show("g")["suspect"]
        lacks = code == 0 and images["v"] != truth
        return lacks and not suspect, f"the bookmark lacks the outside write: {lacks}; suspect: {suspect}"
