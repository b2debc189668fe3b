"""`protect --from` is given a disk that differs from the point past its first 64 MiB. It is served before the
check has come that far, so the application reads bytes that the point never had.

Right: the read gives the point's bytes, or fails. CONTROL=1 puts the difference in the first MiB.
"""

import os
import subprocess

import nbd
from case_lab import Lab, MiB, main, overwrite

SIZE = 8192 * MiB  # So that the check runs behind the application, as with any real disk. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        content = os.urandom(65536)
        os.truncate(primary := lab.primary("v", content), SIZE)
        old = lab.protect("old", f"g/v={primary}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        os.truncate(medium := lab.primary("medium", content), SIZE)
        overwrite(medium, b"wrong", at := 65536 if os.environ.get("CONTROL") else SIZE - 3 * MiB)
        device = subprocess.check_output(["losetup", "--find", "--show", medium], text=True).strip()
        if not lab.listens("new", lab.protect("new", "--from", "g@latest", f"g/v={device}", wait=False)):
            return False, f"the disk is refused: {lab.log('new')[-200:].strip()}"
        try:
            served = bytes(lab.connect("new", "g/v").pread(5, at))
        except nbd.Error:
            served = "an error"
        return served == b"wrong", f"where the point has zeros, the application reads {served}"
