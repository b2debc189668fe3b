"""A host loses power during its first copy, just after writes to a range that is not copied yet. It stays
down for longer than --keep-all (shortened here, in place of waiting for three days), and a collection runs.
The splitter then serves the primary without those saved writes, and no point has ever had them.

Right: they are rolled forward. CONTROL=1 leaves --keep-all as it is. Needs root, for a loop device.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh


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


AT = 30 * MiB


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab, host_disk(lab) as (folder, cut_power):
        lab.varve("group", "create", "g")
        disk = folder / "v.img"
        disk.write_bytes(os.urandom(32 * MiB))
        overwrite(disk, b"")
        for _ in range(5):  # A checkpoint may come between the write and the cut.
            splitter = lab.protect("h", "--copy-rate", "200kB/s", f"g/v={disk}")
            time.sleep(3)
            saved, client = os.urandom(MiB), lab.connect("h", "g/v")
            client.pwrite(saved, AT)
            cut_power(splitter)
            if disk.read_bytes()[AT : AT + MiB] != saved:
                break
        else:
            return 0, "the write was synced to the primary before it was acknowledged, five times of five"
        lab.protect("busy", f"g/w={lab.primary('w', bytes(48 * MiB))}")
        # Another host works on, so the journals let go, and history gets a checkpoint.
        lab.write("busy", "g/w", 0, os.urandom(48 * MiB))
        sh(
            "fio",
            "--name=busy",
            "--ioengine=nbd",
            f"--uri=nbd+unix:///g/w?socket={lab.dir}/busy.sock",
            "--rw=randwrite",
            "--bs=512",
            "--iodepth=128",
            "--size=48M",
            "--io_size=160M",
            "--output=/dev/null",
        )
        for _ in range(2):
            time.sleep(6)
            lab.write("busy", "g/w", 0, os.urandom(4096))
        time.sleep(7)
        lab.write("busy", "g/w", 0, os.urandom(4096))
        time.sleep(7)
        if not os.environ.get("CONTROL"):
            lab.varve("group", "set", "g", "--keep-all", "5s", "--yes")
        say(lab.varve("gc").stdout.strip())
        lab.varve("group", "set", "g", "--keep-all", "72h")
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        print(lab.log("h"), end="")
        served = differing(lab.connect("h", "g/v").pread(MiB, AT), saved)
        latest = differing(lab.restore("g@latest")[1]["v"][AT : AT + MiB], saved)
        return served or latest, f"of 256 saved blocks, the export lacks {served} and `latest` lacks {latest}"
