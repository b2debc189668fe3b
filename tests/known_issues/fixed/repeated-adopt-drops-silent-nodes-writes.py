"""etcd is lost, and `adopt` is cut short just after its label, as the nodes lose power. One node returns, and
the operator runs `adopt` again, as the runbook says. It does not ask about the two silent nodes, which have
the group's journal, and exits with 0. They return with sound journals, but a saved write is in no point.

Right: "If those that do not answer could have all copies of a write, `adopt` refuses and changes nothing."
CONTROL=1 cuts the first `adopt` short before its label.
"""

import os
import shutil
import signal
import time

from case_lab import Lab, MiB, main, say, stamp
from released_lab import wait_until


@main
def scenario():
    with Lab("--store-list-delay", "0s", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        listed, holders = lab.processes(), lab.show("g")["journal_nodes"]
        lab.write("h", "g/v", 0, b"1" * 4096)
        time.sleep(0.2)
        moment = stamp()
        time.sleep(0.2)
        lab.write("h", "g/v", 0, b"2" * 4096)
        for name in lab.nodes + lab.etcd:
            os.kill(listed[name]["pid"], signal.SIGKILL)
        time.sleep(2)
        for name in lab.etcd:
            shutil.rmtree(listed[name]["data_dir"])
        lab.start(*lab.etcd, *lab.nodes)

        listed = lab.processes()
        first = lab.spawn("adopt", "--yes", config="cluster.toml")
        if not os.environ.get("CONTROL"):
            wait_until((lab.home / "data/store/objects/varve/owners/1+object").exists, "the label")
        first.kill()
        for name in lab.nodes:
            os.kill(listed[name]["pid"], signal.SIGKILL)
        time.sleep(1)
        lab.start(*(set(lab.nodes) - set(holders)))
        adopt = ("--config", lab.home / "cluster.toml", "adopt", "--yes")
        second = lab.varve(*adopt, check=False)
        say(f"adopt: exit {second.returncode}:", second.stdout, second.stderr)
        lab.start(*holders)
        if second.returncode:
            lab.varve(*adopt)
        lab.varve("wait", "g", "--protected", "--timeout=60s")
        code, images = lab.restore(f"g@{moment}")
        return (
            code or images["v"][:1] != b"1",
            f"the second adopt exits with {second.returncode}, and the moment of a saved write with {code}",
        )
