"""A bookmark is picked in the console, and the page is left alone for half a minute. It then shows another
time, and commands that depend on clocks.

Right: the moment and the commands stay. CONTROL=1 picks the bookmark's time.
"""

import json
import os
import time

from case_lab import Lab, MiB, main
from console_lab import answer, log_in, open_console, pick


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, open_console(lab) as console:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, os.urandom(4096))
        time.sleep(1)
        marked = json.loads(lab.varve("bookmark", "create", "g", "mark", "--json").stdout)["time"]
        log_in(lab, console, "g")
        first = pick(console, marked if os.environ.get("CONTROL") else "mark")
        assert "can be restored" in first, first
        time.sleep(40)
        later = answer(console)
        return later != first, f"{first.splitlines()[-2]!r} is now {later.splitlines()[-2]!r}"
