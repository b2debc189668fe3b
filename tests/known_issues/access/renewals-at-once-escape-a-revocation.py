"""The cluster is down, and two nodes' configs are renewed at the same time, each with its own copy of the
cluster file. Both commands store the same list in the bucket, so one's entries are lost, and both exit
with 0. Once both nodes have been revoked by name, etcd still admits one of the renewed configs.

Right: etcd refuses both. CONTROL=1 uses one cluster file for both.
"""

import os
import shutil
import time

from case_lab import Lab, MiB, main
from etcd_client import connect, count_keys


@main
def scenario():
    with Lab("--store-errors", "0") as lab:
        stolen = ("node4", "node5")
        for _ in stolen:
            lab.lab("add-node")
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.kill(*lab.nodes, *stolen)
        lab.lab("store", "--store-latency", "500ms-600ms")
        renewals = []
        for name in stolen:
            words = ("credentials", "renew", lab.home / f"config/{name}.toml")
            copy = shutil.copy(lab.home / "cluster.toml", lab.home / f"cluster-for-{name}.toml")
            renewals.append(lab.spawn(*words, config="cluster.toml" if os.environ.get("CONTROL") else copy))
        assert not any([renewal.wait() for renewal in renewals]), lab.log("children")
        lab.lab("store", "--store-latency", "1ms-5ms")
        lab.start(*lab.nodes)
        time.sleep(8)
        for name in stolen:
            lab.varve("credentials", "revoke", name, "--yes")
        time.sleep(12)
        keys = {name: count_keys(connect(lab, name, lab.etcd[0])) for name in stolen}
        return any(keys.values()), f"the revoked nodes read so many keys: {keys}"
