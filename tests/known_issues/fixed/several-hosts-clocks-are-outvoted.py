"""The nodes and the store share a time server that is 5 s fast, and the hosts are right. A time by the right
clocks restores with exit 0 and no warning, and lacks seconds of writes that were acknowledged before it. The
nodes have read the hosts' clocks all along.

Right: the time is exact, or is refused while the hosts' clocks object. CONTROL=1 has right clocks.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        room = [*lab.processes("store"), *lab.nodes]
        for name in room:
            lab.set_clock(name, 0 if os.environ.get("CONTROL") else 5)
        lab.own_clocks(*room)
        lab.varve("group", "create", "g")
        for host in "abc":
            lab.lab("credentials", host, "--role", "host")
            lab.protect(host, f"g/{host}={lab.primary(host, bytes(MiB))}", config=f"{host}.toml")
        lab.varve("wait", "g", "--protected", "--shipped")
        for number in range(1, 21):
            lab.write("a", "g/a", 0, bytes([number]) * 4096)
            time.sleep(0.25)
            if number == 16:
                moment = stamp()
            time.sleep(0.25)
        done = lab.varve("restore", f"g@{moment}", "--to", lab.dir / "o", "--json", check=False)
        last = None if done.returncode else (lab.dir / "o/a.img").read_bytes()[0]
        warnings = json.loads(done.stdout).get("warnings")
        return (
            last not in (None, 16),
            f"a time after write 16: exit {done.returncode}, has write {last}, warnings: {warnings}",
        )
