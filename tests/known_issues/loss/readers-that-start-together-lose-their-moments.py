"""Many `serve g@latest` start at once on one busy group. No fault: etcd, the nodes and the store are well.
Each records its moment in the group's one list in etcd, by compare-and-swap. A node that has lost that race
for 2 s takes etcd for down, and answers from the store's catalogue without recording the moment. The command
is not told, and never asks again. Once --keep-all has passed, a collection drops the moment under the running
command, and its clients get I/O errors for good. With CONTROL=1 the same commands start one after another.
Right: a running command keeps its moment until it ends.
"""

import os
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


READERS = int(os.environ.get("READERS", 120))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "1s") as lab:
        lab.varve("group", "create", "g", "--keep-all", "1h", "--keep", "none")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        stop, live = threading.Event(), lab.connect("h", "g/v")

        def write():
            while not stop.wait(0.02):
                live.pwrite(os.urandom(4096), 0)

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        servers = []
        for i in range(READERS):
            servers.append(
                lab.spawn("serve", "g@latest", "--listen", f"unix:{lab.dir}/s{i}.sock", log=f"s{i}")
            )
            if os.environ.get("CONTROL"):
                lab.listens(f"s{i}", servers[i])
        serving = [i for i in range(READERS) if lab.listens(f"s{i}", servers[i])]
        say(
            len(serving),
            "of",
            READERS,
            "serve;",
            sum("warning" in lab.log(f"s{i}") for i in serving),
            "have warned",
        )
        time.sleep(1)
        stop.set()
        writer.join()
        live.pwrite(os.urandom(4096), 0)
        lab.varve("wait", "g", "--shipped")
        lab.varve("group", "set", "g", "--keep-all", "10s", "--yes")  # Or wait for the hour.
        time.sleep(40)  # Each has renewed its pin by now.
        lab.varve("gc")
        failed = []
        for i in serving:
            assert servers[i].poll() is None
            try:
                lab.connect(f"s{i}", "g/v").pread(4096, 0)
            except nbd.Error:
                failed.append(i)
        if failed:
            say(lab.log(f"s{failed[0]}").strip().splitlines()[-1][:300])
        return len(failed), f"{len(failed)} of {len(serving)} running commands have lost their moment"
