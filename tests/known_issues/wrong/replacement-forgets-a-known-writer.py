"""Another program has the primary open for writing, and the splitter is replaced. Its successor does not
know of that program. After a write through mmap, `rollback` exits with 0 and leaves the foreign bytes.

Right: it is refused while the program has the primary open. SHRINK=1 shrinks the volume instead. CONTROL=1
leaves the replacement out.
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
        old = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good", "--pin")
        file = open(disk, "r+b")
        mapped = mmap.mmap(file.fileno(), 0)
        time.sleep(6)
        say("the group is", lab.show("g")["state"])
        if not CONTROL:
            lab.protect("h", "--replace", f"g/v={disk}", wait=False)
            assert old.wait(60) == 0, lab.log("h")
            time.sleep(8)
        client = lab.connect("h", "g/v")
        for i in range(40):
            client.pwrite(os.urandom(4096), i % 64 * 4096)
            if i == 20:
                mapped[21 * MiB + 8192 : 21 * MiB + 12288] = b"BAD!" * 1024
        client.flush()
        client.shutdown()
        mapped.flush()
        time.sleep(2)
        say("the group is", lab.show("g")["state"])
        if os.environ.get("SHRINK"):
            done = lab.varve("volume", "resize", "g/v", "16MiB", "--yes", check=False)
            say(done.returncode, done.stdout, done.stderr)
            return done.returncode == 0, f"the shrink exits with {done.returncode}"
        done = lab.varve("rollback", "g@good", check=False)
        say(done.returncode, done.stdout, done.stderr)
        print(lab.log("h"))
        if done.returncode:
            return False, "refused"
        wrong = differing(bytes(lab.connect("h", "g/v").pread(32 * MiB, 0)), good)
        return wrong, f"rollback exits 0, and {wrong} pages of the live volume differ from the bookmark"
