"""`varve mount` shows the first partition's files as the second's, on a disk with sectors of 4,096 bytes.

The disk has a DOS table, with partitions at 1 MiB and at 8 MiB. Read in sectors of 512 bytes, the second
entry points at the first file system, so that reading is taken. The second's files are missing, and nothing
is said of it.

Right: each partition is shown under its own number. CONTROL=1 starts the second at 9 MiB.
"""

import os
import struct
import time

from case_lab import Lab, MiB, main, overwrite, say, sh

SECTOR = 4096


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        image, past = lab.dir / "data.img", lab.dir / "past"
        sh("truncate", "-s", 80 * MiB, image)
        places = {1: (MiB, 7 * MiB), 2: ((9 if os.environ.get("CONTROL") else 8) * MiB, 64 * MiB)}
        table = b""
        for number, (offset, length) in places.items():
            table += struct.pack("<B3xB3xII", 0, 0x83, offset // SECTOR, length // SECTOR)
            files = lab.dir / f"files{number}"
            files.mkdir()
            (files / f"on-{number}.txt").touch()
            options = ["-b", SECTOR, "-E", f"offset={offset},nodiscard", "-d", files]
            sh("mkfs.ext4", "-qF", *options, image, length // SECTOR)
        overwrite(image, table.ljust(64, b"\0") + b"\x55\xaa", 446)

        lab.varve("group", "create", "files")
        lab.protect("h", f"files/data={image}")
        lab.varve("wait", "files", "--protected")
        command = lab.spawn("mount", "files@latest", past, "--scratch", lab.dir, log="mount")
        while "mounted as of" not in lab.log("mount"):
            assert command.poll() is None, lab.log("mount")
            time.sleep(0.1)
        shown = sorted(str(path.relative_to(past)) for path in past.rglob("*.txt"))
        command.terminate()
        command.wait()
        say(lab.log("mount"))
        return shown != ["data/1/on-1.txt", "data/2/on-2.txt"], f"`mount` shows {shown}"


main(scenario)
