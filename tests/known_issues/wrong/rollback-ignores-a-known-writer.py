"""Another program maps the primary for writing, and closes its descriptor. The splitter does not know of it.
After a write through the mapping, `rollback` exits with 0 and leaves the foreign bytes.

Right: it is refused while the program has the primary mapped. CONTROL=1 keeps the descriptor open.
"""

import mmap
import os
import time

from case_lab import Lab, MiB, differing, main, say

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        good = os.urandom(32 * MiB)
        disk = lab.primary("v", good)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good", "--pin")
        descriptor = os.open(disk, os.O_RDWR)
        mapped = mmap.mmap(descriptor, 0)
        if not CONTROL:
            os.closerange(descriptor, descriptor + 2)  # With the duplicate that Python keeps.
        time.sleep(3)
        client = lab.connect("h", "g/v")
        for i in range(40):
            client.pwrite(os.urandom(4096), i % 64 * 4096)
            if i == 20:
                mapped[21 * MiB + 8192 : 21 * MiB + 12288] = b"BAD!" * 1024
        client.flush()
        client.shutdown()
        mapped.flush()
        time.sleep(2)
        done = lab.varve("rollback", "g@good", check=False)
        say(done.returncode, done.stdout, done.stderr)
        if done.returncode:
            return False, "refused"
        wrong = differing(bytes(lab.connect("h", "g/v").pread(32 * MiB, 0)), good)
        return wrong, f"rollback exits 0, and {wrong} pages of the live volume differ from the bookmark"
