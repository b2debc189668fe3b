"""On the last release, the store does not show one timeline segment for over 384 commits, and then hides the
newest too. `check` runs, and the cluster writes a checkpoint that calls the volume lost. A bookmark is pinned
before the host has sent it all again. Both segments return unharmed, and the cluster is upgraded. The bucket
has every byte, but that bookmark exits with 6 for good.

Right: it restores. CONTROL=1 does not hide the newest segment.
"""

import os
import time

from case_lab import BIN, MiB, main, say
from released_lab import ReleasedLab, wait_until


@main
def scenario():
    with ReleasedLab("--store-list-delay", "0s", "--set", "node.upload_cache=0") as lab:
        folder, away = lab.home / "data/store/objects/varve/timelines", {}
        lab.varve("group", "create", "g")
        disk = lab.primary("v", b"")
        os.truncate(disk, 64 * MiB)
        splitter = lab.protect("h", "--copy-rate", "100KB/s", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.write("h", "g/v", 0, os.urandom(40 * MiB))
        lab.varve("wait", "g", "--shipped")

        def commit():
            """Returns the objects that it added."""
            before = set(folder.rglob("*+object"))
            lab.write("h", "g/v", 0, os.urandom(4096))
            lab.varve("wait", "g", "--shipped")
            return set(folder.rglob("*+object")) - before

        def hide(segment):
            away[segment] = segment.rename(lab.dir / f"away-{len(away)}")

        hide(min(commit()))
        for _ in range(400):
            newest = commit()
        if not os.environ.get("CONTROL"):
            hide(max(newest))
        check = lab.spawn("check", log="check")
        time.sleep(15)
        lab.varve("bookmark", "create", "g", "month-end", "--pin")
        lab.varve("wait", "g", "--shipped")
        check.kill()
        splitter.terminate()
        splitter.wait()
        lab.kill(*lab.nodes)
        for segment, place in away.items():
            assert not segment.exists(), "the segment was healed"
            place.rename(segment)

        lab.programs = BIN
        for node in lab.nodes:
            lab.restart_node(node)
        wait_until(lambda: lab.varve("group", "show", "g", check=False).returncode == 0, "the upgrade")
        lab.protect("h", f"g/v={disk}")
        done = lab.varve("check", "g", check=False)
        say("check: exit", done.returncode, done.stdout[-800:], done.stderr[-300:])
        code, images = lab.restore("g@month-end")
        assert code == 6 or images["v"] == disk.read_bytes()
        return code, f"with every object back in the bucket, the pinned bookmark exits with {code}"
