"""A bookmark is made, and picked in the console, while a bypassed host has yet to report. The report puts it
in a gap. But the console has replaced it with its position, so it stays green, and offers a rollback.

Right: the console refuses it, as `restore` does. CONTROL=1 picks the bookmark after the report.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, stamp
from console_lab import answer, log_in, open_console, pick


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, open_console(lab) as console:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(2)
        lab.signal(signal.SIGSTOP, *lab.nodes)
        time.sleep(3)
        lab.varve("--config", lab.home / "host.toml", "bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/v", 0, os.urandom(4096))
        splitter.send_signal(signal.SIGSTOP)
        lab.signal(signal.SIGCONT, *lab.nodes)
        log_in(lab, console, "g")
        lab.varve("bookmark", "create", "g", "mark", "--at", stamp(), "--unproven")
        pick(console, "mark")
        splitter.send_signal(signal.SIGCONT)
        time.sleep(40)
        assert lab.restore("g@mark")[0] == 4, "the bookmark is in no gap"
        said = pick(console, "mark") if os.environ.get("CONTROL") else answer(console)
        return "varve rollback" in said, f"restore exits with 4, and the console says {said[:120]!r}"
