"""A `gap` group's host dies and is given up, and a bookmark is made. The console says that it may lack
writes, but after a reload it says that the moment can be restored, with no warning.

Right: the same verdict throughout. CONTROL=1 picks the bookmark again after the reload.
"""

import os
import time

from case_lab import Lab, MiB, main, stamp
from console_lab import answer, log_in, open_console, pick


def is_doubted(console):
    return bool(console.browser.find_elements("css selector", "#answer p.warn, #answer p.bad"))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, open_console(lab) as console:
        lab.lab("credentials", "db1")
        lab.varve("group", "create", "g", "--on-overload", "gap")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}", config="db1.toml")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, os.urandom(4096))
        time.sleep(2)
        splitter.kill()
        while lab.varve("give-up", "db1", "--yes", check=False).returncode:
            time.sleep(1)
        lab.varve("bookmark", "create", "g", "mark", "--at", stamp(), "--unproven")
        log_in(lab, console, "g")
        first = pick(console, "mark")
        assert is_doubted(console), first
        console.browser.refresh()
        later = answer(console)
        if os.environ.get("CONTROL"):
            later = pick(console, "mark")
        return not is_doubted(console), f"after a reload the console says {later[:150]!r}"
