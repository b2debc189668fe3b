"""One host of a `gap` group restarts, and meanwhile the other's volume is encrypted. The alert names a last
clean moment, and says to restore it. That is refused with 4, also once every host is back. `history` names
another moment, which works.

Right: each point that Varve names restores, and they agree. CONTROL=1 leaves the first host running.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap")
        volume = f"g/a={lab.primary('a', bytes(MiB))}"
        first = lab.protect("a", volume)
        lab.protect("b", f"g/b={lab.primary('b', b'some plain text ' * 3 * MiB)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        if not os.environ.get("CONTROL"):
            first.kill()
        time.sleep(3)
        lab.write("b", "g/b", 0, os.urandom(48 * MiB))
        time.sleep(15)
        if not os.environ.get("CONTROL"):
            lab.protect("a", volume)
        lab.varve("wait", "g", "--protected", "--shipped")
        (clean,) = [shown["last_clean"] for shown in lab.show("g")["volumes"] if shown["last_clean"]]
        code, _ = lab.restore(f"g@{clean}")
        return code, f"a restore of the alert's last clean moment exits with {code}"
