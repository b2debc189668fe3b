"""One node is down, and another comes back with no room on its disk, so the groups have no second copy and
wait. Each attempt at a new epoch leaves a stream in the journal and the memory of the node that is well, and
nothing frees those until an attempt succeeds. With no host writing, its journal fills; in a few minutes its
loop is so busy that it counts as down.

Right: what failed attempts leave is bounded. Needs root, to mount a small tmpfs. CONTROL=1 gives that disk
200 MB.
"""

import contextlib
import os
import re
import subprocess
import time

from case_lab import Lab, main, say, sh


ROOM = 200 if os.environ.get("CONTROL") else 1


@main
def scenario():
    with Lab() as lab, contextlib.ExitStack() as stack:
        well, sick, down = lab.nodes
        lab.kill(down)
        for number in range(100):
            lab.varve("group", "create", f"g{number}")
        folder = lab.processes()[sick]["data_dir"]
        lab.kill(sick)
        sh("mount", "-t", "tmpfs", "-o", f"size={ROOM}M", "tmpfs", folder)
        stack.callback(subprocess.run, ["umount", "-l", folder])
        lab.start(sick)
        say(f"{down} is down, and {sick} is back on a disk of {ROOM} MB")
        shares = []
        for _ in range(4):
            time.sleep(15)
            line = [line for line in lab.varve("node", "list").stdout.splitlines() if line.startswith(well)][
                0
            ]
            say(line)
            shares += [int(share) for share in re.findall(r"(\d+)% of", line)]
        return (
            shares[-1] - shares[0] > 4,
            f"with no writes, the sound node's journal went from {shares[0]}% to {shares[-1]}% full",
        )
