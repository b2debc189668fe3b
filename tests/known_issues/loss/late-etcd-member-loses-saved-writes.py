"""One member of etcd is down while the other two commit a key, and the site loses power at once. The key is
put directly, as by a node whose own disk does not come back, and no other node has noted it yet. One of the
two members comes back on an old disk, and the other boots 15 s late. The key is gone. It is a race with the
nodes' notes, so the case tries up to five times.

Right: what etcd has committed stays. CONTROL=1 leaves 3 s before the power cut.
"""

import base64
import os
import signal
import time

from case_lab import Lab, main
from etcd_client import call

KEY = base64.b64encode(b"last-commit").decode()


def is_lost():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        fresh, reverted, lagging = lab.etcd
        time.sleep(2)
        lab.kill(lagging)
        time.sleep(3)
        pids = [lab.processes()[name]["pid"] for name in (*lab.nodes, fresh, reverted)]
        lab.snapshot(reverted)
        call(lab, lab.nodes[0], fresh, "kv/put", {"key": KEY, "value": KEY})
        time.sleep(3 if os.environ.get("CONTROL") else 0)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)

        lab.revert(reverted)
        for name in (reverted, lagging, *lab.nodes):
            lab.spawn("node" if name in lab.nodes else "etcd", config=f"config/{name}.toml", log=name)
        time.sleep(15)
        lab.spawn("etcd", config=f"config/{fresh}.toml", log=fresh)
        time.sleep(5)
        lab.varve("group", "list")
        return "kvs" not in call(lab, lab.nodes[0], lagging, "kv/range", {"key": KEY})


@main
def scenario():
    for attempt in range(1, 6):
        if is_lost():
            return 1, f"after power cut {attempt} a committed key was gone"
    return 0, "the key outlasted five power cuts"
