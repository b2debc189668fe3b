"""A host loses power, so its primary lacks the last saved writes, and only the journals have them. The bucket
is emptied, and `adopt` starts over. It knows that the splitter is silent, but neither names it nor refuses.
The host returns, and is served without those writes, which no point has.

Right: `adopt` refuses while an attached splitter is silent, or keeps its writes. CONTROL=1 starts the host
before `adopt`. Needs root, for a loop device.
"""

import contextlib
import fcntl
import json
import os
import signal
import struct
import subprocess
import time

from case_lab import BEGAN, Lab, MiB, differing, main, overwrite, say, sh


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
    with Lab("--store-latency", "1ms-5ms", "--store-list-delay", "0s") as lab, host_disk(lab) as (
        folder,
        cut_power,
    ):

        def causes():
            return [
                entry["cause"]
                for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            ]

        lab.varve("group", "create", "g")
        disk = folder / "v.img"
        disk.write_bytes(os.urandom(8 * MiB))
        overwrite(disk, b"")
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(6)
        for file in list((lab.home / "data/store/objects/varve").rglob("*+object")):
            file.unlink()
        while "bucket-emptied" not in causes():
            assert time.monotonic() < BEGAN + 120
            time.sleep(1)
        for _ in range(5):  # A checkpoint may come between the write and the cut.
            saved, client = os.urandom(MiB), lab.connect("h", "g/v")
            client.pwrite(saved, 0)
            cut_power(splitter)
            if disk.read_bytes()[:MiB] != saved:
                break
            splitter = lab.protect("h", f"g/v={disk}")
        else:
            raise AssertionError("the cut took nothing from the primary")
        time.sleep(8)
        say("attention:", causes())
        if os.environ.get("CONTROL"):
            lab.protect("h", f"g/v={disk}")
        say("the question:", lab.varve("adopt", check=False).stderr.strip())
        code = lab.varve("adopt", "--yes", check=False).returncode
        if not os.environ.get("CONTROL"):
            lab.protect("h", f"g/v={disk}")
        if code:
            lab.varve("adopt", "--yes")
        lab.varve("wait", "g", "--protected")
        print(lab.log("h"), end="")
        served, latest = differing(lab.connect("h", "g/v").pread(MiB, 0), saved), differing(
            lab.restore("g@latest")[1]["v"][:MiB], saved
        )
        return (
            served or latest,
            (
                f"adopt exited {code}; of 256 saved blocks, the export lacks {served} and `latest` lacks"
                f" {latest}"
            ),
        )
