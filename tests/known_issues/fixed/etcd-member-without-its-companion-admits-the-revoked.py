"""The process beside one member of etcd is paused, and a node is then revoked. The other members refuse its
certificate, but that one lets new connections read the cluster's keys.

Right: every member refuses it. CONTROL=1 pauses nothing.
"""

import os
import time

import psutil
from case_lab import Lab, main
from etcd_client import connect, count_keys


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        node, member = lab.nodes[2], lab.etcd[0]
        while node not in lab.varve("credentials", "list").stdout:
            time.sleep(0.2)
        assert count_keys(connect(lab, node, member))
        (companion,) = psutil.Process(lab.processes()[member]["pid"]).children()
        if not os.environ.get("CONTROL"):
            companion.suspend()
        lab.varve("credentials", "revoke", node, "--yes")
        time.sleep(10)
        keys, *others = (count_keys(connect(lab, node, each)) for each in lab.etcd)
        companion.resume()
        assert not any(others), "another member let it in"
        return keys, f"10 s after the revocation, a new connection to {member} sees {keys} keys"
