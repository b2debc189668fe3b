"""A `slow` group's only splitter is dead, and a script runs `varve wait --protected`, which waits. An
administrator moves the volume to another host, where nothing runs yet. The wait then exits with 0.

Right: it waits until a splitter protects the volume. CONTROL=1 leaves the move out.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.kill()
        time.sleep(3)
        waiting = lab.spawn("wait", "g", "--protected", "--timeout", "20s", log="wait")
        time.sleep(3)
        assert waiting.poll() is None, lab.log("wait")
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "move", "g/v", "db2", "--yes")
        code = waiting.wait()
        say(lab.log("wait"), lab.varve("status", check=False).stdout)
        return code == 0, f"with no splitter running, the wait exits with {code}"
