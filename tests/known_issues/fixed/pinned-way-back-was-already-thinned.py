"""A splitter is stopped, its primary is then overwritten, and it stays off for longer than `--keep-all`.
Retention keeps the moment of the stop, and thins the later ones. At its next start it says that the moment
before the change is pinned for seven days. But that is one of the thinned ones, so the rollback that it
names exits with 5, and nothing is pinned. The stop's moment is no longer kept either, so the next
collection drops the last saved writes for good.

Right: the named moment has the saved writes, also after a collection. CONTROL=1 starts the splitter before
`--keep-all` has passed. That is 2 s here, and 72 hours by default.
"""

import os
import re
import time

from case_lab import Lab, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:

        def let_history_expire():
            lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
            time.sleep(4)
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")

        def points_with_the_saved_writes():
            listed = [each["from"] for each in lab.show("g")["restorable"]]
            return sum(lab.restore(f"g@{point}") == (0, {"v": saved}) for point in listed)

        lab.varve("group", "create", "g")
        primary, saved = lab.primary("v", bytes(65536)), os.urandom(65536)
        splitter = lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, saved)
        splitter.terminate()
        splitter.wait()
        time.sleep(2)
        overwrite(primary, os.urandom(65536))
        if not os.environ.get("CONTROL"):
            let_history_expire()
            assert points_with_the_saved_writes()

        lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")
        promise = re.search(r"pinned until \S+ To go back to it: `varve rollback (\S+)`", lab.log("h"))
        say(promise[0])
        at_once = lab.restore(promise[1])
        let_history_expire()
        later, left = lab.restore(promise[1]), points_with_the_saved_writes()
        return (
            sum(answer != (0, {"v": saved}) for answer in (at_once, later)),
            f"the pinned moment exits with {at_once[0]} and {later[0]}; {left} points have the saved writes",
        )
