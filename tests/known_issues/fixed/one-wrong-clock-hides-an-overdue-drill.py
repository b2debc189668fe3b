"""The service of a scheduled drill dies. `status` runs on a machine whose clock is two hours slow, and does
not call the drill overdue, though every node's clock is right.

Right: it says what `status` says on any other machine. CONTROL=1 leaves the clock right.
"""

import json
import os
import time
from unittest import mock

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")

        def drill():
            return json.loads(lab.varve("status", "--json", check=False).stdout).get("drills", {}).get("g")

        service = lab.spawn("drill", "g", "--every", "1s", "--", "true")
        while not drill():
            assert service.poll() is None, lab.log("children")
            time.sleep(0.3)
        service.kill()
        time.sleep(3)
        while not drill()["overdue"]:
            time.sleep(0.5)
        lab.set_clock("admin", 0 if os.environ.get("CONTROL") else -7200)
        with mock.patch.dict(os.environ, lab.clock_env("admin")):
            seen = drill()
        return not seen["overdue"], f"an overdue drill is shown as {seen}"
