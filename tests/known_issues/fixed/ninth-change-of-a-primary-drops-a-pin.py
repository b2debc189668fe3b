"""A primary goes back to an old copy nine times. Each time, `group show` says that the moment before is
pinned for seven days: no other has its saved writes. The ninth ends the eighth's pin without a word, and the
next collection drops that moment.

Right: each stays until the date that was given. CONTROL=1 stops at eight.
"""

import os
import re
import time

from case_lab import Lab, MiB, main, overwrite


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--keep-all", "5s")
        old, pinned = os.urandom(MiB), {}
        primary = lab.primary("v", old)
        splitter = lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")
        for _ in range(8 if os.environ.get("CONTROL") else 9):
            lab.write("h", "g/v", 0, saved := os.urandom(MiB))
            time.sleep(1)
            splitter.terminate()
            splitter.wait()
            time.sleep(1.5)
            overwrite(primary, old)
            splitter = lab.protect("h", f"g/v={primary}")
            lab.varve("wait", "g", "--protected")
            shown = lab.varve("group", "show", "g").stdout
            point = max(re.findall(r"pinned until .*`varve rollback (\S+)`", shown))
            assert point not in pinned
            pinned[point] = saved
        time.sleep(10)
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc")
        lost = sum(lab.restore(point)[1].get("v") != saved for point, saved in pinned.items())
        return lost, f"{lost} of {len(pinned)} pinned moments cannot be restored"
