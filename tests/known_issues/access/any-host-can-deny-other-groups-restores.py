"""An enrolled host that has nothing to do with a group adds a volume to it, as by a slip in its command line,
and dies in that first copy. From then on the group has no whole point.

Right: the group's later moments restore. CONTROL=1 has that host name its own group.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.lab("credentials", "lab1")
        for group in ("payroll", "test"):
            lab.varve("group", "create", group)
        lab.protect("h", f"payroll/data={lab.primary('data', bytes(MiB))}")
        lab.varve("wait", "payroll", "--protected")
        os.truncate(medium := lab.primary("medium", b""), 1 << 40)  # Sparse. Its first copy lasts.
        device = subprocess.check_output(["losetup", "--find", "--show", medium], text=True).strip()
        group = "test" if os.environ.get("CONTROL") else "payroll"
        stranger = lab.protect("lab1", f"{group}/other={device}", config="lab1.toml", wait=False)
        lab.listens("lab1", stranger)
        time.sleep(1)
        stranger.kill()

        lab.write("h", "payroll/data", 0, saved := os.urandom(MiB))
        time.sleep(1)
        moment = stamp()
        time.sleep(1)
        code, images = lab.restore(f"payroll@{moment}")
        return images.get("data") != saved, f"a later moment of the group exits with {code}"
