"""An admin shortens a group's retention by mistake. To gain time, and while the mirror still restores the
dropped moments, they raise its --delete-after to 30 days. The mirror then keeps every object, and a deleted
group, for 30 days. But it refuses the dropped moments once the old delay has passed, and its next audit
deletes the only catalogue that leads to them.

Right: nothing leaves the mirror before its present delay. CONTROL=1 gives the 30 days from the start.
"""

import os
import time

from case_lab import Lab, MiB, main, say
from store_gateway import QUICK, start_store

DELAY = 45


@main
def scenario():
    with Lab(*QUICK) as lab:
        url, kit = start_store(lab.dir / "second"), lab.dir / "mirror.toml"
        mirror = ("mirror", "--from-store", lab.kit, "--to", url, "--kit", kit, "--once")
        lab.kit = kit
        lab.varve("group", "create", "g", "--keep-all", "1h", "--keep", "none")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "wanted")
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        lab.varve(*mirror, "--delete-after", "30d" if os.environ.get("CONTROL") else f"{DELAY}s")
        lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
        for _ in range(2):
            time.sleep(4)
            lab.write("h", "g/v", 0, os.urandom(4096))
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")
        assert lab.restore("g@wanted")[0] != 0
        lab.varve(*mirror)
        lab.varve(*mirror, "--delete-after", "30d")
        before = lab.restore("g@wanted", from_store=True)
        assert before[0] == 0
        time.sleep(DELAY + 2)
        say(lab.varve(*mirror).stdout)
        after = lab.restore("g@wanted", from_store=True)
        return after != before, f"a minute into a delay of 30 days, the restore exits with {after[0]}"
