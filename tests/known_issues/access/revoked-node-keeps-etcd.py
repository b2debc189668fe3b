"""A node is revoked, but its config's certificate for etcd still works.

Right: etcd refuses it.
"""

import time

from case_lab import Lab, main
from etcd_client import call


@main
def scenario():
    with Lab() as lab:

        def is_let_in():
            try:
                return "header" in call(lab, lab.nodes[2], lab.etcd[0], "kv/range", {"key": "AA=="})
            except OSError:
                return False

        assert is_let_in()
        lab.varve("credentials", "revoke", lab.nodes[2], "--yes")
        time.sleep(15)
        let_in = is_let_in()
        return let_in, f"etcd answers a revoked node after 15 s: {let_in}"
