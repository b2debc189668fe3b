"""During the planned stop of the upgrade from 0.1.0, a primary is written directly, as by fsck. The new
splitter sees that, but the gap begins only at its start, after the change. The moments in between, and a
bookmark made then, restore for good with exit 0 and no warning, without the change, and are not listed as
suspect.

Right: the gap begins at the stop, and they are refused with 4, as when the new release made the stop
(CONTROL=1).
"""

import os
import pathlib
import shutil
import signal
import tempfile
import time

import case_lab as harness
from case_lab import BIN, Lab, MiB, differing, main, overwrite, say, stamp


NEW, OLD = BIN, pathlib.Path(os.environ.get("VARVE_RELEASED_BIN", "build/206f0ef/build/bin")).resolve()


def install(release):
    (harness.BIN / "varve").unlink(missing_ok=True)
    (harness.BIN / "varve").symlink_to(release / "varve")


@main
def scenario():
    with tempfile.TemporaryDirectory() as programs:
        harness.BIN, first = pathlib.Path(programs), NEW if os.environ.get("CONTROL") else OLD
        shutil.copy(first / "varve-lab", programs)
        install(first)
        with Lab("--store-latency", "1ms-5ms") as lab:
            lab.varve("group", "create", "g")
            disk = lab.primary("v", os.urandom(MiB))
            splitter = lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            splitter.terminate()
            assert splitter.wait() == 0
            lab.varve("wait", "g", "--shipped")
            lab.signal(signal.SIGTERM, *lab.nodes)
            while any(node["pid"] for node in lab.processes("node").values()):
                time.sleep(0.1)
            install(NEW)
            lab.start(*lab.nodes)
            overwrite(disk, os.urandom(65536))
            changed = stamp()
            time.sleep(2)
            lab.varve("bookmark", "create", "g", "after-fsck", "--pin")
            time.sleep(2)
            lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected", "--shipped")
            shown = lab.show("g")
            say("changed by", changed, "; gaps:", shown["gaps"], "; suspect:", shown.get("suspect"))
            code, images = lab.restore("g@after-fsck")
            wrong = code == 0 and differing(images["v"], disk.read_bytes())
            return (
                wrong,
                f"the bookmark exits {code}, and {int(wrong)} blocks differ from what the primary held then",
            )
