"""A group is moved 30 times while a host writes, and nothing fails. Each move leaves milliseconds whose times
are refused for good, as unconfirmed.

Right: every time restores. CONTROL=1 makes no move.
"""

import os
import threading
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", nodes=4) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        stop = threading.Event()

        def write():
            handle = lab.connect("h", "g/v")
            while not stop.is_set():
                handle.pwrite(os.urandom(4096), 0)

        (writer := threading.Thread(target=write)).start()
        for turn in range(30):
            if not os.environ.get("CONTROL"):
                lab.varve("group", "move", "g", *(lab.nodes[:2] if turn % 2 else lab.nodes[2:]))
            time.sleep(0.2)
        stop.set()
        writer.join()
        lab.varve("wait", "g", "--protected")
        ends = [span["to"] for span in lab.show("g")["restorable"][:-1]]
        codes = [lab.restore(f"g@{end[:20]}{int(end[20:29]) + 1:09d}Z")[0] for end in ends[:2]]
        return any(codes), f"{len(ends)} stretches are not restorable, and the first gave {codes}"
