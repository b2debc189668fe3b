"""An application rewrites scattered pages of its device three times, unflushed, and the splitter is killed.
dd then puts an earlier image over the whole device. The next start rolls the writes forward over that image.

Right: a primary that another program wrote is kept as it is. CONTROL=1 writes each page only once.
"""

import os
import subprocess
import time

import nbd

from case_lab import Lab, MiB, differing, main

SIZE = 8 * MiB


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        good = os.urandom(SIZE)
        device = subprocess.check_output(
            ["losetup", "-f", "--show", lab.primary("v", good)], text=True
        ).strip()
        try:
            lab.varve("group", "create", "g")
            splitter = lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            client, note = lab.connect("h", "g/v"), lab.dir / "h.state/g@v.note"
            time.sleep(1)
            saved = note.stat().st_mtime_ns
            while note.stat().st_mtime_ns == saved:  # So that no checkpoint falls into the next seconds.
                time.sleep(0.05)
            time.sleep(0.3)
            saved = note.stat().st_mtime_ns
            for _ in range(1 if os.environ.get("CONTROL") else 3):
                page = nbd.Buffer.from_bytearray(bytearray(os.urandom(4096)))
                for at in range(0, SIZE, 12288):
                    client.aio_pwrite(page, at)
                while client.aio_in_flight():
                    client.poll(-1)
            time.sleep(1)
            splitter.kill()
            splitter.wait()
            assert note.stat().st_mtime_ns == saved, "a checkpoint came"
            time.sleep(4)
            image = lab.primary("good", good)
            subprocess.run(["dd", f"if={image}", f"of={device}", "bs=1M", "conv=fsync"], check=True)
            lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            wrong = differing(bytes(lab.connect("h", "g/v").pread(SIZE, 0)), good)
            return wrong, f"{wrong} pages differ from what dd put back"
        finally:
            for child in lab.children:
                child.kill()
                child.wait()
            subprocess.run(["losetup", "-d", device])
