"""All nodes are paused. A client of a `gap` group (--max-stall 1s) makes three writes of 8 MiB, one after
another, beside a stalled `slow` group with eight writes of 4 MiB. The first is answered after 1 s. The second
waits until the cluster is back (PAUSE seconds, 20 unless set). With ALONE=1 the writes have 32 MiB, and the
`slow` group is idle.

Right: in a `gap` group a write waits at most --max-stall and 1 s more (5 s are allowed here). CONTROL=1 makes
writes of 4 MiB.
"""

import os
import signal
import threading
import time

from case_lab import Lab, MiB, main


ALONE = bool(os.environ.get("ALONE"))
SIZE = (4 if os.environ.get("CONTROL") else 32 if ALONE else 8) * MiB


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "s")
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        lab.protect("h", *[f"{g}/v={lab.primary(g, bytes(32 * MiB))}" for g in "sg"])
        for g in "sg":
            lab.varve("wait", g, "--protected")

        def write(export, size, count, waits):
            handle, data = lab.connect("h", export), os.urandom(size)
            for _ in range(count):
                began = time.monotonic()
                handle.pwrite(data, 0)
                waits.append(round(time.monotonic() - began, 1))

        def start(*what):
            thread = threading.Thread(target=write, args=what, daemon=True)
            thread.start()
            return thread

        lab.signal(signal.SIGSTOP, *lab.nodes)
        waits = []
        try:
            neighbours = [start("s/v", 4 * MiB, 1, []) for _ in range(0 if ALONE else 8)]
            time.sleep(1)
            writer = start("g/v", SIZE, 3, waits)
            writer.join(float(os.environ.get("PAUSE", 20)))
        finally:
            lab.signal(signal.SIGCONT, *lab.nodes)
        [each.join(90) for each in (writer, *neighbours)]
        assert len(waits) == 3
        return max(waits) > 5, f"the gap group's writes of {SIZE // MiB} MiB waited {waits} s"
