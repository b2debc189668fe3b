"""The nodes' clocks step back by 25 s, so the log's time stands still. Meanwhile a host is cut off and
bypassed, and acknowledges a write. A later bookmark restores without that write, with exit 0
and no warning. It still does once the host has reported its bypass, from the kit too.

The last check promised 2 s without a bypass. The host counts those on its own clock, and the log on one that
stands still.

Right: a moment inside a bypass is refused. CONTROL=1 leaves the step out.
"""

import os
import time

from case_lab import Lab, MiB, main, sh


STEP = 0 if os.environ.get("CONTROL") else 25


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.own_clocks(*lab.nodes)
        lab.varve("group", "create", "g")
        os.setgid(4242)
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        os.setgid(0)
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.write("h", "g/v", 0, b"1" * 4096)
        for node in lab.nodes:
            lab.set_clock(node, -STEP)
        time.sleep(2)
        sh("nft", "table ip t { chain c { type filter hook output priority 0; meta skgid 4242 drop; }; }")
        lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/v", 0, b"2" * 4096)
        time.sleep(3)
        made = lab.varve("bookmark", "create", "g", "after", check=False)
        if made.returncode:
            assert "may have acknowledged writes in a bypass" in made.stderr, made.stderr
            lab.varve("bookmark", "create", "g", "after", "--at", lab.show("g")["time"], "--unproven")

        def is_wrong(from_store=False):
            code, images = lab.restore("g@after", from_store)
            return code == 0 and images["v"][:1] != b"2"

        wrong = [is_wrong()]
        time.sleep(STEP)
        sh("nft", "delete table ip t")
        while not lab.show("g")["gaps"]:
            time.sleep(1)
        lab.varve("wait", "g", "--protected", "--shipped")
        wrong += [is_wrong(), is_wrong(from_store=True)]
        return (
            sum(wrong),
            f"served without the write (in the bypass, after its report, from the kit): {wrong}",
        )
