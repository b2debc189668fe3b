"""One etcd member is down, while the other two commit a group's move, a pinned bookmark and a revocation. The
site loses power. One of those two comes back on an old disk, and the other boots 15 s late. The old one votes
with the lagging one, and the late one then wipes the only fresh disk. Saved writes are given up, though both
journals still hold them, the bookmark is gone, and the revoked operator is let in again.

Right: "An etcd member may return on an old or an empty disk, and never votes with it". CONTROL=1 starts all
three together.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", nodes=4) as lab:
        fresh, reverted, lagging = lab.etcd
        lab.lab("credentials", "bob", "--role", "operator")
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", *lab.nodes[:2])
        disk = lab.primary("v", os.urandom(MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(6)
        lab.lab("store", "--store-errors", "1")  # So that what follows is not shipped yet.
        time.sleep(1)
        lab.kill(lagging)
        time.sleep(1)
        lab.snapshot(reverted)
        time.sleep(2)
        lab.varve("group", "move", "g", *lab.nodes[2:])
        saved = os.urandom(MiB)
        lab.write("h", "g/v", 0, saved)
        time.sleep(0.5)
        moment = stamp()
        time.sleep(0.5)
        lab.varve("bookmark", "create", "g", "month-end", "--pin")
        lab.varve("credentials", "revoke", "bob", "--yes")
        lab.write("h", "g/v", 0, os.urandom(MiB))
        splitter.kill()
        lab.kill(*lab.nodes, fresh, reverted)
        lab.revert(reverted)
        lab.lab("store", "--store-errors", "0")
        for name in (reverted, lagging):
            lab.spawn("etcd", config=f"config/{name}.toml", log=name)
        if not os.environ.get("CONTROL"):
            time.sleep(15)
        lab.spawn("etcd", config=f"config/{fresh}.toml", log=fresh)
        time.sleep(5)
        lab.start(*lab.nodes)
        lab.protect("h", f"g/v={disk}", wait=False)
        say(
            "wait --protected: exit",
            lab.varve("wait", "g", "--protected", "--timeout", "90s", check=False).returncode,
        )
        for name in lab.etcd:
            say(name, [line[25:] for line in lab.log(name).splitlines() if " info " in line][-1])
        print(lab.log("h"), end="")
        say(
            "attention:",
            [
                entry["cause"]
                for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            ],
        )
        (by_time, at_time), (by_name, at_name) = lab.restore(f"g@{moment}"), lab.restore("g@month-end")
        bob = lab.varve(
            "--config", lab.home / "bob.toml", "restore", "g@latest", "--to", lab.dir / "bob", check=False
        ).returncode
        wrong = at_time.get("v") != saved or at_name.get("v") != saved or bob == 0
        return (
            wrong,
            (
                f"the saved write's moment exited {by_time} (right bytes: {at_time.get('v') == saved}), the"
                f" pinned bookmark {by_name}, and the revoked operator's restore {bob}"
            ),
        )
