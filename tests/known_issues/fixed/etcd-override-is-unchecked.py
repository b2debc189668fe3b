"""One member of etcd is down while a pinned bookmark is made, and the power fails. Of the two that have the
bookmark, one is gone and the other returns on an old disk. The operator, who does not know that, says
`start-without-missing`. Nothing checks that word against the nodes, and the bookmark is gone in silence.

Right: the bookmark restores, or the cluster refuses to run on that etcd. CONTROL=1 puts no disk back. The
store is down meanwhile, so that only etcd has the bookmark.
"""

import os
import time

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        processes, saved = lab.processes(), os.urandom(65536)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', saved)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.kill("store", "etcd3")
        time.sleep(2)
        lab.snapshot("etcd2")
        lab.varve("bookmark", "create", "g", "kept", "--pin")
        lab.kill("etcd1", "etcd2", *lab.nodes)
        if not os.environ.get("CONTROL"):
            lab.revert("etcd2")

        lab.start("store")
        for name in ("etcd2", "etcd3"):
            lab.spawn("etcd", config=processes[name]["config"], log=name)
        while not (
            asking := [name for name in ("etcd2", "etcd3") if "start-without-missing" in lab.log(name)]
        ):
            time.sleep(0.5)
        (lab.home / processes[asking[0]]["data_dir"] / "start-without-missing").touch()
        for name in lab.nodes:
            lab.spawn("node", config=processes[name]["config"], log=name)
        if lab.varve("wait", "g", "--protected", "--timeout", "60s", check=False).returncode:
            assert not os.environ.get("CONTROL"), "sound disks did not come back"
            return False, "the cluster does not run on the old disks"
        is_lost = lab.restore("g@kept") != (0, {"v": saved})
        return is_lost, f"the group is protected, and its pinned bookmark is {'gone' if is_lost else 'kept'}"
