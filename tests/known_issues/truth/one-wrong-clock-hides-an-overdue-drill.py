"""One node of three has a clock that is two hours fast, and records a scheduled drill. The drill's service
then dies. The drill is dated by that clock, so it is not overdue for two hours.

Right: `status` says that it is overdue. CONTROL=1 leaves the clock right.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.own_clocks(*lab.nodes)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")

        def drill():
            return json.loads(lab.varve("status", "--json", check=False).stdout).get("drills", {}).get("g")

        for node in lab.nodes:  # Any of them may be the one that records it.
            lab.set_clock(node, 0 if os.environ.get("CONTROL") else 7200)
            before = drill()
            service = lab.spawn("drill", "g", "--every", "1s", "--", "true")
            while drill() in (None, before):
                assert service.poll() is None, lab.log("children")
                time.sleep(0.3)
            time.sleep(1.5)
            service.kill()
            lab.set_clock(node, 0)
            say(f"the drill's service is dead, and the clock of {node} is right")
            deadline = time.monotonic() + 20
            while not (last := drill())["overdue"]:
                if time.monotonic() > deadline:
                    return 1, f"at {stamp()}, 20 s after a drill that was due every second: {last}"
                time.sleep(0.5)
        return 0, "it was overdue each time"
