"""A splitter is killed while it writes to a primary on tmpfs. The next `latest` had a part of that write.

Right: it has all of that write, or none. CONTROL=1 leaves the primary on the lab's disk.
"""

import os
import shutil
import time
from pathlib import Path

import nbd
from case_lab import Lab, MiB, main, sh

OFFSET = 1907


@main
def scenario():
    length = 32 * MiB
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        primary = lab.primary("v", bytes(40 * MiB))
        if not os.environ.get("CONTROL"):
            sh("mount", "-t", "tmpfs", "primaries", "/dev/shm")  # The case has its own mounts.
            primary = Path(shutil.move(primary, "/dev/shm"))
        host = lab.protect("h", f"g/v={primary}")
        for value in range(1, 6):
            lab.varve("wait", "g", "--protected")
            client = lab.connect("h", "g/v")
            client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * length), OFFSET)
            deadline = time.monotonic() + 60
            with primary.open("rb") as file:
                while os.pread(file.fileno(), 1, OFFSET)[0] != value:
                    assert time.monotonic() < deadline
                    if client.aio_in_flight():
                        client.poll(0)
            host.kill()
            host.wait()
            host = lab.protect("h", f"g/v={primary}")
            lab.varve("wait", "g", "--protected")
            count = lab.restore("g@latest")[1]["v"].count(value)
            if 0 < count < length:
                return 1, f"`latest` has {count} of the write's {length} bytes"
        return 0, "five kills tore no write"
