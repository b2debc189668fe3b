"""One member of etcd is down while a group is made, and the power fails. The machine whose node made the
change is gone, with one of the two members that have it. The other returns on an old disk, and the operator
says `start-without-missing`. Only that node could miss the change, so the group is gone in silence.

Right: the group is listed, or the cluster refuses to run on that etcd. CONTROL=1 puts no disk back.
"""

import os
import time

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        processes, (gone, *others) = lab.processes(), lab.nodes
        lab.kill("etcd3", *others)
        lab.snapshot("etcd2")
        lab.varve("group", "create", "g")
        lab.kill("etcd1", "etcd2", gone)
        if not os.environ.get("CONTROL"):
            lab.revert("etcd2")

        for name in ("etcd2", "etcd3"):
            lab.spawn("etcd", config=processes[name]["config"], log=name)
        while not (
            asking := [name for name in ("etcd2", "etcd3") if "start-without-missing" in lab.log(name)]
        ):
            time.sleep(0.5)
        (lab.home / processes[asking[0]]["data_dir"] / "start-without-missing").touch()
        for name in others:
            lab.spawn("node", config=processes[name]["config"], log=name)
        while (listing := lab.varve("group", "list", "--json", check=False)).returncode:
            if any("has forgotten" in lab.log(name) for name in others):
                return False, "the cluster does not run on the old disks"
            time.sleep(0.5)
        return '"g"' not in listing.stdout, f"`group list` says {listing.stdout.strip()[:80]}"
