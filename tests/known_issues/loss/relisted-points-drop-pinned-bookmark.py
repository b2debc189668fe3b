"""A bookmark is pinned and thinned to, and --keep-all is then made longer. For one `varve check` the store
answers 404 for the group's list of thinned points. The list is made again without the pinned point, and
collection deletes its data.

Right: the pinned bookmark still restores (retention.md: "It is made again from the policy and the pinned
bookmarks"). CONTROL=1 leaves --keep-all at 5s.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        objects = lab.home / "data/store/objects/varve"
        lab.varve("group", "create", "g", "--keep-all", "5s", "--keep", "none")
        wanted = os.urandom(4 * MiB)
        lab.protect("h", f"g/v={lab.primary('v', wanted)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "audit", "--pin")
        lab.write("h", "g/v", 0, os.urandom(4 * MiB))
        lab.varve("wait", "g", "--shipped")
        time.sleep(7)
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc")
        if not os.environ.get("CONTROL"):
            lab.varve("group", "set", "g", "--keep-all", "72h")
            say("the bookmark is pinned, and --keep-all has gone from 5s to 72h")
        for node in lab.nodes:  # So that no node has the list among its recent uploads.
            lab.kill(node)
            lab.start(node)
            lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc")
        code, images = lab.restore("g@audit", from_store=True)
        assert code == 0 and images["v"] == wanted

        # A list of one time.
        points = min((objects / "timelines").iterdir(), key=lambda file: file.stat().st_size)
        away = lab.dir / "away"
        points.rename(away)
        done = lab.varve("check", check=False)
        away.rename(points)
        say(f"check without {points.name}: exit {done.returncode}: {' '.join(done.stdout.split())[:420]}")
        say("the object is back;", lab.varve("gc").stdout.strip())
        say("check:", " ".join(lab.varve("check", "--read-data", check=False).stdout.split())[:200])
        say(" ".join(lab.varve("bookmark", "list", "g").stdout.split()))
        results = [lab.restore("g@audit", from_store=alone) for alone in (False, True)]
        lost = sum(code != 0 or images["v"] != wanted for code, images in results)
        return (
            lost,
            (
                f"the pinned bookmark failed in {lost} of 2 restores (exit codes"
                f" {[code for code, _ in results]})"
            ),
        )
