"""Another program damages a primary through mmap. `verify` finds it, so the group is `verify-failed` and not
protected. The operator rolls back to a good bookmark. The command exits 0 with "Rolled g back", and the
damage is still on the live volume.

Right: the volume equals the bookmark, or the rollback refuses. With CONTROL=1 the other program writes
nothing.
"""

import mmap
import os
import time

from case_lab import Lab, MiB, differing, main, say


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        good = os.urandom(64 * MiB)
        lab.varve("group", "create", "g")
        disk = lab.primary("v", good)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("bookmark", "create", "g", "good")
        client = lab.connect("h", "g/v")
        with open(disk, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            for step in range(200):  # The application is busy meanwhile.
                client.pwrite(os.urandom(4096), 4096 * step)
                time.sleep(0.005)
                if step == 100 and not CONTROL:
                    mapped[40 * MiB : 40 * MiB + 8192] = b"x" * 8192
        client.flush()
        client.shutdown()
        verify = lab.varve("verify", "g", check=False)
        say("verify: exit", verify.returncode, verify.stdout.strip(), "- state:", lab.show("g")["state"])
        assert verify.returncode == (0 if CONTROL else 6)
        done = lab.varve("rollback", "g@good", check=False)
        say("rollback: exit", done.returncode, done.stdout.strip(), done.stderr.strip())
        if done.returncode:
            return 0, f"refused with {done.returncode}"
        client = lab.connect("h", "g/v")
        wrong = differing(b"".join(client.pread(4 * MiB, at) for at in range(0, len(good), 4 * MiB)), good)
        return wrong, f"exit 0, and {wrong} blocks of the live volume are not the bookmark's"
