"""A disk with sectors of 512 bytes has a DOS table, a raw boot partition at 1 MiB and its file system at
8 MiB. The volume is over eight times as large as its partitions, as after a small image was put on a large
disk. Read in sectors of 4,096 bytes, the first entry points at that file system and fills more of the disk,
so `varve mount` takes that reading. It shows partition 2 as 1, or fails if it is longer than that entry.

Right: it is shown as partition 2, as in 0.4.0. CONTROL=1 has a volume that its partitions fill.
"""

import os
import struct
import time

from case_lab import Lab, MiB, main, overwrite, say, sh

SECTOR = 512


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        image, past = lab.dir / "data.img", lab.dir / "past"
        sh("truncate", "-s", (80 if os.environ.get("CONTROL") else 1024) * MiB, image)
        places = {1: (MiB, 7 * MiB), 2: (8 * MiB, 64 * MiB)}
        table = b""
        for number, (offset, length) in places.items():
            table += struct.pack("<B3xB3xII", 0, 0x83, offset // SECTOR, length // SECTOR)
            if number == 1:
                continue
            files = lab.dir / f"files{number}"
            files.mkdir()
            (files / f"on-{number}.txt").touch()
            options = ["-b", 4096, "-E", f"offset={offset},nodiscard", "-d", files]
            sh("mkfs.ext4", "-qF", *options, image, length // 4096)
        overwrite(image, table.ljust(64, b"\0") + b"\x55\xaa", 446)

        lab.varve("group", "create", "files")
        lab.protect("h", f"files/data={image}")
        lab.varve("wait", "files", "--protected")
        command = lab.spawn("mount", "files@latest", past, "--scratch", lab.dir, log="mount")
        while "mounted as of" not in lab.log("mount") and command.poll() is None:
            time.sleep(0.1)
        shown = sorted(str(path.relative_to(past)) for path in past.rglob("*.txt"))
        command.terminate()
        command.wait()
        say(lab.log("mount"))
        return shown not in (["data/2/on-2.txt"], ["data/on-2.txt"]), f"`mount` shows {shown}"


main(scenario)
