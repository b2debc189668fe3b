"""The disk with the state directory fills up, which a splitter rides out. Then the cluster stalls once, in a
`gap` group. The note has no room for its dirty map, so every write fails with ENOSPC. They go on failing
after the cluster is back, because attaching again must save that same note. Right: writes wait, or go on
alone, and work again once the cluster answers. CONTROL=1 does not fill the disk.
"""

import os
import signal
import subprocess
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    with Lab() as lab:
        state = lab.dir / "h.state"
        state.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=1m", "none", state)
        try:
            lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
            disk = lab.primary("v", b"")
            os.truncate(disk, 16 << 30)
            lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            client, results = lab.connect("h", "g/v"), []

            def write():
                try:
                    client.pwrite(os.urandom(4096), 5 * MiB)
                    client.flush()
                    results.append("ok")
                except nbd.Error as error:
                    results.append(error.errno)
                return results[-1]

            write()
            time.sleep(11)
            if not os.environ.get("CONTROL"):
                subprocess.run(
                    ["dd", "if=/dev/zero", f"of={state}/other-files", "bs=4k"], capture_output=True
                )
            time.sleep(11)
            say("the state's disk is full. A write:", write())
            assert results == ["ok", "ok"]
            lab.signal(signal.SIGSTOP, *lab.nodes)
            stalled = threading.Thread(target=write, daemon=True)
            stalled.start()
            stalled.join(3)
            lab.signal(signal.SIGCONT, *lab.nodes)
            stalled.join(30)
            say("the cluster has stalled for 3 s. A write in that time:", results[-1])
            for _ in range(6):
                time.sleep(5)
                say("a write:", write())
            print("".join(line + "\n" for line in lab.log("h").splitlines()[-5:]), end="")
            failed = sum(result != "ok" for result in results)
            return (
                failed,
                (
                    f"{failed} of 7 writes failed since the stall; the last, 30 s after the cluster's return:"
                    f" {results[-1]}"
                ),
            )
        finally:
            sh("umount", "-l", state)
