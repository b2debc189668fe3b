"""Nodes are renumbered while they are down, so one comes up at the address that another, which is still down,
last had. Its answers are taken for that other node's. With the group's first copy wiped, the cluster
concludes that every copy is lost: it throws flushed writes away and records a gap, though the second copy's
disk is whole and its node is back a little later.

Right: it waits for that node, as it does when nothing answers at its address, and the moment restores.
CONTROL=1 leaves each node at its own address.
"""

import os
import shutil
import time
import tomllib

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab() as lab:
        wiped, late, other = lab.nodes
        address = {
            n: tomllib.loads((lab.home / "config" / f"{n}.toml").read_text())["node"]["address"]
            for n in lab.nodes
        }
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", wiped, late)
        disk = lab.primary("v", bytes(8 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-errors", "1")
        time.sleep(1)
        lab.write("h", "g/v", 0, os.urandom(MiB))
        time.sleep(0.5)
        at = stamp()
        truth = disk.read_bytes()
        splitter.terminate()
        splitter.wait(30)
        say("1 MiB is saved and not shipped; the splitter has stopped cleanly")

        lab.kill(*lab.nodes)
        shutil.rmtree(lab.processes()[wiped]["data_dir"])
        lab.lab("store", "--store-errors", "0")
        swap = not (os.environ.get("CONTROL") or os.environ.get("SAME_ADDRESSES"))

        def at_address(name):
            return {"VARVE_NODE_ADDRESS": address[name]} if swap else {}

        lab.start(other, env=at_address(late))
        lab.start(wiped)
        say(
            f"{wiped} is back with an empty disk, and {other} at"
            f" {'the address of ' + late if swap else 'its own address'}"
        )
        time.sleep(20)
        lab.start(late, env=at_address(other))
        say(f"{late} is back with its own disk")
        time.sleep(5)
        code, images = lab.restore(f"g@{at}")
        say("gaps:", lab.show("g")["gaps"])
        lost = code != 0 or images["v"] != truth
        return (
            lost,
            (
                "flushed writes were thrown away, though one copy's disk was whole"
                if lost
                else "the moment is restored"
            ),
        )
