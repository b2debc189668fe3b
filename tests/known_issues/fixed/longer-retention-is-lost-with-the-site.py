"""A quiet group's retention is lengthened. Unlike a bookmark, that is not hurried to the bucket: it waits for
the next idle commit, which takes up to a minute, while the lag is 0. The site is lost meanwhile. The adopter
has the old policy, says nothing, and its collection drops history that was to be kept for 30 days.

Right: the policy reaches the bucket within a few seconds, or before the command returns. CONTROL=1 pins a
bookmark after the change, which takes the policy along.
"""

import os
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as a, Lab("--kit", a.kit) as b:
        a.varve("group", "create", "g", "--keep-all", "130s", "--keep", "none")
        a.protect("h", f"g/v={a.primary('v', b'wanted..' * (MiB // 8))}")
        a.varve("wait", "g", "--protected")
        time.sleep(0.2)
        moment, expires = stamp(), time.monotonic() + 130
        time.sleep(0.2)
        a.write("h", "g/v", 0, b"later..." * 512)
        time.sleep(100)
        last = a.show("g")["shipped_until"]
        while a.show("g")["shipped_until"] == last:
            time.sleep(0.2)

        say(a.varve("group", "set", "g", "--keep-all", "30d").stdout)
        if os.environ.get("CONTROL"):
            a.varve("bookmark", "create", "g", "other", "--pin")
        time.sleep(6)
        lag = a.show("g")["lag_seconds"]
        assert a.restore(f"g@{moment}")[0] == 0
        a.kill(*a.nodes, *a.etcd)

        b.varve("adopt", "--yes")
        time.sleep(max(0, expires + 3 - time.monotonic()))
        b.varve("gc")
        code, _ = b.restore(f"g@{moment}")
        return code != 0, f"the lag was {lag}; after the failover, that moment exits with {code}"
