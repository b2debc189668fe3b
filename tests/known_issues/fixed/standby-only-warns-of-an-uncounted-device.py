"""A standby's device counts no writes, and another program overwrites a part of it, far from its start.
`--release` can only warn. The splitter then serves the device, and the application reads that part.

Right: the read gives the moment's bytes, or fails. CONTROL=1 does not overwrite it.
"""

import os
import pathlib
import subprocess

import nbd
from case_lab import Lab, MiB, main, overwrite

SIZE = 4096 * MiB  # So that the check runs behind the application, as with any real disk. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        os.truncate(primary := lab.primary("v", os.urandom(MiB)), SIZE)
        old = lab.protect("old", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")
        old.terminate()
        old.wait()
        lab.varve("wait", "g", "--shipped")
        os.truncate(medium := lab.primary("medium", b""), SIZE)
        device = subprocess.check_output(["losetup", "--find", "--show", medium], text=True).strip()
        iostats = pathlib.Path("/sys/block", device[5:], "queue/iostats")
        standby = ("standby", "g", "--to", lab.dir / "standby")
        try:
            iostats.write_text("0")
            once = ("--from-store", lab.kit, "--once", "--verify-within", "7d")
            lab.varve(*standby, *once, "--onto", f"g/v={device}")
            if not os.environ.get("CONTROL"):
                overwrite(device, b"new", SIZE - 3 * MiB)
            lab.varve(*standby, "--release")
            lab.protect("new", "--from", "g@latest", f"g/v={lab.dir}/standby/g/v.img")
            served = bytes(lab.connect("new", "g/v").pread(3, SIZE - 3 * MiB))
        except nbd.Error:
            served = "an error"
        finally:
            iostats.write_text("1")
        return served == b"new", f"where the moment has zeros, the application reads {served}"
