"""A host loses power, and its state directory with it. The primary is the same file, and lacks the last saved
writes, which the cluster has. The splitter serves it as it is, with no refusal and no warning, and copies it
over them: neither the export nor `latest` has them.

Right: the primary is rolled forward, or the start is refused. CONTROL=1 keeps the state directory. Needs
root, for a loop device.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess

from case_lab import Lab, MiB, differing, main, overwrite, sh


@contextlib.contextmanager
def host_disk(lab):
    """An ext4 file system. Gives its folder, and a function that cuts the host's power: only what had reached
    the device is kept.
    """
    image, folder = lab.dir / "host.ext4", lab.dir / "host"
    folder.mkdir()
    sh("truncate", "-s", "160M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, folder)

    def cut_power(splitter):
        splitter.send_signal(signal.SIGSTOP)
        root = os.open(folder, os.O_RDONLY)
        fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush
        os.close(root)
        splitter.kill()
        splitter.wait()
        sh("umount", folder)
        sh("mount", "-o", "loop", image, folder)

    try:
        yield folder, cut_power
    finally:
        subprocess.run(["umount", "--lazy", folder])


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab, host_disk(lab) as (folder, cut_power):
        lab.varve("group", "create", "g")
        disk = folder / "v.img"
        disk.write_bytes(os.urandom(8 * MiB))
        overwrite(disk, b"")
        for _ in range(5):  # A checkpoint may come between the write and the cut.
            splitter = lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            saved, client = os.urandom(MiB), lab.connect("h", "g/v")
            client.pwrite(saved, 0)
            cut_power(splitter)
            if disk.read_bytes()[:MiB] != saved:
                break
        else:
            raise AssertionError("the cut took nothing from the primary")
        assert lab.restore("g@latest")[1]["v"][:MiB] == saved
        if not os.environ.get("CONTROL"):
            shutil.rmtree(lab.dir / "h.state")
        host = "h"
        splitter = lab.protect(host, f"g/v={disk}", wait=False)
        if not lab.listens(host, splitter):
            return 0, f"the start was refused: {lab.log(host)[-200:]}"
        lab.varve("wait", "g", "--protected")
        print(lab.log(host), end="")
        served, latest = differing(lab.connect(host, "g/v").pread(MiB, 0), saved), differing(
            lab.restore("g@latest")[1]["v"][:MiB], saved
        )
        return served or latest, f"of 256 saved blocks, the export lacks {served} and `latest` lacks {latest}"
