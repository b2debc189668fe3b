"""The splitter of a gap group is stopped on an earlier release, for the upgrade. While the nodes are down
it is started again, against the changelog's first step, and serves alone. The upgraded cluster restores a
later moment without its flushed write.

Right: that moment is refused. VARVE_RELEASED_BIN ends with the folder of 0.2.0's programs, which
scripts/upgrade builds.
"""

import os
import pathlib
import signal
import time

import case_lab
from case_lab import BIN, Lab, MiB, main, stamp


@main
def scenario():
    case_lab.BIN = pathlib.Path(os.environ["VARVE_RELEASED_BIN"].split(":")[-1])
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        disk = lab.primary("v", os.urandom(MiB))
        host = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        time.sleep(2)
        lab.varve("wait", "g", "--shipped")
        host.terminate()
        host.wait()
        lab.signal(signal.SIGTERM, *lab.nodes)
        time.sleep(3)
        lab.protect("h", f"g/v={disk}")
        lab.write("h", "g/v", 0, os.urandom(65536))
        written = stamp()
        case_lab.BIN = BIN
        lab.start(*lab.nodes)
        time.sleep(2)
        code, images = lab.restore(f"g@{written}")
        wrong = code == 0 and images["v"] != disk.read_bytes()
        return wrong, f"a moment after the write exited with {code}, and lacked the write: {wrong}"
