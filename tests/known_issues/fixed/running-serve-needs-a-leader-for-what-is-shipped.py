"""A moment that `serve` opened before it was shipped needs the group's leader long after it is in the store.

A `serve` of the present begins just after a write, which is then shipped. Later both nodes of the group's
log go down, while three others, etcd and the store are well. A read of that write gets no answer. A second
`serve` of the very same moment, begun during the fault, answers it.

Right: while a group has no leader its shipped moments can be read, also by a `serve` that is running.
CONTROL=1 begins the first `serve` once the write has been shipped.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, main, say

PATIENCE = 100


def serve(lab, name):
    process = lab.spawn("serve", "shop@good", "--listen", f"unix:{lab.dir}/{name}.sock", log=name)
    assert lab.listens(name, process), lab.log(name)


def begin_read(lab, name):
    uri = f"nbd+unix:///shop/data?socket={lab.dir}/{name}.sock"
    lab.children.append(subprocess.Popen(["qemu-io", "-r", "-f", "raw", "-c", "read -q -P 7 0 4k", uri]))
    return lab.children[-1]


def scenario():
    with Lab("--store-errors", "0", nodes=5) as lab:
        lab.varve("group", "create", "shop")
        lab.protect("a", f"shop/data={lab.primary('data', bytes(MiB))}")
        lab.varve("wait", "shop", "--protected")
        lab.varve("wait", "shop", "--shipped")
        lab.write("a", "shop/data", 0, b"\7" * 4096)
        lab.varve("bookmark", "create", "shop", "good")
        if os.environ.get("CONTROL"):
            lab.varve("wait", "shop", "--shipped")
        serve(lab, "first")
        lab.varve("wait", "shop", "--shipped")
        time.sleep(10)
        lab.kill(*lab.show("shop")["journal_nodes"])

        reader = begin_read(lab, "first")
        serve(lab, "second")
        assert begin_read(lab, "second").wait(60) == 0
        say("a new `serve` of that moment answers")
        try:
            return reader.wait(PATIENCE), "the running `serve` answers too"
        except subprocess.TimeoutExpired:
            return 1, f"the running `serve` has not answered in {PATIENCE} s"


main(scenario)
