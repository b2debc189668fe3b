"""A bucket loses its label, its list of groups and its three newest timeline objects, as in a copy that
missed them. All older history is whole. `varve adopt` should label it again and give nothing up, since
timeline objects are there that are over a minute older than the last commit. But it dates every layer and
page by the group's newest checkpoint. So if a group is busy enough to have made one in its last minute, it
calls the bucket empty, starts over, and collection deletes the history, with a pinned bookmark that restored
just before.

Right (design/collection.md: "Starting over must never discard history that is still there"): the bookmark
still restores. With CONTROL=1 the group is idle for its last 70 s.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "0ms-2ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        bucket = lab.home / "data/store/objects/varve"
        lab.varve("group", "create", "g")
        truth = os.urandom(4 * MiB)
        lab.protect("h", f"g/v={lab.primary('v', truth)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "audit", "--pin")

        def commit(times):  # A checkpoint is made after 48 commits, or 262,144 writes.
            for _ in range(times):
                lab.write("h", "g/v", 0, os.urandom(4096))
                lab.varve("wait", "g", "--shipped")

        commit(50)
        time.sleep(0 if os.environ.get("CONTROL") else 70)
        commit(48)
        time.sleep(70 if os.environ.get("CONTROL") else 0)
        commit(1)

        newest = sorted((bucket / "timelines").iterdir(), key=lambda file: file.stat().st_mtime)[-3:]
        for file in (*newest, *(bucket / "owners").iterdir(), *(bucket / "catalogues/roster").iterdir()):
            file.unlink()
        ages = sorted(time.time() - file.stat().st_mtime for file in (bucket / "timelines").iterdir())
        say(
            f"{len(ages)} timeline objects are there, of which {sum(age > 65 for age in ages)} are over a"
            " minute old"
        )
        assert lab.restore("g@audit", from_store=True) == (0, {"v": truth})
        done = lab.varve("adopt", "--yes", check=False)
        say(f"adopt: exit {done.returncode}:", " ".join(done.stdout.split())[:300])
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc", check=False)
        say("after gc,", len(list((bucket / "timelines").iterdir())), "timeline objects are left")
        code, images = lab.restore("g@audit")
        return (code, images) != (
            0,
            {"v": truth},
        ), f"after adopt, the pinned bookmark, whose objects were all there, exited {code}"
