"""A cluster's three nodes are being replaced while a host writes. Three new ones are added, and two old
ones are removed, so the group's log now has its follower on a new node. Then its leader, the last old node,
is killed. The follower takes over at once. But the running splitter has never heard of any new node, not
even of its own log's copy, so its writes wait for as long as that one node is down.

Right: writes go on within seconds. CONTROL=1 removes only one of the old nodes.
"""

import json
import os
import threading
import time

from case_lab import Lab, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", "node1", "node2")
        lab.protect("h", f"g/v={lab.primary('v', bytes(65536))}")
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
        writing = threading.Thread(target=lab.write, args=("h", "g/v", 0, bytes(4096)), daemon=True)
        writing.start()
        writing.join(30)
        waits, new_node = writing.is_alive(), lab.processes()["node4"]["address"]
        shown = lab.varve("--set", f"cluster.nodes={new_node}", "group", "show", "g", "--json")
        leader = json.loads(shown.stdout)["leader"]
        say(lab.log("h").splitlines()[-1])
        lab.start("node1")
        writing.join(60)
        return waits, f"{leader} leads, and the write {'still waits after 30 s' if waits else 'was saved'}"
