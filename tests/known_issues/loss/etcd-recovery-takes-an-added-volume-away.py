"""Volumes are added to a group while the store is down, so the bucket does not know them. Then etcd's disks
are lost, and it is recovered as operate.md says, while the splitter keeps running. The new log gives the
volumes other numbers as they return, and a volume whose old number is taken concludes that it "has been
retired". Its application gets I/O errors, and the group is `protected` without it, though nobody retired
anything.

Right: every volume is served on, and protected again. CONTROL=1 ships the additions first.
"""

import os
import shutil
import time

import nbd

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("first", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        if not os.environ.get("CONTROL"):
            lab.lab("store", "--store-errors", "1")
        names = [f"added{n}" for n in range(6)]
        for name in names:
            lab.protect(name, f"g/{name}={lab.primary(name, os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", *["--shipped"] * bool(os.environ.get("CONTROL")))
        clients = {name: lab.connect(name, f"g/{name}") for name in names}
        disks = [process["data_dir"] for process in lab.processes().values() if process["role"] != "store"]
        lab.kill(*lab.nodes, *lab.etcd)
        time.sleep(1)
        for disk in disks:
            shutil.rmtree(disk)
            os.mkdir(disk)
        lab.lab("store", "--store-errors", "0")
        lab.start(*lab.etcd)
        lab.start(*lab.nodes)
        say(lab.varve("adopt", "--yes").stdout.splitlines()[1])
        time.sleep(15)
        failed = []
        for name, client in clients.items():
            try:
                client.pwrite(os.urandom(4096), 0)
            except nbd.Error as error:
                failed.append(name)
                say(name, error.string, "|", lab.log(name).strip().splitlines()[-1])
        lab.varve("wait", "g", "--protected", check=False)
        shown = lab.show("g")
        return (
            failed,
            (
                f"{len(failed)} of {len(names)} applications lost their disks; the group is"
                f" {shown['state']} with {len(shown['volumes'])} of 7 volumes"
            ),
        )
