"""A cluster's nodes are replaced while a host writes, and the last old one dies. The splitter has learned of
the new ones, but forgets them when it restarts, so it serves nothing.

Right: it serves again. CONTROL=1 removes only one of the old nodes.
"""

import os
import time

from case_lab import Lab, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", "node1", "node2")
        splitter = lab.protect("h", volume := f"g/v={lab.primary('v', bytes(65536))}")
        lab.varve("wait", "g", "--protected")
        for _ in range(3):
            lab.lab("add-node")
        for node in ["node2"] if os.environ.get("CONTROL") else ["node2", "node3"]:
            lab.varve("node", "remove", node)
        for _ in range(15):
            lab.write("h", "g/v", 0, os.urandom(4096))
            time.sleep(1)
        before = lab.show("g")
        say(before["state"], before["journal_nodes"], before["attention"])
        assert before["leader"] == "node1" and before["state"] == "protected"

        lab.kill("node1")
        splitter.terminate()
        splitter.wait()
        serves = lab.listens("h", lab.protect("h", volume, wait=False), 30)
        return not serves, "the splitter serves again" if serves else "the splitter serves nothing after 30 s"
