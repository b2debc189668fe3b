"""Another machine uses a standby's device, and writes to it. This machine's count of writes does not show
that, so the next step goes over those bytes, saves none of them, and exits with 0.

Right: the step is refused, or saves what it overwrites. CONTROL=1 writes through this machine's device.
"""

import os
import pathlib
import subprocess

from case_lab import Lab, MiB, main, overwrite, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        medium = lab.primary("medium", bytes(MiB))
        device = subprocess.check_output(["losetup", "--find", "--show", medium], text=True).strip()
        standby = ("standby", "g", "--to", lab.dir / "standby", "--from-store", lab.kit, "--once")
        lab.varve(*standby, "--onto", f"g/v={device}")
        overwrite(device if os.environ.get("CONTROL") else medium, theirs := os.urandom(4096))
        sh("blockdev", "--flushbufs", device)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        code = lab.varve(*standby, "--verify-within", "7d", check=False).returncode  # The service's default.
        places = [pathlib.Path(device), *lab.dir.glob("standby/g/*.saved")]
        is_lost = not any(theirs in place.read_bytes() for place in places)
        return (
            is_lost,
            f"the step exits with {code}, and the other writer's bytes are {'gone' if is_lost else 'kept'}",
        )
