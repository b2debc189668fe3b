"""After etcd's loss all nodes start, as operate.md says. The two that have a group's journal then go down,
and `adopt` runs. The third has no record of the group, so it takes itself for a second site, and adopts with
no word. The two return with sound journals, but a saved write is in no point.

Right: "If those that do not answer could have all copies of a write, `adopt` refuses and changes nothing."
CONTROL=1 never starts the two before `adopt`, which then refuses, and keeps the write once they are back.
"""

import os
import shutil
import signal
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-list-delay", "0s") as lab:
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
        lab.start(*lab.etcd, *(set(lab.nodes) - set(holders)))
        if not os.environ.get("CONTROL"):
            lab.start(*holders)
            lab.kill(*holders)
        first = lab.varve("adopt", "--yes", check=False)
        say(f"adopt: exit {first.returncode}:", first.stdout, first.stderr)
        lab.start(*holders)
        if first.returncode:
            lab.varve("adopt", "--yes")
        lab.varve("wait", "g", "--protected", "--timeout=60s")
        code, images = lab.restore(f"g@{moment}")
        return (
            code or images["v"][:1] != b"1",
            f"adopt exits with {first.returncode}, and the moment of a saved write with {code}",
        )
