"""A disk fails the check of its `--from`, so `wait --checked` exits with 4. After a bypass it exits with 0,
though the same disk is served, and nobody has rolled it back or unpinned the check's bookmark.

Right: it still fails. CONTROL=1 leaves the bypass out.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        right, wrong = lab.primary("right", b""), lab.primary("wrong", b"")
        for disk in (right, wrong):
            os.truncate(disk, 100 * MiB)
        lab.varve("group", "create", "g")
        first = lab.protect("first", f"g/v={right}")
        lab.varve("wait", "g", "--protected")
        lab.write("first", "g/v", 80 * MiB, b"beyond what is checked first")
        lab.varve("bookmark", "create", "g", "b")
        first.terminate()
        first.wait()
        lab.protect("h", "--from", "g@b", f"g/v={wrong}")
        assert lab.varve("wait", "g", "--checked", check=False).returncode == 4
        lab.varve("wait", "g", "--protected")
        if not os.environ.get("CONTROL"):
            lab.signal(signal.SIGSTOP, *lab.nodes)
            lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
            lab.write("h", "g/v", 0, b"x")
            lab.signal(signal.SIGCONT, *lab.nodes)
        time.sleep(5)
        lab.varve("wait", "g", "--protected")
        code = lab.varve("wait", "g", "--checked", check=False).returncode
        return code == 0, f"`wait --checked` exits with 4, and later with {code}"
