"""The store restarts without its disk, and two of the cluster's three stamps are delivered to it a second
time. A group that has shipped nothing ships there, and calls a bookmark shipped. Then the disk returns.

Right: nothing is shipped until the disk is back, and the bookmark restores. CONTROL=1 delivers one stamp.
"""

import os
import shutil
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        bucket, disk = lab.home / "data/store/objects/varve", lab.dir / "disk"
        lab.varve("group", "create", "first")
        lab.protect("first", f"first/v={lab.primary('first', os.urandom(MiB))}")
        lab.varve("wait", "first", "--protected", "--shipped")  # So the cluster has its stamps.

        lab.kill("store")
        bucket.rename(disk)
        for folder in ["stamps"] if os.environ.get("CONTROL") else ["stamps", "owners"]:
            (bucket / folder).mkdir(parents=True)
            for stamp in (disk / folder).glob("stamp-*"):  # Nodes that lost the race have left theirs too.
                shutil.copy(stamp, bucket / folder)
        lab.start("store")

        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, saved := os.urandom(MiB))
        lab.varve("bookmark", "create", "g", "b", "--pin")
        lab.write("h", "g/v", 0, os.urandom(MiB))
        shipped = lab.varve("wait", "g", "--shipped", "--timeout", "30s", check=False).returncode == 0
        say("shipped without the disk:", shipped)
        time.sleep(20 * shipped)  # The journals let go of what is shipped.

        lab.kill("store")
        shutil.rmtree(bucket)
        disk.rename(bucket)
        lab.start("store")
        lab.kill(*lab.nodes)  # So that nothing comes from their memory.
        lab.start(*lab.nodes)
        lab.varve("wait", "g", "--shipped", "--timeout", "30s", check=False)
        answers = [lab.restore("g@b", from_store) for from_store in (False, True)]
        lost = not any(images.get("v") == saved for _, images in answers)
        assert shipped or not lost, "it was lost in another way"
        return lost, f"the bookmark exits with {answers[0][0]}, and from the store with {answers[1][0]}"
