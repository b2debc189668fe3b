"""A cluster's nodes are replaced, and the last old one dies. The splitter has learned of the new ones, but
starts again with an empty state directory. Its config names no node that runs, so it serves nothing.

Right: it serves again. CONTROL=1 removes only one of the old nodes.
"""

import os
import shutil

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", volume := f"g/v={lab.primary('v', bytes(65536))}")
        lab.varve("wait", "g", "--protected")
        for _ in range(3):
            lab.lab("add-node")
        lab.varve("group", "move", "g", "node4", "node5")
        for node in ["node2"] if os.environ.get("CONTROL") else ["node2", "node3"]:
            lab.varve("node", "remove", node)
        lab.write("h", "g/v", 0, os.urandom(4096))
        splitter.terminate()
        splitter.wait()

        lab.kill("node1")
        shutil.rmtree(lab.dir / "h.state")
        serves = lab.listens("h", lab.protect("h", volume, wait=False), 30)
        return not serves, "the splitter serves again" if serves else "the splitter serves nothing after 30 s"
