"""A group is made and protected while the store is down, and its writes are saved. Then etcd is lost, and the
runbook is followed, with every journal sound. `adopt` says nothing of the group, and its saved writes are in
no point. The nodes keep its records for good, so neither of them can ever be drained.

Right: its moment restores, under the name that `adopt` gives; and a drain ends. CONTROL=1 makes the group
before the outage.
"""

import os
import re
import shutil
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        for group in ["old", "young"] if os.environ.get("CONTROL") else ["old"]:
            lab.varve("group", "create", group)
            lab.varve("wait", group, "--shipped")
        lab.lab("store", "--store-errors", "1")
        if not os.environ.get("CONTROL"):
            lab.varve("group", "create", "young")
        lab.protect("h", f"young/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "young", "--protected")
        lab.write("h", "young/v", 0, b"1" * 4096)
        time.sleep(0.2)
        moment = stamp()
        time.sleep(0.2)
        lab.write("h", "young/v", 0, b"2" * 4096)
        holder = lab.show("young")["journal_nodes"][0]

        listed = lab.processes()
        lab.kill(*lab.nodes, *lab.etcd)
        time.sleep(2)
        for name in lab.etcd:
            shutil.rmtree(listed[name]["data_dir"])
        lab.lab("store", "--store-errors", "0")
        lab.start(*lab.etcd, *lab.nodes)
        report = lab.varve("adopt", "--yes").stdout
        say(report)
        time.sleep(5)
        name = [*re.findall("found-[0-9a-f]+", report), "young"][0]
        code, images = lab.restore(f"{name}@{moment}")
        is_lost = images.get("v", b"")[:1] != b"1"
        drain = lab.varve("node", "drain", holder, "--timeout=90s", check=False)
        say(drain.stdout, drain.stderr)
        return (
            is_lost or drain.returncode,
            f"the restore exits with {code}, and the drain with {drain.returncode}",
        )
