"""A `slow` group's host is paused. An administrator moves its volume away, and later deletes the group. The
host wakes. Its application's writes neither fail, as after a move, nor pass through, as after a deletion.
They wait for ever, and the log blames the nodes.

Right: the write gets an I/O error. CONTROL=1 leaves the deletion out.
"""

import os
import signal
import threading

import nbd
from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        client, answers = lab.connect("h", "g/v"), []
        splitter.send_signal(signal.SIGSTOP)
        lab.varve("volume", "move", "g/v", "db2", "--yes")
        if not os.environ.get("CONTROL"):
            lab.varve("group", "delete", "g", "--yes")
        splitter.send_signal(signal.SIGCONT)

        def write():
            try:
                answers.append(client.pwrite(b"x" * 4096, 0))
            except nbd.Error as error:
                answers.append(error)

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        writer.join(45)
        say(lab.log("h"))
        return not answers, f"after 45 s the write's answers are {answers}"
