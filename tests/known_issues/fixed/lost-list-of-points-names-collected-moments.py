"""History is thinned and collected, and its policy then gains a finer tier. The store loses the list of
thinned points, and the site is lost with its copy. The adopter makes that list again from today's policy, so
it names moments that were collected, and `check` reports damage for good.

Right: only retained points are listed, and all of them restore. CONTROL=1 leaves the policy alone.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as a:
        a.varve("group", "create", "g", "--keep-all", "2s", "--keep", "8s:1h")
        host = a.protect("a", f"g/v={a.primary('v', bytes(MiB))}")
        a.varve("wait", "g", "--protected")
        for _ in range(16):
            a.write("a", "g/v", 0, os.urandom(MiB))
            a.varve("wait", "g", "--shipped")
            time.sleep(1)
        for _ in range(3):
            time.sleep(2)
            a.varve("gc")
        if not os.environ.get("CONTROL"):
            a.varve("group", "set", "g", "--keep", "1s:1h", "--yes")
        a.write("a", "g/v", 0, os.urandom(MiB))
        a.varve("wait", "g", "--shipped")
        host.kill()
        a.kill(*a.nodes, *a.etcd)

        min((a.home / "data/store/objects/varve/timelines").iterdir(), key=os.path.getsize).unlink()
        said = a.varve("check", "--from-store", a.kit, check=False).stdout
        assert "It may spoil points of g.\n" in said, "the smallest object was not the list"
        with Lab("--kit", a.kit) as b:
            b.varve("adopt", "--yes", "--fence")
            b.varve("check", check=False)  # This makes the list again.
            done = b.varve("check", check=False)
            missing = done.stdout.count("Damaged: pack")
            return missing, f"check exits with {done.returncode}, and misses {missing} collected packs"
