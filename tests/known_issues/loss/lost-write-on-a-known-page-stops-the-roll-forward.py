"""A site loses power. The journals keep one unflushed write and forget the next, and the primary the other
way round. The forgotten one is on a page that a start samples, so the start takes it for another program's,
and does not roll forward.

Right: the primary gets back the write that the log still has. CONTROL=1 puts the other on an ordinary page.
"""

import os
import time
import uuid

from case_lab import Lab, MiB, main, overwrite, say, sh

KEPT, PAGE = 5 * MiB, 4096


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        flushed = os.urandom(8 * MiB)
        disk = lab.primary("v", flushed)
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        store = list(lab.processes("store"))
        lab.kill(*store)  # Or else what the journals forget could be shipped.
        client, saved = lab.connect("h", "g/v"), os.urandom(PAGE)
        client.pwrite(saved, KEPT)
        lab.snapshot(*lab.nodes)
        client.pwrite(os.urandom(PAGE), 3 * MiB if os.environ.get("CONTROL") else 0)
        time.sleep(0.5)
        splitter.kill()
        splitter.wait()
        lab.kill(*lab.nodes)
        lab.revert(*lab.nodes)
        overwrite(disk, flushed[KEPT : KEPT + PAGE], KEPT)
        (lab.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
        sh("mount", "--bind", lab.dir / "boot_id", "/proc/sys/kernel/random/boot_id")

        lab.start(*store, *lab.nodes)
        lab.protect("h", f"g/v={disk}")
        is_back = lab.connect("h", "g/v").pread(PAGE, KEPT) == saved
        say(lab.log("h"))
        return not is_back, f"the write that the log has is {'back' if is_back else 'missing'}"
