"""A `slow` group's only splitter is killed. A bookmark is pinned, and `wait --shipped` says that the group is
shipped as of now. The kit refuses that time and the bookmark.

Right: the time that it prints restores from the store alone. CONTROL=1 stops the splitter cleanly.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(3)
        splitter.terminate() if os.environ.get("CONTROL") else splitter.kill()
        splitter.wait()
        time.sleep(5)
        lab.varve("bookmark", "create", "g", "safe", "--pin")
        named = json.loads(lab.varve("wait", "g", "--shipped", "--json").stdout)["time"]
        say("shipped as of", named, "but `group show` says", lab.show("g")["shipped_until"])
        lab.restore("g@safe", from_store=True)
        code, _ = lab.restore(f"g@{named}", from_store=True)
        return code, f"the time that `wait --shipped` printed gave exit code {code}"
