"""A `gap` group has two splitters, and one goes on from a wrong device with `--from`. The nodes die, and with
consent a read gets the wrong bytes. That splitter is stopped, the nodes return, and the application writes
what it read to its other volume. The splitter starts again, and its check fails. The gap begins only at that
start. So the way back that `wait --checked` names has the wrong bytes, and restores with exit 0.

Right: the gap begins before the read.
"""

import contextlib
import os
import re
import subprocess
import time

import nbd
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
        time.sleep(2)
        lab.protect("new", *command)
        with contextlib.suppress(nbd.Error):
            lab.connect("new", "g/v").pread(4096, at + 9000)

        advice = lab.varve("wait", "g", "--checked", "--timeout", "200s", check=False).stderr
        point = re.search(r"rollback (g@[^`]*)", advice)[1]
        done = lab.varve("restore", point, "--to", lab.dir / "o", check=False)
        say(advice, done.stderr)
        is_wrong = not done.returncode and (lab.dir / "o/w.img").read_bytes().startswith(b"WRONG")
        return is_wrong, f"the way back exits with {done.returncode}, and has the wrong bytes: {is_wrong}"
