"""A finer tier is added to a group's retention, and later the group's list of thinned points is lost. `varve
check` makes the list again from today's policy, so it names moments that were thinned and collected before
that tier existed. `group show` lists them, they fail with 6, `varve gc` fails, and `check` calls sound
history damaged.

Right (retention.md: "It is made again from the policy and the pinned bookmarks", and nothing is to be done):
every listed point restores, and the next check passes. With CONTROL=1 the policy stays as it was.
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
        lab.varve("group", "create", "g", "--keep-all", "2s", "--keep", "1d:30d")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        for _ in range(12):
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--shipped")
            time.sleep(2)
        time.sleep(3)
        lab.varve("wait", "g", "--shipped")
        say("gc:", lab.varve("gc").stdout.strip())
        if not os.environ.get("CONTROL"):
            lab.varve("group", "set", "g", "--keep", "1d:30d", "--keep", "10s:1h", "--yes")
        time.sleep(14 - time.time() % 10)  # The list does not change in the middle of a period.
        lab.varve("gc")
        lab.varve("check")
        say("listed before the loss:", [one["from"] for one in lab.show("g")["restorable"]])

        for _ in range(5):  # A collection may replace the list just then.
            for file in (lab.home / "data/store/objects/varve/timelines").iterdir():
                if file.stat().st_size < 120:  # Segments are larger.
                    file.unlink()
            done = lab.varve("check", check=False)
            if done.returncode:
                break
        say(f"check without the list: exit {done.returncode}:", " ".join(done.stdout.split())[:900])
        time.sleep(5)
        shown = lab.show("g")
        say("listed now:", [one["from"] for one in shown["restorable"]], "spoiled:", shown["spoiled"])
        again = lab.varve("check", check=False)
        say(f"check again: exit {again.returncode}:", " ".join(again.stdout.split())[:400])
        say("gc:", " ".join(lab.varve("gc", check=False).stdout.split()))
        listed = json.loads(lab.varve("group", "show", "g", "--from-store", lab.kit, "--json").stdout)[
            "restorable"
        ][:-1]
        failed = [one["from"] for one in listed if lab.restore(f"g@{one['from']}", from_store=True)[0] == 6]
        return (
            failed or again.returncode,
            (
                f"{len(failed)} of {len(listed)} thinned points that the store lists failed with 6; a second"
                f" check exited {again.returncode}"
            ),
        )
