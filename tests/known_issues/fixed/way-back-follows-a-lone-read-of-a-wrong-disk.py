"""A `gap` group has two splitters, and one goes on from a wrong device with `--from`. The nodes die, and with
consent a read gets the wrong bytes. That splitter is stopped, the nodes return, and the application writes
what it read to its other volume. The splitter starts again, and the gap begins only at that start. So a
moment that has the wrong bytes restores with exit 0.

Right: the gap begins before the read.
"""

import os
import subprocess
import time
from datetime import UTC, datetime

from case_lab import Lab, MiB, main, overwrite, say

SIZE = 262144 * MiB  # So that only a read brings the check to the flaw. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        at = SIZE - MiB
        os.truncate(disk := lab.primary("v", b""), SIZE)
        overwrite(disk, os.urandom(65536), at)
        lab.protect("other", f"g/w={lab.primary('w', bytes(MiB))}")
        old = lab.protect("old", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        overwrite(disk, b"WRONG", at + 9000)
        device = subprocess.check_output(["losetup", "--find", "--show", disk], text=True).strip()
        command = ("--from", "g/v@latest", f"g/v={device}")
        new = lab.protect("new", *command)
        lab.varve("wait", "g", "--protected")
        time.sleep(1.5)

        lab.kill(*lab.nodes)
        new.terminate()
        new.wait()
        consent = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        new = lab.protect("new", "--supersede", consent, f"g/v={device}")
        client = lab.connect("new", "g/v")
        read = bytes(client.pread(4096, at + 9000))
        client.shutdown()
        new.terminate()
        new.wait()
        lab.start(*lab.nodes)
        time.sleep(3)
        lab.write("other", "g/w", 0, read)
        written = datetime.now(UTC).isoformat().replace("+00:00", "Z")
        time.sleep(2)
        lab.protect("new", *command)
        assert lab.connect("new", "g/v").pread(4096, at + 9000) == read
        done = lab.varve("restore", f"g@{written}", "--to", lab.dir / "o", check=False)
        say(done.stderr)
        return done.returncode != 4, f"the moment that has the wrong bytes exits with {done.returncode}"
