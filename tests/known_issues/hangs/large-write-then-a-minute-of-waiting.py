"""A group's leader is paused, or cut off, while a write of 20 MiB is on its way to it. The group fails over,
and that write is acknowledged in about a second. But the link to the old leader still holds the write's
buffer, which counts against its client, so the client's NEXT request waits until that link is closed as
unused, after 30 to 60 s. In a `gap` group it waits as long, whatever `--max-stall` says.

Right: "Its groups' writes wait up to 2 s". CONTROL=1 makes that write 4 KiB.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(32 * MiB))}")
        lab.varve("wait", "g", "--protected")
        client, leader = lab.connect("h", "g/v"), lab.show("g")["leader"]

        def timed(what, call):
            began = time.monotonic()
            call()
            waited = time.monotonic() - began
            say(f"{what}: {waited:.1f} s")
            return waited

        lab.signal(signal.SIGSTOP, leader)
        say("the leader is paused")
        try:
            size, words = (4096, "4 KiB") if os.environ.get("CONTROL") else (20 * MiB, "20 MiB")
            timed(f"a write of {words}", lambda: client.pwrite(os.urandom(size), 0))
            timed(
                "a write of 4 KiB on another connection",
                lambda: lab.connect("h", "g/v").pwrite(bytes(4096), 0),
            )
            waited = timed("a read of 4 KiB on the first", lambda: client.pread(4096, 0))
        finally:
            lab.signal(signal.SIGCONT, leader)
        return waited > 10, f"after the failover had ended, a request waited {waited:.0f} s"
