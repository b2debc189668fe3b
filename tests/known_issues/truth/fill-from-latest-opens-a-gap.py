"""A splitter stops cleanly, and another fills a new disk from `latest`. No write is missing and nothing is
copied, yet the group records a gap.

Right: there is none. CONTROL=1 starts the old splitter again.
"""

import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old = lab.protect("old", volume := f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        if os.environ.get("CONTROL"):
            lab.protect("old", volume)
        else:
            lab.protect("new", "--from", "g@latest", "--fill", f"g/v={lab.dir}/new.img")
        lab.varve("wait", "g", "--filled", "--protected")
        gaps = lab.show("g")["gaps"]
        return len(gaps), f"the group's gaps are {gaps}"
