"""The nodes' time source puts their clocks back to before their certificates began, and the cluster's time
follows. Their connections then break, and the clocks are corrected. Each node judges its peers' certificates
by the cluster's time, which only a peer's answer can correct. So no node ever reaches another again, and
writes wait until all nodes are restarted, though every clock and the network are right.

Right: writes go on soon after the correction, as in 0.4.0. CONTROL=1 steps the clocks by only a minute.
"""

import os
import threading
import time

from case_lab import Lab, MiB, main, say, sh

STEP = 60 if os.environ.get("CONTROL") else 30 * 86400
PATIENCE = 90


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        os.setgid(4242)
        lab.own_clocks(*lab.nodes)
        os.setgid(0)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        for node in lab.nodes:
            lab.set_clock(node, -STEP)
        time.sleep(5)
        sh("nft", "table ip t { chain c { type filter hook output priority 0; }; }")
        sh("nft", "add rule ip t c meta skgid 4242 meta l4proto tcp reject with tcp reset")
        time.sleep(5)
        sh("nft", "delete table ip t")
        for node in lab.nodes:
            lab.set_clock(node, 0)

        began = time.monotonic()
        writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, b"1" * 4096), daemon=True)
        writer.start()
        writer.join(PATIENCE)
        waited, hangs = time.monotonic() - began, writer.is_alive()
        status = lab.varve("status", check=False)
        say(status.stdout, status.stderr)
        return (
            hangs,
            f"after the correction a write {'still waits after' if hangs else 'took'} {waited:.0f} s,"
            f" and status exits with {status.returncode}",
        )
