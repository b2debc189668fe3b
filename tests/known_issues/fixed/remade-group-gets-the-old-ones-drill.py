"""A drill with the recovery kit is running while its group is deleted, and made again under that name.
`status` then says that the last drill of the new group passed. That group has never had a volume.

Right: a drill's result is recorded only for the group that it read. CONTROL=1 lets the drill end first.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()

        busy = lab.dir / "busy"
        test = f"touch {busy}; while [ -e {busy} ]; do sleep 0.1; done"
        drill = lab.spawn("drill", "g", "--from-store", lab.kit, "--", "sh", "-c", test)
        while not busy.exists():
            assert drill.poll() is None, lab.log("children")
            time.sleep(0.1)
        if os.environ.get("CONTROL"):
            busy.unlink()
            drill.wait()
        lab.varve("group", "delete", "g", "--yes")
        lab.varve("group", "create", "g")
        busy.unlink(missing_ok=True)
        drill.wait(60)
        said = [line for line in lab.varve("status", check=False).stdout.splitlines() if "drill" in line]
        return said, f"of the new group's drills, `status` says {said}"
