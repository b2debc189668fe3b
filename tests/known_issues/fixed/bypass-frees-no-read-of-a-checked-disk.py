"""A `gap` group goes on from a restored device with `--from`, and the cluster fails before the check has
ended. Writes go on alone after `--max-stall`, and `varve bypass` says that all is well. But the application
stops at its next read, for as long as the cluster is down, and no command frees it.

Right: nothing unchecked is read without consent, and the splitter names the one that frees the read.
"""

import os
import re
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main, overwrite, say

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
        new = lab.protect("new", "--from", "g@latest", f"g/v={device}")
        lab.kill(*lab.nodes)
        lab.write("new", "g/v", 0, content)
        say(lab.varve("bypass", "--state", lab.dir / "new.state", "--yes").stdout.splitlines()[-1])

        client, buffer = lab.connect("new", "g/v"), nbd.Buffer(65536)
        cookie, deadline = client.aio_pread(buffer, at), time.monotonic() + 60
        while not (consent := re.search(r"`--supersede (\S+)`", lab.log("new"))):
            client.poll(100)
            if client.aio_command_completed(cookie):
                return 1, "an unchecked range was read without consent"
            if time.monotonic() > deadline:
                return 1, "a write went through, and a read waits with no way on"
        new.kill()
        new.wait()
        lab.protect("new", "--supersede", consent[1], f"g/v={device}")
        return lab.connect("new", "g/v").pread(65536, at) != content, "the consent freed the read"
