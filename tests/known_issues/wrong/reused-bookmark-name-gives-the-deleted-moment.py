"""The store goes down, and a bookmark is made, whose catalogue is committed in etcd and cannot be stored.
Later the bookmark is deleted and made again. retention.md says that `bookmark create` waits until the
deletion has reached the store, but it looks only at the last catalogue that was stored. When the store is
back, the stuck catalogue lands, and until the backlog's first commit that name restores the deleted moment
from the store, with exit 0.

Right: the second `create` waits or fails, as it does if the first bookmark was stored before the outage
(CONTROL=1), or the name never gives the old moment.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab(
        "--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s", "--uplink", "1MB/s"
    ) as lab:
        old, new = os.urandom(MiB) + bytes(7 * MiB), os.urandom(8 * MiB)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', old)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("bookmark", "create", "g", "nightly")
        if os.environ.get("CONTROL"):
            lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-errors", "1")
        time.sleep(4)
        lab.write("h", "g/v", 0, new)
        lab.varve("bookmark", "delete", "g", "nightly")
        again = lab.varve("bookmark", "create", "g", "nightly", check=False)
        say(f"the second create: exit {again.returncode}:", (again.stdout + again.stderr).strip())
        if again.returncode:
            return 0, "the name was refused while the store had, or was about to have, the deleted bookmark"
        assert lab.restore("g@nightly")[0] in (0, 3)
        lab.lab("store", "--store-errors", "0")
        wrong, began = [], time.monotonic()
        while time.monotonic() < began + 60 and (answer := lab.restore("g@nightly", from_store=True)) != (
            0,
            {"v": new},
        ):
            if answer[0] == 0:
                wrong.append(time.monotonic())
            time.sleep(0.5)
        return (
            len(wrong),
            (
                f"{len(wrong)} restores from the store, over {wrong[-1] - wrong[0] if wrong else 0:.0f} s,"
                " gave the deleted bookmark's moment with exit 0"
            ),
        )
