"""A cluster is switched from 0.5.0, and its members of etcd have not been restarted yet. The nodes now seal
etcd's values, so the process of 0.5.0 beside each member cannot read a revocation. `credentials revoke` exits
with 0 and no warning, and the revoked node still makes new connections to every member, and reads all keys.

Right: etcd refuses it, and the credentials get their seals once the members have been restarted. CONTROL=1
revokes it before the upgrade.
"""

import base64
import os
import time

from case_lab import BIN, main
from etcd_client import call, connect, count_keys
from released_lab import ReleasedLab, wait_until


def credentials(lab):
    time.sleep(0.2)  # It is polled.
    everything = base64.b64encode(b"\0").decode()
    pairs = call(lab, "node1", lab.etcd[0], "kv/range", {"key": everything, "range_end": everything})["kvs"]
    values = [pair["value"] for pair in pairs if b"/credentials/" in base64.b64decode(pair["key"])]
    assert values
    return list(map(base64.b64decode, values))


@main
def scenario():
    with ReleasedLab() as lab:
        lab.lab("add-node")
        wait_until(lambda: sum(b"node4" in each for each in credentials(lab)) == 2, "its two certificates")
        revoke = ("credentials", "revoke", "node4", "--yes")
        lab.kill("node4")
        if os.environ.get("CONTROL"):
            lab.varve(*revoke)
        lab.kill(*lab.nodes)
        released, lab.programs = lab.programs, BIN
        for name in lab.nodes:
            lab.spawn("node", config=f"config/{name}.toml", log=name)
        lab.varve("group", "create", "g")
        if not os.environ.get("CONTROL"):
            lab.varve(*revoke)
        lab.programs = released
        time.sleep(12)  # By then the nodes have sealed what the old release left.
        keys = [count_keys(connect(lab, "node4", member)) for member in lab.etcd]

        for member in lab.etcd:
            lab.kill(member)
            lab.programs = BIN
            lab.spawn("etcd", config=f"config/{member}.toml", log=member)
            lab.programs = released
            wait_until(lambda member=member: count_keys(connect(lab, "node1", member)), "the member")
        wait_until(lambda: all(each.startswith(b"\xffvs1") for each in credentials(lab)), "the seals")
        return any(keys), f"the revoked node reads {keys} keys"
