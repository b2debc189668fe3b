"""A splitter is killed and restarted some twenty times in a fill. Each leaves its passes over history on the
node, which has room for 32 and keeps them for five minutes. The fill then stands still, with no warning.

Right: the fill ends. CONTROL=1 kills it only once.
"""

import os
import random
import time

from case_lab import Lab, MiB, main, say

SIZE = 192 * MiB


@main
def scenario():
    with Lab("--store-latency", "20ms-80ms", "--store-errors", "0") as lab:
        for group in ("g", "other"):
            lab.varve("group", "create", group)
        lab.protect("other", f"other/w={lab.primary('w', os.urandom(MiB))}")
        old = lab.protect("old", f"g/v={lab.primary('v', os.urandom(SIZE))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        os.truncate(disk := lab.primary("empty", b""), SIZE)
        fill = ["--from", "g@latest", "--fill", f"g/v={disk}"]
        new = lab.protect("new", *fill)
        for _ in range(1 if os.environ.get("CONTROL") else 40):
            time.sleep(random.random() / 8)
            new.kill()
            new.wait()
            new = lab.protect("new", *fill)
        wait = lab.varve("wait", "g", "--filled", "--timeout", "30s", check=False)
        verify = lab.spawn("verify", "other", log="verify")
        time.sleep(15)
        say("another group's verify exits with", verify.poll(), lab.log("verify"))
        return wait.returncode != 0, f"the wait for the fill exits with {wait.returncode}"
