"""A `slow` group's only splitter is killed, and returns without one of its volumes. The group's `latest` then
lacks the other volume's saved writes until the first is back.

Right: `latest` has them. CONTROL=1 stops the splitter cleanly.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        a, b = (f"g/{name}={lab.primary(name, os.urandom(MiB))}" for name in "ab")
        first = lab.protect("h", a, b)
        lab.varve("wait", "g", "--protected", "--shipped")
        first.terminate() if os.environ.get("CONTROL") else first.kill()
        first.wait()
        lab.protect("h", b)
        time.sleep(3)
        lab.write("h", "g/b", 0, b"x" * 4096)
        has_it = lab.restore("g@latest")[1].get("b", b"")[:4] == b"xxxx"
        return not has_it, f"`latest` has the saved write: {has_it}"
