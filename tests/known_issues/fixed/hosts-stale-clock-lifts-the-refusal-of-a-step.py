"""The nodes and the host are 10 s fast together, and the store sends no date. Every clock is mended at once.
The leader notices, and refuses a time from just after the step. A second later it serves that time with exit
0, without 9 s of writes, and goes on so for about 4 s. If the nodes restart meanwhile, that is for good.

Right: the time stays refused. CONTROL=1 restarts after them.
"""

import os
import tempfile
import time

from case_lab import Lab, MiB, main, stamp
from store_gateway import Gateway, send, start_store


@main
def scenario():
    store = start_store(tempfile.mkdtemp())

    def answer(*request):
        status, headers, content = send(store, *request)
        return status, [header for header in headers if header[0].lower() != "date"], content

    with Lab("--store", Gateway(answer).url) as lab:
        for name in (*lab.nodes, "h"):
            lab.set_clock(name, 10)
        lab.own_clocks(*lab.nodes)
        lab.varve("group", "create", "g")
        os.environ.update(lab.clock_env("h"))
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        del os.environ["LD_PRELOAD"]
        lab.varve("wait", "g", "--protected", "--shipped")
        for number in range(1, 25):
            lab.write("h", "g/v", 0, bytes([number]) * 4096)
            time.sleep(0.5)
        for name in (*lab.nodes, "h"):
            lab.set_clock(name, 0)
        moment = stamp(time.time_ns() + 500_000_000)  # The fast clocks have shown it already.
        time.sleep(8 if os.environ.get("CONTROL") else 3)
        lab.own_clocks(*lab.nodes)
        time.sleep(15)
        code, images = lab.restore(f"g@{moment}")
        last = None if code else images["v"][0]
        return last not in (None, 24), f"a time after write 24 exits with {code}, and has write {last}"
