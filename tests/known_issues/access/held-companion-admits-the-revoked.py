"""A debugger holds the process beside one member of etcd, and a node is then revoked. That member keeps the
node's connection open.

Right: it is closed. CONTROL=1 holds nothing.
"""

import ctypes
import os
import time

import psutil
from case_lab import Lab, main
from etcd_client import connect, count_keys

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 0x4206, 0x4207, 17


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        node, member = lab.nodes[2], lab.etcd[0]
        while node not in lab.varve("credentials", "list").stdout:
            time.sleep(0.2)
        assert count_keys(connection := connect(lab, node, member))
        (companion,) = psutil.Process(lab.processes()[member]["pid"]).children()
        ptrace = ctypes.CDLL(None).ptrace
        for request in [] if os.environ.get("CONTROL") else [PTRACE_SEIZE, PTRACE_INTERRUPT]:
            assert ptrace(request, companion.pid, None, None) == 0
        lab.varve("credentials", "revoke", node, "--yes")
        time.sleep(10)
        keys = count_keys(connection)
        ptrace(PTRACE_DETACH, companion.pid, None, None)
        return keys, f"10 s after the revocation, the connection sees {keys} keys"
