"""A host is away during the upgrade from 0.1.0. Its volume is restored, protected in its place and written,
all by 0.2.0. That splitter is stopped, and the first host starts 0.2.0 on its old disk and its old state
directory. recover.md, "Failing back", says that it is refused. But a note of 0.1.0 has no lineage, and has
sessions, so both tests are skipped: the old disk is copied, and becomes `latest`.

Right: it is refused, as it is when the host has once run 0.2.0 before it went away (CONTROL=1).
"""

import os
import pathlib
import shutil
import signal
import tempfile
import time

import case_lab as harness
from case_lab import BIN, Lab, MiB, differing, main, say


NEW, OLD = BIN, pathlib.Path(os.environ.get("VARVE_RELEASED_BIN", "build/206f0ef/build/bin")).resolve()


def install(release):
    (harness.BIN / "varve").unlink(missing_ok=True)
    (harness.BIN / "varve").symlink_to(release / "varve")


def stop(process):
    process.terminate()
    process.wait()


@main
def scenario():
    with tempfile.TemporaryDirectory() as programs:
        harness.BIN = pathlib.Path(programs)
        shutil.copy(OLD / "varve-lab", programs)
        install(OLD)
        with Lab("--store-latency", "1ms-5ms") as lab:
            old, new = os.urandom(8 * MiB), os.urandom(2 * MiB)
            lab.varve("group", "create", "g")
            disk = lab.primary("v", old)
            first = lab.protect("first", f"g/v={disk}")
            lab.varve("wait", "g", "--protected", "--shipped")
            stop(first)
            lab.signal(signal.SIGTERM, *lab.nodes)
            while any(node["pid"] for node in lab.processes("node").values()):
                time.sleep(0.1)
            install(NEW)
            lab.start(*lab.nodes)
            if os.environ.get("CONTROL"):
                first = lab.protect("first", f"g/v={disk}")
                lab.varve("wait", "g", "--protected")
                stop(first)

            lab.varve("restore", "g@latest", "--to", lab.dir / "restored")
            second = lab.protect("second", f"g/v={lab.dir}/restored/v.img")
            lab.varve("wait", "g", "--protected")
            time.sleep(6)  # The old file is now plainly older than history, too.
            lab.write("second", "g/v", 0, new)
            stop(second)
            right = new + old[len(new) :]

            first = lab.protect("first", f"g/v={disk}", wait=False)
            served = lab.listens("first", first)
            if served:
                lab.varve("wait", "g", "--protected")
            say(lab.log("first")[-600:])
            code, images = lab.restore("g@latest")
            assert code == 0
            lost = differing(images["v"], right)
            return (
                lost,
                (
                    f"the old disk is served: {served}; latest lacks {lost} of the {len(new) // 4096} blocks"
                    " written since"
                ),
            )
