"""A host has two primaries: one in a btrfs subvolume, and one on ext4. While the application writes the one
on ext4, another program writes it with a plain pwrite. The kernel would report that, but the splitter has put
all its watches in one fanotify group, and that cannot mix a subvolume with another file system. No gap opens,
no comparison starts, all is green, and restores differ from the volume with exit 0.

Right: a gap opens. With CONTROL=1 both primaries are on ext4. Needs root, for a loop device.
"""

import os
import subprocess
import threading
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        image, folder = lab.dir / "fs.btrfs", lab.dir / "btrfs"
        folder.mkdir()
        sh("truncate", "-s", "256M", image)
        sh("mkfs.btrfs", "-q", image)
        sh("mount", "-o", "loop", image, folder)
        try:
            sh("btrfs", "-q", "subvolume", "create", folder / "srv")
            other = (lab.dir if os.environ.get("CONTROL") else folder / "srv") / "a.img"
            other.write_bytes(os.urandom(4 * MiB))
            disk = lab.primary("v", os.urandom(48 * MiB))
            lab.varve("group", "create", "g")
            lab.protect("h", f"g/a={other}", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            stop = threading.Event()

            def write():
                client = lab.connect("h", "g/v")
                while not stop.is_set():
                    client.pwrite(os.urandom(4096), 0)

            writers = [threading.Thread(target=write, daemon=True) for _ in range(2)]
            for writer in writers:
                writer.start()
            time.sleep(1)
            overwrite(disk, os.urandom(MiB), 40 * MiB)
            say("another program has written 1 MiB")
            time.sleep(3)
            stop.set()
            for writer in writers:
                writer.join()
            time.sleep(25)
            lab.varve("wait", "g", "--protected")
            print(lab.log("h"), end="")
            code, images = lab.restore("g@latest")
            shown = lab.show("g")
            say(
                shown["state"],
                "gaps:",
                shown["gaps"],
                "suspect:",
                shown["suspect"],
                "attention:",
                shown["attention"],
            )
            wrong = differing(images["v"], disk.read_bytes()) if code == 0 else 0
            return wrong, f"latest (exit {code}) differs from the volume in {wrong} blocks"
        finally:
            subprocess.run(["umount", "--lazy", folder])
