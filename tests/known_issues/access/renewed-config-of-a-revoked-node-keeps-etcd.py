"""A node's config is renewed with `--trust-again` while the nodes and the store are down. The node never
starts on it, and is then revoked. Nobody knows the new certificate's serial, so etcd admits it.

Right: etcd refuses it. CONTROL=1 leaves the store up.
"""

import os
import time

from case_lab import Lab, MiB, main
from etcd_client import connect, count_keys


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--shipped")
        stores = [] if os.environ.get("CONTROL") else list(lab.processes("store"))
        lab.kill(*lab.nodes, *stores)
        config = lab.home / "config/node3.toml"
        lab.varve("--config", lab.home / "cluster.toml", "credentials", "renew", "--trust-again", config)
        lab.start(*stores)
        lab.start("node1", "node2")
        lab.varve("credentials", "revoke", "node3", "--yes")
        time.sleep(10)
        keys = count_keys(connect(lab, "node3", lab.etcd[0]))
        return keys, f"10 s after the revocation, the renewed config sees {keys} keys"
