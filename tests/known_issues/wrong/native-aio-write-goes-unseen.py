"""While the application writes, another program opens the primary and writes it with Linux's native AIO, as
databases and fio do. The kernel reports no such write, though the manual names only mmap and other device
names. No gap opens, no comparison starts, and restores differ from the volume with exit 0 until the weekly
comparison. Right: a gap, or a comparison, follows. (The kernel does report that a file which was open for
writing is closed.) With CONTROL=1 the other program writes with pwrite.
"""

import os
import threading
import time

from case_lab import Lab, MiB, differing, main, say, sh


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(48 * MiB))
        lab.protect("h", f"g/v={disk}")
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
        sh(
            "fio",
            "--name=other",
            f"--filename={disk}",
            "--ioengine=psync" if os.environ.get("CONTROL") else "--ioengine=libaio",
            "--direct=1",
            "--rw=write",
            "--bs=1m",
            "--offset=40m",
            "--size=1m",
            "--fallocate=none",
            "--output=/dev/null",
        )
        say("another program has written 1 MiB")
        time.sleep(3)
        stop.set()
        for writer in writers:
            writer.join()
        time.sleep(25)
        lab.varve("wait", "g", "--protected")
        code, images = lab.restore("g@latest")
        shown = lab.show("g")
        say(shown["state"], "gaps:", shown["gaps"], "suspect:", shown["suspect"])
        wrong = differing(images["v"], disk.read_bytes()) if code == 0 else 0
        return wrong, f"latest (exit {code}) differs from the volume in {wrong} blocks"
