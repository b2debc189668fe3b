"""A primary is a partition. Its splitter is stopped cleanly, and another program writes inside that partition
through the whole disk's name, as a guest that is given the disk does. The kernel counts that for the disk and
not for the partition, so the next start takes the unchanged count for proof. No gap opens, no comparison
starts, and restores differ from the volume with exit 0 until the weekly comparison. The manual says that the
count shows any write while the volume is stopped, within one boot.

Right: a gap, or a comparison. With CONTROL=1 the same bytes are written through the partition's name. Needs
root, for a loop device.
"""

import os
import pathlib
import subprocess
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        disk = subprocess.check_output(
            ["losetup", "--find", "--show", "--partscan", lab.primary("disk", os.urandom(50 * MiB))],
            text=True,
        ).strip()
        try:
            sh("addpart", disk, 1, 2048, 48 * 2048)
            partition = pathlib.Path(disk + "p1")
            splitter = lab.protect("h", f"g/v={partition}")
            lab.varve("wait", "g", "--protected")
            lab.write("h", "g/v", 10 * MiB, os.urandom(MiB))
            splitter.terminate()
            assert splitter.wait() == 0
            overwrite(
                *(
                    (partition, os.urandom(MiB), 40 * MiB)
                    if os.environ.get("CONTROL")
                    else (disk, os.urandom(MiB), 41 * MiB)
                )
            )
            say("another program has written 1 MiB")
            lab.protect("h", f"g/v={partition}")
            time.sleep(25)
            lab.varve("wait", "g", "--protected")
            print(lab.log("h"), end="")
            client = lab.connect("h", "g/v")
            held = b"".join(bytes(client.pread(16 * MiB, at * MiB)) for at in (0, 16, 32))
            code, images = lab.restore("g@latest")
            shown = lab.show("g")
            say(shown["state"], "gaps:", shown["gaps"], "suspect:", shown["suspect"])
            wrong = differing(images["v"], held) if code == 0 else 0
            return wrong, f"latest (exit {code}) differs from the export in {wrong} blocks"
        finally:
            subprocess.run(["losetup", "--detach", disk])
