"""A block device is shrunk by the manual's steps, which turns out to be a mistake. `rollback` to a bookmark
of the old size asks for the device to be grown first. The added room holds other data, as a logical volume's
new extents do. The rollback exits with 0, but leaves that data wherever the bookmark has zeros.

Right: the volume is the bookmark's, byte for byte, as in 0.2.0. CONTROL=1 grows the device by zeros.
KIND=file uses a file. Needs root, for a loop device.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh


@main
def scenario():
    is_device = os.environ.get("KIND") != "file"
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        wanted = os.urandom(9 * MiB) + bytes(23 * MiB)
        backing = lab.primary("v", wanted)
        device = (
            subprocess.check_output(["losetup", "--find", "--show", backing], text=True).strip()
            if is_device
            else backing
        )
        try:
            splitter = lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            lab.varve("bookmark", "create", "g", "large", "--pin")
            if is_device:
                splitter.terminate()
                splitter.wait()
                os.truncate(backing, 8 * MiB)
                sh("losetup", "--set-capacity", device)
                lab.protect("h", f"g/v={device}")
            else:
                lab.varve("volume", "resize", "g/v", "8MiB", "--yes")
            lab.varve("wait", "g", "--protected")
            if is_device:
                say(
                    "before the device is grown:",
                    lab.varve("rollback", "g@large", "--yes", check=False).stderr.strip(),
                )
            overwrite(
                backing, bytes(24 * MiB) if os.environ.get("CONTROL") else os.urandom(24 * MiB), 8 * MiB
            )
            if is_device:
                sh("losetup", "--set-capacity", device)
            time.sleep(float(os.environ.get("PAUSE", 3)))
            lab.varve("wait", "g", "--protected")
            done = lab.varve("rollback", "g@large", "--yes", check=False)
            say(f"rollback: exit {done.returncode}:", (done.stdout + done.stderr).strip())
            assert done.returncode == 0
            lab.varve("wait", "g", "--protected")
            handle = lab.connect("h", "g/v")
            served = b"".join(handle.pread(MiB, at) for at in range(0, handle.get_size(), MiB))
            assert lab.restore("g@large")[1]["v"] == wanted
            wrong, in_history = differing(served, wanted), differing(lab.restore("g@latest")[1]["v"], wanted)
            return (
                wrong or in_history,
                (
                    f"rollback exited 0; {wrong} blocks of the export and {in_history} of latest are not the"
                    " bookmark's"
                ),
            )
        finally:
            if is_device:
                sh("losetup", "--detach", device)
