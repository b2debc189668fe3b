"""While one `serve` or `mount` of a group runs, nothing that is written to the group afterwards is ever
freed, long after it has expired.

Right: only what the command reads is kept (retention.md, "What is kept"). With CONTROL=1 the `serve` ends
before the writes.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:

        def stored():
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")
            return (
                sum(file.stat().st_size for file in (lab.home / "data/store/objects/varve/packs").iterdir())
                // MiB
            )

        lab.varve("group", "create", "g", "--keep", "none")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        for _ in range(55):  # So that the group has closed history, as any has after a quarter of an hour.
            lab.write("h", "g/v", 0, os.urandom(4096))
            lab.varve("wait", "g", "--shipped")
        stored()
        server = lab.spawn("serve", "g@latest", "--listen", f"unix:{lab.dir}/past.sock")
        assert lab.listens("past", server)
        if os.environ.get("CONTROL"):
            server.terminate()
            server.wait()
        for _ in range(110):
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--shipped")
        say(f"a volume of 1 MiB was overwritten 110 times; {stored()} MiB are stored")
        lab.varve("group", "set", "g", "--keep-all", "5s", "--yes")
        time.sleep(12)
        held = min(stored(), stored())
        say(f"all of that has expired, and one moment from before it is served: {held} MiB")
        server.terminate()
        server.wait()
        say(f"after the command has ended: {stored()} MiB")
        return held > 20, f"{held} MiB were kept for two moments of 1 MiB"
