"""The cluster stalls for 4 s. Six libnbd clients of one export, on a Unix socket, each send one write and a
disconnect, and wait for the reply, as NBD allows. Some are dropped, and their writes fail.

Right: each write waits, and succeeds. CONTROL=1 leaves the stall out.
"""

import os
import signal
import time

import nbd
from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        stalled = [] if os.environ.get("CONTROL") else lab.nodes
        lab.signal(signal.SIGSTOP, *stalled)
        content, clients = nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), []
        for index in range(6):
            handle = lab.connect("h", "g/v")
            clients.append((handle, handle.aio_pwrite(content, index * 4096)))
            handle.aio_disconnect()
            time.sleep(0.15)
        time.sleep(2.7)
        lab.signal(signal.SIGCONT, *stalled)
        failed = 0
        for index, (handle, cookie) in enumerate(clients):
            try:
                while not handle.aio_command_completed(cookie):
                    handle.poll(1000)
            except nbd.Error as error:
                say(f"client {index}: {error}")
                failed += 1
        return failed, f"{failed} of 6 writes failed"
