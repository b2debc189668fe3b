"""A splitter is killed just as it begins one write to a sparse file on ext4. The kernel ends a direct write
between two extents at a fatal signal, so the primary has a part of it, and so have all later points.

Right: they have all of that write, or none. CONTROL=1 stops the splitter cleanly.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main

SIZE = 8 * MiB


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        primary = lab.primary("v", b"")
        with primary.open("r+b") as file:
            file.truncate(SIZE)
            for offset in range(0, SIZE, 8192):
                os.pwrite(file.fileno(), b"\1" * 4096, offset)
            os.fsync(file.fileno())
        for attempt in range(2, 12):
            splitter = lab.protect("h", f"g/v={primary}")
            lab.varve("wait", "g", "--protected")
            if attempt > 2 and 0 < primary.read_bytes().count(attempt - 1) < SIZE:
                blocks = lab.restore("g@latest")[1]["v"][::4096]
                new = blocks.count(attempt - 1)
                return 0 < new < len(blocks), f"`latest` has {new} of the write's {len(blocks)} blocks"
            client, before = lab.connect("h", "g/v"), primary.stat().st_mtime_ns
            client.aio_pwrite(bytes([attempt]) * SIZE, 0)
            while primary.stat().st_mtime_ns == before and client.aio_in_flight():
                client.poll(0)
            time.sleep(0.001)
            splitter.send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
            splitter.wait()
        return False, "no write was torn"
