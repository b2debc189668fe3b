"""The store restarts without its disk, so its bucket is empty for half a minute, and then comes back as it
was. For up to 20 s the cluster commits to the empty one, and frees its journals. It then notices, and says
that the bucket has lost its label. But when the label is back it takes all that it committed meanwhile for
stored: `status` is green, lag is 0, `wait --shipped` succeeds, and neither `latest` nor a pinned bookmark
restores. After a rolling restart of the nodes that bookmark is lost for good.

Right: once `wait --shipped` has succeeded, the store alone restores all. With CONTROL=1 the store is only
down for that time.
"""

import json
import os
import shutil
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        bucket, aside = lab.home / "data/store/objects/varve", lab.dir / "aside"

        def causes():
            return [
                one["cause"]
                for one in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            ]

        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")

        lab.kill("store")
        bucket.rename(aside)
        bucket.mkdir()
        if not os.environ.get("CONTROL"):
            lab.start("store")
        lab.write("h", "g/v", MiB, os.urandom(MiB))
        lab.varve("bookmark", "create", "g", "good", "--pin")
        truth = disk.read_bytes()
        time.sleep(25)
        say("meanwhile:", causes())
        if not os.environ.get("CONTROL"):
            lab.kill("store")
        shutil.rmtree(bucket)
        aside.rename(bucket)
        lab.start("store")

        for _ in range(60):
            if not causes() and lab.varve("wait", "g", "--shipped", check=False).returncode == 0:
                break
            time.sleep(1)
        else:
            return False, "the cluster does not call the writes shipped"
        time.sleep(30)
        lab.varve("wait", "g", "--shipped")
        shown = lab.show("g")
        say(
            "30 s after the store is back, wait --shipped succeeds:",
            {key: shown[key] for key in ("state", "lag_seconds", "spoiled")},
            causes(),
        )
        early = lab.restore("g@latest", from_store=True)
        for node in lab.nodes:
            lab.kill(node)
            lab.start(node)
            lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        say("after a rolling restart, check:", " ".join(lab.varve("check", check=False).stdout.split())[:300])
        late = lab.restore("g@good")
        wrong = [result != (0, {"v": truth}) for result in (early, late)]
        return (
            any(wrong),
            (
                f"after wait --shipped, latest from the store exited {early[0]}; after a rolling restart and"
                f" a check, the pinned bookmark exited {late[0]}"
            ),
        )
