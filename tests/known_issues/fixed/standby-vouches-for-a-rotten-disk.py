"""A standby's device rots between two passes, which are days apart. `--release` names its moment, and the
splitter serves it before its check has come that far, so the application reads the rot.

Right: the read gives the moment's bytes, or fails. CONTROL=1 has no rot.
"""

import os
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
        standby = ("standby", "g", "--to", lab.dir / "standby")
        lab.varve(
            *standby, "--from-store", lab.kit, "--once", "--verify-within", "7d", "--onto", f"g/v={device}"
        )
        if not os.environ.get("CONTROL"):
            overwrite(medium, b"rot", SIZE - 3 * MiB)
        if code := lab.varve(*standby, "--release", check=False).returncode:
            return False, f"--release exits with {code}"
        lab.protect("new", "--from", "g@latest", f"g/v={lab.dir}/standby/g/v.img")
        try:
            served = bytes(lab.connect("new", "g/v").pread(3, SIZE - 3 * MiB))
        except nbd.Error:
            served = "an error"
        return served == b"rot", f"where the moment has zeros, the application reads {served}"
