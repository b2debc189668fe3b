"""A sparse primary's file system fills. The application's writes into holes get ENOSPC, as they should, and
it goes on trying; it can still read, overwrite and trim. The splitter is then killed and started again. It
replays a write that it had refused, fails at it for ever, and never serves the volume, though the primary has
every acknowledged write. So the application cannot even trim to make room.

Right: the volume is served, and that range is copied inside a gap. CONTROL=1 has the application overwrite
instead. Needs root, for a loop device.
"""

import os
import subprocess
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        image, folder = lab.dir / "fs.ext4", lab.dir / "data"
        folder.mkdir()
        sh("truncate", "-s", "24M", image)
        sh("mkfs.ext4", "-q", "-b", "4096", "-m0", image)
        sh("mount", "-o", "loop", image, folder)
        try:
            disk, content = folder / "v.img", os.urandom(4 * MiB)
            disk.write_bytes(content)
            os.truncate(disk, 128 * MiB)
            lab.varve("group", "create", "g")
            splitter = lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            subprocess.run(["dd", "if=/dev/zero", f"of={folder}/other", "bs=4k"], capture_output=True)
            say("the file system is full")

            def write(client):
                for i in range(10**9):
                    try:
                        client.pwrite(
                            content[:65536], (0 if os.environ.get("CONTROL") else 64 * MiB) + i % 16 * 65536
                        )
                    except nbd.Error as error:
                        if error.errno != "ENOSPC":
                            return

            for attempt in range(1, 6):
                writer = threading.Thread(target=write, args=(lab.connect("h", "g/v"),), daemon=True)
                writer.start()
                time.sleep(1)
                splitter.kill()
                splitter.wait()
                writer.join()
                splitter = lab.protect("h", f"g/v={disk}", wait=False)
                if not lab.listens("h", splitter, 40):
                    shown = lab.show("g")
                    say(shown["state"], [(a["cause"], a["fact"], a["remedy"]) for a in shown["attention"]])
                    print(lab.log("h")[-500:], end="")
                    return 1, f"after kill {attempt} the volume is not served for 40 s"
            return 0, "the volume was served after each of 5 kills"
        finally:
            subprocess.run(["umount", "--lazy", folder])
