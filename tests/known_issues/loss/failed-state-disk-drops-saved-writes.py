"""The file system of the state directory fails (as a root disk that goes read-only does). The splitter serves
on, writes are saved, and the group stays `protected`. 70 s later the host is reset. The state directory is
intact, and nobody else has touched the primary. But the next start takes its own writes for another program's
("changed while no splitter ran"), does not roll forward, and copies the primary over history: the export and
`latest` lack acknowledged writes. Right: they are rolled forward. CONTROL=1 leaves the state directory's disk
well. Needs root, for loop devices.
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
def disk_at(folder):
    image = f"{folder}.ext4"
    folder.mkdir()
    sh("truncate", "-s", "96M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, folder)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder])


def stop_disk(folder):
    # EXT4_IOC_SHUTDOWN, without a flush
    root = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))
    os.close(root)


def remount(folder):
    sh("umount", folder)
    sh("mount", "-o", "loop", f"{folder}.ext4", folder)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, disk_at(
        lab.dir / "data"
    ) as data, disk_at(lab.dir / "h.state") as state:
        lab.varve("group", "create", "g")
        disk = data / "v.img"
        disk.write_bytes(os.urandom(16 * MiB))
        overwrite(disk, b"")
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        time.sleep(2)
        client = lab.connect("h", "g/v")
        if not os.environ.get("CONTROL"):
            stop_disk(state)
            say("the state directory's file system has failed")
        for i in range(75):
            client.pwrite(os.urandom(4096), 9 * MiB + i * 4096)
            client.flush()
            time.sleep(1)
        shown = lab.show("g")
        say("state:", shown["state"], "attention:", shown["attention"])
        saved = os.urandom(MiB)
        client.pwrite(saved, 5 * MiB)
        splitter.send_signal(signal.SIGSTOP)
        stop_disk(data)
        stop_disk(state)
        splitter.kill()
        splitter.wait()
        remount(data)
        remount(state)
        say("the host has been reset")
        assert disk.read_bytes()[5 * MiB : 6 * MiB] != saved, "the cut took nothing from the primary"
        assert lab.restore("g@latest")[1]["v"][5 * MiB : 6 * MiB] == saved
        splitter = lab.protect("h", f"g/v={disk}", wait=False)
        if not lab.listens("h", splitter):
            return 0, f"the start was refused: {lab.log('h')[-200:]}"
        lab.varve("wait", "g", "--protected")
        print(lab.log("h")[-1500:], end="")
        served = differing(lab.connect("h", "g/v").pread(MiB, 5 * MiB), saved)
        latest = differing(lab.restore("g@latest")[1]["v"][5 * MiB : 6 * MiB], saved)
        return (
            served or latest,
            (
                f"of 256 saved blocks, the export lacks {served} and `latest` lacks {latest}; gaps:"
                f" {len(lab.show('g')['gaps'])}"
            ),
        )
