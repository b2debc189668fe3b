"""A block device is grown, and `varve volume resize` is run, as hosts.md says. From then on `rollback` to any
earlier point is refused, with advice that would have the operator shrink the device under the running
splitter. A file is rolled back over the same resize (CONTROL=1).

Right: the volume goes back to its earlier bytes. It needs root, and a loop device.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        old = os.urandom(4 * MiB)
        lab.varve("group", "create", "g")
        file = lab.primary("v", old)
        device = (
            None
            if os.environ.get("CONTROL")
            else subprocess.check_output(["losetup", "--find", "--show", file], text=True).strip()
        )
        try:
            splitter = lab.protect("h", f"g/v={device or file}")
            lab.varve("wait", "g", "--protected")
            lab.varve("bookmark", "create", "g", "good")
            if device:
                os.truncate(file, 8 * MiB)
                sh("losetup", "--set-capacity", device)
            lab.varve("volume", "resize", "g/v", "8MiB")
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--protected")
            time.sleep(0.5)
            done = lab.varve("rollback", "g@good", check=False)
            say((done.stdout + done.stderr).strip())
            is_back = lab.connect("h", "g/v").pread(4 * MiB, 0) == old
            splitter.kill()
            splitter.wait()
        finally:
            if device:
                sh("losetup", "--detach", device)
        return not is_back, f"rollback exits with {done.returncode}; the volume has gone back: {is_back}"
