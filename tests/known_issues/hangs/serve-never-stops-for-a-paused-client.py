"""A client of `varve serve` is paused, as by Ctrl-Z, while replies wait for it. The server is sent SIGTERM.
It closes its socket, and then waits for that client for ever, without a word. A splitter in the same position
stops after 10 s.

Right: it exits within a limit. CONTROL=1 does not pause the client.
"""

import os
import subprocess
import sys
import time

from case_lab import Lab, MiB, main, say


READER = """
import nbd, sys
h = nbd.NBD(); h.connect_uri(sys.argv[1])
for at in range(0, 16 << 20, 1 << 20): h.aio_pread(nbd.Buffer(1 << 20), at)
print("asked", flush=True)
if sys.argv[2] == "pause": __import__("signal").raise_signal(19)
while True: h.poll(-1)
"""


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(16 * MiB))}")
        lab.varve("wait", "g", "--protected")
        server = lab.spawn("serve", "g@latest", "--listen", f"unix:{lab.dir}/past.sock", log="past")
        assert lab.listens("past", server)
        reader = subprocess.Popen(
            [
                sys.executable,
                "-c",
                READER,
                f"nbd+unix:///g/v?socket={lab.dir}/past.sock",
                "go" if os.environ.get("CONTROL") else "pause",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        lab.children.append(reader)
        assert reader.stdout.readline()
        time.sleep(5)
        server.terminate()
        began = time.monotonic()
        while server.poll() is None and time.monotonic() - began < 60:
            time.sleep(0.1)
        hangs = server.poll() is None
        say(lab.log("past"))
        if hangs:
            server.terminate()
            time.sleep(2)
            say("after a second SIGTERM:", server.poll())
        return (
            hangs,
            f"{time.monotonic() - began:.0f} s after SIGTERM, serve {'still ran' if hangs else 'had exited'}",
        )
