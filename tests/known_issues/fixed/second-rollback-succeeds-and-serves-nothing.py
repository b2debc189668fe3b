"""A rollback's target turns out to be damaged in the volume b, so no volume is served. As the manual says,
the operator rolls back to another point, which is from before b was added. That command says that b "stays as
it is", and exits with 0. But b still waits for the first rollback, so no volume is served, and no new moment
restores.

Right: the group is served again once the command succeeds, or it is refused and names a way on. CONTROL=1
takes a point that has both volumes.
"""

import os
import time

import nbd
from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:

        def add(group, name, size):
            lab.protect(name, f"{group}/{name}={lab.primary(name, os.urandom(size))}")
            lab.varve("wait", group, "--protected", "--shipped")
            lab.varve("bookmark", "create", group, f"with-{name}")
            return set((lab.home / "data/store/objects/varve/packs").rglob("*+object"))

        def is_served(name):
            try:
                lab.connect(name, f"g/{name}").shutdown()
            except nbd.Error:
                return False
            return True

        lab.varve("group", "create", "g")
        sound = add("g", "a", 4 * MiB)
        lost = add("g", "b", 4 * MiB) - sound
        for name in "ab":
            lab.write(name, f"g/{name}", 0, os.urandom(4 * MiB))
        lab.varve("bookmark", "create", "g", "newer")
        # Another group pushes those writes out of the journals.
        lab.varve("group", "create", "other", "--copies", "3")
        add("other", "z", 8 * MiB)
        for filler in [os.urandom(8 * MiB)] * 25:
            lab.write("z", "other/z", 0, filler)
        for pack in lost:
            pack.unlink()

        say("the first rollback exits with", lab.varve("rollback", "g@with-b", check=False).returncode)
        done = lab.varve("rollback", "g@newer" if os.environ.get("CONTROL") else "g@with-a", check=False)
        say(done.stdout, done.stderr)
        deadline = time.monotonic() + 75
        while not all(map(is_served, "ab")) and time.monotonic() < deadline:
            time.sleep(1)
        served = list(filter(is_served, "ab"))
        return done.returncode == 0 and len(served) < 2, (
            f"the second exits with {done.returncode}, g is {lab.show('g')['state']}, and serves {served}"
        )
