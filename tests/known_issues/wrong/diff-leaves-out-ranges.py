"""`diff` exits 0 with ranges missing.
1. A volume was retired between two pinned bookmarks. Once the moments between them are thinned, its ranges
   are no longer listed.
2. Its list cannot be written, as on a full disk. The error is ignored, so a script reads "nothing changed".

Right: the same two moments give the same list, and a list that is not written is a failure. With CONTROL=1 no
volume is retired, and the list goes to a file that has room.
"""

import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab("--store-latency", "0ms-1ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--keep", "none")
        lab.protect("a", f"g/kept={lab.primary('kept', bytes(MiB))}")
        other = lab.protect("b", f"g/retired={lab.primary('retired', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "first", "--pin")

        def commits(count):
            for _ in range(count):
                lab.write("a", "g/kept", 0, os.urandom(512))
                lab.varve("wait", "g", "--shipped")

        commits(3)
        if not CONTROL:
            lab.varve("volume", "retire", "g/retired", "--yes")
            other.terminate()
        commits(60)
        lab.varve("bookmark", "create", "g", "second", "--pin")
        before = lab.varve("diff", "g@first", "g@second").stdout
        lab.varve("group", "set", "g", "--keep-all", "1s", "--yes")
        for _ in range(3):
            time.sleep(2)
            commits(1)
            lab.varve("gc")
        after = lab.varve("diff", "g@first", "g@second").stdout
        say("before thinning:", before.splitlines(), "after:", after.splitlines())
        with open(lab.dir / "list" if CONTROL else "/dev/full", "w") as full:
            code = subprocess.run(
                [BIN / "varve", "diff", "g@first", "g@second", "--from-store", lab.kit],
                stdout=full,
                stderr=subprocess.DEVNULL,
                timeout=100,
            ).returncode
            written = os.fstat(full.fileno()).st_size
        return (
            before != after or (code == 0 and not written),
            (
                f"the same list after thinning: {before == after}; exit {code} when the list"
                f" {'is' if written else 'cannot be'} written"
            ),
        )
