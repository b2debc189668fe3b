"""The nodes and the host are 5 s fast together, and the store sends no date. Every clock is mended at once.
Times are refused only from when the leader notices that, so one from 0.1 s after the step restores with exit
0, and lacks seconds of writes.

Right: that time is exact or refused, since every clock was seen to step. CONTROL=1 asks for a time from 3.7 s
after the step.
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
        leader, follower, _ = lab.nodes
        for name in (*lab.nodes, "h"):
            lab.set_clock(name, 5)
        lab.own_clocks(*lab.nodes)
        lab.varve("group", "create", "g")
        os.environ.update(lab.clock_env("h"))
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        del os.environ["LD_PRELOAD"]
        lab.varve("group", "move", "g", leader, follower)
        lab.varve("wait", "g", "--protected", "--shipped")
        for number in range(1, 21):
            lab.write("h", "g/v", 0, bytes([number]) * 4096)
            time.sleep(0.5)
        for name in (*lab.nodes, "h"):
            lab.set_clock(name, 0)
        # The fast clocks have shown either time already.
        moment = stamp(time.time_ns() + (3_700_000_000 if os.environ.get("CONTROL") else 100_000_000))
        time.sleep(12)
        lab.write("h", "g/v", 0, bytes([21]) * 4096)
        code, images = lab.restore(f"g@{moment}")
        last = None if code else images["v"][0]
        return last not in (None, 20), f"a time after write 20 exits with {code}, and has write {last}"
