"""One value in etcd has the name of every group that ever shipped, so it reaches etcd's limit at about 24,000
names. This case shows the growth, not the limit.

Right: the list of groups in etcd does not grow with the number of deleted groups.
"""

import base64
import os

from case_lab import Lab, main
from etcd_client import call


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        names = [f"{number:064}" for number in range(5)]
        splitter_arguments = [f"{name}/v={lab.primary(name, os.urandom(4096))}" for name in names]
        for name in names:
            lab.varve("group", "create", name)
        splitter = lab.protect("h", *splitter_arguments)
        for name in names:
            lab.varve("wait", name, "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()
        for name in names:
            lab.varve("group", "delete", name, "--yes")
        lab.varve("gc")
        everything = call(lab, lab.nodes[0], lab.etcd[0], "kv/range", {"key": "AA==", "range_end": "AA=="})
        values = {
            base64.b64decode(pair["key"]): base64.b64decode(pair.get("value", ""))
            for pair in everything["kvs"]
        }
        keys = [
            key.decode()
            for key, value in values.items()
            if b"/bucket/" in key and all(name.encode() in value for name in names)
        ]
        return keys, f"values that have the names of all deleted groups: {keys}"
