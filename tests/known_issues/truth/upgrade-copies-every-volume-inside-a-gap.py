"""The upgrade from 0.1.0 is done as the changelog says: the splitters are stopped, then the nodes, and all
are started with the new program. If the nodes run on long enough to ship the splitters' stop, here half a
minute, every splitter says that "its state directory has gone back to a snapshot", and copies its volume in
full inside a gap. Writes that are acknowledged during that copy are in no point. No fault is needed.

Right: "It opens no gap and copies no volume again". CONTROL=1 stops the nodes at once after the splitters, as
the project's test does.
"""

import os
import pathlib
import shutil
import signal
import tempfile
import time

import case_lab as harness
from case_lab import BIN, Lab, MiB, main, say, stamp


NEW, OLD = BIN, pathlib.Path(os.environ.get("VARVE_RELEASED_BIN", "build/206f0ef/build/bin")).resolve()


def install(release):
    (harness.BIN / "varve").unlink(missing_ok=True)
    (harness.BIN / "varve").symlink_to(release / "varve")


@main
def scenario():
    with tempfile.TemporaryDirectory() as programs:
        harness.BIN = pathlib.Path(programs)
        shutil.copy(OLD / "varve-lab", programs)
        install(OLD)
        with Lab() as lab:
            lab.varve("group", "create", "g")
            volume = f"g/v={lab.primary('v', os.urandom(32 * MiB))}"
            splitter = lab.protect("h", volume)
            lab.varve("wait", "g", "--protected")
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--shipped")
            splitter.terminate()
            assert splitter.wait() == 0
            time.sleep(0 if os.environ.get("CONTROL") else 30)
            lab.signal(signal.SIGTERM, *lab.nodes)
            while any(node["pid"] for node in lab.processes("node").values()):
                time.sleep(0.1)
            install(NEW)
            lab.start(*lab.nodes)
            (lab.dir / "h.log").write_text("")
            lab.protect("h", "--copy-rate", "8MB/s", volume)
            lab.write("h", "g/v", 0, os.urandom(4096))
            moment = stamp()
            lab.varve("wait", "g", "--protected")
            say(lab.log("h").strip())
            gaps, copied = lab.show("g")["gaps"], "copied in full" in lab.log("h")
            code, _ = lab.restore(f"g@{moment}")
            return (
                gaps or copied or code,
                f"copied in full: {copied}; gaps: {gaps}; the moment after the first new write exits {code}",
            )
