"""The upkeep node runs on a certificate with ten days left, and `doctor` warns of that. The administrator
renews a copy of its config, which is never put to use. The warning ends at once.

Right: as for any node, a renewal ends no warning until it is in use. CONTROL=1 renews nothing.
"""

import json
import os
import re
import shutil
import socket
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    with Lab("--store-errors", "0", "--set", f"store.upkeep_node={address}") as lab:

        def warns():
            return "near's expires in" in lab.varve("doctor", check=False).stdout

        founder, config = ("--config", lab.home / "cluster.toml"), lab.home / "upkeep.toml"
        lab.varve(*founder, "node", "add", "near", address, "--out", config)
        config.write_text(re.sub(r"(?ms)^\[etcd\].*?(?=^\[\w+\]|\Z)", "", config.read_text()))
        # These stand for two years: its only certificate then has ten days left.
        listed = json.loads(lab.varve("credentials", "list", "--json").stdout)
        lab.varve(*founder, "credentials", "renew", config, "--valid", "10d")
        lab.varve("credentials", "revoke", next(e["id"] for e in listed if e["name"] == "near"), "--yes")

        upkeep = lab.spawn("upkeep", config=config.name, log="upkeep")
        while "ready for nodes" not in lab.log("upkeep"):
            assert upkeep.poll() is None, lab.log("upkeep")
            time.sleep(0.1)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("gc")
        assert warns()

        if not os.environ.get("CONTROL"):
            lab.varve(*founder, "credentials", "renew", shutil.copy(config, lab.dir / "copy.toml"))
        time.sleep(15)
        lab.varve("gc")
        assert "upkeep-node-unused" not in lab.varve("status", "--json", check=False).stdout
        stays = warns()
        return not stays, f"it runs on the old certificate, and `doctor` warns: {stays}"
