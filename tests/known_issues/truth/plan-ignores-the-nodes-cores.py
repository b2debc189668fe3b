"""`varve plan` is given a burst of 3 GB/s on three nodes, and a wide uplink. It reports no backlog, though a
node of 8 cores ships about 70 MB/s.

Right: it counts what the nodes can ship, or asks for it.
"""

import json
import subprocess

from case_lab import BIN, main


@main
def scenario():
    workload = "--rate 100MB/s --burst-rate 3GB/s --burst 20m --reduction 10 --uplink 400MB/s --nodes 3"
    done = subprocess.run(
        [BIN / "varve", "plan", *workload.split(), "--json"], capture_output=True, text=True
    )
    if "cores" in done.stdout + done.stderr:
        return False, "the plan speaks of cores"
    backlog = json.loads(done.stdout)["backlog_bytes"]
    return backlog == 0, f"the plan has a backlog of {backlog} bytes"
