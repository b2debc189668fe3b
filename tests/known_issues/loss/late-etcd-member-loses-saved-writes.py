"""Three machines are shut down, each with a node and a member of etcd, and the second is copied. The first
two start, and commit a key. After a power cut the second goes back to its copy, the third starts at last, and
the first boots 20 s late. The key is gone.

Right: what etcd has committed stays. CONTROL=1 puts back only the second machine's member, and not its node.
"""

import base64
import os
import time

from case_lab import Lab, main
from etcd_client import call

KEY = base64.b64encode(b"last-commit").decode()


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        late, reverted, lagging = zip(lab.etcd, lab.nodes)
        lab.kill(*lab.nodes, *lab.etcd)
        time.sleep(0.5)
        lab.snapshot(*reverted)
        lab.start(*late, *reverted)
        call(lab, late[1], late[0], "kv/put", {"key": KEY, "value": KEY})
        time.sleep(3)
        lab.kill(*late, *reverted)
        time.sleep(0.5)

        lab.revert(*reverted[: 1 if os.environ.get("CONTROL") else 2])
        for member, node in (reverted, lagging):
            lab.spawn("etcd", config=f"config/{member}.toml", log=member)
            lab.spawn("node", config=f"config/{node}.toml", log=node)
        time.sleep(20)
        lab.start(*late)
        lab.varve("group", "list")
        is_lost = "kvs" not in call(lab, late[1], reverted[0], "kv/range", {"key": KEY})
        return is_lost, "a committed key was gone" if is_lost else "the key outlasted the power cut"
