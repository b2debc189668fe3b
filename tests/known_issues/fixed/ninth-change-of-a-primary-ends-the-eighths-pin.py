"""A primary is changed while its splitter is stopped, as by `fsck` or a snapshot's return, nine times in a
week. Each time the splitter and `group show` say that the moment before is pinned for seven days, and name
its rollback. The ninth change silently takes the eighth's pin. A collection then drops that moment, with
saved writes that no other point and no disk has, and its rollback exits with 5.

Right: a moment is kept until the date that was printed for it. CONTROL=1 leaves out the ninth change.
`--keep-all` is 2 s here. By default it is 72 hours, which is also shorter than the pin.
"""

import os
import re
import time

from case_lab import Lab, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        primary, saved = lab.primary("v", bytes(65536)), []
        splitter = lab.protect("h", f"g/v={primary}")
        for _ in range(8 if os.environ.get("CONTROL") else 9):
            lab.varve("wait", "g", "--protected")
            saved.append(os.urandom(65536))
            lab.write("h", "g/v", 0, saved[-1])
            splitter.terminate()
            splitter.wait()
            overwrite(primary, os.urandom(65536))
            splitter = lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")
        promised = re.findall(r"pinned until (\S+)\. To go back to it: `varve rollback (\S+)`", lab.log("h"))
        assert len(promised) == len(saved), lab.log("h")
        until, point = promised[7]
        say(f"{point} is pinned until {until}")
        assert lab.restore(point) == (0, {"v": saved[7]})

        lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
        time.sleep(4)
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc")
        lost = sum(lab.restore(point) != (0, {"v": content}) for (_, point), content in zip(promised, saved))
        return lost, f"{lost} of {len(promised)} pinned moments are gone"
