"""A connection to etcd is opened with a node's certificate, and the node is then revoked. New connections are
refused, but the open one still reads the cluster's keys.

Right: it is closed. CONTROL=1 connects again.
"""

import os
import time

from case_lab import Lab, main
from etcd_client import connect, count_keys


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        node, member = lab.nodes[2], lab.etcd[0]
        while node not in lab.varve("credentials", "list").stdout:
            time.sleep(0.2)
        connection = connect(lab, node, member)
        assert count_keys(connection)
        lab.varve("credentials", "revoke", node, "--yes")
        time.sleep(10)
        assert not count_keys(connect(lab, node, member)), "a new connection was let in"
        keys = count_keys(connect(lab, node, member) if os.environ.get("CONTROL") else connection)
        return keys, f"10 s after the revocation, the connection sees {keys} keys"
