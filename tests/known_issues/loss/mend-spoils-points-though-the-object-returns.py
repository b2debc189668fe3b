"""The store does not show one timeline segment for over 192 commits, and `check` runs. The cluster then
writes a checkpoint that calls the volume lost. A bookmark is pinned before the host has sent it all again.
The segment returns unharmed, so the bucket has every byte, but that bookmark exits with 6 for good.

Right: it restores once the segment is back, as it does after fewer commits. CONTROL=1 makes 20.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab(
        "--store-latency",
        "1ms-5ms",
        "--store-errors",
        "0",
        "--store-list-delay",
        "0s",
        "--set",
        "node.upload_cache=0",
    ) as lab:
        folder = lab.home / "data/store/objects/varve/timelines"
        lab.varve("group", "create", "g")
        disk = lab.primary("v", b"")
        os.truncate(disk, 64 * MiB)
        lab.protect("h", "--copy-rate", "100KB/s", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        wanted = bytearray(os.urandom(40 * MiB))
        lab.write("h", "g/v", 0, wanted)
        lab.varve("wait", "g", "--shipped")
        before = set(folder.rglob("*+object"))
        wanted[:4096] = os.urandom(4096)
        lab.write("h", "g/v", 0, wanted[:4096])
        lab.varve("wait", "g", "--shipped")
        segment = min(set(folder.rglob("*+object")) - before)
        segment.rename(lab.dir / "away")
        check = lab.spawn("check", log="check")
        time.sleep(8)
        for _ in range(20 if os.environ.get("CONTROL") else 220):
            wanted[4096:8192] = os.urandom(4096)
            lab.write("h", "g/v", 4096, wanted[4096:8192])
            lab.varve("wait", "g", "--shipped")
        lab.spawn("check", log="again")  # Each check, and each collection's, asks the leader to mend.
        time.sleep(8)
        say(lab.varve("bookmark", "create", "g", "month-end", "--pin").stdout.strip())
        lab.varve("wait", "g", "--shipped")
        assert not segment.exists(), "the segment was healed"
        (lab.dir / "away").rename(segment)
        say("the segment is back")
        lab.protect("h", "--replace", "--copy-rate", "0", f"g/v={disk}")  # So that the copy ends soon.
        say("the first check: exit", check.wait(340), lab.log("check")[-500:])
        checks = [
            lab.varve("check", *words, check=False).returncode
            for words in ([], ["g", "--read-data"], ["--from-store", lab.kit])
        ]
        say("check, with --read-data, and from the store: exits", checks)
        print(lab.varve("group", "show", "g").stdout, end="")
        say(
            "attention:",
            [
                entry["cause"]
                for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            ],
        )
        done = lab.varve("restore", "g@month-end", "--to", lab.dir / "o", check=False)
        say(done.stderr.strip()[-300:])
        if done.returncode == 0:
            with open(lab.dir / "o/v.img", "rb") as image:
                assert image.read(len(wanted)) == wanted
        return (
            done.returncode,
            (
                f"with every object back in the bucket, the pinned bookmark exited {done.returncode}, and"
                f" three checks {checks}"
            ),
        )
