"""node2's machine dies, and `node add node2 NEW-ADDRESS` replaces it. Then the old machine boots again. Both
run as node2, and nothing says so. Once node2 is given a group, the two take its log from each other dozens of
times a second. It never ships, and its epochs fill the journals that all groups share.

Right: one of the two is refused or stops, and the group ships. CONTROL=1 leaves the old machine off.
"""

import json
import os
import socket
import time

from case_lab import Lab, MiB, main, say


def free_ports():
    while True:
        with socket.socket() as one, socket.socket() as next_one:
            one.bind(("127.0.0.1", 0))
            try:
                next_one.bind(("127.0.0.1", one.getsockname()[1] + 1))
                return one.getsockname()[1]
            except OSError:
                pass


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.kill("node2")
        time.sleep(2)
        config = lab.dir / "new.toml"
        if lab.varve(
            "--config",
            lab.home / "cluster.toml",
            "node",
            "add",
            "node2",
            f"127.0.0.1:{free_ports()}",
            "--out",
            config,
            check=False,
        ).returncode:
            return 0, "the name was refused"
        lab.spawn("node", "--config", config, "--data-dir", lab.dir / "new", log="new")
        time.sleep(3)
        if os.environ.get("CONTROL"):
            (lab.dir / "old.log").touch()
        else:
            lab.spawn("node", config="config/node2.toml", log="old")
        time.sleep(5)
        lab.varve("group", "move", "g", "node2", "node1", check=False)
        lab.write("h", "g/v", 0, os.urandom(4096))
        time.sleep(20)
        shipped = lab.varve("wait", "g", "--shipped", "--timeout", "40s", check=False)
        status = json.loads(lab.varve("status", "--json").stdout)
        say([(entry["cause"], entry["remedy"]) for entry in status["attention"]])
        epochs = (lab.log("new") + lab.log("old")).count(": epoch ")
        return (
            shipped.returncode or epochs > 50,
            f"`wait --shipped` exited {shipped.returncode}; the two opened {epochs} epochs in a minute",
        )
