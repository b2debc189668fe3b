"""The nodes' clocks were an hour fast, and the time service corrects them. An operator rolls a group back,
and then wants to undo that, as the command told them. The undo fails, and so does every other rollback of the
group for the next hour: the log's time stands still until the clocks have caught up with it, and each
rollback wants to name its bookmark after the same millisecond. That bookmark is the pinned state before the
first rollback.

Right: the undo works ("Bookmarks and `latest` still work"). CONTROL=1 leaves the clocks alone.
"""

import os
import re
import struct
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") else 3600))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        old, new = os.urandom(MiB), os.urandom(MiB)
        disk = lab.primary("v", old)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "old")
        lab.write("h", "g/v", 0, new)
        overwrite(step, struct.pack("q", 0))
        time.sleep(10)
        first = lab.varve("rollback", "g@old")
        say(first.stdout.strip())
        assert disk.read_bytes() == old
        undo = re.search(r"g@before-rollback-[0-9T.]+Z", first.stdout)[0]
        for _ in range(3):
            time.sleep(5)
            done = lab.varve("rollback", undo, check=False)
            say(f"rollback {undo}: exit {done.returncode}: {done.stderr.strip()[-200:]}")
            if done.returncode == 0:
                break
        undone = disk.read_bytes() == new
        return not undone, f"the rollback could {'' if undone else 'not '}be undone"
