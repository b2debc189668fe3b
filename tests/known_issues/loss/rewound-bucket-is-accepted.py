"""The bucket goes back to a copy that is a few commits old, as after a failover to a replica of it. The
cluster notices nothing: a minute and a half later, `wait --shipped` succeeds, `status` says protected with
nothing to attend to, and `doctor` passes. But the new commits name objects that are gone, so `latest` cannot
be restored, from the store or through the cluster.

Right: `wait --shipped` fails or `status` tells, or `latest` restores. CONTROL=1 leaves the bucket alone.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        objects = lab.home / "data/store/objects/varve"
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(7)
        copy = {file: file.read_bytes() for file in objects.rglob("*+object")}
        for at in (1, 2):
            lab.write("h", "g/v", at * MiB, os.urandom(MiB))
            lab.varve("wait", "g", "--shipped")
        time.sleep(7)
        if not os.environ.get("CONTROL"):
            for file, content in copy.items():
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(content)
            for file in set(objects.rglob("*+object")) - set(copy):
                file.unlink()
        for _ in range(9):
            time.sleep(10)
            lab.write("h", "g/v", 0, os.urandom(4096))
        waited = lab.varve("wait", "g", "--shipped", "--timeout", "30s", check=False).returncode
        causes = [
            entry["cause"]
            for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
        ]
        shown = lab.show("g")
        say(
            "state:",
            shown["state"],
            "lag:",
            shown["lag_seconds"],
            "doctor: exit",
            lab.varve("doctor", check=False).returncode,
        )
        code, images = lab.restore("g@latest", from_store=True)
        lab.restore("g@latest")
        return (
            images.get("v") != disk.read_bytes() and not waited and not causes,
            f"wait --shipped exited {waited}, attention {causes}; from the store, latest exited {code}",
        )
