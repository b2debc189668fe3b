"""`varve plan` assumes that a node ships 213 MB/s at 6.5 to 1. The medians of the last measurements are 185
MB/s and 6.13, so the journals that it advises are too small for the burst.

Right: they are at least as large as the measured figures need. CONTROL=1 gives it the README's figures.
"""

import json
import os
import subprocess

from case_lab import BIN, main

WORKLOAD = "--rate 600MB/s --burst-rate 3GB/s --burst 20m --uplink 400MB/s --data 180TB --nodes 12"


def journal_size(options):
    done = subprocess.run([BIN / "varve", *f"plan --json {WORKLOAD} {options}".split()], capture_output=True)
    return json.loads(done.stdout)["journal_size"]


@main
def scenario():
    advised = journal_size("--node-rate 180MB/s --reduction 6" if os.environ.get("CONTROL") else "")
    needed = journal_size("--node-rate 185MB/s --reduction 6.13")
    return advised < needed, f"it advises {advised / 1e9:.0f} GB, where {needed / 1e9:.0f} GB are needed"
