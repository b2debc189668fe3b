"""The upkeep node is away for one collection. It then runs, and `status` still says that it is unused.

Right: the warning goes soon after the node answers. CONTROL=1 runs another collection.
"""

import json
import os
import socket
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    address = f"127.0.0.1:{port}"
    with Lab("--store-errors", "0", "--set", f"store.upkeep_node={address}") as lab:

        def warns():
            attention = json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            return any(entry["cause"] == "upkeep-node-unused" for entry in attention)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        config = lab.home / "upkeep.toml"
        lab.varve("--config", lab.home / "cluster.toml", "node", "add", "upkeep", address, "--out", config)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("gc")
        assert warns()
        upkeep = lab.spawn("upkeep", config=config.name, log="upkeep")
        while not listens():
            assert upkeep.poll() is None, lab.log("upkeep")
            time.sleep(0.1)
        time.sleep(20)  # The nodes leave one that has failed alone for 15 s.
        if os.environ.get("CONTROL"):
            lab.varve("gc")
        stays = warns()
        return stays, f"20 s after the node's start, the warning stays: {stays}"
