"""A `gap` group goes on from a restored device with `--from`, and the cluster fails before the check has
ended. The application's next request is a read. It waits, and the splitter's log names no way on.

Right: the log names the `--supersede` that frees the read. CONTROL=1 sends a write first.
"""

import os
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main, overwrite

SIZE = 65536 * MiB  # So that the check runs behind the application, as with any real disk. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        content, at = os.urandom(65536), SIZE - MiB
        for name in ("v", "medium"):
            os.truncate(disk := lab.primary(name, b""), SIZE)
            overwrite(disk, content, at)
        old = lab.protect("old", f"g/v={lab.dir}/v.img")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        device = subprocess.check_output(["losetup", "--find", "--show", disk], text=True).strip()
        lab.protect("new", "--from", "g@latest", f"g/v={device}")
        lab.kill(*lab.nodes)
        if os.environ.get("CONTROL"):
            lab.write("new", "g/v", 0, content)

        client, buffer = lab.connect("new", "g/v"), nbd.Buffer(65536)
        cookie, deadline = client.aio_pread(buffer, at), time.monotonic() + 30
        while "--supersede" not in lab.log("new"):
            client.poll(100)
            if client.aio_command_completed(cookie):
                return 0, "the read was answered"
            if time.monotonic() > deadline:
                return 1, "a read has waited for 30 s, and the log names no way on"
        return 0, "the log names the way on"
