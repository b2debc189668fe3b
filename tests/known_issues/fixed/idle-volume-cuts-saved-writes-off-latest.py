"""A `slow` group's only host has two volumes, and writes one of them. It dies together with the leading node,
as when they share a machine. The other copy has every write. But `latest` lacks the last flushed ones,
through the cluster and from the kit, and `protect --from g@latest --fill` is refused. The refusal offers only
a position that gives those writes up.

Right: after a host dies, `latest` has every saved write, with no option. CONTROL=1 leaves the idle volume
out.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        names = ["busy"] if os.environ.get("CONTROL") else ["busy", "idle"]
        host = lab.protect("h", *[f"g/{name}={lab.primary(name, bytes(MiB))}" for name in names])
        lab.varve("wait", "g", "--protected", "--shipped")
        leader = lab.processes()[lab.show("g")["leader"]]["pid"]
        time.sleep(3)
        client = lab.connect("h", "g/busy")
        for number in range(1, 21):
            time.sleep(0.02)
            client.pwrite(bytes([number]) * 4096, 0)
            client.flush()
        host.kill()
        os.kill(leader, signal.SIGKILL)
        time.sleep(5)
        lab.varve("wait", "g", "--shipped", "--timeout=5s", check=False)
        last = [lab.restore("g@latest", kit)[1]["busy"][0] for kit in (False, True)]
        disks = [f"g/{name}={lab.dir}/new-{name}.img" for name in names]
        new = lab.protect("new", "--from", "g@latest", "--fill", *disks, wait=False)
        serves = lab.listens("new", new, seconds=30)
        say(lab.log("new")[-400:])
        return (
            last != [20, 20] or not serves,
            f"of 20 saved writes, `latest` has (cluster, kit): {last}; a fill from it serves: {serves}",
        )
