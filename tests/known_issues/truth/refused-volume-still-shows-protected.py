"""A host cannot open one of a group's two primaries. `status` says so, but `wait --protected` exits with 0.

Right: it does not call the group protected. CONTROL=1 gives the right path.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        wal = lab.primary("wal", bytes(MiB)) if os.environ.get("CONTROL") else lab.dir / "mistyped.img"
        lab.protect("h", f"g/data={lab.primary('data', bytes(MiB))}", f"g/wal={wal}")
        time.sleep(15)
        state = lab.show("g")["state"]
        code = lab.varve("wait", "g", "--protected", "--timeout", "10s", check=False).returncode
        return code == 0 and state != "protected", f"the group is {state}, and the wait exited {code}"
