"""A group takes 50 MB/s, and its leader is killed every 2.6 s for 55 s. Few leaders live long enough to
commit, so the lag keeps growing. The figure depends on the machine's load.

Right: the lag stays under 25 s. CONTROL=1 kills a node that has no copy of the log instead.
"""

import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main


@main
def scenario():
    lab = Lab(nodes=4)
    lab.options = "--nodes 4 --journal-size 1GiB --store-list-delay 1s".split()
    lab.options += "--set node.upload_cache=0 --set node.disk_cache=0".split()
    with lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(32 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        export = f"nbd+unix:///g/v?socket={lab.dir}/h.sock"
        load = subprocess.Popen(
            [BIN / "varve-lab", "load", "--rate", "50MB/s", "--duration", "55s", export],
            stdout=subprocess.DEVNULL,
        )
        lab.children.append(load)
        end, lags = time.monotonic() + 55, []
        time.sleep(3)
        while time.monotonic() < end:
            group = lab.show("g")
            lags.append(round(group["lag_seconds"] or 0))
            bystander = next(node for node in lab.nodes if node not in group["journal_nodes"])
            victim = bystander if os.environ.get("CONTROL") else group["leader"]
            next_kill = time.monotonic() + 2.6
            if victim:
                lab.kill(victim)
                time.sleep(0.7)
                lab.start(victim)
            time.sleep(max(0, next_kill - time.monotonic()))
        load.wait()
        lab.varve("wait", "g", "--shipped")
        assert lab.restore("g@latest") == (0, {"v": disk.read_bytes()})
        return max(lags) >= 25, f"the lag reached {max(lags)} s: {lags}"
