"""A time is picked in the console while its group's splitter is dead. The splitter returns, which makes that
time exact, but the console goes on doubting it.

Right: the doubt goes. CONTROL=1 picks the time again.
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
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", volume := f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        log_in(lab, console, "g")
        time.sleep(2)
        splitter.kill()
        time.sleep(8)
        moment = stamp()
        time.sleep(3)
        first = pick(console, moment)
        assert is_doubted(console), first
        lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        time.sleep(40)
        later = pick(console, moment) if os.environ.get("CONTROL") else answer(console)
        return is_doubted(console), f"40 s after the splitter's return the console says {later[:150]!r}"
